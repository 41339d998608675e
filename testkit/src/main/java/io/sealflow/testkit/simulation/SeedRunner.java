package io.sealflow.testkit.simulation;

import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs whole-cluster simulations on the calling thread, reusing compiled pipelines. */
public final class SeedRunner {
  /**
   * The outcome of one seed. Equal seeds give equal results.
   *
   * @param failure the broken promise or the exception; null if the seed has passed
   * @param faultedPhases the phases of replacements at whose start a fault was injected
   */
  public record Result(
      long seed,
      @Nullable Throwable failure,
      Duration simulatedTime,
      long messageCount,
      Map<Fault, Long> faultCounts,
      Set<Enum<?>> faultedPhases) {}

  /** What happens besides the faults. */
  public enum Scenario {
    FAULTS,
    /** See {@link ReplacementScenario}. */
    REPLACEMENTS,

    /** Changes shard counts throughout the faults, with a few replacements between. */
    RESHARDINGS,

    /** See {@link PoisonScenario}. */
    POISON_RECORDS,
    /** See {@link GroupScenario}. */
    GROUPS,
    /** The same, with the faults of {@link SlowNodeInjector}. */
    SLOW_NODES,
    /** See {@link LookupScenario}. */
    LOOKUPS,
    /** See {@link ArchiveScenario}. */
    ARCHIVE,
    /** See {@link RestartScenario}. */
    RESTARTS
  }

  private final PipelineCache pipelines = new PipelineCache();
  private final boolean isTracing;
  private final boolean hasEventTimeRules;

  /** Creates a runner; with {@code isTracing}, the thread's name shows the time and the process. */
  public SeedRunner(boolean isTracing) {
    this(isTracing, false);
  }

  /**
   * With {@code hasEventTimeRules}, the pipelines of all scenarios but poison records and the
   * archive get those.
   */
  public SeedRunner(boolean isTracing, boolean hasEventTimeRules) {
    this.isTracing = isTracing;
    this.hasEventTimeRules = hasEventTimeRules;
  }

  public Result runSeed(long seed) {
    return runSeed(seed, Scenario.FAULTS);
  }

  public Result runSeed(long seed, Scenario kind) {
    Simulation simulation = new Simulation(seed);
    if (isTracing) {
      simulation.enableTracing();
      LoggerFactory.getLogger(SeedRunner.class).debug("Running seed {}", seed);
    }
    SimulatedPipeline.Variant variant = SimulatedPipeline.Variant.draw(simulation.getRandom());
    if (hasEventTimeRules && kind != Scenario.ARCHIVE) {
      variant = variant.withEventTimeRules();
    }
    Throwable failure = null;
    Map<Fault, Long> faultCounts = Map.of();
    Set<Enum<?>> faultedPhases = Set.of();
    try {
      faultCounts =
          switch (kind) {
            case FAULTS ->
                new ClusterSimulation(simulation, pipelines, pipelines.getPipeline(variant))
                    .runScenario();
            case POISON_RECORDS -> new PoisonScenario(simulation, pipelines, variant).runScenario();
            case LOOKUPS -> new LookupScenario(simulation, pipelines, variant).runScenario();
            case ARCHIVE -> new ArchiveScenario(simulation, pipelines, variant).runScenario();
            case RESTARTS ->
                new RestartScenario(simulation, pipelines, pipelines.getPipeline(variant))
                    .runScenario();
            case GROUPS, SLOW_NODES ->
                new GroupScenario(simulation, pipelines, pipelines.getPipeline(variant))
                    .runScenario(kind == Scenario.SLOW_NODES);
            case REPLACEMENTS, RESHARDINGS -> {
              boolean reshards = kind == Scenario.RESHARDINGS;
              ReplacementScenario scenario =
                  new ReplacementScenario(
                      simulation,
                      pipelines,
                      pipelines.getPipeline(reshards ? variant.withKeyedOrder() : variant));
              if (reshards) {
                scenario.enableResharding();
              }
              faultedPhases = scenario.getFaultedPhases();
              yield scenario.runScenario();
            }
          };
    } catch (AssertionError | RuntimeException error) {
      failure = error;
      simulation.getNodes().forEach(SeedRunner::logMetrics);
    }
    return new Result(
        seed,
        failure,
        Duration.ofNanos(simulation.getElapsedNanos()),
        simulation.getNetwork().getMessageCount(),
        faultCounts,
        faultedPhases);
  }

  private static void logMetrics(SimulatedNode node) {
    Logger logger = LoggerFactory.getLogger(SeedRunner.class);
    if (logger.isDebugEnabled()) {
      node.collectMetrics(
          (name, labels, value) -> logger.debug("{}: {}{} {}", node, name, labels, value));
    }
  }
}
