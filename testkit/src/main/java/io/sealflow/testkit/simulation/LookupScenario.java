package io.sealflow.testkit.simulation;

import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Looks up keys under faults. In half of the seeds, replacements or reshardings move the tables,
 * and add more.
 */
final class LookupScenario {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Simulation simulation;
  private final ClusterSimulation run;
  private final Replacer replacer;
  private final LookupChecker checker;

  private final boolean isReplacing;

  LookupScenario(
      Simulation simulation, PipelineCache pipelines, SimulatedPipeline.Variant variant) {
    this.simulation = simulation;
    int tableCount = SimulatedPipeline.TABLES.size();
    isReplacing = simulation.getRandom().nextBoolean();
    SimulatedPipeline.Variant finalVariant = variant.withTableCount(tableCount);
    SimulatedPipeline pipeline =
        pipelines.getPipeline(
            isReplacing
                ? variant.withTableCount(simulation.getRandom().nextInt(1, tableCount))
                : finalVariant);
    run = new ClusterSimulation(simulation, pipelines, pipeline);
    replacer = new Replacer(simulation, run.getCluster(), pipelines, pipeline);
    checker = new LookupChecker(pipelines.getPipeline(finalVariant).analysis());
    run.addMetadataObserver(checker::observeMetadata);
  }

  /** Returns the count of each injected fault, or throws if a promise is broken. */
  Map<Fault, Long> runScenario() {
    run.startPipeline();
    List<LookupClient> clients =
        List.of(
            new LookupClient(simulation, run, checker), new LookupClient(simulation, run, checker));
    if (isReplacing) {
      if (simulation.getRandom().nextBoolean()) {
        replacer.enableResharding();
      }
      replacer.start();
    }
    run.runFaultRound(simulation.getRandom().nextInt(8) == 0);
    if (isReplacing) {
      replacer.stop();
      run.waitUntil("the last attempt", () -> replacer.isIdle() && !run.isReplacing());
      run.waitFor("the remaining tables", replacer.addAllTables(TIMEOUT));
    }
    run.finishInputs();
    run.checkOutputs();
    clients.forEach(client -> client.awaitAnswers(run));
    checker.checkAnswers(run.getWorkload().getReaders().getFirst());
    return run.getFaults().getCounts();
  }
}
