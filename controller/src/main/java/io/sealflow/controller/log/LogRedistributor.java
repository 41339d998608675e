package io.sealflow.controller.log;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.NodeLoads;
import io.sealflow.controller.leader.NodeOutages;
import io.sealflow.controller.log.OpenSegmentMonitor.Move;
import io.sealflow.protocol.control.NodeLoad.LogTraffic;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.NodeRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Divides the logs of a zone's overloaded ingest nodes among its underused ones, such as added
 * nodes, in one round. It evens out traffic and not load, because a node that evaluates a backlog
 * is saturated whatever its share is (journal/ingest-scale-out.md).
 */
final class LogRedistributor {
  /** A node is underused below this share of its zone's mean traffic. */
  private static final double MAX_TARGET_TRAFFIC_SHARE = 0.5;

  /** A node that has just joined has connected to its peers after this long. */
  static final Duration MIN_UPTIME = Duration.ofSeconds(4);

  /** The time for which a target waits for further nodes of its zone. */
  private static final Duration MAX_START_DELAY = Duration.ofSeconds(8);

  /** For this long after it has joined, a node is a target with any traffic below the mean. */
  private static final Duration ADDED_PERIOD = Duration.ofSeconds(30);

  /** Starts the move of one log. */
  interface MovePlanner {
    /** Returns whether the log will move. */
    boolean planMove(LogId log, NodeRecord source, NodeRecord target);
  }

  /** A node's traffic after the moves that have been planned. */
  private static final class Share {
    final NodeRecord node;
    final List<LogTraffic> logs = new ArrayList<>();
    long byteCount;

    Share(NodeRecord node) {
      this.node = node;
    }
  }

  private final EventLoop loop;
  private final NodeLoads loads;
  private final NodeOutages outages;
  private final ReplicaSelector selector;
  private final MovePlanner planner;
  private final SegmentMover mover;

  /** The targets of earlier divisions. A second one would only follow the noise of the traffic. */
  private final Set<Integer> servedNodeIds = new HashSet<>();

  /** By node id, until when an added node evaluates the backlog that it has taken over. */
  private final Map<Integer, Long> takeoverEndNanos = new HashMap<>();

  LogRedistributor(
      LeaderContext context, ReplicaSelector selector, MovePlanner planner, SegmentMover mover) {
    loop = context.getLoop();
    loads = context.getLoads();
    outages = context.getOutages();
    this.selector = selector;
    this.planner = planner;
    this.mover = mover;
  }

  /** Returns whether no log should move yet, so that one division includes all added nodes. */
  boolean awaitsStartingNodes(List<NodeRecord> zoneNodes) {
    List<NodeRecord> addedNodes = zoneNodes.stream().filter(this::isAdded).toList();
    return !addedNodes.stream().allMatch(node -> isUpFor(node, MIN_UPTIME))
        && addedNodes.stream().noneMatch(node -> isUpFor(node, MAX_START_DELAY))
        && zoneNodes.stream().anyMatch(this::isOverloaded);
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
    if (zoneNodes.stream().noneMatch(this::isOverloaded)) {
      return false;
    }
    Collection<Share> shares = measureShares(zoneNodes);
    double meanBytes = shares.stream().mapToLong(share -> share.byteCount).average().orElse(0);
    List<Share> sources = new ArrayList<>();
    List<Share> targets = new ArrayList<>();
    for (Share share : shares) {
      if (!isSettled.test(share.node)) {
        continue;
      }
      if (isOverloaded(share.node) && share.byteCount > meanBytes) {
        sources.add(share);
      } else if (isAllowedTarget.test(share.node)
          && isUpFor(share.node, MIN_UPTIME)
          && !isOverloaded(share.node)
          && share.byteCount < (isAdded(share.node) ? 1 : MAX_TARGET_TRAFFIC_SHARE) * meanBytes) {
        targets.add(share);
      }
    }
    boolean hasMoved = false;
    for (Share source : targets.isEmpty() ? List.<Share>of() : sources) {
      hasMoved |= moveExcess(source, targets, meanBytes);
      moveRemainingBacklog(source, targets);
    }
    if (hasMoved) {
      long endNanos = loop.getMonotonicNanos() + NodeLoads.CATCH_UP_PERIOD.toNanos();
      targets.stream()
          .filter(target -> isAdded(target.node))
          .forEach(target -> takeoverEndNanos.put(target.node.spec().id(), endNanos));
      targets.forEach(target -> servedNodeIds.add(target.node.spec().id()));
    }
    return hasMoved;
  }

  /** Returns whether {@code node} was added and may still evaluate the backlog of a division. */
  boolean isTakingOverBacklog(NodeRecord node) {
    return loop.getMonotonicNanos()
        < takeoverEndNanos.getOrDefault(node.spec().id(), Long.MIN_VALUE);
  }

  /** Writers roll off an overloaded node by themselves, and leave their backlog on it. */
  private void moveRemainingBacklog(Share source, List<Share> targets) {
    for (Share target : targets) {
      if (isAdded(target.node)) {
        target.logs.forEach(traffic -> moveBacklog(traffic.log(), source, target));
      }
    }
  }

  /**
   * A log that has just rolled counts for its new node, with what both nodes have reported. A
   * saturated node receives its logs in bursts, so a single report misrepresents their traffic.
   * Earlier reports count only if the latest ones show an underused node.
   */
  private Collection<Share> measureShares(List<NodeRecord> zoneNodes) {
    Collection<Share> latest = measureShares(zoneNodes, 1);
    double meanBytes = latest.stream().mapToLong(share -> share.byteCount).average().orElse(0);
    if (latest.stream().allMatch(each -> each.byteCount >= MAX_TARGET_TRAFFIC_SHARE * meanBytes)) {
      return latest;
    }
    // The sums are comparable only if each covers the same number of reports.
    long reportCount =
        zoneNodes.stream()
            .filter(node -> isUpFor(node, MIN_UPTIME))
            .mapToLong(node -> loads.countReports(node.spec().id(), ReplicaSelector.LOAD_WINDOW))
            .filter(count -> count > 0)
            .min()
            .orElse(1);
    return measureShares(zoneNodes, reportCount);
  }

  private Collection<Share> measureShares(List<NodeRecord> zoneNodes, long reportCount) {
    Map<Integer, Share> sharesByNode = new LinkedHashMap<>();
    Map<LogId, Long> bytesByLog = new LinkedHashMap<>();
    for (NodeRecord node : zoneNodes) {
      sharesByNode.put(node.spec().id(), new Share(node));
      loads
          .getLogTraffic(node.spec().id(), reportCount)
          .forEach(traffic -> bytesByLog.merge(traffic.log(), traffic.byteCount(), Long::sum));
    }
    bytesByLog.forEach(
        (log, byteCount) -> {
          List<Share> holders =
              selector.getAssignedNodes(log).stream()
                  .map(sharesByNode::get)
                  .filter(Objects::nonNull)
                  .toList();
          for (Share share : holders) {
            share.logs.add(new LogTraffic(log, byteCount / holders.size()));
            share.byteCount += byteCount / holders.size();
          }
        });
    return sharesByNode.values();
  }

  private boolean isOverloaded(NodeRecord node) {
    return loads.hasDelayedReaders(node.spec().id(), ReplicaSelector.LOAD_WINDOW);
  }

  private boolean isAdded(NodeRecord node) {
    return outages.hasJoinedWithin(node.spec().id(), ADDED_PERIOD)
        && !servedNodeIds.contains(node.spec().id());
  }

  private boolean isUpFor(NodeRecord node, Duration duration) {
    return outages.isUpFor(node.spec().id(), duration);
  }

  private void moveBacklog(LogId log, Share source, Share target) {
    mover.planBacklogMove(log, new Move(source.node.spec().id(), target.node.spec().id()));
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
        moveBacklog(traffic.log(), source, target);
        source.byteCount -= traffic.byteCount();
        target.byteCount += traffic.byteCount();
      }
    }
    return source.byteCount < startBytes;
  }
}
