package io.sealflow.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code sealflow simulate --restarts --seeds N --trace} repeats a failed seed. */
class RestartSimulationTest {
  private static final int SEED_COUNT = 12;

  /** It has cold state, and so little memory that its sorted rows come in slices of a few rows. */
  private static final long SHORT_SLICE_SEED = 24;

  @Test
  void gracefulStopsKeepEveryPromiseAndEachNodeBecomesLive() {
    ThreadLocal<SeedRunner> runners = ThreadLocal.withInitial(() -> new SeedRunner(false));

    assertThat(
            LongStream.concat(
                    LongStream.rangeClosed(1, SEED_COUNT), LongStream.of(SHORT_SLICE_SEED))
                .parallel()
                .mapToObj(seed -> runners.get().runSeed(seed, SeedRunner.Scenario.RESTARTS))
                .filter(result -> result.failure() != null))
        .isEmpty();
  }
}
