package io.sealflow.testkit.simulation;

import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.metadata.Resharding;
import io.sealflow.simulator.Simulation;
import io.sealflow.testkit.oracle.Tuple;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Replaces the pipeline under faults, with a further fault at the start of many phases. The sinks
 * must hold what the oracle computes without any replacement.
 */
final class ReplacementScenario {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Simulation simulation;
  private final ClusterSimulation run;
  private final Replacer replacer;
  private final Set<Enum<?>> faultedPhases = new HashSet<>();
  private final Set<List<Object>> seenPhases = new HashSet<>();

  ReplacementScenario(Simulation simulation, PipelineCache pipelines, SimulatedPipeline pipeline) {
    this.simulation = simulation;
    run = new ClusterSimulation(simulation, pipelines, pipeline);
    replacer = new Replacer(simulation, run.getCluster(), pipelines, pipeline);
    run.addMetadataListener(
        change -> {
          change
              .getUpdated(Replacement.class)
              .forEach(
                  each ->
                      observePhase(
                          each.id(), each.phase(), each.phase() == Replacement.Phase.CANCELLED));
          change
              .getUpdated(Resharding.class)
              .forEach(
                  each ->
                      observePhase(
                          each.request().id(),
                          each.phase(),
                          each.phase() == Resharding.Phase.CANCELLED));
        });
  }

  /** Makes most changes reshardings. */
  void enableResharding() {
    replacer.enableResharding();
  }

  /** Returns the count of each injected fault, or throws if a promise is broken. */
  Map<Fault, Long> runScenario() {
    run.startPipeline();
    replacer.start();
    run.runFaultRound(simulation.getRandom().nextInt(8) == 0);
    replacer.stop();
    run.waitUntil("the last attempt", () -> replacer.isIdle() && !run.isReplacing());

    PipelineVersion last =
        run.waitFor("a replacement without faults", replacer.replacePipeline(TIMEOUT));
    simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(2500)));
    run.finishInputs();
    run.checkOutputs();
    if (last.findSink(SimulatedPipeline.ADDED_TOTALS) != null) {
      checkAddedTotals();
    }
    run.waitUntil("the retirement of earlier versions", () -> !isHandingOver(run.getMetadata()));
    return run.getFaults().getCounts();
  }

  /** Returns the phases at whose start a fault was injected. */
  Set<Enum<?>> getFaultedPhases() {
    return faultedPhases;
  }

  private static boolean isHandingOver(ClusterMetadata metadata) {
    return metadata.getShardPlacements().stream()
        .anyMatch(
            each ->
                metadata.getShardState(each.stage(), each.shard())
                    == PipelineVersion.State.HANDOVER);
  }

  private void observePhase(long requestId, Enum<?> phase, boolean isCancelled) {
    RandomGenerator random = simulation.getRandom();
    // Cancellations are too rare to sample.
    if (seenPhases.add(List.of(requestId, phase)) && (random.nextInt(4) == 0 || isCancelled)) {
      simulation.schedule(
          Duration.ofMillis(random.nextInt(20)),
          () -> {
            if (run.getFaults().tryInjectFault()) {
              faultedPhases.add(phase);
            }
          });
    }
  }

  /** The added component must emit exactly the windows that start after the earlier events. */
  private void checkAddedTotals() {
    PipelineVersion first =
        run.getMetadata().getVersions().versions().stream()
            .filter(version -> version.findSink(SimulatedPipeline.ADDED_TOTALS) != null)
            .findFirst()
            .orElseThrow();
    long lastEventTime =
        first.lastEventTimes().getOrDefault(SimulatedPipeline.EVENTS, Long.MIN_VALUE);
    List<Tuple> expected =
        run.getWorkload().getReaders().getFirst().getRows(SimulatedPipeline.TOTALS).stream()
            .filter(total -> total.getLong(1) > lastEventTime)
            .toList();
    SinkReader reader = run.readSinkToEnd(SimulatedPipeline.ADDED_TOTALS);
    List<Tuple> actual = reader.getRows(SimulatedPipeline.ADDED_TOTALS);
    Promise.CORRECT_OUTPUT.require(
        actual.size() == expected.size() && Set.copyOf(actual).equals(Set.copyOf(expected)),
        () -> "the added component emitted " + actual + " instead of " + expected);
  }
}
