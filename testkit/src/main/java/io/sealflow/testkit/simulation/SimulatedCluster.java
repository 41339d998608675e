package io.sealflow.testkit.simulation;

import io.sealflow.client.SealflowClient;
import io.sealflow.controller.consensus.InMemoryConsensusGroup;
import io.sealflow.node.NodeAssembly;
import io.sealflow.protocol.archive.ArchiveConfiguration;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.SimulatedProcess;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.feed.FeedServer;
import io.sealflow.storage.journal.FileJournal;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.worker.WorkerSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Production nodes in a simulation, with a service manager that restarts those that stop. */
final class SimulatedCluster {
  private static final Logger LOGGER = LoggerFactory.getLogger(SimulatedCluster.class);
  private static final Duration SUPERVISION_PERIOD = Duration.ofMillis(300);
  private static final int CONTROLLER_COUNT = 3;
  private static final double CACHE_MISS_PROBABILITY = 0.2;
  private static final Duration MAX_TASK_DELAY = Duration.ofMillis(5);

  private final Simulation simulation;
  private final List<NodeSpec> specs = new ArrayList<>();
  private InMemoryConsensusGroup consensus = new InMemoryConsensusGroup(CONTROLLER_COUNT);
  private final Map<Integer, Integer> outageCounts = new TreeMap<>();
  private final Map<Integer, Integer> isolationCounts = new TreeMap<>();
  private final List<Integer> minorityNodeIds = new ArrayList<>();
  private final Map<Integer, NodeAssembly> assemblies = new TreeMap<>();
  private final JournalSettings journalSettings;
  private final boolean hasSeparateRoles;
  private WorkerSettings workerSettings;
  private @Nullable ArchiveConfiguration archive;

  /**
   * Starts a random layout.
   *
   * @param isOverloaded gives the journals a budget that the workload can exhaust
   * @param onMetadataChange sees every change on every node
   */
  SimulatedCluster(
      Simulation simulation,
      CompiledPipeline.Compiler compiler,
      boolean isOverloaded,
      int lookupCount,
      BiConsumer<ClusterMetadata, MetadataChange> onMetadataChange) {
    this.simulation = simulation;
    RandomGenerator random = simulation.getRandom();
    hasSeparateRoles = random.nextBoolean();
    declareNodes(random, lookupCount);
    workerSettings =
        new WorkerSettings(
            1L << random.nextInt(10, 22),
            Duration.ofMillis(random.nextInt(200, 3000)),
            1L << random.nextInt(8, 22),
            1 << random.nextInt(5, 16),
            JournalSettings.SMALL.reserveBytes() / 2);
    journalSettings =
        isOverloaded
            ? JournalSettings.SMALL.withBudgetBytes(
                random.nextInt(5, 10) * (long) JournalSettings.SMALL.fileBytes())
            : JournalSettings.SMALL;
    // One seed in three has the long periods and the early passes of a wide cluster.
    int peersPerTick = simulation.getSeed() % 3 == 0 ? 1 : FeedServer.DEFAULT_PEERS_PER_TICK;
    // Every other seed prefetches its stored state, and waits for its background threads.
    boolean hasSlowDevices = simulation.getSeed() % 2 == 0;
    LOGGER.debug("Nodes {} with {} and {}", specs, workerSettings, journalSettings);
    consensus.setConnectivity(this::isConnected);
    for (NodeSpec spec : specs) {
      SimulatedNode node =
          simulation.addNode(
              spec,
              context -> {
                NodeAssembly assembly =
                    new NodeAssembly(
                        context,
                        new NodeAssembly.Configuration(
                                specs,
                                consensus::createMember,
                                compiler,
                                hasSlowDevices
                                    ? createSlowExecutor(context.loop())
                                    : context.loop(),
                                journalSettings,
                                workerSettings,
                                peersPerTick)
                            .withArchive(archive));
                ClusterMetadata metadata = assembly.getMetadata();
                metadata.addListener(change -> onMetadataChange.accept(metadata, change));
                assemblies.put(spec.id(), assembly);
              });
      node.getDisk().setCacheMissProbability(hasSlowDevices ? CACHE_MISS_PROBABILITY : 0);
    }
    superviseNodes();
  }

  /** Returns an executor whose tasks end after later work of the event loop, and in any order. */
  private static Executor createSlowExecutor(EventLoop loop) {
    return task ->
        loop.schedule(Duration.ofNanos(loop.getRandom().nextLong(MAX_TASK_DELAY.toNanos())), task);
  }

  private boolean isConnected(int nodeId) {
    return isolationCounts.getOrDefault(nodeId, 0) == 0 && !minorityNodeIds.contains(nodeId);
  }

  /** Takes effect at the next start of each node. */
  void setArchive(ArchiveConfiguration configuration) {
    archive = configuration;
  }

  /** Stops every node, and empties its disk and the controllers' log. */
  void eraseDisks() {
    simulation.getNodes().forEach(node -> node.getDisk().wipe());
    assemblies.clear();
    consensus = new InMemoryConsensusGroup(CONTROLLER_COUNT);
    consensus.setConnectivity(this::isConnected);
  }

  /** Returns the latest metadata that any node has. */
  ClusterMetadata getMetadata() {
    return assemblies.values().stream()
        .map(NodeAssembly::getMetadata)
        .max(Comparator.comparingLong(ClusterMetadata::getVersion))
        .orElseGet(ClusterMetadata::new);
  }

  /** Returns whether each node has one role only. */
  boolean hasSeparateRoles() {
    return hasSeparateRoles;
  }

  List<SimulatedNode> getNodes(NodeRole role) {
    return simulation.getNodes().stream()
        .filter(node -> node.getSpec().roles().contains(role))
        .toList();
  }

  /** Returns the roles of the node's latest start. */
  NodeAssembly getAssembly(SimulatedNode node) {
    return Objects.requireNonNull(assemblies.get(node.getAddress()));
  }

  /** Returns whether the budget has taken the credit of enough replicas to stop a log. */
  boolean isBudgetExhausted() {
    return simulation.getNodes().stream()
            .filter(
                node ->
                    node.getMetric("sealflow_journal_used_bytes")
                        >= (double) journalSettings.budgetBytes())
            .count()
        >= 2;
  }

  /** Lifts the budget of the running journals, and returns the action that restores it. */
  Runnable liftBudget() {
    List<FileJournal> journals =
        assemblies.values().stream()
            .map(NodeAssembly::getJournal)
            .filter(Objects::nonNull)
            .toList();
    journals.forEach(journal -> journal.setBudgetBytes(JournalSettings.SMALL.budgetBytes()));
    return () -> journals.forEach(journal -> journal.setBudgetBytes(journalSettings.budgetBytes()));
  }

  /** Restarts the running workers with ample memory and a longer timeout for callbacks. */
  void raiseLimits() {
    workerSettings =
        new WorkerSettings(
            1L << 22,
            workerSettings.checkpointInterval(),
            workerSettings.orderBufferBytes(),
            workerSettings.maxPendingRows(),
            workerSettings.diskReserveBytes(),
            workerSettings.callbackTimeout().multipliedBy(2));
    getNodes(NodeRole.WORKER).stream()
        .filter(SimulatedNode::isRunning)
        .forEach(SimulatedNode::restart);
  }

  InMemoryConsensusGroup getConsensus() {
    return consensus;
  }

  SealflowClient connect(SimulatedClient process) {
    return new SealflowClient(process.getLoop(), process.getNetwork(), specs);
  }

  /** Keeps a stopped node from restarting, and returns the action that restarts it. */
  Runnable beginOutage(SimulatedNode node) {
    outageCounts.merge(node.getAddress(), 1, Integer::sum);
    return () -> {
      outageCounts.merge(node.getAddress(), -1, Integer::sum);
      restartIfStopped(node);
    };
  }

  /** Cuts a process off from all others, and returns the action that reconnects it. */
  Runnable beginIsolation(SimulatedProcess process) {
    int address = process.getAddress();
    isolationCounts.merge(address, 1, Integer::sum);
    simulation.getNetwork().isolate(address);
    return () -> {
      if (isolationCounts.merge(address, -1, Integer::sum) == 0) {
        simulation.getNetwork().reconnect(address);
      }
    };
  }

  /** Separates controllers from the consensus group, and returns the action that ends this. */
  Runnable beginMinority(Set<Integer> addresses) {
    minorityNodeIds.addAll(addresses);
    return () -> addresses.forEach(minorityNodeIds::remove);
  }

  private void declareNodes(RandomGenerator random, int lookupCount) {
    if (hasSeparateRoles) {
      addSpecs(CONTROLLER_COUNT, NodeRole.CONTROLLER);
      addSpecs(random.nextInt(3, 6), NodeRole.INGEST);
      addSpecs(random.nextInt(3, 5), NodeRole.WORKER);
      addSpecs(2, NodeRole.SEQUENCER);
    } else {
      addSpecs(
          CONTROLLER_COUNT,
          NodeRole.CONTROLLER,
          NodeRole.INGEST,
          NodeRole.WORKER,
          NodeRole.SEQUENCER,
          NodeRole.GATEWAY);
      addSpecs(random.nextInt(3), NodeRole.INGEST, NodeRole.WORKER);
    }
    addSpecs(lookupCount, NodeRole.WORKER, NodeRole.LOOKUP);
  }

  private void addSpecs(int count, NodeRole... roles) {
    for (int index = 0; index < count; index++) {
      specs.add(Simulation.createNodeSpec(specs.size(), roles));
    }
  }

  private void superviseNodes() {
    simulation.getNodes().forEach(this::restartIfStopped);
    simulation.schedule(SUPERVISION_PERIOD, this::superviseNodes);
  }

  private void restartIfStopped(SimulatedNode node) {
    if (!node.isRunning() && outageCounts.getOrDefault(node.getAddress(), 0) == 0) {
      LOGGER.debug("Restarting {}", node);
      node.restart();
    }
  }
}
