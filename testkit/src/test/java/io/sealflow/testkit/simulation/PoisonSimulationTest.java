package io.sealflow.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.sealflow.protocol.metadata.PoisonDecisions;
import io.sealflow.simulator.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code sealflow simulate --poison --seeds N --trace} repeats a failed seed. */
class PoisonSimulationTest {
  private static final int SEED_COUNT = 40;

  @Test
  void everyStopHasARemedyAndSinksEqualTheOracle() {
    ThreadLocal<PipelineCache> pipelines = ThreadLocal.withInitial(PipelineCache::new);
    List<PoisonDecisions.Decision> decisions = Collections.synchronizedList(new ArrayList<>());

    LongStream.rangeClosed(1, SEED_COUNT)
        .parallel()
        .forEach(
            seed -> {
              Simulation simulation = new Simulation(seed);
              PoisonScenario scenario =
                  new PoisonScenario(
                      simulation,
                      pipelines.get(),
                      SimulatedPipeline.Variant.draw(simulation.getRandom()));
              scenario.addDecisionListener(decisions::add);
              assertThatCode(scenario::runScenario).as("seed %d", seed).doesNotThrowAnyException();
            });

    for (boolean isSkip : List.of(true, false)) {
      assertThat(decisions)
          .filteredOn(decision -> (decision.correction() == null) == isSkip)
          .map(decision -> decision.record().component())
          .contains("stateless", "confluent", "folded", "queried", "timed", "ordered");
    }
    assertThat(decisions)
        .anyMatch(decision -> decision.record().description().startsWith("the timer"));
  }
}
