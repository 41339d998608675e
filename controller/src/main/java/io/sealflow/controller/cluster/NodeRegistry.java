package io.sealflow.controller.cluster;

import io.sealflow.controller.agent.NodeMessages.NodeReport;
import io.sealflow.controller.agent.NodeMessages.RegisterNode;
import io.sealflow.controller.agent.NodeMessages.Registration;
import io.sealflow.controller.agent.RelayTree;
import io.sealflow.controller.leader.CallTransactions;
import io.sealflow.controller.leader.HistoryChecks;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.LegacyOutput;
import io.sealflow.controller.store.Transaction;
import io.sealflow.logclient.control.MetadataFollower;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.AdminRequests.SetDraining;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ControlException.Code;
import io.sealflow.protocol.control.MetadataMessages.LocateNode;
import io.sealflow.protocol.control.UpgradeRequests.AnnounceStop;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.log.LogDependency;
import io.sealflow.protocol.metadata.ClusterIdentity;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.ControllerSet;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.HistorySummary;
import io.sealflow.protocol.metadata.NodeRecord;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Registers nodes and records which are live. Silence is counted in the leader's own ticks, so that
 * a pause of the leader is not mistaken for the failure of all other nodes.
 */
public final class NodeRegistry {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeRegistry.class);
  private static final int TIMEOUT_TICK_COUNT = 8;
  // Covers the time that a relayed node needs to find another path.
  private static final int RELAYED_TIMEOUT_TICK_COUNT = 20;

  private record SyncedVersion(long incarnation, long version) {}

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final Map<Integer, Long> lastReportTicks = new HashMap<>();

  /** By node id, the latest report's. */
  private final Map<Integer, SyncedVersion> syncedVersions = new HashMap<>();

  private long tick;
  private boolean isCommitting;

  public NodeRegistry(LeaderContext context) {
    this.context = context;
    metadata = context.getMetadata();
    context.setCallHandler(RegisterNode.class, this::handleRegistration);
    context.setCallHandler(
        LocateNode.class, (request, call) -> call.reply(locateNode(request.nodeId())));
    context.setCallHandler(
        SetDraining.class,
        (request, call) ->
            CallTransactions.commitAndReply(
                context.getStore(), call, transaction -> setDraining(request, transaction)));
    context.setCallHandler(
        AnnounceStop.class,
        (request, call) ->
            CallTransactions.commitAndReply(
                context.getStore(), call, transaction -> recordStop(request, transaction)));
    context.getLoop().scheduleRepeating(MetadataFollower.NODE_PERIOD, this::updateLiveness);
    context.getMetrics().addCollector(this::collectMetrics);
  }

  /** Counts {@code report} as a heartbeat; returns false if it is not of a node's latest start. */
  public boolean acceptReport(NodeReport report) {
    NodeRecord node = metadata.getNode(report.nodeId());
    if (node == null || node.incarnation() != report.incarnation()) {
      return false;
    }
    lastReportTicks.put(report.nodeId(), tick);
    if (report.syncedVersion() > getSyncedVersion(node)) {
      syncedVersions.put(
          report.nodeId(), new SyncedVersion(report.incarnation(), report.syncedVersion()));
    }
    context.getOutages().recordReport(report.nodeId());
    if (report.wallClockMillis() != NodeReport.NO_CLOCK) {
      context.getClock().recordReport(report.nodeId(), report.wallClockMillis());
    }
    if (report.load() != null) {
      context.getLoads().addLoad(report.nodeId(), report.load());
    }
    return true;
  }

  private void handleRegistration(
      RegisterNode request, LeaderContext.IncomingCall<Registration> call) {
    HistoryChecks.checkHistory(
        context,
        history -> history.contains(request.disk()),
        isContained -> {
          if (isContained) {
            CallTransactions.commitAndReply(
                context.getStore(), call, transaction -> registerNode(request, transaction));
          } else {
            String refusal =
                HistorySummary.of(metadata).describeMismatch(request.spec().name(), request.disk());
            call.reply(new Registration(metadata.getClusterId(), 0, refusal));
          }
        });
  }

  private Registration registerNode(RegisterNode request, Transaction transaction) {
    NodeSpec spec = request.spec();
    long clusterId = metadata.getClusterId();
    int level = ClusterIdentity.getFeatureLevel(metadata);
    if (!request.release().supports(level)) {
      return new Registration(
          clusterId, 0, request.release().describeMismatch("node " + spec.name(), level));
    }
    transaction.require(ClusterIdentity.KEY);
    NodeRole missingRole = findMissingRole(spec);
    if (missingRole != null) {
      return new Registration(
          clusterId,
          0,
          ("node %s holds replicas for the role '%s', which the cluster file no longer gives it;"
                  + " restore the role, run 'sealflow cluster drain %1$s', and remove the role once"
                  + " the node is drained")
              .formatted(spec.name(), missingRole.name().toLowerCase(Locale.ROOT)));
    }
    NodeRecord node = metadata.getNode(spec.id());
    // Only a release without feature levels can have left a registered disk without a position.
    if (request.disk().lacksPosition() && (node == null || node.release() != null)) {
      return new Registration(clusterId, 0, describeMissingPosition(spec.name()));
    }
    for (LogDependency dependency : request.dependencies()) {
      if (dependency.isLostIn(metadata.getWrittenLog(dependency.log()))) {
        return new Registration(clusterId, 0, dependency.describeLoss(spec.name()));
      }
    }
    if (clusterId == 0) {
      clusterId = context.getLoop().getRandom().nextLong() | 1;
      transaction.put(new ClusterIdentity(clusterId));
    } else if (isFirstRegistrationWithLevels()) {
      transaction.put(new ClusterIdentity(clusterId));
    }
    if (node != null && node.incarnation() != request.previousIncarnation()) {
      HistoryPosition position =
          request.disk().lacksPosition() ? HistoryPosition.getLatest(metadata) : null;
      return new Registration(clusterId, node.incarnation(), null, position);
    }
    transaction.put(createRecord(request, node));
    LegacyOutput.recordEnds(metadata, spec.id(), request.outputEnds(), transaction);
    lastReportTicks.put(spec.id(), tick);
    context.getDependencies().setDependencies(spec, request.dependencies());
    return new Registration(clusterId, request.incarnation(), null);
  }

  private NodeRecord createRecord(RegisterNode request, @Nullable NodeRecord previous) {
    return new NodeRecord(
        request.spec(),
        request.incarnation(),
        true,
        previous != null && previous.draining(),
        request.maxHeapBytes(),
        request.previousIncarnation(),
        request.release(),
        0,
        previous != null && request.disk().position().version() < getSyncedVersion(previous));
  }

  /** Returns the highest version that the latest start of {@code node} is known to have synced. */
  private long getSyncedVersion(NodeRecord node) {
    SyncedVersion reported = syncedVersions.get(node.spec().id());
    return reported != null && reported.incarnation == node.incarnation()
        ? Math.max(reported.version, node.syncedVersion())
        : node.syncedVersion();
  }

  private NodeRecord changeLiveness(NodeRecord node, boolean isLive) {
    return node.withState(isLive, node.draining()).withSyncedVersion(getSyncedVersion(node));
  }

  /**
   * Returns whether only releases without feature levels have run the cluster. No node can go back
   * to those, so it gets the highest level, like a new cluster.
   */
  private boolean isFirstRegistrationWithLevels() {
    return metadata.getNodes().stream().allMatch(node -> node.release() == null);
  }

  /** Returns a role that {@code spec} lacks although the node holds replicas for it, or null. */
  private @Nullable NodeRole findMissingRole(NodeSpec spec) {
    NodeRecord node = metadata.getNode(spec.id());
    Predicate<NodeRole> isDropped =
        role -> node != null && node.hasRole(role) && !spec.roles().contains(role);
    if (isDropped.test(NodeRole.CONTROLLER) && ControllerSet.of(metadata).contains(spec.id())) {
      return NodeRole.CONTROLLER;
    }
    if (isDropped.test(NodeRole.WORKER)
        && metadata.getShardPlacements().stream()
            .anyMatch(placement -> placement.getStoringNodes().contains(spec.id()))) {
      return NodeRole.WORKER;
    }
    if (isDropped.test(NodeRole.INGEST)
        && metadata.getWrittenLogs().stream()
            .flatMap(log -> log.segments().stream())
            .anyMatch(segment -> segment.getNodeIds().contains(spec.id()))) {
      return NodeRole.INGEST;
    }
    return null;
  }

  private static String describeMissingPosition(String nodeName) {
    return ("the data directory of node %s has no valid 'history-position', so it may be of a history"
            + " that the controllers lack, as after a restore. Move this directory away and start"
            + " the node on an empty one. If it is certain to be the node's latest directory, or of"
            + " the controllers' backup, delete 'cluster-id' in it instead")
        .formatted(nodeName);
  }

  private Done recordStop(AnnounceStop request, Transaction transaction) {
    NodeRecord node = metadata.getNode(request.nodeId());
    if (node != null && node.incarnation() == request.incarnation()) {
      LOGGER.info("Node {} is stopping", node.spec().name());
      context.getOutages().recordStop(request.nodeId(), request.incarnation());
      transaction.put(changeLiveness(node, false));
    }
    return new Done();
  }

  private Done setDraining(SetDraining request, Transaction transaction) {
    NodeRecord node =
        metadata.getNodes().stream()
            .filter(candidate -> candidate.spec().name().equals(request.node()))
            // A departed node stays registered, and a new one may have its name.
            .max(
                Comparator.comparing(NodeRecord::live)
                    .thenComparing(each -> each.draining() != request.draining())
                    .thenComparingInt(each -> each.spec().id()))
            .orElseThrow(
                () ->
                    new ControlException(
                        Code.NOT_FOUND, "no node '" + request.node() + "' has registered"));
    transaction.put(node.withState(node.live(), request.draining()));
    return new Done();
  }

  private void updateLiveness() {
    tick++;
    if (isCommitting) {
      return;
    }
    List<NodeRecord> nodes = metadata.getNodes();
    int timeout = RelayTree.hasRelays(nodes) ? RELAYED_TIMEOUT_TICK_COUNT : TIMEOUT_TICK_COUNT;
    Transaction transaction = context.getStore().beginTransaction();
    for (NodeRecord node : nodes) {
      Long reportTick = lastReportTicks.get(node.spec().id());
      // A new leader leaves each node's state as it is until it has evidence.
      boolean isLive =
          reportTick == null
              ? node.live() && tick <= getFirstTimeoutFactor(node) * timeout
              : tick - reportTick <= timeout;
      if (isLive != node.live() && !(isLive && context.getOutages().isStopped(node))) {
        LOGGER.info("Node {} is {}", node.spec().name(), isLive ? "live again" : "unreachable");
        transaction.put(changeLiveness(node, isLive));
      }
    }
    if (!transaction.isEmpty()) {
      isCommitting = true;
      context.getStore().commit(transaction, _ -> isCommitting = false);
    }
  }

  /**
   * A node gets extra time to find a new leader, but the leader contacts each controller at once. A
   * silent one is often the former leader. Until it is down, its logs do not roll, and a second
   * fault can block them.
   */
  private static long getFirstTimeoutFactor(NodeRecord node) {
    return node.hasRole(NodeRole.CONTROLLER) ? 1 : 2;
  }

  private void collectMetrics(Metrics.Samples samples) {
    List<NodeRecord> nodes = metadata.getNodes();
    double liveCount = (double) nodes.stream().filter(NodeRecord::live).count();
    samples.add("sealflow_nodes", Map.of("state", "live"), liveCount);
    samples.add("sealflow_nodes", Map.of("state", "unreachable"), nodes.size() - liveCount);
  }

  private NodeSpec locateNode(int nodeId) {
    NodeRecord node = metadata.getNode(nodeId);
    if (node == null || !node.live()) {
      throw new ControlException(
          ControlException.Code.NOT_FOUND, "node " + nodeId + " is not live");
    }

    return node.spec();
  }
}
