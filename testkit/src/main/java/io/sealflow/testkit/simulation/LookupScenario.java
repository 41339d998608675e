package io.sealflow.testkit.simulation;

import static java.util.Objects.requireNonNull;

import io.sealflow.protocol.lookup.TableLayout;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.simulator.SimulatedNetwork;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/**
 * Looks up keys under faults, one of which hits all replicas of a table's shard at once. In half of
 * the seeds, replacements or reshardings move the tables, and add more.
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
    clients.forEach(client -> client.awaitAnswers(run));
    injectCorrelatedFault();
    run.finishInputs();
    run.checkOutputs();
    clients.forEach(client -> client.awaitAnswers(run));
    checker.checkAnswers(run.getWorkload().getReaders().getFirst());
    return run.getFaults().getCounts();
  }

  /**
   * Pauses the replicas of one shard together, or cuts off or delays what the other nodes send to
   * them. They still reach each other and the clients.
   */
  private void injectCorrelatedFault() {
    RandomGenerator random = simulation.getRandom();
    ClusterMetadata metadata = run.getMetadata();
    String sink =
        SimulatedPipeline.TABLES.get(random.nextInt(SimulatedPipeline.TABLES.size())).getKey();
    int stage = requireNonNull(TableLayout.find(metadata.getVersions(), sink)).stage();
    int shard = metadata.getVersions().getShards(stage).findShard(random.nextLong());
    List<SimulatedNode> replicas =
        metadata.getShardNodes(stage, shard).stream()
            .map(simulation::getNode)
            .filter(SimulatedNode::isRunning)
            .toList();
    Duration duration = Duration.ofMillis(random.nextInt(1500, 4000));
    SimulatedNetwork network = simulation.getNetwork();
    switch (random.nextInt(3)) {
      case 0 -> replicas.forEach(SimulatedNode::pause);
      case 1 -> forEachInboundLink(replicas, network::cut);
      default ->
          forEachInboundLink(
              replicas,
              (sender, receiver) -> network.setDelay(sender, receiver, duration.dividedBy(2)));
    }
    simulation.runFor(duration);
    replicas.forEach(SimulatedNode::resume);
    network.heal();
  }

  private void forEachInboundLink(
      List<SimulatedNode> replicas, BiConsumer<Integer, Integer> action) {
    for (SimulatedNode sender : simulation.getNodes()) {
      if (!replicas.contains(sender)) {
        replicas.forEach(replica -> action.accept(sender.getAddress(), replica.getAddress()));
      }
    }
  }
}
