package io.sealflow.node;

import static io.sealflow.node.CopyPipeline.CONSUMER;
import static io.sealflow.node.CopyPipeline.PRODUCER;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkConsumer;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Consumers whose links are slower than their failover timeout. */
class SlowConsumerLinkTest {
  private final Simulation simulation = new Simulation(1);
  private final CopyPipeline pipeline = new CopyPipeline(simulation, 3);
  private final Producer producer = pipeline.waitFor(pipeline.client.openProducer(PRODUCER));
  private final SimulatedClient process = simulation.addClient();
  private final SealflowClient client = pipeline.connect(process);

  @ParameterizedTest
  @CsvSource({"20000, 0", "200000, 0", "1000000, 0", "20000, 600", "20000, 2000", "200000, 600"})
  void readsABacklogWithoutDownloadingItRepeatedly(long bytesPerSecond, int stallMillis) {
    simulation.getNetwork().setTransferStall(Duration.ofMillis(stallMillis));
    int recordCount = 250_000;
    pipeline.produceRecords(producer, recordCount);
    simulation
        .getNodes()
        .forEach(
            node ->
                simulation
                    .getNetwork()
                    .setBandwidth(node.getAddress(), process.getAddress(), bytesPerSecond));
    long[] sentBytes = {0};
    simulation
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              sentBytes[0] +=
                  message instanceof FeedMessages.Data data ? data.chunk().getSizeBytes() : 0;
              return true;
            });
    SinkConsumer consumer = pipeline.waitFor(client.openConsumer(CONSUMER));

    assertThat(pipeline.readIds(consumer, _ -> consumer.hasCaughtUp()))
        .isEqualTo(LongStream.range(0, recordCount).boxed().toList());
    assertThat(sentBytes[0]).isLessThan(2L * Long.BYTES * recordCount);
  }

  @ParameterizedTest
  @CsvSource({"2000, 0", "16000, 0", "16000, 600"})
  void leavesEachSlowReplicaWhileTheOthersAreFast(long bytesPerSecond, int stallMillis) {
    simulation.getNetwork().setTransferStall(Duration.ofMillis(stallMillis));
    SinkConsumer consumer = pipeline.waitFor(client.openConsumer(CONSUMER));
    int recordCount = 50_000;
    for (SimulatedNode node : simulation.getNodes()) {
      simulation.getNetwork().setBandwidth(node.getAddress(), process.getAddress(), bytesPerSecond);
      for (int burstIndex = 0; burstIndex < 3; burstIndex++) {
        long startNanos = simulation.getElapsedNanos();
        pipeline.produceRecords(producer, recordCount);

        assertThat(pipeline.readIds(consumer, ids -> ids.size() >= recordCount))
            .hasSize(recordCount);
        assertThat(Duration.ofNanos(simulation.getElapsedNanos() - startNanos))
            .isLessThan(Duration.ofSeconds(4));
      }
      simulation.getNetwork().setBandwidth(node.getAddress(), process.getAddress(), Long.MAX_VALUE);
      simulation.runFor(Duration.ofSeconds(2));
    }
  }

  @ParameterizedTest
  @CsvSource({"2000, 0", "16000, 0", "16000, 600"})
  void findsTheOnlyFastReplica(long bytesPerSecond, int stallMillis) {
    simulation.getNetwork().setTransferStall(Duration.ofMillis(stallMillis));
    SinkConsumer consumer = pipeline.waitFor(client.openConsumer(CONSUMER));
    int recordCount = 50_000;
    List<SimulatedNode> workers =
        simulation.getNodes().stream()
            .filter(node -> node.getSpec().roles().contains(NodeRole.WORKER))
            .toList();
    for (int fastIndex = 0; fastIndex < workers.size(); fastIndex++) {
      for (int index = 0; index < workers.size(); index++) {
        simulation
            .getNetwork()
            .setBandwidth(
                workers.get(index).getAddress(),
                process.getAddress(),
                index == fastIndex ? Long.MAX_VALUE : bytesPerSecond);
      }
      for (int burstIndex = 0; burstIndex < 3; burstIndex++) {
        long startNanos = simulation.getElapsedNanos();
        pipeline.produceRecords(producer, recordCount);

        assertThat(pipeline.readIds(consumer, ids -> ids.size() >= recordCount))
            .hasSize(recordCount);
        assertThat(Duration.ofNanos(simulation.getElapsedNanos() - startNanos))
            .as("burst %d with the fast replica %d", burstIndex, fastIndex)
            .isLessThan(Duration.ofSeconds(8));
      }
      // The abandoned windows leave the slow links.
      simulation.runFor(Duration.ofMinutes(10));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 150, 400, 1500})
  void continuesAfterEachNodeHasPaused(long delayMillis) {
    SinkConsumer consumer = pipeline.waitFor(client.openConsumer(CONSUMER));
    for (SimulatedNode node : simulation.getNodes()) {
      simulation
          .getNetwork()
          .setDelay(node.getAddress(), process.getAddress(), Duration.ofMillis(delayMillis));
      simulation
          .getNetwork()
          .setDelay(process.getAddress(), node.getAddress(), Duration.ofMillis(delayMillis));
    }
    for (int index = 0; index < 3; index++) {
      SimulatedNode node = simulation.getNode(3 + index);
      simulation.schedule(Duration.ofMillis(3000 + 5000L * index), node::pause);
      simulation.schedule(Duration.ofMillis(4500 + 5000L * index), node::resume);
    }
    for (int count = 0; count < 200; count++) {
      var _ = pipeline.sendEvents(producer, 1);
      simulation.runFor(Duration.ofMillis(100));
    }

    assertThat(pipeline.readIds(consumer, ids -> ids.size() >= 200))
        .isEqualTo(LongStream.range(0, 200).boxed().toList());
  }
}
