package io.sealflow.controller.shard;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.NodeLoads;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.control.NodeLoad;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.id.Replication;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.ShardPlacement;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Moves a replica of each shard whose output is late because two replicas keep falling behind the
 * third. The third shows that the work is feasible, so no load has to be measured for a minute.
 *
 * <p>A move adds a copy and a replay, so it helps only while slow machines are exceptions. Many
 * slow ones share a cause, such as their ingest nodes or cold code, which no move removes.
 */
final class SlowReplicaMover {
  /** The moved replica needs this long to copy state and to catch up. */
  private static final Duration MIN_MOVE_INTERVAL = Duration.ofMinutes(1);

  private static final Duration LOAD_WINDOW = Duration.ofSeconds(10);

  /** Shows a rising load sooner than {@link #LOAD_WINDOW}. */
  private static final Duration RECENT_LOAD_WINDOW = NodeLoad.PERIOD.multipliedBy(2);

  /** One process in this many may be slow, and one in each zone. */
  private static final int PROCESSES_PER_SLOW_PROCESS = 40;

  private final LeaderContext context;
  private final ShardReports reports;
  private final ReplicaMoves moves;

  /** By node id, until when a worker is no target, because a slow replica has left it. */
  private final Map<Integer, Long> slowUntilNanos = new HashMap<>();

  SlowReplicaMover(LeaderContext context, ShardReports reports, ReplicaMoves moves) {
    this.context = context;
    this.reports = reports;
    this.moves = moves;
  }

  void runRound(List<ShardPlacement> placements, WorkerLoads loads, Transaction transaction) {
    Set<Integer> slowNodeIds = new HashSet<>();
    for (ShardPlacement placement : placements) {
      findSlowReplicas(placement).forEach(report -> slowNodeIds.add(report.nodeId()));
    }
    if (slowNodeIds.isEmpty()) {
      return;
    }
    long nowNanos = context.getLoop().getMonotonicNanos();
    slowUntilNanos.values().removeIf(nanos -> nanos <= nowNanos);
    slowNodeIds.addAll(slowUntilNanos.keySet());
    if (!isExceptional(slowNodeIds, loads)) {
      return;
    }
    Map<Integer, Double> spareShares = new HashMap<>();
    for (NodeRecord worker : loads.getEligibleWorkers()) {
      int nodeId = worker.spec().id();
      if (!slowNodeIds.contains(nodeId) && context.getOutages().isUpFor(nodeId, LOAD_WINDOW)) {
        double busyShare =
            Math.max(
                context.getLoads().getBusyShare(nodeId, LOAD_WINDOW),
                context.getLoads().getBusyShare(nodeId, RECENT_LOAD_WINDOW));
        spareShares.put(nodeId, NodeLoads.HIGH_LOAD - busyShare);
      }
    }
    for (ShardPlacement placement : placements) {
      if (!moves.hasMovedWithin(placement, MIN_MOVE_INTERVAL)) {
        moveSlowestReplica(placement, spareShares, loads, transaction);
      }
    }
  }

  /** {@code slowNodeIds} includes the workers that replicas have left, which bounds the moves. */
  private static boolean isExceptional(Set<Integer> slowNodeIds, WorkerLoads loads) {
    List<NodeRecord> workers = loads.getEligibleWorkers();
    return NodeRecord.countProcesses(
            workers.stream().filter(worker -> slowNodeIds.contains(worker.spec().id())).toList())
        <= Math.max(
            Replication.REPLICA_COUNT,
            NodeRecord.countProcesses(workers) / PROCESSES_PER_SLOW_PROCESS);
  }

  private void moveSlowestReplica(
      ShardPlacement placement,
      Map<Integer, Double> spareShares,
      WorkerLoads loads,
      Transaction transaction) {
    for (ShardReports.Report slow : findSlowReplicas(placement)) {
      int nodeId = slow.nodeId();
      double cost =
          reports.getReports(placement).stream()
              .filter(report -> !report.status().isDelayingOutput())
              .mapToDouble(ShardReports.Report::busyShare)
              .min()
              .orElse(1);
      List<NodeRecord> candidates =
          loads.getEligibleWorkers().stream()
              .filter(worker -> spareShares.getOrDefault(worker.spec().id(), -1.0) >= cost)
              .filter(worker -> worker.spec().id() != nodeId)
              .filter(worker -> loads.getZoneGain(placement, nodeId, worker.spec()) >= 0)
              .toList();
      NodeSpec target = loads.selectWorker(placement, nodeId, candidates);
      if (target != null && moves.canMove(placement, nodeId)) {
        moves.moveReplica(placement, nodeId, target.id(), loads, transaction);
        moves.unsettleWorker(nodeId);
        moves.unsettleWorker(target.id());
        spareShares.merge(target.id(), -cost, Double::sum);
        slowUntilNanos.put(
            nodeId, context.getLoop().getMonotonicNanos() + NodeLoads.CATCH_UP_PERIOD.toNanos());
        return;
      }
    }
  }

  /** Returns the reports of the replicas that delay the output, the furthest behind first. */
  private List<ShardReports.Report> findSlowReplicas(ShardPlacement placement) {
    return reports.getReports(placement).stream()
        .filter(report -> report.status().isDelayingOutput())
        .sorted(Comparator.comparingLong(report -> report.status().appliedStep()))
        .toList();
  }
}
