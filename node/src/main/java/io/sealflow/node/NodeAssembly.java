package io.sealflow.node;

import io.sealflow.controller.ControllerRole;
import io.sealflow.controller.agent.NodeAgent;
import io.sealflow.controller.consensus.Consensus;
import io.sealflow.controller.log.LogCoordinator;
import io.sealflow.controller.shard.ShardRepairCheck;
import io.sealflow.logclient.feed.FeedClient;
import io.sealflow.logclient.feed.Feeds;
import io.sealflow.logclient.writer.LogWriters;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.feed.LogLocator;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.storage.feed.FeedServer;
import io.sealflow.storage.journal.FileJournal;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.storage.replica.IngestRole;
import io.sealflow.worker.WorkerRole;
import io.sealflow.worker.WorkerSettings;
import io.sealflow.worker.sequencer.SequencerRole;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The roles of one start of a node, wired together. Real and simulated nodes both use it. */
public final class NodeAssembly {
  /**
   * What differs between a real and a simulated node, besides the {@link NodeContext}.
   *
   * @param nodes the nodes of the cluster file
   * @param compilerExecutor runs the compilation of the pipeline; in a simulation, the event loop
   */
  public record Configuration(
      List<NodeSpec> nodes,
      Function<NodeContext, Consensus> consensusFactory,
      CompiledPipeline.Compiler compiler,
      Executor compilerExecutor,
      JournalSettings journalSettings,
      WorkerSettings workerSettings) {}

  private final NodeContext context;
  private final Configuration configuration;
  private final NodeAgent agent;
  private @Nullable ControllerRole controller;
  private @Nullable FileJournal journal;
  private @Nullable IngestRole ingest;
  private @Nullable WorkerRole worker;
  private @Nullable CompiledPipeline pipeline;
  private boolean hasCompilationStarted;

  /** Starts the roles of {@code context.node()}; called on the event loop. */
  public NodeAssembly(NodeContext context, Configuration configuration) {
    this.context = context;
    this.configuration = configuration;
    List<Integer> controllerIds =
        configuration.nodes().stream()
            .filter(node -> node.roles().contains(NodeRole.CONTROLLER))
            .map(NodeSpec::id)
            .toList();
    agent = new NodeAgent(context, controllerIds);
    agent.setRepairCheck(this::isRepairing);
    startDataRoles();
    if (hasRole(NodeRole.CONTROLLER)) {
      Consensus consensus = configuration.consensusFactory().apply(context);
      controller =
          new ControllerRole(context, agent, consensus, LogCoordinator::new, configuration.nodes());
    }
  }

  public ClusterMetadata getMetadata() {
    return agent.getMetadata();
  }

  /** Returns null on a node that stores no log. */
  public @Nullable FileJournal getJournal() {
    return journal;
  }

  public List<ShardStatus> getShardStatuses() {
    return worker == null ? List.of() : worker.getShardStatuses();
  }

  /** Returns whether the controllers have registered this start, and a controller votes again. */
  public boolean isReady() {
    return agent.isReady() && (controller == null || controller.isVoter());
  }

  /** A node that is not ready does not know what it should hold. */
  private boolean isRepairing() {
    return !isReady()
        || (ingest != null && ingest.getRepairingLogCount() > 0)
        || !ShardRepairCheck.isRepaired(getMetadata(), context.node().id(), getShardStatuses());
  }

  private void startDataRoles() {

    if (hasRole(NodeRole.INGEST) || hasRole(NodeRole.WORKER)) {
      journal = FileJournal.open(context.loop(), context.disk(), configuration.journalSettings());
      context.metrics().addCollector(journal::collectMetrics);
      new FullJournalReporter(context, journal, agent.getControllerClient());
      getMetadata().addListener(_ -> startCompilation());
    }
    if (journal != null && hasRole(NodeRole.INGEST)) {
      ingest = new IngestRole(context, getMetadata(), agent.getControllerClient(), journal);
      agent.setProgressProvider(ingest);
      agent.setIngestLoadSource(ingest::pollLoad);
    }
    if (hasRole(NodeRole.WORKER) || hasRole(NodeRole.SEQUENCER)) {
      worker = startFeedReaders();
    }
    if (journal != null) {
      new FeedServer(context, new StoredLogs(ingest, worker), () -> pipeline);
    }
  }

  /** Starts the sequencer and the worker, as far as declared, and returns the worker. */
  private @Nullable WorkerRole startFeedReaders() {
    ClusterMetadata metadata = getMetadata();
    LogLocator locator = metadata.createLogLocator(context.node().zone());
    Feeds feeds = new FeedClient(context.loop(), context.network(), locator);
    LogWriters writers =
        new LogWriters(context.loop(), context.network(), agent.getControllerClient());
    if (hasRole(NodeRole.SEQUENCER)) {
      new SequencerRole(context, metadata, feeds, writers);
    }
    if (journal == null || !hasRole(NodeRole.WORKER)) {
      return null;
    }
    WorkerSettings settings = configuration.workerSettings();
    WorkerRole role =
        new WorkerRole(context, metadata, feeds, journal, writers, () -> pipeline, settings);
    agent.setWorkerStatusSource(role);
    return role;
  }

  /** Compiles off the event loop, which would otherwise miss heartbeats while classes load. */
  private void startCompilation() {
    if (hasCompilationStarted || getMetadata().getDeployment() == null) {
      return;
    }
    hasCompilationStarted = true;
    Bundle bundle = getMetadata().decodeBundle();
    configuration
        .compilerExecutor()
        .execute(
            () -> {
              CompiledPipeline compiled = configuration.compiler().compile(bundle);
              context.loop().execute(() -> installPipeline(compiled));
            });
  }

  private void installPipeline(CompiledPipeline compiled) {
    Topology deployed = Objects.requireNonNull(getMetadata().getTopology());
    if (!Arrays.equals(encodePlan(compiled.getTopology()), encodePlan(deployed))) {
      throw new IllegalStateException(
          "this node's plan differs from the deployed one; run the version that deployed it");
    }
    pipeline = compiled;
  }

  /** Leaves out sources and sinks, whose producers and retention a deployment may override. */
  private static byte[] encodePlan(Topology topology) {
    return RecordCodec.of(Topology.class)
        .encode(
            new Topology(
                topology.name(),
                List.of(),
                topology.stages(),
                topology.feeds(),
                topology.outputs(),
                List.of()));
  }

  private boolean hasRole(NodeRole role) {
    return context.node().roles().contains(role);
  }
}
