package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulated time from the restart of all nodes to the next acknowledgement. */
class PowerLossTest {
  /** Writers roll to the first nodes that register, and must roll again as the others do. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void acknowledgementsResumeSoonAfterTheLastOfManyIngestNodes(long seed) {
    Simulation simulation = new Simulation(seed);
    HourlyTotalsJob job =
        new AssembledCluster(simulation, new ClusterLayout(3, 12, 3, 0, Map.of()).createNodes())
            .deployJob();
    job.produceHour();
    simulation.getNodes().forEach(SimulatedNode::losePower);
    job.sendHour();
    simulation.runFor(Duration.ofSeconds(5));
    List<SimulatedNode> nodes = new ArrayList<>(simulation.getNodes());
    Collections.shuffle(nodes.subList(3, nodes.size()), new Random(seed));
    for (SimulatedNode node : nodes) {
      node.restart();
      simulation.runFor(
          Duration.ofMillis(node.getSpec().roles().contains(NodeRole.INGEST) ? 200 : 0));
    }
    long restartNanos = simulation.getElapsedNanos();
    job.sealSentHours();

    assertThat(Duration.ofNanos(simulation.getElapsedNanos() - restartNanos))
        .isLessThan(Duration.ofMillis(1000));
    job.verifySinks();
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "2, 3", "3, 8", "4, 8", "5, 30", "6, 30"})
  void acknowledgementsResumeSoonAfterTheRestart(long seed, int outageSeconds) {
    Simulation simulation = new Simulation(seed);
    HourlyTotalsJob job =
        new AssembledCluster(simulation, ClusterLayout.DEFAULT.createNodes()).deployJob();
    job.produceHour();
    simulation.getNodes().forEach(SimulatedNode::losePower);
    simulation.runFor(Duration.ofSeconds(outageSeconds));
    simulation.getNodes().forEach(SimulatedNode::restart);
    long restartNanos = simulation.getElapsedNanos();
    job.produceHour();

    // After a long outage, a writer calls the controllers only every 2 s.
    assertThat(Duration.ofNanos(simulation.getElapsedNanos() - restartNanos))
        .isLessThan(Duration.ofMillis(outageSeconds < 10 ? 1500 : 3000));
    job.verifySinks();
  }
}
