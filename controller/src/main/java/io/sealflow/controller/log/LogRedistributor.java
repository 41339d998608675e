package io.sealflow.controller.log;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.NodeLoads;
import io.sealflow.controller.log.OpenSegmentMonitor.Move;
import io.sealflow.protocol.control.NodeLoad.LogTraffic;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.NodeRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Divides the logs of a zone's overloaded ingest nodes among its underused ones, such as added
 * nodes, in one round. It evens out traffic and not load, because a node that evaluates a backlog
 * is saturated whatever its share is (journal/ingest-scale-out.md).
 */
final class LogRedistributor {
  /** A node is underused below this share of its zone's mean traffic. */
  private static final double MAX_TARGET_TRAFFIC_SHARE = 0.5;

  /** Starts the move of one log. */
  interface MovePlanner {
    /** Returns whether the log will move. */
    boolean planMove(LogId log, NodeRecord source, NodeRecord target);
  }

  /** A node's traffic after the moves that have been planned. */
  private static final class Share {
    final NodeRecord node;
    final List<LogTraffic> logs;
    long byteCount;

    Share(NodeRecord node, List<LogTraffic> logs) {
      this.node = node;
      this.logs = logs;
      byteCount = logs.stream().mapToLong(LogTraffic::byteCount).sum();
    }
  }

  private final NodeLoads loads;
  private final MovePlanner planner;
  private final SegmentMover mover;

  LogRedistributor(LeaderContext context, MovePlanner planner, SegmentMover mover) {
    loads = context.getLoads();
    this.planner = planner;
    this.mover = mover;
  }

  /**
   * Returns whether a log of {@code zoneNodes} moves.
   *
   * @param isSettled whether the reports of a node reflect its latest move
   */
  boolean redistributeLogs(
      List<NodeRecord> zoneNodes,
      Predicate<NodeRecord> isSettled,
      Predicate<NodeRecord> isAllowedTarget) {
    List<Share> shares =
        zoneNodes.stream()
            .map(node -> new Share(node, loads.getLogTraffic(node.spec().id())))
            .toList();
    double meanBytes = shares.stream().mapToLong(share -> share.byteCount).average().orElse(0);
    List<Share> sources = new ArrayList<>();
    List<Share> targets = new ArrayList<>();
    for (Share share : shares) {
      if (!isSettled.test(share.node)) {
        continue;
      }
      boolean isOverloaded =
          loads.hasDelayedReaders(share.node.spec().id(), ReplicaSelector.LOAD_WINDOW);
      if (isOverloaded && share.byteCount > meanBytes) {
        sources.add(share);
      } else if (!isOverloaded
          && share.byteCount < MAX_TARGET_TRAFFIC_SHARE * meanBytes
          && isAllowedTarget.test(share.node)) {
        targets.add(share);
      }
    }
    boolean hasMoved = false;
    for (Share source : targets.isEmpty() ? List.<Share>of() : sources) {
      hasMoved |= moveExcess(source, targets, meanBytes);
    }
    return hasMoved;
  }

  /** Moves each log that brings both nodes closer to {@code meanBytes}, the busiest first. */
  private boolean moveExcess(Share source, List<Share> targets, double meanBytes) {
    long startBytes = source.byteCount;
    for (LogTraffic traffic :
        source.logs.stream()
            .sorted(Comparator.comparingLong(LogTraffic::byteCount).reversed())
            .toList()) {
      Share target = Collections.min(targets, Comparator.comparingLong(share -> share.byteCount));
      double halfBytes = traffic.byteCount() / 2.0;
      if (halfBytes > 0
          && source.byteCount - halfBytes > meanBytes
          && target.byteCount + halfBytes < meanBytes
          && planner.planMove(traffic.log(), source.node, target.node)) {
        mover.planBacklogMove(
            traffic.log(), new Move(source.node.spec().id(), target.node.spec().id()));
        source.byteCount -= traffic.byteCount();
        target.byteCount += traffic.byteCount();
      }
    }
    return source.byteCount < startBytes;
  }
}
