package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.worker.WorkerSettings;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The workers' disks are smaller than the default reserves, and than the input. */
class SmallDiskTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final long DISK_BYTES = 148 << 20;
  private static final int BATCH_COUNT = 200;
  private static final int BATCH_ROW_COUNT = 1000;
  private static final String PIPELINE =
      """
      pipeline: counts
      sources: {events: {fields: {id: string, padding: string}, producers: 1}}
      components: {frequent: {type: threshold, input: events, by: [id], when: "count(*) >= 100"}}
      sinks: [frequent]
      """;

  private final Simulation simulation = new Simulation(1);
  private final Random random = new Random(1);

  @Test
  void checkpointsTruncateTheInput() {
    JournalSettings journal =
        JournalSettings.DEFAULT.withBudgetBytes(96 << 20).fitToDisk(DISK_BYTES);
    List<NodeSpec> nodes = new ClusterLayout(3, 3, 3, 0, Map.of()).createNodes();
    SealflowClient client =
        new AssembledCluster(
                simulation, nodes, WorkerSettings.DEFAULT.fitToJournal(journal), journal)
            .connect(simulation.addClient());
    nodes.stream()
        .filter(node -> node.roles().contains(NodeRole.WORKER))
        .forEach(node -> simulation.getNode(node.id()).getDisk().setCapacityBytes(DISK_BYTES));
    Bundle bundle = Bundles.create(PIPELINE, Map.of(PlannerOptions.SHARDS, "1"));
    await(
        client
            .getAdminClient()
            .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    Producer producer = await(client.openProducer(ProducerOptions.of("events", "0")));

    for (int index = 0; index < BATCH_COUNT; index++) {
      BatchBuilder rows = new BatchBuilder(producer.getSchema());
      for (int row = 0; row < BATCH_ROW_COUNT; row++) {
        rows.addRow(List.of(createText(100), createText(400)));
      }
      await(producer.sendBatch(rows.build()));
    }

    assertThat(producer.getLastSavedSequence() + 1).isEqualTo(BATCH_COUNT * BATCH_ROW_COUNT);
  }

  private String createText(int randomByteCount) {
    byte[] bytes = new byte[randomByteCount];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
