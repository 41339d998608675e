package io.sealflow.node;

import io.sealflow.controller.ControllerRole;
import io.sealflow.controller.agent.NodeAgent;
import io.sealflow.controller.consensus.Consensus;
import io.sealflow.controller.log.LogCoordinator;
import io.sealflow.controller.replacement.UpgradePlanner;
import io.sealflow.controller.shard.ShardRepairCheck;
import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.logclient.feed.FeedClient;
import io.sealflow.logclient.feed.Feeds;
import io.sealflow.logclient.writer.LogWriters;
import io.sealflow.node.archive.ArchiveAgent;
import io.sealflow.node.archive.StorageRoles;
import io.sealflow.node.pipeline.ActivePipeline;
import io.sealflow.node.pipeline.BarrierReporter;
import io.sealflow.protocol.archive.ArchiveConfiguration;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.env.DiskClaim;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.feed.LogLocator;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.storage.feed.FeedServer;
import io.sealflow.storage.journal.FileJournal;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.storage.replica.IngestRole;
import io.sealflow.worker.WorkerRole;
import io.sealflow.worker.WorkerSettings;
import io.sealflow.worker.sequencer.SequencerRole;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The roles of one start of a node, wired together. Real and simulated nodes both use it. */
public final class NodeAssembly {
  /**
   * What differs between a real and a simulated node, besides the {@link NodeContext}.
   *
   * @param nodes the nodes of the cluster file
   * @param backgroundExecutor compiles the pipeline, evaluates backlogs and restores tables; in a
   *     simulation, the event loop
   * @param peersPerTick see {@link FeedServer#DEFAULT_PEERS_PER_TICK}
   */
  public record Configuration(
      List<NodeSpec> nodes,
      Function<NodeContext, Consensus> consensusFactory,
      CompiledPipeline.Compiler compiler,
      Executor backgroundExecutor,
      JournalSettings journalSettings,
      WorkerSettings workerSettings,
      int peersPerTick,
      UpgradePlanner upgradePlanner,
      @Nullable ArchiveConfiguration archive) {
    /** Creates a configuration that upgrades no deployment, and has no archive. */
    public Configuration(
        List<NodeSpec> nodes,
        Function<NodeContext, Consensus> consensusFactory,
        CompiledPipeline.Compiler compiler,
        Executor backgroundExecutor,
        JournalSettings journalSettings,
        WorkerSettings workerSettings,
        int peersPerTick) {
      this(
          nodes,
          consensusFactory,
          compiler,
          backgroundExecutor,
          journalSettings,
          workerSettings,
          peersPerTick,
          UpgradePlanner.NONE,
          null);
    }

    public Configuration withArchive(@Nullable ArchiveConfiguration newArchive) {
      return new Configuration(
          nodes,
          consensusFactory,
          compiler,
          backgroundExecutor,
          journalSettings,
          workerSettings,
          peersPerTick,
          upgradePlanner,
          newArchive);
    }
  }

  private final NodeContext context;
  private final Configuration configuration;
  private final NodeAgent agent;
  private @Nullable ControllerRole controller;
  private @Nullable FileJournal journal;
  private @Nullable IngestRole ingest;
  private @Nullable WorkerRole worker;
  private @Nullable SequencerRole sequencer;
  private @Nullable ActivePipeline pipeline;
  private @Nullable Feeds feedClient;

  /** Starts the roles of {@code context.node()}; called on the event loop. */
  public NodeAssembly(NodeContext context, Configuration configuration) {
    this.context = context;
    this.configuration = configuration;
    List<Integer> controllerIds =
        configuration.nodes().stream()
            .filter(node -> node.roles().contains(NodeRole.CONTROLLER))
            .map(NodeSpec::id)
            .toList();
    if (!hasRole(NodeRole.WORKER)) {
      DiskClaim claim = hasRole(NodeRole.INGEST) ? DiskClaim.JOURNAL_ONLY : DiskClaim.NONE;
      context.disk().getClaims().setOwnClaim(claim);
    }
    if (hasRole(NodeRole.INGEST) || hasRole(NodeRole.WORKER)) {
      journal = FileJournal.open(context.loop(), context.disk(), configuration.journalSettings());
    }
    agent =
        new NodeAgent(
            context,
            controllerIds,
            hasRole(NodeRole.WORKER)
                ? WorkerRole.readDependencies(context, Objects.requireNonNull(journal))
                : List.of(),
            journal == null ? List.of() : getOutputEnds(journal),
            Runtime.getRuntime().maxMemory() / countProcessNodes());
    agent.setRepairCheck(this::isRepairing);
    agent.setRequiredCopyCheck(this::lacksRequiredCopy);
    startDataRoles();
    startBarrierReporter();
    if (hasRole(NodeRole.CONTROLLER)) {
      Consensus consensus = configuration.consensusFactory().apply(context);
      controller =
          new ControllerRole(
              context,
              agent,
              consensus,
              LogCoordinator::new,
              configuration.nodes(),
              configuration.upgradePlanner());
      controller.setFeeds(this::getFeeds);
      controller.setArchive(configuration.archive());
    }
  }

  void setDeclaredNodes(Supplier<List<NodeSpec>> source) {
    if (controller != null) {
      controller.setDeclaredNodes(source);
    }
  }

  public ClusterMetadata getMetadata() {
    return agent.getMetadata();
  }

  ControllerClient getControllerClient() {
    return agent.getControllerClient();
  }

  /** Returns null on a node that stores no log. */
  public @Nullable FileJournal getJournal() {
    return journal;
  }

  Optional<MemoryPool> findStatePool() {
    return Optional.ofNullable(worker).map(WorkerRole::getStatePool);
  }

  /** See {@link WorkerRole#getRetainedBytes}. */
  long getRetainedBytes() {
    return worker == null ? 0 : worker.getRetainedBytes();
  }

  public List<ShardStatus> getShardStatuses() {
    return worker == null ? List.of() : worker.getShardStatuses();
  }

  /** Returns whether the controllers have registered this start, and a controller votes again. */
  public boolean isReady() {
    return agent.isReady() && (controller == null || controller.isReady());
  }

  /** Passes the node's work on, and completes when its process may end. */
  public CompletableFuture<Void> handOver() {
    return GracefulStop.handOver(context, agent, controller);
  }

  /** A node that is not ready does not know what it should hold. */
  private boolean isRepairing() {
    return !isReady()
        || (ingest != null && ingest.getRepairingLogCount() > 0)
        || !ShardRepairCheck.isRepaired(getMetadata(), context.node().id(), getShardStatuses());
  }

  /** Omits the shards, whose copies the leader counts from their reports. */
  private boolean lacksRequiredCopy() {
    return (controller != null && !controller.isReady())
        || (ingest != null && ingest.lacksRequiredCopy());
  }

  private static List<LogPosition> getOutputEnds(FileJournal journal) {
    return journal.getLogs().stream()
        .filter(log -> log.group().kind() == LogGroup.Kind.OUTPUT)
        .map(log -> new LogPosition(log, journal.getEndOffset(log)))
        .toList();
  }

  private void startDataRoles() {

    if (journal != null) {
      context.metrics().addCollector(journal::collectMetrics);
      new FullJournalReporter(context, journal, agent.getControllerClient());
      agent.setJournalCheck(journal::isShortOfSpace);
      pipeline =
          new ActivePipeline(
              context, getMetadata(), configuration.compiler(), configuration.backgroundExecutor());
    }
    if (journal != null && hasRole(NodeRole.INGEST)) {
      ingest = new IngestRole(context, getMetadata(), agent.getControllerClient(), journal);
      agent.setProgressProvider(ingest);
      agent.setEventRates(ingest::getEventRates);
    }
    if (hasRole(NodeRole.WORKER) || hasRole(NodeRole.SEQUENCER)) {
      worker = startFeedReaders();
    }
    if (journal != null) {
      new ArchiveAgent(
          context,
          getMetadata(),
          agent.getControllerClient(),
          new StorageRoles(journal, ingest, worker),
          configuration.archive());
      FeedServer server =
          new FeedServer(
              context,
              new StoredLogs(
                  context,
                  getMetadata(),
                  Stream.<CommittedLogs>of(worker, ingest).filter(Objects::nonNull).toList()),
              this::getPipeline,
              getMetadata(),
              configuration.peersPerTick(),
              configuration.backgroundExecutor());
      if (ingest != null) {
        IngestRole role = ingest;
        agent.setIngestLoadSource(
            () -> role.pollLoad().withDelayedReaders(server.isDelayingReaders()));
      }
    }
  }

  /** Starts the sequencer and the worker, as far as declared, and returns the worker. */
  private @Nullable WorkerRole startFeedReaders() {
    ClusterMetadata metadata = getMetadata();
    Feeds feeds = getFeeds();
    LogWriters writers =
        new LogWriters(context.loop(), context.network(), agent.getControllerClient());
    if (hasRole(NodeRole.SEQUENCER)) {
      sequencer = new SequencerRole(context, metadata, feeds, writers);
    }
    if (journal == null || !hasRole(NodeRole.WORKER)) {
      return null;
    }
    WorkerSettings settings = configuration.workerSettings();
    WorkerRole role =
        new WorkerRole(
            context,
            metadata,
            feeds,
            journal,
            writers,
            this::getPipeline,
            settings,
            configuration.backgroundExecutor());
    agent.setWorkerStatusSource(role);
    agent.setFullServerCheck(feeds::hasFullServer);
    return role;
  }

  private Feeds getFeeds() {
    if (feedClient == null) {
      LogLocator locator = getMetadata().createLogLocator(context.node().zone());
      feedClient =
          new FeedClient(context.loop(), context.network(), locator, agent.getControllerClient());
    }
    return feedClient;
  }

  private @Nullable CompiledPipeline getPipeline() {
    return pipeline == null ? null : pipeline.get();
  }

  private void startBarrierReporter() {
    new BarrierReporter(
        context,
        getMetadata(),
        agent::getLeaderId,
        agent::getPeerWithFallback,
        new BarrierReporter.Sources(
            pipeline,
            this::getShardStatuses,
            () -> worker == null ? List.of() : worker.getBarrierStatuses(),
            () -> sequencer == null ? List.of() : sequencer.getPausedCuts(),
            () -> worker == null ? null : worker.createReshardingReport()));
  }

  private long countProcessNodes() {
    return Math.max(
        1, configuration.nodes().stream().filter(context.node()::sharesProcess).count());
  }

  private boolean hasRole(NodeRole role) {
    return context.node().roles().contains(role);
  }
}
