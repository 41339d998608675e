package io.sealflow.controller.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThrottleTest {
  @ParameterizedTest
  @CsvSource({"10, 26", "16, 16", "25, 25"})
  void earlyRunReplacesTheScheduledOneOnlyWithinTheTolerance(
      long requestMillis, long expectedMillis) {
    Simulation simulation = new Simulation(1);
    List<Long> runMillis = new ArrayList<>();
    Throttle throttle =
        new Throttle(
            simulation.addClient().getLoop(),
            Duration.ofMillis(26),
            () -> runMillis.add(simulation.getElapsedNanos() / 1_000_000));
    throttle.requestRun();
    simulation.runFor(Duration.ofMillis(requestMillis));

    throttle.requestRun();
    throttle.requestEarlyRun(Duration.ofMillis(11).toNanos());
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(runMillis).containsExactly(0L, expectedMillis);
  }
}
