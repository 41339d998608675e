package io.sealflow.controller.shard;

import static io.sealflow.protocol.id.Replication.REPLICA_COUNT;

import io.sealflow.controller.leader.NodeLoads;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.id.Replication;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.ShardPlacement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves shard replicas, and knows when a shard can afford a move that no failure forces. */
final class ReplicaMoves {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaMoves.class);

  /** Longer than the interval between the checkpoints of a replica that gets input. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(45);

  private final EventLoop loop;
  private final ShardReports reports;
  private final Map<RecordKey, Long> lastMoveNanos = new HashMap<>();

  /** By node id, when its measured load will reflect its latest move. */
  private final Map<Integer, Long> settledNanos = new HashMap<>();

  ReplicaMoves(EventLoop loop, ShardReports reports) {
    this.loop = loop;
    this.reports = reports;
  }

  /**
   * Returns whether the latest move is acknowledged, and both peers of the replica on {@code
   * nodeId} have a usable checkpoint. A shard without input never takes one, so it qualifies once
   * its latest move is old.
   */
  boolean canMove(ShardPlacement placement, int nodeId) {
    List<ShardReports.Report> peers = getHealthyPeers(placement, nodeId);

    boolean isIdle =
        reports.getReports(placement).stream()
                .allMatch(report -> report.status().checkpoint() == null)
            && !hasMovedWithin(placement, IDLE_TIMEOUT);
    return placement.previousNodes().isEmpty()
        && peers.size() == REPLICA_COUNT - 1
        && (isIdle || peers.stream().allMatch(report -> report.status().checkpoint() != null));
  }

  private List<ShardReports.Report> getHealthyPeers(ShardPlacement placement, int nodeId) {
    return reports.getHealthyReports(placement).stream()
        .filter(report -> report.nodeId() != nodeId)
        .toList();
  }

  /** Returns whether both peers of the replica on {@code nodeId} have applied {@code step}. */
  boolean havePeersApplied(ShardPlacement placement, int nodeId, long step) {
    return reports.getReports(placement).stream()
        .allMatch(report -> report.nodeId() == nodeId || report.status().appliedStep() >= step);
  }

  boolean hasMovedWithin(ShardPlacement placement, Duration duration) {
    Long moveNanos = lastMoveNanos.get(placement.getKey());
    return moveNanos != null && loop.getMonotonicNanos() - moveNanos < duration.toNanos();
  }

  /** Records that the measured load of {@code nodeId} is outdated by a move. */
  void unsettleWorker(int nodeId) {
    settledNanos.put(nodeId, loop.getMonotonicNanos() + NodeLoads.CATCH_UP_PERIOD.toNanos());
  }

  boolean isSettled(int nodeId) {
    return loop.getMonotonicNanos() >= settledNanos.getOrDefault(nodeId, Long.MIN_VALUE);
  }

  void moveReplica(
      ShardPlacement placement,
      int nodeId,
      int targetId,
      WorkerLoads loads,
      Transaction transaction) {
    if (!placement.previousNodes().isEmpty()) {
      throw new IllegalStateException("the latest move of " + placement + " is not acknowledged");
    }
    LOGGER.info(
        "Moving a replica of stage {} shard {} from node {} to node {}",
        placement.stage(),
        placement.shard(),
        nodeId,
        targetId);
    List<Integer> nodes = new ArrayList<>(placement.nodes());
    nodes.set(nodes.indexOf(nodeId), targetId);
    double cost = loads.estimateCost(placement, nodeId, targetId);
    loads.addReplicas(placement.stage(), nodeId, -1);
    loads.addReplicas(placement.stage(), targetId, 1);
    loads.addBusyShare(targetId, cost);
    lastMoveNanos.put(placement.getKey(), loop.getMonotonicNanos());
    List<Integer> formerNodes =
        getHealthyPeers(placement, nodeId).size() >= Replication.QUORUM
            ? List.of()
            : Stream.concat(placement.formerNodes().stream(), Stream.of(nodeId))
                .filter(formerId -> formerId != targetId)
                .toList();
    transaction.put(
        new ShardPlacement(
            placement.stage(),
            placement.shard(),
            List.copyOf(nodes),
            formerNodes,
            placement.nodes()));
  }
}
