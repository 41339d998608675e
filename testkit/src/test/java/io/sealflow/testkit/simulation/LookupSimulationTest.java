package io.sealflow.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code sealflow simulate --lookups --seeds N --trace} repeats a failed seed. */
class LookupSimulationTest {
  private static final int FIRST_SEED = Integer.getInteger("sealflow.firstSeed", 1);
  private static final int SEED_COUNT = Integer.getInteger("sealflow.seedCount", 40);

  @Test
  void answersEqualTheDeliveredRecordsUnderFaultsAndReplacements() {
    ThreadLocal<SeedRunner> runners = ThreadLocal.withInitial(() -> new SeedRunner(false));
    List<SeedRunner.Result> results =
        LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
            .parallel()
            .mapToObj(seed -> runners.get().runSeed(seed, SeedRunner.Scenario.LOOKUPS))
            .toList();
    assertThat(results).filteredOn(result -> result.failure() != null).isEmpty();
  }
}
