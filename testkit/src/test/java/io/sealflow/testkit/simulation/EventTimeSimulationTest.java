package io.sealflow.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@code sealflow simulate --event-time --seeds N --trace} repeats a failed seed. */
class EventTimeSimulationTest {
  private static final int SEED_COUNT = 4;

  @ParameterizedTest
  @EnumSource(names = {"FAULTS", "REPLACEMENTS", "RESHARDINGS"})
  void sinksEqualTheOracle(SeedRunner.Scenario scenario) {
    ThreadLocal<SeedRunner> runners = ThreadLocal.withInitial(() -> new SeedRunner(false, true));

    List<SeedRunner.Result> results =
        LongStream.rangeClosed(1, SEED_COUNT)
            .parallel()
            .mapToObj(seed -> runners.get().runSeed(seed, scenario))
            .toList();

    assertThat(results).filteredOn(result -> result.failure() != null).isEmpty();
  }
}
