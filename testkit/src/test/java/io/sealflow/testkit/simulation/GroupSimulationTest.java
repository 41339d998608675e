package io.sealflow.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The property {@code sealflow.groupSeeds} raises the number of seeds. */
class GroupSimulationTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("sealflow.groupSeeds", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void groupsAndLeasesKeepAllPromisesUnderFaults(long seed) {
    assertThat(new SeedRunner(false).runSeed(seed, SeedRunner.Scenario.GROUPS).failure()).isNull();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void slowNodesAndBurstsBreakNoPromise(long seed) {
    assertThat(new SeedRunner(false).runSeed(seed, SeedRunner.Scenario.SLOW_NODES).failure())
        .isNull();
  }
}
