package io.sealflow.testkit.simulation;

import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs whole-cluster simulations on the calling thread, reusing compiled pipelines. */
public final class SeedRunner {
  /**
   * The outcome of one seed. Equal seeds give equal results.
   *
   * @param failure the broken promise or the exception; null if the seed has passed
   */
  public record Result(
      long seed,
      @Nullable Throwable failure,
      Duration simulatedTime,
      long messageCount,
      Map<Fault, Long> faultCounts) {}

  private final Map<SimulatedPipeline.Variant, SimulatedPipeline> pipelines = new HashMap<>();
  private final boolean isTracing;

  /** Creates a runner; with {@code isTracing}, the thread's name shows the time and the process. */
  public SeedRunner(boolean isTracing) {
    this.isTracing = isTracing;
  }

  public Result runSeed(long seed) {
    Simulation simulation = new Simulation(seed);
    if (isTracing) {
      simulation.enableTracing();
      LoggerFactory.getLogger(SeedRunner.class).debug("Running seed {}", seed);
    }
    SimulatedPipeline pipeline =
        pipelines.computeIfAbsent(
            SimulatedPipeline.Variant.draw(simulation.getRandom()), SimulatedPipeline::compile);
    Throwable failure = null;
    Map<Fault, Long> faultCounts = Map.of();
    try {
      faultCounts = new ClusterSimulation(simulation, pipeline).runScenario();
    } catch (AssertionError | RuntimeException error) {
      failure = error;
      simulation.getNodes().forEach(SeedRunner::logMetrics);
    }
    return new Result(
        seed,
        failure,
        Duration.ofNanos(simulation.getElapsedNanos()),
        simulation.getNetwork().getMessageCount(),
        faultCounts);
  }

  private static void logMetrics(SimulatedNode node) {
    Logger logger = LoggerFactory.getLogger(SeedRunner.class);
    if (logger.isDebugEnabled()) {
      node.collectMetrics(
          (name, labels, value) -> logger.debug("{}: {}{} {}", node, name, labels, value));
    }
  }
}
