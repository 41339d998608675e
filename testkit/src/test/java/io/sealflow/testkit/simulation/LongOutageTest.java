package io.sealflow.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.SimulatedProcess;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Consumers crash after they have stored records that their subscriptions do not know of, and
 * return a week later. Nothing may expire meanwhile: each record is delivered once.
 */
class LongOutageTest {
  private static final SimulatedPipeline PIPELINE =
      SimulatedPipeline.compile(
          new SimulatedPipeline.Variant(false, true, false, false, false, 2, true));
  private static final int OUTAGE_DAY_COUNT = 7;

  private Simulation simulation;
  private ClusterSimulation scenario;
  private int earlierHoldCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void deliversEachHoldOnceAfterAWeekWithoutPower(long seed) {
    crashConsumers(seed);
    List<Runnable> repairs =
        simulation.getNodes().stream().map(scenario.getCluster()::beginOutage).toList();
    simulation.getNodes().forEach(SimulatedNode::losePower);
    simulation.runFor(Duration.ofDays(OUTAGE_DAY_COUNT));
    repairs.forEach(Runnable::run);
    // The controllers get time to expire what they would before a consumer returns.
    simulation.runFor(Duration.ofSeconds(10));

    checkResumedConsumers();
  }

  /** The nodes keep their memory and see every day pass; pausing them only saves their ticks. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void deliversEachHoldOnceAfterAWeekWithoutConsumers(long seed) {
    crashConsumers(seed);
    for (int day = 0; day < OUTAGE_DAY_COUNT; day++) {
      simulation.getNodes().forEach(SimulatedNode::pause);
      simulation.runFor(Duration.ofDays(1));
      simulation.getNodes().forEach(SimulatedNode::resume);
      simulation.runFor(Duration.ofSeconds(5));
    }

    checkResumedConsumers();
  }

  private void crashConsumers(long seed) {
    simulation = new Simulation(seed);
    scenario = new ClusterSimulation(simulation, PIPELINE);
    scenario.startPipeline();
    simulation.runFor(Duration.ofSeconds(4));
    int holdCount = getHoldCount();
    simulation.runUntil(() -> getHoldCount() > holdCount, Duration.ofSeconds(30));
    scenario.getWorkload().getReaders().forEach(reader -> reader.getProcess().crash());
    earlierHoldCount = getHoldCount();

    simulation.runFor(Duration.ofSeconds(3));
    scenario.finishInputs();
    scenario.getWorkload().getProcesses().forEach(SimulatedProcess::crash);
  }

  private void checkResumedConsumers() {
    scenario.getWorkload().getReaders().forEach(SinkReader::restart);
    scenario.checkOutputs();
    assertThat(getHoldCount()).isGreaterThan(earlierHoldCount);
  }

  private int getHoldCount() {
    return scenario.getWorkload().getReaders().getFirst().getRows("holds").size();
  }
}
