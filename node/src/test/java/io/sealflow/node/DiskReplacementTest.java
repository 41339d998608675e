package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows the manual: a disk is replaced as soon as no node reports a repair. */
class DiskReplacementTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(120);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void keepsAllOutputWhenEveryDiskIsReplacedInTurn(long seed) {
    Simulation simulation = new Simulation(seed);
    AssembledCluster cluster =
        seed % 2 == 0
            ? AssembledCluster.startCompact(simulation)
            : new AssembledCluster(simulation, ClusterLayout.DEFAULT.createNodes());
    HourlyTotalsJob job = cluster.deployJob();
    job.produceHour();
    // Checkpoints let the input be truncated, after which only the workers hold the output.
    simulation.runFor(Duration.ofSeconds(10));
    job.sendHour();
    simulation.runFor(Duration.ofSeconds(seed));

    for (SimulatedNode node : simulation.getNodes()) {
      node.getDisk().wipe();
      node.restart();
      simulation.runFor(Duration.ofMillis(1));
      assertThat(isRepairing(node)).isTrue();
      simulation.runUntil(
          () -> simulation.getNodes().stream().noneMatch(DiskReplacementTest::isRepairing),
          TIMEOUT);
    }

    job.sealSentHours();
    job.verifySinks();
  }

  private static boolean isRepairing(SimulatedNode node) {
    return node.getMetric("sealflow_node_repairing") > 0;
  }
}
