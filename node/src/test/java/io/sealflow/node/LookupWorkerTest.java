package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.AdminClient;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.worker.WorkerSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LookupWorkerTest {
  private static final String PIPELINE =
      """
      pipeline: tables
      sources:
        events:
          fields: {time: timestamp, key: int64}
          derived: {second: "window(time, '1s')"}
          seal: [key, second]
          producers: 1
      components:
        totals: {type: aggregate, input: events, by: [key, second], compute: {count: count(*)}}
      sinks: [{stream: totals, key: [key]}]
      """;

  private final Simulation simulation = new Simulation(1);
  private AdminClient admin;
  private Topology topology;

  @ParameterizedTest
  @EnumSource(names = {"TABLE", "SEAL"})
  void replicasRunOnWorkersOfTheOtherRoleOnlyWhileTheirOwnIsDown(Stage.Mode mode) {
    deployPipeline();
    simulation.runFor(Duration.ofSeconds(60));
    assertThat(countMisplacedReplicas()).isZero();

    SimulatedNode node =
        simulation.getNodes().stream()
            .filter(candidate -> candidate.getSpec().roles().contains(NodeRole.WORKER))
            .filter(
                candidate -> isLookupWorker(candidate.getSpec().id()) == (mode == Stage.Mode.TABLE))
            .findFirst()
            .orElseThrow();
    node.crash();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(countMisplacedReplicas()).isEqualTo(2);

    node.restart();
    simulation.runFor(Duration.ofMinutes(3));
    assertThat(countMisplacedReplicas()).isZero();
  }

  private void deployPipeline() {
    PipelineCompiler compiler = new PipelineCompiler();
    admin =
        new AssembledCluster(
                simulation,
                ClusterLayout.DEFAULT.withLookupCount(3).createNodes(),
                new WorkerSettings(64 << 20, Duration.ofSeconds(2), 1 << 20, 1 << 15, 0),
                JournalSettings.SMALL,
                _ -> compiler)
            .connect(simulation.addClient())
            .getAdminClient();
    Bundle bundle = Bundles.create(PIPELINE, Map.of(PlannerOptions.SHARDS, "2"));
    topology = compiler.compile(bundle).getTopology();
    simulation.runUntilDone(admin.deploy(bundle, topology), Duration.ofSeconds(60));
  }

  private long countMisplacedReplicas() {
    List<ShardPlacement> placements =
        simulation.runUntilDone(admin.getStatus(), Duration.ofSeconds(10)).placements();
    assertThat(placements).hasSize(4);
    return placements.stream()
        .flatMap(
            placement ->
                placement.nodes().stream()
                    .filter(
                        nodeId ->
                            isLookupWorker(nodeId)
                                != (topology.stages().get(placement.stage()).mode()
                                    == Stage.Mode.TABLE)))
        .count();
  }

  private boolean isLookupWorker(int nodeId) {
    return simulation.getNode(nodeId).getSpec().roles().contains(NodeRole.LOOKUP);
  }
}
