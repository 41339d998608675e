package io.sealflow.controller.log;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.NodeLoads;
import io.sealflow.protocol.control.NodeLoad;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.NodeRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Moves open segments between the ingest nodes of a zone: toward equal measured loads once a node
 * is busy, and otherwise toward equal counts. A move is a roll, and copies nothing.
 */
final class LogBalancer {
  /** Below this load, a node seldom makes an append wait. */
  private static final double MIN_SOURCE_LOAD = 0.4;

  /** A difference must last for this many rounds, so that a burst on one node moves nothing. */
  private static final int MIN_UNEQUAL_ROUND_COUNT = 8;

  /** Bounds the cost of a load that the node's logs do not cause. */
  private static final double MAX_MOVED_SHARE = 0.25;

  /** A node that delays its readers needs relief at once, and may be far beyond a load of 1. */
  private static final double MAX_URGENTLY_MOVED_SHARE = 0.75;

  /** Below this share of its zone's mean traffic, a node delays readers only with its backlog. */
  private static final double MIN_DELAYING_TRAFFIC_SHARE = 0.25;

  /** A node whose load is not high keeps its logs below this share of its zone's mean traffic. */
  private static final double MIN_TRAFFIC_SHARE = 0.5;

  /** A node that has lost a log is left alone for a while, so a round waits for this budget. */
  private static final int MIN_ROUND_MOVE_COUNT = 4;

  /** Part of a load does not depend on the traffic, so more must move than its share suggests. */
  private static final double TRAFFIC_FACTOR = 1.25;

  /** For this long after a move for a node's load, its zone's counts are not evened out. */
  private static final Duration COUNT_HOLD_OFF = Duration.ofMinutes(10);

  /** A node's load after the moves that this round has planned. */
  private final class Projection {
    final NodeRecord node;
    final double measuredLoad;
    final double byteCount;
    double load;

    Projection(NodeRecord node) {
      this.node = node;
      measuredLoad = getLoad(node);
      load = measuredLoad;
      byteCount =
          context.getLoads().getLogTraffic(node.spec().id()).stream()
              .mapToDouble(traffic -> (double) traffic.byteCount())
              .sum();
    }
  }

  private final LeaderContext context;
  private final ReplicaSelector selector;
  private final LogRedistributor redistributor;
  private final Map<LogId, LogController> controllers;

  /** By node id, when its measured load will reflect its latest move. */
  private final Map<Integer, Long> settledNanos = new HashMap<>();

  /** By node id, for how many rounds its load has exceeded the lowest of its zone. */
  private final Map<Integer, Integer> unequalRoundCounts = new HashMap<>();

  /** By node id, until when a node that has lost logs for its load does not count as underused. */
  private final Map<Integer, Long> targetHoldOffNanos = new HashMap<>();

  /** By zone, until when its counts are not evened out. */
  private final Map<String, Long> countHoldOffNanos = new HashMap<>();

  private final Map<String, MoveBudget> budgetsByZone = new HashMap<>();

  LogBalancer(
      LeaderContext context,
      ReplicaSelector selector,
      Map<LogId, LogController> controllers,
      SegmentMover mover) {
    redistributor = new LogRedistributor(context, selector, this::planMove, mover);
    this.context = context;
    this.selector = selector;
    this.controllers = controllers;
  }

  /** Plans the moves off all busy nodes. Counts are evened out only while no roll is pending. */
  void runRound() {
    boolean isRollPending =
        controllers.values().stream()
            .anyMatch(controller -> controller.getMonitor().isRollPending());
    Map<String, List<NodeRecord>> zones =
        selector.getAvailableNodes().stream()
            .collect(
                Collectors.groupingBy(
                    node -> node.spec().zone(), TreeMap::new, Collectors.toList()));
    long nowNanos = context.getLoop().getMonotonicNanos();
    zones.forEach(
        (zone, nodes) -> {
          MoveBudget budget = getBudget(nodes.getFirst());
          budget.beginRound(nodes.size());
          if (redistributor.awaitsStartingNodes(nodes)
              || redistributeLogs(nodes)
              || !budget.hasMoves(MIN_ROUND_MOVE_COUNT)) {
            return;
          }
          if (balanceLoads(nodes)) {
            countHoldOffNanos.put(zone, nowNanos + COUNT_HOLD_OFF.toNanos());
          } else if (!isRollPending
              && (nowNanos >= countHoldOffNanos.getOrDefault(zone, Long.MIN_VALUE)
                  || nodes.stream().anyMatch(this::hasReturnedRecently))) {
            balanceCounts(nodes);
          }
        });
  }

  private boolean redistributeLogs(List<NodeRecord> nodes) {
    long nowNanos = context.getLoop().getMonotonicNanos();
    boolean hasMoved =
        redistributor.redistributeLogs(
            nodes,
            this::isSettled,
            node -> nowNanos >= targetHoldOffNanos.getOrDefault(node.spec().id(), Long.MIN_VALUE));
    if (hasMoved) {
      nodes.forEach(
          node ->
              settledNanos.put(node.spec().id(), nowNanos + ReplicaSelector.LOAD_WINDOW.toNanos()));
    }
    return hasMoved;
  }

  private boolean balanceLoads(List<NodeRecord> zoneNodes) {
    List<Projection> nodes =
        zoneNodes.stream()
            .filter(node -> isSettled(node) && !hasReturnedRecently(node))
            .filter(node -> !redistributor.isTakingOverBacklog(node))
            .filter(
                node -> context.getOutages().isUpFor(node.spec().id(), LogRedistributor.MIN_UPTIME))
            .map(Projection::new)
            .sorted(Comparator.comparingDouble(node -> node.measuredLoad))
            .toList();
    if (nodes.isEmpty()) {
      return false;
    }
    double referenceLoad = getReferenceLoad(nodes);
    // If most nodes are busy and few have much room, the cause is a backlog or cold code.
    boolean isZoneBusy =
        nodes.get((nodes.size() - 1) / 2).measuredLoad > NodeLoads.HIGH_LOAD
            && referenceLoad > NodeLoads.LOW_LOAD;
    double meanBytes = nodes.stream().mapToDouble(node -> node.byteCount).average().orElse(0);
    List<Projection> targets = new ArrayList<>(nodes);
    boolean hasMoved = false;
    for (Projection source : nodes.reversed()) {
      int nodeId = source.node.spec().id();
      if (isZoneBusy
          || source.load != source.measuredLoad
          || source.load <= MIN_SOURCE_LOAD
          || source.load - referenceLoad <= NodeLoads.MIN_LOAD_DIFFERENCE
          || !context.getOutages().isUpFor(nodeId, ReplicaSelector.LOAD_WINDOW)) {
        unequalRoundCounts.remove(nodeId);
        continue;
      }
      targets.remove(source);
      int roundCount = unequalRoundCounts.merge(nodeId, 1, Integer::sum);
      if (context.getLoads().isDelayingReaders(nodeId, ReplicaSelector.LOAD_WINDOW)) {
        hasMoved |=
            source.byteCount >= MIN_DELAYING_TRAFFIC_SHARE * meanBytes
                && moveTraffic(source, targets, MAX_URGENTLY_MOVED_SHARE);
      } else if (roundCount >= MIN_UNEQUAL_ROUND_COUNT
          && source.byteCount >= getMinTrafficShare(source) * meanBytes) {
        hasMoved |= moveTraffic(source, targets, MAX_MOVED_SHARE);
      }
    }
    return hasMoved;
  }

  /**
   * Returns the lowest load of a small zone, and nearly the median of a large one, in which almost
   * every node is well above the lowest.
   */
  private static double getReferenceLoad(List<Projection> nodesByLoad) {
    return nodesByLoad.get(Math.max(0, nodesByLoad.size() - 3) / 2).measuredLoad;
  }

  /** Returns the share of the mean traffic below which the node's logs do not explain its load. */
  private static double getMinTrafficShare(Projection node) {
    return node.measuredLoad > NodeLoads.HIGH_LOAD ? MIN_DELAYING_TRAFFIC_SHARE : MIN_TRAFFIC_SHARE;
  }

  /**
   * Moves the busiest logs, each to the least loaded target, as long as that stays below the
   * source. Returns whether a log has moved.
   */
  private boolean moveTraffic(Projection source, List<Projection> targets, double maxShare) {
    List<NodeLoad.LogTraffic> logs =
        context.getLoads().getLogTraffic(source.node.spec().id()).stream()
            .sorted(Comparator.comparingLong(NodeLoad.LogTraffic::byteCount).reversed())
            .toList();
    // Many logs with little traffic would each cost a roll and change nothing.
    double minLogBytes = source.byteCount / (2.0 * logs.size());
    double sourceLoadPerByte = Math.min(1, source.measuredLoad) / Math.max(1, source.byteCount);
    long settledAtNanos =
        context.getLoop().getMonotonicNanos() + ReplicaSelector.LOAD_WINDOW.toNanos();
    double movedBytes = 0;
    for (NodeLoad.LogTraffic traffic : targets.isEmpty() ? List.<NodeLoad.LogTraffic>of() : logs) {
      Projection target = Collections.min(targets, Comparator.comparingDouble(node -> node.load));
      double targetLoadPerByte =
          target.byteCount == 0
              ? sourceLoadPerByte
              : Math.min(sourceLoadPerByte, target.measuredLoad / target.byteCount);
      double bytes = (double) traffic.byteCount();
      double sourceLoad = source.load - bytes * sourceLoadPerByte / TRAFFIC_FACTOR;
      double targetLoad = target.load + bytes * targetLoadPerByte / TRAFFIC_FACTOR;
      if ((movedBytes == 0 || movedBytes + bytes <= maxShare * source.byteCount)
          && bytes >= minLogBytes
          && targetLoad <= sourceLoad
          && planRationedMove(traffic.log(), source.node, target.node)) {
        movedBytes += bytes;
        selector.recordRelief(source.node.spec().id());
        source.load = sourceLoad;
        target.load = targetLoad;
        settledNanos.put(source.node.spec().id(), settledAtNanos);
        targetHoldOffNanos.put(source.node.spec().id(), settledAtNanos + COUNT_HOLD_OFF.toNanos());
        settledNanos.put(target.node.spec().id(), settledAtNanos);
      }
    }
    return movedBytes > 0;
  }

  /** Lets added and returning nodes take their share. */
  private void balanceCounts(List<NodeRecord> nodes) {
    Comparator<NodeRecord> byCount = Comparator.comparingInt(selector::getOpenSegmentCount);
    NodeRecord source = Collections.max(nodes, byCount);
    NodeRecord target =
        nodes.stream()
            .filter(node -> isSettled(node) && getLoad(node) < NodeLoads.LOW_LOAD)
            .min(byCount)
            .orElse(source);
    if (selector.getOpenSegmentCount(source) - selector.getOpenSegmentCount(target) < 2) {
      return;
    }
    // The log would leave its backlog behind. The redistributor moves both once the target is
    // ready.
    if (context.getLoads().hasDelayedReaders(source.spec().id(), ReplicaSelector.LOAD_WINDOW)
        && !context.getOutages().isUpFor(target.spec().id(), LogRedistributor.MIN_UPTIME)) {
      return;
    }
    for (LogId log : controllers.keySet()) {
      if (planRationedMove(log, source, target)) {
        return;
      }
    }
  }

  private boolean planMove(LogId log, NodeRecord source, NodeRecord target) {
    LogController controller = controllers.get(log);
    return controller != null
        && selector.canMove(log, source, target)
        && controller
            .getMonitor()
            .planMove(new OpenSegmentMonitor.Move(source.spec().id(), target.spec().id()));
  }

  private boolean planRationedMove(LogId log, NodeRecord source, NodeRecord target) {
    MoveBudget budget = getBudget(source);
    boolean isPlanned = budget.hasMoves(1) && planMove(log, source, target);
    if (isPlanned) {
      budget.recordMove();
    }
    return isPlanned;
  }

  private MoveBudget getBudget(NodeRecord node) {
    return budgetsByZone.computeIfAbsent(node.spec().zone(), _ -> new MoveBudget());
  }

  /** Returns whether the node's load may still be that of a backlog. */
  private boolean hasReturnedRecently(NodeRecord node) {
    return context.getOutages().hasReturnedWithin(node.spec().id(), NodeLoads.CATCH_UP_PERIOD);
  }

  private boolean isSettled(NodeRecord node) {
    return context.getLoop().getMonotonicNanos()
        >= settledNanos.getOrDefault(node.spec().id(), Long.MIN_VALUE);
  }

  private double getLoad(NodeRecord node) {
    return context.getLoads().getIngestLoad(node.spec().id(), ReplicaSelector.LOAD_WINDOW);
  }
}
