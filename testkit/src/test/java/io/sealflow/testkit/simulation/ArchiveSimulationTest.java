package io.sealflow.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code sealflow simulate --archive --seeds N --trace} repeats a failed seed. */
class ArchiveSimulationTest {
  private static final int SEED_COUNT = 40;

  @Test
  void restoredSinksEqualTheOracleOnceProducersHaveResent() {
    ThreadLocal<SeedRunner> runners = ThreadLocal.withInitial(() -> new SeedRunner(false));
    List<SeedRunner.Result> results =
        LongStream.rangeClosed(1, SEED_COUNT)
            .parallel()
            .mapToObj(seed -> runners.get().runSeed(seed, SeedRunner.Scenario.ARCHIVE))
            .toList();

    assertThat(results).filteredOn(result -> result.failure() != null).isEmpty();
  }
}
