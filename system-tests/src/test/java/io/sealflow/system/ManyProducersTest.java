package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerException;
import io.sealflow.protocol.env.NodeRole;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One client with enough producers to spread them over several event loops. */
class ManyProducersTest {
  private static final int PRODUCER_COUNT = 20;
  private static final String PIPELINE =
      """
      pipeline: many
      sources:
        events: {fields: {id: int64}}
      sinks: [events]
      """;

  @TempDir Path directory;

  @Test
  void callbacksRunOnTheClientsLoopAndACloseFailsEveryOutstandingCall() throws Exception {
    try (DeployedPipeline pipeline = new DeployedPipeline(directory, PIPELINE)) {
      List<Producer> producers = pipeline.openProducers("events", PRODUCER_COUNT);
      Set<Thread> callbackThreads = ConcurrentHashMap.newKeySet();
      List<CompletableFuture<?>> results = new ArrayList<>();
      Thread loopThread =
          pipeline
              .client
              .submit(
                  () -> {
                    for (Producer producer : producers) {
                      results.add(
                          producer
                              .send(List.of(results.size()))
                              .thenRun(() -> callbackThreads.add(Thread.currentThread())));
                    }
                    return Thread.currentThread();
                  })
              .join();
      results.forEach(CompletableFuture::join);
      assertThat(callbackThreads).containsExactly(loopThread);
      assertThat(pipeline.readDrained("events")).hasSize(PRODUCER_COUNT);

      List<Integer> ingestIds = pipeline.getNodeIds(NodeRole.INGEST);
      ingestIds.forEach(pipeline.cluster::pause);
      List<CompletableFuture<Long>> outstanding =
          producers.stream().map(producer -> producer.send(List.of(-1))).toList();
      pipeline.client.close();

      for (CompletableFuture<Long> result : outstanding) {
        assertThat(result)
            .failsWithin(DeployedPipeline.TIMEOUT)
            .withThrowableThat()
            .withCauseInstanceOf(ProducerException.class);
      }
      ingestIds.forEach(pipeline.cluster::resume);
    }
  }
}
