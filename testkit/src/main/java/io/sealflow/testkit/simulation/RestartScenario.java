package io.sealflow.testkit.simulation;

import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.Map;
import java.util.random.RandomGenerator;

/** A rolling restart under load, and then graceful stops throughout a round of faults. */
final class RestartScenario {
  /** A real process ends after this, also if it is paused. */
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(3);

  private final Simulation simulation;
  private final RandomGenerator random;
  private final ClusterSimulation run;

  RestartScenario(Simulation simulation, PipelineCache pipelines, SimulatedPipeline pipeline) {
    this.simulation = simulation;
    random = simulation.getRandom();
    run = new ClusterSimulation(simulation, pipelines, pipeline);
  }

  /** Returns the count of each injected fault, or throws if a promise is broken. */
  Map<Fault, Long> runScenario() {
    run.startPipeline();
    for (SimulatedNode node : simulation.getNodes()) {
      waitUntilAllLive();
      Runnable restart = stopGracefully(node);
      run.waitUntil("the end of " + node, () -> !node.isRunning());
      simulation.runFor(Duration.ofMillis(random.nextInt(500)));
      restart.run();
    }

    run.getFaults().startFaults(false);
    for (int count = random.nextInt(2, 6); count > 0; count--) {
      SimulatedNode node = simulation.getNodes().get(random.nextInt(simulation.getNodes().size()));
      Runnable restart = stopGracefully(node);
      simulation.runFor(STOP_TIMEOUT.plusMillis(1 + random.nextInt(500)));
      restart.run();
    }
    run.getFaults().healFaults();
    run.finishInputs();
    run.checkOutputs();
    waitUntilAllLive();
    return run.getFaults().getCounts();
  }

  /** Returns the action that starts {@code node} again. */
  private Runnable stopGracefully(SimulatedNode node) {
    if (node.isRunning()) {
      long incarnation = node.getContext().incarnation();
      Runnable endProcess =
          () -> {
            if (node.getContext().incarnation() == incarnation) {
              node.crash();
            }
          };
      simulation.schedule(STOP_TIMEOUT, endProcess);
      node.getLoop()
          .execute(
              () -> {
                var _ =
                    run.getCluster()
                        .getAssembly(node)
                        .handOver()
                        .thenRun(() -> simulation.schedule(Duration.ZERO, endProcess));
              });
    }
    return run.getCluster().beginOutage(node);
  }

  private void waitUntilAllLive() {
    run.waitUntil(
        "the state 'live' of all nodes",
        () -> simulation.getNodes().stream().allMatch(RestartScenario::isLive));
  }

  private static boolean isLive(SimulatedNode node) {
    return node.isRunning()
        && node.getMetric("sealflow_node_repairing") == 0
        && node.getMetric("sealflow_node_catching_up") == 0;
  }
}
