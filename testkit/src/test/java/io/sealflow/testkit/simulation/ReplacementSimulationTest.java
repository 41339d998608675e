package io.sealflow.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.metadata.Replacement;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code sealflow simulate --replace --seeds N --trace} repeats a failed seed. */
class ReplacementSimulationTest {
  private static final int SEED_COUNT = 100;

  @Test
  void keptComponentsEqualTheOracleUnderFaultsInEveryPhase() {
    ThreadLocal<SeedRunner> runners = ThreadLocal.withInitial(() -> new SeedRunner(false));

    List<SeedRunner.Result> results =
        LongStream.rangeClosed(1, SEED_COUNT)
            .parallel()
            .mapToObj(seed -> runners.get().runSeed(seed, SeedRunner.Scenario.REPLACEMENTS))
            .toList();

    assertThat(results).filteredOn(result -> result.failure() != null).isEmpty();
    assertThat(results.stream().flatMap(result -> result.faultedPhases().stream()))
        .contains(Replacement.Phase.values());
  }
}
