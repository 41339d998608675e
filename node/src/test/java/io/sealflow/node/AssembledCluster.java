package io.sealflow.node;

import io.sealflow.client.SealflowClient;
import io.sealflow.controller.consensus.InMemoryConsensusGroup;
import io.sealflow.controller.replacement.UpgradePlanner;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.node.pipeline.CurrentRulesPlanner;
import io.sealflow.protocol.archive.ArchiveConfiguration;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedDisk;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.feed.FeedServer;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.worker.WorkerSettings;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Assembled nodes in a simulation. */
final class AssembledCluster {
  private final Simulation simulation;
  private final List<NodeSpec> nodes;
  private final Set<SimulatedNode> nodesWithoutBackup = new HashSet<>();
  private final Map<Integer, NodeAssembly> assemblies = new TreeMap<>();
  private final Map<Integer, NodeSpec> changedSpecs = new TreeMap<>();
  private InMemoryConsensusGroup consensus = new InMemoryConsensusGroup(3);
  private WorkerSettings workerSettings;
  private JournalSettings journalSettings;
  private boolean upgradesRules = true;
  private Function<NodeSpec, @Nullable ArchiveConfiguration> archives = _ -> null;

  AssembledCluster(Simulation simulation, List<NodeSpec> nodes) {
    this(simulation, nodes, WorkerSettings.DEFAULT);
  }

  AssembledCluster(Simulation simulation, List<NodeSpec> nodes, WorkerSettings workerSettings) {
    this(simulation, nodes, workerSettings, JournalSettings.SMALL);
  }

  AssembledCluster(
      Simulation simulation,
      List<NodeSpec> nodes,
      WorkerSettings workerSettings,
      JournalSettings journalSettings) {
    this(simulation, nodes, workerSettings, journalSettings, _ -> new PipelineCompiler());
  }

  AssembledCluster(
      Simulation simulation,
      List<NodeSpec> nodes,
      WorkerSettings workerSettings,
      JournalSettings journalSettings,
      Function<NodeSpec, CompiledPipeline.Compiler> compilers) {
    this.simulation = simulation;
    this.nodes = nodes;
    this.workerSettings = workerSettings;
    this.journalSettings = journalSettings;

    for (NodeSpec node : nodes) {
      simulation.addNode(
          node,
          context ->
              assemblies.put(
                  node.id(),
                  new NodeAssembly(
                      applyChangedSpec(context),
                      new NodeAssembly.Configuration(
                          nodes,
                          consensus::createMember,
                          compilers.apply(node),
                          context.loop(),
                          this.journalSettings,
                          this.workerSettings,
                          FeedServer.DEFAULT_PEERS_PER_TICK,
                          upgradesRules
                              ? new CurrentRulesPlanner(context.loop())
                              : UpgradePlanner.NONE,
                          archives.apply(node)))));
    }
  }

  private NodeContext applyChangedSpec(NodeContext context) {
    return new NodeContext(
        changedSpecs.getOrDefault(context.node().id(), context.node()),
        context.incarnation(),
        context.loop(),
        context.network(),
        context.disk(),
        context.metrics());
  }

  /** Takes effect at the next start of the node with that id. */
  void changeSpec(NodeSpec spec) {
    changedSpecs.put(spec.id(), spec);
  }

  /** Starts three nodes, each of which has every role. */
  static AssembledCluster startCompact(Simulation simulation) {
    return new AssembledCluster(
        simulation,
        IntStream.range(0, 3)
            .mapToObj(
                id ->
                    Simulation.createNodeSpec(
                        id,
                        NodeRole.CONTROLLER,
                        NodeRole.INGEST,
                        NodeRole.WORKER,
                        NodeRole.SEQUENCER,
                        NodeRole.GATEWAY))
            .toList());
  }

  /** Takes effect at the next start of each worker. */
  void setCallbackTimeout(Duration timeout) {
    workerSettings = workerSettings.withCallbackTimeout(timeout);
  }

  /** Takes effect at the next start of each node. */
  void setJournalSettings(JournalSettings settings) {
    journalSettings = settings;
  }

  /** Lets {@code node} keep running on its disk when a backup is restored. */
  void excludeFromBackups(SimulatedNode node) {
    nodesWithoutBackup.add(node);
  }

  /** Copies all disks, and returns the action that restarts every node from the copy. */
  Runnable takeBackup() {
    InMemoryConsensusGroup savedLog = consensus.copyLog();
    List<SimulatedNode> savedNodes =
        simulation.getNodes().stream().filter(node -> !nodesWithoutBackup.contains(node)).toList();
    List<SimulatedDisk.Snapshot> disks =
        savedNodes.stream().map(node -> node.getDisk().takeSnapshot()).toList();
    return () -> {
      consensus = savedLog.copyLog();
      for (int index = 0; index < disks.size(); index++) {
        savedNodes.get(index).getDisk().restore(disks.get(index));
      }
      savedNodes.forEach(SimulatedNode::restart);
    };
  }

  /** Takes effect at the next start of each node. */
  void setArchive(@Nullable ArchiveConfiguration configuration) {
    setArchives(_ -> configuration);
  }

  void setArchives(Function<NodeSpec, @Nullable ArchiveConfiguration> configurations) {
    archives = configurations;
  }

  /** Erases every disk, and starts every node again. */
  void restartOnEmptyDisks() {
    consensus = new InMemoryConsensusGroup(3);
    assemblies.clear();
    simulation.getNodes().forEach(node -> node.getDisk().wipe());
    simulation.getNodes().forEach(SimulatedNode::restart);
  }

  /** Cuts one controller off from the consensus group. */
  void disconnectController(int nodeId) {
    consensus.setConnectivity(memberId -> memberId != nodeId);
  }

  SealflowClient connect(SimulatedClient process) {
    return new SealflowClient(process.getLoop(), process.getNetwork(), nodes);
  }

  /** Deploys the job through a new administrator client. */
  HourlyTotalsJob deployJob() {
    HourlyTotalsJob job =
        new HourlyTotalsJob(
            connect(simulation.addClient()),
            condition -> simulation.runUntil(condition, Duration.ofSeconds(90)));
    job.deployPipeline();
    return job;
  }

  List<MemoryPool> getStatePools() {
    return assemblies.values().stream().flatMap(each -> each.findStatePool().stream()).toList();
  }

  /** Returns the most recent metadata that any node has. */
  ClusterMetadata getMetadata() {
    return assemblies.values().stream()
        .map(NodeAssembly::getMetadata)
        .max(Comparator.comparingLong(ClusterMetadata::getVersion))
        .orElseThrow();
  }

  /** Gives each node the setting {@code rule_upgrade} from its next start; false is manual. */
  void setAutomaticRuleUpgrade(boolean isAutomatic) {
    upgradesRules = isAutomatic;
  }
}
