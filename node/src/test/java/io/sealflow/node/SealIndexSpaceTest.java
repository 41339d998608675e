package io.sealflow.node;

import static io.sealflow.node.SmallDiskCluster.JOURNAL;
import static io.sealflow.node.SmallDiskCluster.RESERVE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.node.SmallDiskCluster.Layout;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The index of a window's stored keys would exceed the free space of the workers' disks. */
class SealIndexSpaceTest {
  private static final int BATCH_ROW_COUNT = 200;
  private static final String PIPELINE =
      """
      pipeline: totals
      sources:
        events: {fields: {key: int64}, seal: [key], producers: 1, session_timeout: never}
      components:
        totals: {type: aggregate, input: events, by: [key], compute: {n: count(*)}}
      sinks: [totals]
      """;

  private final Simulation simulation = new Simulation(1);
  private final SplittableRandom random = new SplittableRandom(1);
  private final SmallDiskCluster cluster =
      new SmallDiskCluster(simulation, Layout.SEPARATE_DISKS, 1L << 30, RESERVE_BYTES, JOURNAL);

  @Test
  void sealsOfStoredKeysNeedNoSpaceForAnIndex() {
    cluster.deployPipeline(PIPELINE, 1);
    Producer producer =
        cluster.waitFor(
            cluster
                .connect(simulation.addClient())
                .openProducer(ProducerOptions.of("events", "0")));
    cluster.waitFor(producer.sendBatch(createBatch(1)));
    for (int index = 0; index < 1000; index++) {
      cluster.waitFor(producer.sendBatch(createBatch(1L << 40)));
    }
    cluster.waitFor(producer.seal(List.of(KeyRange.of(-9000, -9000)), SealMap.CLOSED));
    cluster.runFor(Duration.ofSeconds(8));
    for (SimulatedNode worker : cluster.getSeparateWorkers()) {
      worker.getDisk().setCapacityBytes(worker.getDisk().getUsedBytes() + 3 * RESERVE_BYTES);
    }

    for (long key = -8000; key <= 0; key += 1000) {
      cluster.waitFor(producer.seal(List.of(KeyRange.of(key - 999, key)), SealMap.CLOSED));
      cluster.runFor(Duration.ofSeconds(2));
    }

    assertThat(cluster.sumCounts("totals")).isEqualTo(BATCH_ROW_COUNT);
  }

  private Batch createBatch(long keyCount) {
    long[] keys = random.longs(BATCH_ROW_COUNT, 0, keyCount).map(key -> key * 1_000_003).toArray();
    return Batch.of(BATCH_ROW_COUNT, Column.of(FieldType.INT64, keys));
  }
}
