package io.sealflow.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One ingest node is gone for good; a second one and a producer restart. Every sink continues. */
class AbsentIngestNodeTest {
  private static final SimulatedPipeline PIPELINE =
      SimulatedPipeline.compile(
          new SimulatedPipeline.Variant(false, true, false, false, false, 2, true));

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void outputsContinueWithoutAnOperator(long seed) {
    Simulation simulation = new Simulation(seed);
    ClusterSimulation scenario = new ClusterSimulation(simulation, PIPELINE);
    scenario.startPipeline();
    simulation.runFor(Duration.ofSeconds(2));
    List<SimulatedNode> nodes = scenario.getCluster().getNodes(NodeRole.INGEST);
    var _ = scenario.getCluster().beginOutage(nodes.get(2));
    nodes.get(2).crash();
    simulation.runFor(Duration.ofSeconds(6));

    Runnable restartNode = scenario.getCluster().beginOutage(nodes.get(1));
    nodes.get(1).crash();
    if (seed % 2 == 0) {
      nodes.get(1).getDisk().wipe();
    }
    Runnable restartProducer = scenario.getWorkload().beginFault(Fault.PRODUCER_CRASH);
    // Longer than a writer may stall before its standby takes over.
    simulation.runFor(Duration.ofSeconds(3));
    restartNode.run();
    restartProducer.run();

    scenario.finishInputs();
    scenario.checkOutputs();
    assertThat(nodes.get(2).isRunning()).isFalse();
    assertThat(scenario.getWorkload().getReaders().getFirst().getRows(SimulatedPipeline.NUMBERED))
        .isNotEmpty();
  }
}
