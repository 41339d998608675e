package io.sealflow.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThatNoException;

import io.sealflow.simulator.Simulation;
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
    Simulation simulation = new Simulation(seed);
    PipelineCache pipelines = new PipelineCache();
    SimulatedPipeline pipeline =
        pipelines.getPipeline(SimulatedPipeline.Variant.draw(simulation.getRandom()));

    assertThatNoException()
        .isThrownBy(new GroupScenario(simulation, pipelines, pipeline)::runScenario);
  }
}
