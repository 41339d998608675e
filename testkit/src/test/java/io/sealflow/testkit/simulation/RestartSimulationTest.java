package io.sealflow.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code sealflow simulate --restarts --seeds N --trace} repeats a failed seed. */
class RestartSimulationTest {
  private static final int SEED_COUNT = 12;

  @Test
  void gracefulStopsKeepEveryPromiseAndEachNodeBecomesLive() {
    ThreadLocal<SeedRunner> runners = ThreadLocal.withInitial(() -> new SeedRunner(false));

    assertThat(
            LongStream.rangeClosed(1, SEED_COUNT)
                .parallel()
                .mapToObj(seed -> runners.get().runSeed(seed, SeedRunner.Scenario.RESTARTS))
                .filter(result -> result.failure() != null))
        .isEmpty();
  }
}
