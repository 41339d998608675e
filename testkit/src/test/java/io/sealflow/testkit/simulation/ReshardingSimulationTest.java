package io.sealflow.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.metadata.Resharding;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReshardingSimulationTest {
  private static final int SEED_COUNT = 40;

  @Test
  void sinksEqualTheOracleUnderFaultsInEveryPhase() {
    ThreadLocal<SeedRunner> runners = ThreadLocal.withInitial(() -> new SeedRunner(false));
    List<SeedRunner.Result> results =
        LongStream.rangeClosed(1, SEED_COUNT)
            .parallel()
            .mapToObj(seed -> runners.get().runSeed(seed, SeedRunner.Scenario.RESHARDINGS))
            .toList();

    assertThat(results).filteredOn(result -> result.failure() != null).isEmpty();
    assertThat(results.stream().flatMap(result -> result.faultedPhases().stream()))
        .contains(Resharding.Phase.values());
  }
}
