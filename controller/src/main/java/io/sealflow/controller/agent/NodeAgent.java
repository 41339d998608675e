package io.sealflow.controller.agent;

import io.sealflow.controller.agent.NodeMessages.LogReport;
import io.sealflow.controller.agent.NodeMessages.NodeReport;
import io.sealflow.controller.agent.NodeMessages.ReportBatch;
import io.sealflow.controller.agent.NodeMessages.ResendMarks;
import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.logclient.control.MetadataFollower;
import io.sealflow.protocol.control.ActivityRequests.NodeActivity;
import io.sealflow.protocol.control.AdminRequests.GetNodeStatus;
import io.sealflow.protocol.control.AdminRequests.NodeStatus;
import io.sealflow.protocol.control.MetadataMessages;
import io.sealflow.protocol.control.NodeLoad;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.control.WorkerStatusSource;
import io.sealflow.protocol.env.BusyMeter;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.LogDependency;
import io.sealflow.protocol.log.ProducerProgress;
import io.sealflow.protocol.metadata.ClusterIdentity;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.ControllerSet;
import io.sealflow.protocol.metadata.DiskIdentity;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.MetadataScope;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.Revocations;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the control plane that runs on every node. It registers the node, follows the
 * metadata, sends the node's reports, and relays both for its children in the {@link RelayTree}.
 */
public final class NodeAgent {
  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(50);
  private static final Duration SHARD_PERIOD = Duration.ofSeconds(1);

  /** While a journal is short of space, each delay of a checkpoint's report costs throughput. */
  private static final Duration URGENT_SHARD_PERIOD = Duration.ofMillis(200);

  private static final Duration SEND_INTERVAL = Duration.ofMillis(40);
  private static final int MAX_HOP_COUNT = 8;
  private static final int MAX_QUEUED_REPORT_COUNT = 4096;
  private static final long MAX_BATCH_WEIGHT = 200_000;

  private final NodeContext context;
  private final ControllerClient controllers;
  private final MetadataFollower follower;
  private final MetadataServer server;
  private final FallbackRouter fallbackRouter;
  private final DiskIdentityStore identityStore;
  private final NodeRegistrar registrar;
  private final ActivityReporter activityReporter;
  private final Throttle sendThrottle;
  private final Deque<NodeReport> queuedReports = new ArrayDeque<>();
  private Supplier<NodeLoad.Ingest> ingestLoadSource = () -> NodeLoad.Ingest.NONE;
  private @Nullable NodeLoad unreportedLoad;

  /** A new leader needs the clock at once, so all reports carry it until the next load is due. */
  private boolean isPathNew = true;

  private int queuedHopCount;
  private long reportedTerm;
  private ProgressReporter progressReporter;
  private ShardReporter shardReporter;
  private @Nullable Consumer<NodeReport> localLeader;
  private Supplier<Map<LogId, Double>> eventRates = Map::of;
  private BooleanSupplier isRepairing = () -> !isReady();
  private BooleanSupplier lacksRequiredCopy = () -> false;
  private BooleanSupplier isJournalShort = () -> false;
  private BooleanSupplier hasFullServer = () -> false;

  public NodeAgent(NodeContext context, List<Integer> controllerIds) {
    this(context, controllerIds, List.of(), List.of(), 0);
  }

  /**
   * Registers a disk whose shards have {@code dependencies}, and whose journal has {@code
   * outputEnds}.
   *
   * @param maxHeapBytes the heap size of this process, or 0 if it is unknown
   */
  public NodeAgent(
      NodeContext context,
      List<Integer> controllerIds,
      List<LogDependency> dependencies,
      List<LogPosition> outputEnds,
      long maxHeapBytes) {
    this.context = context;
    EventLoop loop = context.loop();
    Network network = context.network();
    int nodeId = context.node().id();
    RelayTree tree = new RelayTree(nodeId);
    controllers = new ControllerClient(loop, network, controllerIds);
    follower = new MetadataFollower(loop, network, controllers, MetadataScope.NODE, tree, nodeId);
    fallbackRouter = new FallbackRouter(context, follower.getMetadata(), controllerIds);
    controllers.setForwardedMessageFilter(
        envelope -> !Revocations.hasChangedSince(getMetadata(), envelope.metadataVersion()));
    identityStore = new DiskIdentityStore(loop, context.disk());
    // The first listeners, so that the level and the position are written before any role acts.
    follower
        .getMetadata()
        .addListener(
            _ -> network.raiseFeatureLevel(ClusterIdentity.getFeatureLevel(getMetadata())));
    follower
        .getMetadata()
        .addListener(_ -> identityStore.advancePosition(HistoryPosition.getLatest(getMetadata())));
    follower.getMetadata().addListener(tree::handleChange);
    follower
        .getMetadata()
        .addListener(_ -> controllers.setControllers(ControllerSet.of(getMetadata())));
    server = new MetadataServer(loop, network, follower);
    progressReporter = new ProgressReporter(loop, follower.getMetadata(), List::of);
    shardReporter = new ShardReporter(loop, List::of);
    sendThrottle =
        new Throttle(
            loop,
            ControlIntervals.createInterval(getMetadata(), SEND_INTERVAL),
            this::sendQueuedReports);
    activityReporter =
        new ActivityReporter(context, getMetadata(), controllers, () -> eventRates.get());
    follower.setPathListener(() -> loop.execute(this::handlePathChange));
    network.setHandler(ReportBatch.class, (_, batch) -> relayReports(batch));
    network.setHandler(ResendMarks.class, (_, resend) -> progressReporter.resetLog(resend.log()));
    network.setHandler(GetNodeStatus.class, this::handleStatusQuery);
    context.metrics().addCollector(this::collectMetrics);
    registrar =
        new NodeRegistrar(
            context,
            controllers,
            identityStore,
            dependencies,
            outputEnds,
            maxHeapBytes,
            this::startReporting);
    network.setHandler(MetadataMessages.HistoryMismatch.class, (_, _) -> registrar.verifyDisk());
    registrar.registerNode(0);
  }

  public DiskIdentity getDiskIdentity() {
    return identityStore.getIdentity();
  }

  /** Returns whether a leader has accepted the disk with which this node started. */
  public boolean isRegistered() {
    return registrar.isRegistered();
  }

  public ClusterMetadata getMetadata() {
    return follower.getMetadata();
  }

  /** Returns the leader that the path of the metadata leads to, or a negative number. */
  public int getLeaderId() {
    return follower.getLeaderStatus().leaderId();
  }

  /** Returns a peer whose messages another controller forwards while the direct link is down. */
  public Peer getPeerWithFallback(int nodeId) {
    return fallbackRouter.getPeer(nodeId);
  }

  public ControllerClient getControllerClient() {
    return controllers;
  }

  /** Returns whether this start of the node is registered, live and in contact with a leader. */
  public boolean isReady() {
    NodeRecord node = getMetadata().getNode(context.node().id());
    return node != null
        && node.live()
        && node.incarnation() == context.incarnation()
        && follower.isConnected();
  }

  /** Reports the producer logs of the node's ingest role. Called at most once. */
  public void setProgressProvider(ProducerProgress.Provider provider) {
    progressReporter = new ProgressReporter(context.loop(), getMetadata(), provider);
    Throttle throttle =
        new Throttle(
            context.loop(),
            ControlIntervals.createInterval(getMetadata(), PROGRESS_INTERVAL),
            () -> sendChanges(progressReporter.createReports(false), List.of()));
    provider.addMarkListener(throttle::requestRun);
  }

  /** Sets the source of the ingest role's load since its previous call. */
  public void setIngestLoadSource(Supplier<NodeLoad.Ingest> source) {
    ingestLoadSource = source;
  }

  public void setEventRates(Supplier<Map<LogId, Double>> rates) {
    eventRates = rates;
  }

  /** Reports the shards of the node's worker role. Called at most once. */
  public void setWorkerStatusSource(WorkerStatusSource source) {
    shardReporter = new ShardReporter(context.loop(), source);
    activityReporter.setWorker(source);
    new ShardStallDetector(context, getMetadata(), controllers, source);
    context.loop().scheduleRepeating(SHARD_PERIOD, this::sendShardChanges);
    context
        .loop()
        .scheduleRepeating(
            URGENT_SHARD_PERIOD,
            () -> {
              if (isJournalShort.getAsBoolean() || hasFullServer.getAsBoolean()) {
                sendShardChanges();
              }
            });
  }

  /** Sets the check of whether a journal that the worker reads is full. */
  public void setFullServerCheck(BooleanSupplier check) {
    hasFullServer = check;
  }

  /** Sets the source of {@link NodeReport#isJournalShort}. */
  public void setJournalCheck(BooleanSupplier check) {
    isJournalShort = check;
  }

  /** Sets the check of whether the node may lack data of one of its roles. */
  public void setRepairCheck(BooleanSupplier check) {
    isRepairing = check;
  }

  /** Sets the source of {@link NodeLoad#lacksRequiredCopy}. */
  public void setRequiredCopyCheck(BooleanSupplier check) {
    lacksRequiredCopy = check;
  }

  /** Makes this node the root of the tree: its metadata is now written by the local leader. */
  public void startLeading(long term, Consumer<NodeReport> reportHandler) {
    localLeader = reportHandler;
    follower.startLeading(term);
    Stream.concat(
            controllers.getControllerIds().stream(), RelayTree.getTopLevel(getMetadata()).stream())
        .filter(nodeId -> nodeId != context.node().id())
        .forEach(nodeId -> context.network().getPeer(nodeId).send(follower.getLeaderStatus()));
  }

  public void stopLeading() {
    localLeader = null;
    follower.stopLeading();
  }

  private void startReporting() {
    follower.start();
    context
        .loop()
        .scheduleRepeating(
            MetadataFollower.NODE_PERIOD,
            () ->
                sendReport(progressReporter.createPeriodicReports(context.node().id()), List.of()));
    BusyMeter meter = new BusyMeter(context.loop());
    context
        .loop()
        .scheduleRepeating(
            NodeLoad.PERIOD,
            () ->
                unreportedLoad =
                    new NodeLoad(
                        meter.pollBusyShare(),
                        ingestLoadSource.get(),
                        lacksRequiredCopy.getAsBoolean()));
  }

  private void handlePathChange() {
    isPathNew = true;
    long term = follower.getLeaderStatus().term();
    if (term != reportedTerm) {
      reportedTerm = term;
      shardReporter.repeatAll();
      server.pushLeaderStatus();
    }
    sendReport(progressReporter.createReports(true), List.of());
  }

  private void sendShardChanges() {
    sendChanges(List.of(), shardReporter.createReports());
  }

  private void sendChanges(List<LogReport> logs, List<ShardStatus> shards) {
    if (!logs.isEmpty() || !shards.isEmpty()) {
      sendReport(logs, shards);
    }
  }

  private void sendReport(List<LogReport> logs, List<ShardStatus> shards) {
    NodeReport report =
        new NodeReport(
            context.node().id(),
            context.incarnation(),
            logs,
            shards,
            unreportedLoad,
            context.loop().getMonotonicNanos() / 1_000_000,
            isPathNew || unreportedLoad != null
                ? context.loop().getWallClockMillis()
                : NodeReport.NO_CLOCK,
            getMetadata().getVersion(),
            isJournalShort.getAsBoolean(),
            identityStore.getSyncedVersion());
    isPathNew &= unreportedLoad == null;
    unreportedLoad = null;
    relayReports(new ReportBatch(0, List.of(report)));
  }

  private void relayReports(ReportBatch batch) {
    if (localLeader != null) {
      batch.reports().forEach(localLeader);
    } else if (batch.hopCount() < MAX_HOP_COUNT && queuedReports.size() < MAX_QUEUED_REPORT_COUNT) {
      queuedReports.addAll(batch.reports());
      queuedHopCount = Math.max(queuedHopCount, batch.hopCount());
      sendThrottle.requestRun();
    }
  }

  private void sendQueuedReports() {
    Peer upstream = follower.getUpstream();
    while (upstream != null && upstream.isWritable() && !queuedReports.isEmpty()) {
      List<NodeReport> reports = new ArrayList<>();
      long weight = 0;
      while (weight < MAX_BATCH_WEIGHT && !queuedReports.isEmpty()) {
        reports.add(queuedReports.removeFirst());
        weight += getWeight(reports.getLast());
      }
      upstream.send(new ReportBatch(queuedHopCount + 1, reports));
    }
    // Reports are repeated, so those that cannot be sent now are dropped.
    queuedReports.clear();
    queuedHopCount = 0;
  }

  /** Returns roughly the count of numbers in {@code report}, to bound the size of a message. */
  private static long getWeight(NodeReport report) {
    long weight = 4;
    for (LogReport log : report.logs()) {
      weight +=
          6 + 2L * log.marks().getIntervalCount() + log.marks().getEncodedBytes() / Long.BYTES;
    }
    for (ShardStatus shard : report.shards()) {
      if (shard.checkpoint() != null) {
        weight += shard.checkpoint().inputs().stream().mapToLong(i -> i.offsets().length).sum();
      }
    }
    return weight;
  }

  private void handleStatusQuery(Peer peer, GetNodeStatus query) {
    if (!query.includesActivity()) {
      shardReporter.onProgressQuery();
    }
    peer.send(
        new NodeStatus(
            query.queryId(),
            StatusRedaction.redactFor(peer.getPrincipal(), shardReporter.getShardStatuses()),
            progressReporter.getLogStatuses(),
            isRepairing.getAsBoolean(),
            eventRates.get(),
            Runtime.getRuntime().maxMemory(),
            query.includesActivity()
                ? activityReporter.getActivity(peer.getPrincipal())
                : NodeActivity.NONE,
            peer.getPrincipal().hasRole(Principal.Role.ADMIN)
                ? context.network().findOutdatedClients(SoftwareRelease.CURRENT.maxLevel())
                : List.of()));
  }

  private void collectMetrics(Metrics.Samples samples) {
    samples.add("sealflow_metadata_version", Map.of(), (double) getMetadata().getVersion());
    samples.add("sealflow_metadata_subscribers", Map.of(), server.getSubscriberCount());
    samples.add(
        "sealflow_feature_level",
        Map.of("release", SoftwareRelease.CURRENT.version()),
        context.network().getFeatureLevel());
    samples.add("sealflow_seal_step", Map.of(), (double) getMetadata().getLastStep());
    samples.add(
        "sealflow_retained_step_bytes", Map.of(), (double) getMetadata().getRetainedStepBytes());
    samples.add("sealflow_node_repairing", Map.of(), isRepairing.getAsBoolean() ? 1 : 0);
    samples.add(
        "sealflow_loop_busy_seconds_total", Map.of(), (double) context.loop().getBusyNanos() / 1e9);
    samples.add("sealflow_leader_reachable", Map.of(), follower.isConnected() ? 1 : 0);
  }
}
