package io.sealflow.controller.shard;

import static io.sealflow.protocol.id.Replication.REPLICA_COUNT;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.NodeLoads;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.ShardPlacement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Moves replicas that no failure forces to move: back into a missing zone, off a worker whose
 * measured load is high, and toward equal counts. In one round, a worker receives at most one
 * replica and a shard loses at most one.
 */
final class ShardRebalancer {
  /**
   * A moved replica copies state and replays input, so only a nearly saturated worker sheds one.
   */
  private static final double SATURATED_LOAD = 0.85;

  /** A move copies the replica's state, so it must lower the higher of two loads by this much. */
  private static final double MIN_GAIN = 0.05;

  /** Bounds the cost of a wrong estimate. */
  private static final Duration MIN_MOVE_INTERVAL = Duration.ofMinutes(5);

  private final LeaderContext context;
  private final ReplicaMoves moves;

  /** The last step at the previous round. A replica that has not applied it has a backlog. */
  private long previousStep;

  ShardRebalancer(LeaderContext context, ReplicaMoves moves) {
    this.context = context;
    this.moves = moves;
  }

  void runRound(List<ShardPlacement> placements, WorkerLoads loads, Transaction transaction) {
    List<ShardPlacement> unmoved = new ArrayList<>(placements);
    List<NodeRecord> targets = new ArrayList<>(loads.getEligibleWorkers());
    for (NodeRecord worker : loads.getEligibleWorkers()) {
      int nodeId = worker.spec().id();
      Move move =
          hasSteadyLoad(nodeId) && loads.getBusyShare(nodeId) > SATURATED_LOAD
              ? findLoadMove(nodeId, unmoved, targets, loads)
              : null;
      if (move != null) {
        moves.moveReplica(move.placement(), nodeId, move.targetId(), loads, transaction);
        unmoved.remove(move.placement());
        unsettleHost(nodeId, loads);
        unsettleHost(move.targetId(), loads);
      }
    }
    targets.removeIf(node -> !moves.isSettled(node.spec().id()));
    int minCount =
        targets.stream().mapToInt(node -> loads.getTotalCount(node.spec().id())).min().orElse(0);
    unmoved.forEach(placement -> balanceCounts(placement, targets, minCount, loads, transaction));
    previousStep = context.getMetadata().getLastStep();
  }

  /** The workers of one host share its processors, so a move changes the load of them all. */
  private void unsettleHost(int nodeId, WorkerLoads loads) {
    String host = Objects.requireNonNull(context.getMetadata().getNode(nodeId)).spec().host();
    loads.getEligibleWorkers().stream()
        .filter(worker -> worker.spec().host().equals(host))
        .forEach(worker -> moves.unsettleWorker(worker.spec().id()));
  }

  private record Move(ShardPlacement placement, int targetId) {}

  /** Returns the move off {@code nodeId} that leaves the busier of the two nodes least busy. */
  private @Nullable Move findLoadMove(
      int nodeId, List<ShardPlacement> placements, List<NodeRecord> targets, WorkerLoads loads) {
    Move best = null;
    double bestShare = loads.getBusyShare(nodeId) - MIN_GAIN;
    for (ShardPlacement placement : placements) {
      if (!placement.nodes().contains(nodeId)
          || moves.hasMovedWithin(placement, MIN_MOVE_INTERVAL)
          || !moves.havePeersApplied(placement, nodeId, previousStep)
          || !moves.canMove(placement, nodeId)) {
        continue;
      }
      double remainingShare =
          loads.getBusyShare(nodeId) - loads.estimateCost(placement, nodeId, nodeId);
      for (NodeRecord target : targets) {
        int targetId = target.spec().id();
        if (placement.nodes().contains(targetId)
            || loads.isMisplaced(placement.stage(), targetId)
            || !loads.canJoin(placement.getPeers(nodeId), target.spec())
            || !hasSteadyLoad(targetId)
            || !loads.hasHeapForReplica(target)
            || loads.getZoneGain(placement, nodeId, target.spec()) < 0) {
          continue;
        }
        double targetShare =
            loads.getBusyShare(targetId) + loads.estimateCost(placement, nodeId, targetId);
        if (targetShare <= NodeLoads.HIGH_LOAD
            && Math.max(remainingShare, targetShare) < bestShare) {
          bestShare = Math.max(remainingShare, targetShare);
          best = new Move(placement, targetId);
        }
      }
    }
    return best;
  }

  /**
   * Moves one replica to a missing zone, to a worker with the matching role, or to a lightly loaded
   * one with two fewer replicas.
   */
  private void balanceCounts(
      ShardPlacement placement,
      List<NodeRecord> targets,
      int minCount,
      WorkerLoads loads,
      Transaction transaction) {
    boolean sharesZone = loads.getZones(placement.nodes()).size() < REPLICA_COUNT;
    // A replica that shares a zone goes first.
    List<Integer> nodeIds = new ArrayList<>(placement.nodes());
    if (sharesZone) {
      nodeIds.sort(
          Comparator.comparingInt(nodeId -> -loads.getZones(placement.getPeers(nodeId)).size()));
    }
    for (int nodeId : nodeIds) {
      boolean isMisplaced = loads.isMisplaced(placement.stage(), nodeId);
      if (!sharesZone && !isMisplaced && loads.getTotalCount(nodeId) < minCount + 2) {
        continue;
      }
      NodeSpec target = loads.selectWorker(placement, nodeId, targets);
      if (target == null) {
        continue;
      }
      int zoneGain = loads.getZoneGain(placement, nodeId, target);
      if ((zoneGain > 0
              || (zoneGain == 0 && improvesPlacement(placement, nodeId, target.id(), loads)))
          && context.getMetadata().isLive(nodeId)
          && moves.canMove(placement, nodeId)) {
        moves.moveReplica(placement, nodeId, target.id(), loads, transaction);
        targets.removeIf(node -> node.spec().id() == target.id());
        return;
      }
    }
  }

  private boolean improvesPlacement(
      ShardPlacement placement, int nodeId, int targetId, WorkerLoads loads) {
    if (loads.isMisplaced(placement.stage(), targetId)
        || !moves.isSettled(nodeId)
        || !hasSteadyLoad(targetId)
        || !moves.havePeersApplied(placement, nodeId, previousStep)) {
      return false;
    }
    double targetShare =
        loads.getBusyShare(targetId) + loads.estimateCost(placement, nodeId, targetId);
    return loads.isMisplaced(placement.stage(), nodeId)
        ? targetShare <= NodeLoads.HIGH_LOAD
        : targetShare < NodeLoads.LOW_LOAD
            && loads.getTotalCount(targetId) + 2 <= loads.getTotalCount(nodeId);
  }

  private boolean hasSteadyLoad(int nodeId) {
    return moves.isSettled(nodeId)
        && context.getOutages().isUpFor(nodeId, NodeLoads.CATCH_UP_PERIOD);
  }
}
