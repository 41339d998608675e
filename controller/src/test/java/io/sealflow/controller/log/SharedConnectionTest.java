package io.sealflow.controller.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.topology.Source;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.storage.journal.JournalSettings;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedConnectionTest {
  private static final int PRODUCER_COUNT = 12;
  private static final int ROW_COUNT = 80_000;

  private final LogCluster cluster =
      new LogCluster(1, 3, JournalSettings.DEFAULT, Source.NO_TIMEOUT);
  private final int[] savedBatchCounts = new int[PRODUCER_COUNT];
  private final Batch batch =
      Batch.of(
          ROW_COUNT,
          Column.of(FieldType.INT64, cluster.simulation.getRandom().longs(ROW_COUNT).toArray()),
          Column.of(FieldType.TIMESTAMP, new long[ROW_COUNT]),
          Column.of(FieldType.INT64, new long[ROW_COUNT]));

  @Test
  void servesEveryProducerOfASaturatedConnection() {
    SimulatedClient process = cluster.simulation.addClient();
    SealflowClient client = cluster.connect(process);
    List<Producer> producers =
        IntStream.range(0, PRODUCER_COUNT)
            .mapToObj(index -> ProducerOptions.of(LogCluster.SOURCE, "producer-" + index))
            .map(options -> cluster.await(client.openProducer(options)))
            .toList();
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      cluster.simulation.getNetwork().setDelay(process.getAddress(), nodeId, Duration.ofMillis(30));
    }
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      sendBatches(producers.get(index), index);
      sendBatches(producers.get(index), index);
    }

    cluster.runUntil(() -> Arrays.stream(savedBatchCounts).sum() >= 4 * PRODUCER_COUNT);

    assertThat(Arrays.stream(savedBatchCounts)).allMatch(count -> count >= 2);
  }

  private void sendBatches(Producer producer, int index) {
    var _ =
        producer
            .sendBatch(batch)
            .thenRun(
                () -> {
                  savedBatchCounts[index]++;
                  sendBatches(producer, index);
                });
  }
}
