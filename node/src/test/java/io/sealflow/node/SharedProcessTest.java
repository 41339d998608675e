package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedProcessTest {
  private static final ClusterLayout LAYOUT =
      new ClusterLayout(3, 6, 6, 0, Map.of("memory", "256MiB"), ClusterLayout.Sharing.PROCESSES, 0);

  /** Without the processes, the spare in a surviving zone would take the third replica. */
  @Test
  void noProcessGetsTwoReplicasWhileAZoneIsDown() {
    Simulation simulation = new Simulation(1);
    AssembledCluster cluster = new AssembledCluster(simulation, LAYOUT.createNodes());
    HourlyTotalsJob job = cluster.deployJob();
    ClusterMetadata metadata = cluster.connect(simulation.addClient()).getMetadata();
    job.produceHour();
    simulation.getNodes().stream()
        .filter(node -> node.getSpec().zone().equals("zone-3"))
        .forEach(SimulatedNode::crash);
    for (int count = 0; count < 8; count++) {
      job.produceHour();
      simulation.runFor(Duration.ofSeconds(50));
    }

    assertThat(metadata.getActivePlacements())
        .isNotEmpty()
        .allSatisfy(placement -> assertSeparateProcesses(metadata, placement.nodes()));
    assertThat(metadata.getWrittenLogs())
        .filteredOn(log -> log.getOpenSegment() != null)
        .isNotEmpty()
        .allSatisfy(log -> assertSeparateProcesses(metadata, log.getOpenSegment().getNodeIds()));
    job.verifySinks();
  }

  @Test
  void nodesOfOneProcessServeAndRestartTogether(@TempDir Path directory) {
    try (LocalCluster cluster = LocalCluster.start(directory, LAYOUT.withoutOptimizingCompiler());
        SealflowClient client = cluster.connect()) {
      HourlyTotalsJob job =
          new HourlyTotalsJob(
              client, done -> assertThat(Polling.waitUntil(done, Duration.ofMinutes(3))).isTrue());
      job.deployPipeline();
      job.produceHour();
      List<Integer> workers = cluster.getNodes(NodeRole.WORKER).stream().map(NodeSpec::id).toList();
      assertThat(workers.stream().map(cluster::getProcessId).distinct()).hasSize(3);

      cluster.wipe(workers.getFirst());
      assertThat(workers).filteredOn(cluster::isRunning).hasSize(4);
      job.produceHour();
      cluster.restart(workers.getFirst());
      cluster.waitUntilReady();

      assertThat(workers).allMatch(cluster::isRunning);
      job.produceHour();
      job.verifySinks();
    }
  }

  private static void assertSeparateProcesses(ClusterMetadata metadata, List<Integer> nodeIds) {
    assertThat(nodeIds).map(id -> metadata.getNode(id).spec().process()).doesNotHaveDuplicates();
  }
}
