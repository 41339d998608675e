package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.worker.WorkerSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Each node's journal shares its disk with a checkpoint that is larger than the disk's reserve. */
class SharedDiskTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final long RESERVE_BYTES = JournalSettings.SMALL.reserveBytes();
  private static final WorkerSettings SETTINGS =
      new WorkerSettings(64 << 20, Duration.ofSeconds(5), 1 << 20, 1 << 18, RESERVE_BYTES * 9 / 16);
  private static final int BATCH_COUNT = 40;
  private static final int BATCH_ROW_COUNT = 1000;
  private static final String PIPELINE =
      """
      pipeline: counts
      sources: {events: {fields: {id: int64}, producers: 1}}
      components: {frequent: {type: threshold, input: events, by: [id], when: "count(*) >= 100"}}
      sinks: [frequent]
      """;

  private final Simulation simulation = new Simulation(1);
  private final SealflowClient client =
      new AssembledCluster(
              simulation,
              new ClusterLayout(3, 3, 3, 0, Map.of()).withSharedNodes().createNodes(),
              SETTINGS,
              JournalSettings.SMALL)
          .connect(simulation.addClient());

  @Test
  void burstOfInputLeavesSpaceForTheCheckpointThatTruncatesIt() {
    Bundle bundle = Bundles.create(PIPELINE, Map.of(PlannerOptions.SHARDS, "1"));
    await(
        client
            .getAdminClient()
            .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    Producer producer = await(client.openProducer(ProducerOptions.of("events", "0")));
    sendAllIds(producer);
    simulation.runFor(Duration.ofSeconds(20));
    for (SimulatedNode node : simulation.getNodes()) {
      long stateBytes =
          node.getDisk().getFileSizes().values().stream()
              .mapToLong(Number::longValue)
              .max()
              .orElseThrow();
      assertThat(stateBytes).isGreaterThan(RESERVE_BYTES);
      node.getDisk().setCapacityBytes(2 * stateBytes + 3 * RESERVE_BYTES);
    }

    for (int round = 0; round < 7; round++) {
      sendAllIds(producer);
    }

    assertThat(producer.getLastSavedSequence() + 1).isEqualTo(8L * BATCH_COUNT * BATCH_ROW_COUNT);
  }

  private void sendAllIds(Producer producer) {
    Random ids = new Random(1);
    for (int batchIndex = 0; batchIndex < BATCH_COUNT; batchIndex++) {
      BatchBuilder rows = new BatchBuilder(producer.getSchema());
      ids.longs(BATCH_ROW_COUNT).forEach(id -> rows.addRow(List.of(id)));
      await(producer.sendBatch(rows.build()));
    }
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
