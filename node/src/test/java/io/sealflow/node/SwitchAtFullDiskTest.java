package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.AdminClient;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.metadata.Resharding;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedDisk;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.worker.WorkerSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checkpoints at a barrier fail for lack of disk space, which then returns. */
class SwitchAtFullDiskTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final long RESERVE_BYTES = 128 << 10;
  private static final String PIPELINE =
      """
      pipeline: totals
      sources:
        events: {fields: {key: int64}, seal: [key], producers: 1}
      components:
        totals: {type: aggregate, input: events, by: [key], compute: {total: count(*)%s}}
      sinks: [totals]
      """;

  private final Simulation simulation = new Simulation(1);
  private final AssembledCluster cluster =
      new AssembledCluster(
          simulation,
          ClusterLayout.DEFAULT.createNodes(),
          new WorkerSettings(1 << 20, Duration.ofSeconds(5), 1 << 20, 1 << 10, RESERVE_BYTES),
          JournalSettings.SMALL);
  private final SimulatedClient process = simulation.addClient();
  private final SealflowClient client = cluster.connect(process);
  private final List<SimulatedDisk> workerDisks =
      simulation.getNodes().stream()
          .filter(node -> node.getSpec().roles().contains(NodeRole.WORKER))
          .map(SimulatedNode::getDisk)
          .toList();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void switchEndsOnceTheDisksHaveSpace(boolean isResharding) {
    AdminClient admin = client.getAdminClient();
    Bundle bundle = createBundle(", least: min(key)", 1);
    await(admin.deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    Producer producer = await(client.openProducer(ProducerOptions.of("events", "0")));
    process.getLoop().scheduleRepeating(Duration.ofMillis(20), () -> producer.send(List.of(1L)));
    simulation.runFor(Duration.ofSeconds(5));
    ReplacementClient replacements = new ReplacementClient(client);
    CheckedChange checked =
        CheckedChange.check(
            await(replacements.getStatus()),
            bundle,
            isResharding ? createBundle(", least: min(key)", 2) : createBundle("", 1),
            CheckedChange.Overrides.NONE);

    var result = replacements.replace(checked.change(), Duration.ofMinutes(5));
    simulation.runUntil(() -> isPausing(isResharding), TIMEOUT);
    workerDisks.forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes() + RESERVE_BYTES / 4));
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(result).isNotDone();
    workerDisks.forEach(disk -> disk.setCapacityBytes(1 << 30));

    await(result);
    assertThat(cluster.getMetadata().getActivePlacements()).hasSize(isResharding ? 2 : 1);
    assertThat(cluster.getMetadata().getVersions().getActive().stages().toList().contains(0))
        .isEqualTo(isResharding);
  }

  private boolean isPausing(boolean isResharding) {
    Replacement replacement = cluster.getMetadata().getReplacement();
    return isResharding
        ? Resharding.getRunning(cluster.getMetadata()).stream()
            .anyMatch(resharding -> resharding.phase().isSwitching())
        : replacement != null && replacement.phase() == Replacement.Phase.PAUSING;
  }

  private static Bundle createBundle(String furtherAggregates, int shardCount) {
    return Bundles.create(PIPELINE.formatted(furtherAggregates), Map.of("shards", "" + shardCount));
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
