package io.sealflow.controller;

import io.sealflow.controller.activity.ActivityService;
import io.sealflow.controller.activity.DeadLetterService;
import io.sealflow.controller.agent.NodeAgent;
import io.sealflow.controller.agent.NodeMessages;
import io.sealflow.controller.archive.ArchiveService;
import io.sealflow.controller.archive.RestoreCoordinator;
import io.sealflow.controller.cluster.ControllerSetService;
import io.sealflow.controller.cluster.Deployer;
import io.sealflow.controller.cluster.FeatureLevelService;
import io.sealflow.controller.cluster.NodeRegistry;
import io.sealflow.controller.cluster.RevocationService;
import io.sealflow.controller.cluster.StallService;
import io.sealflow.controller.cluster.StatusService;
import io.sealflow.controller.cluster.TimelineService;
import io.sealflow.controller.consensus.Consensus;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.LeaderNetwork;
import io.sealflow.controller.leader.LeaderTerm;
import io.sealflow.controller.leader.LogCloser;
import io.sealflow.controller.poison.PoisonRecordService;
import io.sealflow.controller.replacement.BarrierCoordinator;
import io.sealflow.controller.replacement.ReplacementService;
import io.sealflow.controller.replacement.ReshardingCoordinator;
import io.sealflow.controller.replacement.RuleUpgrader;
import io.sealflow.controller.replacement.UpgradePlanner;
import io.sealflow.controller.replacement.VersionActivator;
import io.sealflow.controller.replacement.VersionRetirer;
import io.sealflow.controller.seal.ProducerMembership;
import io.sealflow.controller.seal.ProducerService;
import io.sealflow.controller.seal.ResendTracker;
import io.sealflow.controller.seal.SealExplainer;
import io.sealflow.controller.seal.SealProgress;
import io.sealflow.controller.seal.SessionMonitor;
import io.sealflow.controller.seal.SourceStalls;
import io.sealflow.controller.seal.StepCommitter;
import io.sealflow.controller.shard.LegacyRecordEnds;
import io.sealflow.controller.shard.ShardPlacer;
import io.sealflow.controller.shard.ShardReports;
import io.sealflow.controller.shard.StorageAlarmService;
import io.sealflow.controller.shard.SubscriptionService;
import io.sealflow.controller.shard.TruncationDemand;
import io.sealflow.controller.shard.TruncationHold;
import io.sealflow.controller.shard.Truncator;
import io.sealflow.controller.store.MetadataStateMachine;
import io.sealflow.logclient.control.ForwardedPeer;
import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.archive.ArchiveConfiguration;
import io.sealflow.protocol.control.CallMessages.Call;
import io.sealflow.protocol.control.CallMessages.ControllersUpdate;
import io.sealflow.protocol.control.CallMessages.GetControllers;
import io.sealflow.protocol.control.CallMessages.NotLeader;
import io.sealflow.protocol.control.ForwardingMessages.ForwardedCall;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.ControllerSet;
import io.sealflow.protocol.metadata.DiskIdentity;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.MetadataDelta;
import io.sealflow.protocol.metadata.MetadataScope;
import io.sealflow.protocol.metadata.Revocations;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A controller: it applies the replicated log, and runs the leader's services while it leads. */
public final class ControllerRole implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControllerRole.class);

  private final NodeContext context;
  private final NodeAgent agent;
  private final Consensus consensus;
  private final LogCloser.Factory logCloserFactory;
  private final List<NodeSpec> initialNodes;
  private Supplier<List<NodeSpec>> declaredNodes;
  private final UpgradePlanner upgradePlanner;
  private final MetadataStateMachine stateMachine = new MetadataStateMachine();
  private final LeaderNetwork leaderNetwork;
  private @Nullable LeaderTerm term;
  private @Nullable ArchiveConfiguration archive;
  private boolean isRestoring;
  private @Nullable Supplier<Feeds> feeds;
  private @Nullable LegacyRecordEnds legacyEnds;

  /** Starts {@code consensus}. {@code declaredNodes} are the nodes of the cluster file. */
  public ControllerRole(
      NodeContext context,
      NodeAgent agent,
      Consensus consensus,
      LogCloser.Factory logCloserFactory,
      List<NodeSpec> declaredNodes) {
    this(context, agent, consensus, logCloserFactory, declaredNodes, UpgradePlanner.NONE);
  }

  /** Creates a controller that also upgrades the deployment of an earlier release. */
  public ControllerRole(
      NodeContext context,
      NodeAgent agent,
      Consensus consensus,
      LogCloser.Factory logCloserFactory,
      List<NodeSpec> declaredNodes,
      UpgradePlanner upgradePlanner) {
    this.upgradePlanner = upgradePlanner;
    this.context = context;
    this.agent = agent;
    this.consensus = consensus;
    this.logCloserFactory = logCloserFactory;
    initialNodes = List.copyOf(declaredNodes);
    this.declaredNodes = () -> initialNodes;
    leaderNetwork = new LeaderNetwork(context.network(), agent::getPeerWithFallback);
    context.network().setHandler(Call.class, this::handleCall);
    context.network().setHandler(ForwardedCall.class, this::handleForwardedCall);
    context.network().setHandler(GetControllers.class, this::handleControllersQuery);
    new MessageForwarder(
        context.network(), agent.getMetadata(), agent.getControllerClient().getControllerIds());
    context.metrics().addCollector(this::collectMetrics);
    stateMachine.getMetadata().addListener(this::publishAsFollower);
    consensus.start(new ConsensusListener());
  }

  /** Takes the declared nodes from {@code source}, which follows the edits of the cluster file. */
  public void setDeclaredNodes(Supplier<List<NodeSpec>> source) {
    declaredNodes = source;
  }

  /** Gives later terms of leadership an archive, or none. */
  public void setArchive(@Nullable ArchiveConfiguration configuration) {
    archive = configuration;
  }

  /** Lets later terms of leadership read logs through the feeds of {@code source}. */
  public void setFeeds(Supplier<Feeds> source) {
    feeds = source;
  }

  /** Returns whether this controller votes or has left, so that another one may be restarted. */
  public boolean isReady() {
    return consensus.isVoter()
        || ControllerSet.of(agent.getMetadata()).formerIds().contains(context.node().id());
  }

  public boolean isLeader() {
    return term != null;
  }

  /** Starts to pass the leadership on. Returns false if this one does not lead, or cannot. */
  public boolean transferLeadership() {
    return consensus.transferLeadership();
  }

  @Override
  public void close() {
    consensus.close();
  }

  private void handleControllersQuery(Peer peer, GetControllers query) {
    ControllerSet controllers = ControllerSet.of(agent.getMetadata());
    if (controllers.version() > query.knownVersion()) {
      peer.send(new ControllersUpdate(controllers));
    }
  }

  private void handleForwardedCall(Peer proxy, ForwardedCall message) {
    if (!Revocations.hasChangedSince(stateMachine.getMetadata(), message.metadataVersion())) {
      handleCall(ForwardedPeer.createForCaller(proxy, message), message.call());
    }
  }

  private void handleCall(Peer peer, Call call) {
    if (term != null) {
      // The caller repeats a call that arrives during a restore.
      if (!isRestoring) {
        term.handleCall(peer, call);
      }
      return;
    }
    int leaderId = consensus.getLeaderId();
    boolean isKnown = leaderId != Consensus.NO_LEADER && leaderId != context.node().id();
    peer.send(new NotLeader(call.callId(), isKnown ? leaderId : NotLeader.NO_LEADER));
  }

  private void collectMetrics(Metrics.Samples samples) {
    samples.add("sealflow_controller_leader", Map.of(), isLeader() ? 1 : 0);
    if (term != null) {
      term.collectMetrics(samples);
    }
  }

  /** Starts the leader's services, and returns the handler of the nodes' reports. */
  private Consumer<NodeMessages.NodeReport> startServices(LeaderContext leader) {
    new TimelineService(leader);
    new ControllerSetService(leader, consensus, initialNodes);
    NodeRegistry registry = new NodeRegistry(leader);
    SealProgress progress = new SealProgress(leader);
    ProducerMembership membership = new ProducerMembership(leader, progress, logCloserFactory);
    ShardReports shardReports = new ShardReports(leader);
    Deployer deployer = new Deployer(leader, declaredNodes.get());
    new StepCommitter(leader, progress, membership);
    new SessionMonitor(leader, progress, membership);
    new ResendTracker(leader, progress);
    new SealExplainer(leader, progress);
    new ProducerService(leader, progress);

    new PoisonRecordService(leader, shardReports);
    ShardPlacer placer = new ShardPlacer(leader, shardReports, declaredNodes.get());
    VersionActivator activator = new VersionActivator(leader, placer, progress);
    ReplacementService replacements =
        new ReplacementService(leader, deployer, shardReports, activator);
    TruncationDemand demand = new TruncationDemand(leader);
    Supplier<TruncationHold> hold =
        ArchiveService.startServices(leader, shardReports, demand, archive);
    new BarrierCoordinator(
        leader, progress, membership.getLogCloser(), activator, shardReports, hold);
    new ReshardingCoordinator(leader, membership.getLogCloser(), placer, shardReports, hold);
    new FeatureLevelService(leader)
        .runAtHighestLevel(
            () -> RuleUpgrader.startUpgrade(leader, replacements, upgradePlanner, membership));
    new VersionRetirer(leader, shardReports);
    legacyEnds = new LegacyRecordEnds(leader.getMetadata(), feeds);
    new Truncator(leader, shardReports, progress, legacyEnds, demand, hold);
    new SubscriptionService(leader);
    new RevocationService(leader);
    new StorageAlarmService(leader);
    new StallService(leader, new SourceStalls(leader, progress));
    new ActivityService(leader, progress, shardReports);
    new DeadLetterService(leader);
    new StatusService(
        leader, context.node().id(), () -> declaredNodes.get(), progress, shardReports);
    return report -> {
      if (registry.acceptReport(report)) {
        progress.handleReport(report);
        shardReports.handleReport(report);
        demand.handleReport(report);
      }
    };
  }

  /** Brings the node's own copy of the metadata, which it serves to others, up to date. */
  private void publishChange(@Nullable MetadataDelta delta) {
    ClusterMetadata committed = stateMachine.getMetadata();
    ClusterMetadata published = agent.getMetadata();
    if (delta != null && published.getVersion() == committed.getVersion() - 1) {
      published.applyDelta(committed.getVersion(), PublishedRecords.filterDelta(delta));
    } else if (published.getVersion() < committed.getVersion()) {
      published.installSnapshot(
          PublishedRecords.filterSnapshot(committed.createSnapshot(MetadataScope.NODE)));
    }
  }

  /**
   * A follower publishes its commands too. If its copy lagged when it became the leader, it would
   * have no deltas for the other nodes, and each would need a whole snapshot.
   */
  private void publishAsFollower(MetadataChange change) {
    long publishedVersion = agent.getMetadata().getVersion();
    if (term == null
        && change.delta() != null
        && publishedVersion > 0
        && publishedVersion == stateMachine.getMetadata().getVersion() - 1) {
      publishChange(change.delta());
    }
  }

  private final class ConsensusListener implements Consensus.Listener {
    @Override
    public void applyCommand(byte[] command) {
      MetadataStateMachine.Outcome outcome = stateMachine.applyCommand(command);
      if (term != null) {
        term.handleOutcome(outcome);
      }
    }

    @Override
    public byte[] createSnapshot() {
      return stateMachine.createSnapshot();
    }

    @Override
    public void restoreSnapshot(byte[] snapshot) {
      stateMachine.restoreSnapshot(snapshot);
    }

    @Override
    public ControllerSet getControllerSet() {
      return ControllerSet.of(stateMachine.getMetadata());
    }

    @Override
    public DiskIdentity getDiskIdentity() {
      return agent.getDiskIdentity();
    }

    @Override
    public boolean isDiskAccepted() {
      return agent.isRegistered();
    }

    @Override
    public void onLeadershipGained(long termNumber) {
      LOGGER.info("Leading the controllers in term {}", termNumber);
      LeaderTerm newTerm =
          new LeaderTerm(context.loop(), leaderNetwork, consensus, stateMachine.getMetadata());
      term = newTerm;
      if (archive != null && RestoreCoordinator.isRestoreDue(stateMachine.getMetadata(), archive)) {
        isRestoring = true;
        new RestoreCoordinator(
            newTerm, archive, declaredNodes.get(), () -> startServing(newTerm, termNumber));
      } else {
        startServing(newTerm, termNumber);
      }
    }

    private void startServing(LeaderTerm newTerm, long termNumber) {
      isRestoring = false;
      publishChange(null);
      newTerm.addMetadataListener(change -> publishChange(change.delta()));
      agent.startLeading(termNumber, startServices(newTerm));
    }

    @Override
    public void onLeadershipLost() {
      if (term != null) {
        LOGGER.info("No longer leading the controllers");
        term.endTerm();
        term = null;
        if (!isRestoring) {
          Objects.requireNonNull(legacyEnds).cancelScans();
          agent.stopLeading();
        }
      }
    }
  }
}
