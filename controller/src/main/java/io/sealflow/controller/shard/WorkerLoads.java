package io.sealflow.controller.shard;

import io.sealflow.controller.leader.HeapLimits;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.NodeLoads;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The replicas and the measured load of each worker, and the choice of a worker for a replica. */
final class WorkerLoads {
  private record StageOnNode(int stage, int nodeId) {}

  /** Keeps the speed of a worker that does little near 1, where its measurements are noise. */
  private static final double MIN_MEASURED_SHARE = 0.05;

  private final ClusterMetadata metadata;
  private final ShardReports reports;
  private final List<NodeRecord> eligibleWorkers;
  private final Topology topology;
  private final Map<Integer, Integer> totalCounts = new HashMap<>();
  private final Map<StageOnNode, Integer> stageCounts = new HashMap<>();

  private final Map<Integer, Double> busyShares = new HashMap<>();

  // By node id, the time that its replicas take, and that their peers take for the same work.
  private final Map<Integer, Double> ownShares = new HashMap<>();
  private final Map<Integer, Double> peerShares = new HashMap<>();

  WorkerLoads(
      LeaderContext context,
      ShardReports reports,
      Topology topology,
      List<ShardPlacement> countedPlacements) {
    this.topology = topology;
    metadata = context.getMetadata();
    this.reports = reports;
    eligibleWorkers =
        metadata.getNodes().stream().filter(node -> node.isEligibleFor(NodeRole.WORKER)).toList();
    for (ShardPlacement placement : countedPlacements) {
      placement.nodes().forEach(nodeId -> addReplicas(placement.stage(), nodeId, 1));
      for (ShardReports.Report report : reports.getReports(placement)) {
        ownShares.merge(report.nodeId(), report.busyShare(), Double::sum);
        peerShares.merge(report.nodeId(), getPeerShare(placement, report.nodeId()), Double::sum);
      }
    }
    for (NodeRecord node : eligibleWorkers) {
      addBusyShare(
          node.spec().id(),
          context.getLoads().getBusyShare(node.spec().id(), NodeLoads.MAX_WINDOW));
    }
  }

  List<NodeRecord> getEligibleWorkers() {
    return eligibleWorkers;
  }

  void addReplicas(int stage, int nodeId, int count) {
    totalCounts.merge(nodeId, count, Integer::sum);
    stageCounts.merge(new StageOnNode(stage, nodeId), count, Integer::sum);
  }

  void addBusyShare(int nodeId, double share) {
    busyShares.merge(nodeId, share, Double::sum);
  }

  void clearBusyShares() {
    busyShares.clear();
  }

  int getStageCount(int stage, int nodeId) {
    return stageCounts.getOrDefault(new StageOnNode(stage, nodeId), 0);
  }

  double getBusyShare(int nodeId) {
    return busyShares.getOrDefault(nodeId, 0.0);
  }

  /**
   * Returns the share of the time of {@code targetId} that the replica on {@code nodeId} would
   * take. Replicas do the same work, so its peers show its cost, and the target's replicas show its
   * speed.
   */
  double estimateCost(ShardPlacement placement, int nodeId, int targetId) {
    return getPeerShare(placement, nodeId)
        * (ownShares.getOrDefault(targetId, 0.0) + MIN_MEASURED_SHARE)
        / (peerShares.getOrDefault(targetId, 0.0) + MIN_MEASURED_SHARE);
  }

  /**
   * Returns how many more zones the shard spans after a move from {@code nodeId} to {@code target}.
   */
  int getZoneGain(ShardPlacement placement, int nodeId, NodeSpec target) {
    Set<String> zones = new HashSet<>(getZones(placement.getPeers(nodeId)));
    zones.add(target.zone());
    return zones.size() - getZones(placement.nodes()).size();
  }

  /** Returns whether {@code node} shares a process with none of {@code peers}. */
  boolean canJoin(List<Integer> peers, NodeSpec node) {
    return peers.stream()
        .noneMatch(
            peer -> Objects.requireNonNull(metadata.getNode(peer)).spec().sharesProcess(node));
  }

  /** Returns whether the stage is a table and the node a lookup worker, or neither. */
  boolean matchesRole(int stage, int nodeId) {
    return (topology.stages().get(stage).mode() == Stage.Mode.TABLE)
        == Objects.requireNonNull(metadata.getNode(nodeId)).hasRole(NodeRole.LOOKUP);
  }

  /** Returns whether the replica lacks the matching role, which another eligible worker has. */
  boolean isMisplaced(int stage, int nodeId) {
    return !matchesRole(stage, nodeId)
        && eligibleWorkers.stream().anyMatch(node -> matchesRole(stage, node.spec().id()));
  }

  int getTotalCount(int nodeId) {
    return totalCounts.getOrDefault(nodeId, 0);
  }

  Set<String> getZones(List<Integer> nodeIds) {
    return nodeIds.stream()
        .map(nodeId -> Objects.requireNonNull(metadata.getNode(nodeId)).spec().zone())
        .collect(Collectors.toSet());
  }

  /**
   * Returns the best of {@code candidates} to join {@code peers}, or null if there is none: one in
   * another zone, then with the matching role, then without a high load, then with the fewest
   * replicas of the stage, then with the fewest in all.
   */
  @Nullable NodeSpec selectWorker(int stage, List<Integer> peers, List<NodeRecord> candidates) {
    Set<String> usedZones = getZones(peers);
    return candidates.stream()
        .map(NodeRecord::spec)
        .filter(node -> canJoin(peers, node))
        .min(
            Comparator.comparing((NodeSpec node) -> usedZones.contains(node.zone()))
                .thenComparing(node -> !matchesRole(stage, node.id()))
                .thenComparing(node -> getBusyShare(node.id()) > NodeLoads.HIGH_LOAD)
                .thenComparingInt(node -> getStageCount(stage, node.id()))
                .thenComparingInt(node -> getTotalCount(node.id())))
        .orElse(null);
  }

  /** Returns the best of {@code candidates} to replace {@code nodeId}, or null if there is none. */
  @Nullable NodeSpec selectWorker(
      ShardPlacement placement, int nodeId, List<NodeRecord> candidates) {
    return selectWorker(
        placement.stage(),
        placement.getPeers(nodeId),
        candidates.stream()
            .filter(node -> node.spec().id() == nodeId || hasHeapForReplica(node))
            .toList());
  }

  boolean hasHeapForReplica(NodeRecord worker) {
    return HeapLimits.canHoldReplicas(worker, getTotalCount(worker.spec().id()) + 1);
  }

  private double getPeerShare(ShardPlacement placement, int nodeId) {
    return reports.getReports(placement).stream()
        .filter(report -> report.nodeId() != nodeId)
        .mapToDouble(ShardReports.Report::busyShare)
        .average()
        .orElse(0);
  }
}
