package io.sealflow.controller.log;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.NodeLoads;
import io.sealflow.protocol.control.NodeLoad;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.NodeRecord;
import java.time.Duration;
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

  /** Smaller differences between two loads are within their noise. */
  private static final double MIN_LOAD_DIFFERENCE = 0.15;

  /** A difference must last for this many rounds, so that a burst on one node moves nothing. */
  private static final int MIN_UNEQUAL_ROUND_COUNT = 8;

  /** Bounds the cost of a load that the node's logs do not cause. */
  private static final double MAX_MOVED_SHARE = 0.25;

  /** Part of a load does not depend on the traffic, so more must move than its share suggests. */
  private static final double TRAFFIC_FACTOR = 1.25;

  /** For this long after a move for a node's load, its zone's counts are not evened out. */
  private static final Duration COUNT_HOLD_OFF = Duration.ofMinutes(10);

  private final LeaderContext context;
  private final ReplicaSelector selector;
  private final Map<LogId, LogController> controllers;

  /** By node id, when its measured load will reflect its latest move. */
  private final Map<Integer, Long> settledNanos = new HashMap<>();

  /** By zone, for how many rounds its loads have differed. */
  private final Map<String, Integer> unequalRoundCounts = new HashMap<>();

  /** By zone, until when its counts are not evened out. */
  private final Map<String, Long> countHoldOffNanos = new HashMap<>();

  LogBalancer(
      LeaderContext context, ReplicaSelector selector, Map<LogId, LogController> controllers) {
    this.context = context;
    this.selector = selector;
    this.controllers = controllers;
  }

  /** Plans moves between at most two nodes of each zone, and none while a roll is pending. */
  void runRound() {
    if (controllers.values().stream()
        .anyMatch(controller -> controller.getMonitor().isRollPending())) {
      return;
    }
    Map<String, List<NodeRecord>> zones =
        selector.getAvailableNodes().stream()
            .collect(
                Collectors.groupingBy(
                    node -> node.spec().zone(), TreeMap::new, Collectors.toList()));
    long nowNanos = context.getLoop().getMonotonicNanos();
    zones.forEach(
        (zone, nodes) -> {
          if (balanceLoads(zone, nodes)) {
            countHoldOffNanos.put(zone, nowNanos + COUNT_HOLD_OFF.toNanos());
          } else if (nowNanos >= countHoldOffNanos.getOrDefault(zone, Long.MIN_VALUE)
              || nodes.stream().anyMatch(this::hasReturnedRecently)) {
            balanceCounts(nodes);
          }
        });
  }

  private boolean balanceLoads(String zone, List<NodeRecord> zoneNodes) {
    List<NodeRecord> nodes =
        zoneNodes.stream()
            .filter(node -> isSettled(node) && !hasReturnedRecently(node))
            .filter(
                node -> context.getOutages().isUpFor(node.spec().id(), ReplicaSelector.LOAD_WINDOW))
            .sorted(Comparator.comparingDouble(this::getLoad))
            .toList();
    if (nodes.size() < 2
        || isZoneBusy(nodes)
        || getLoad(nodes.getLast()) <= MIN_SOURCE_LOAD
        || getLoad(nodes.getLast()) - getLoad(nodes.getFirst()) <= MIN_LOAD_DIFFERENCE) {
      unequalRoundCounts.remove(zone);
      return false;
    }
    NodeRecord source = nodes.getLast();
    NodeRecord target = nodes.getFirst();
    if (unequalRoundCounts.merge(zone, 1, Integer::sum) < MIN_UNEQUAL_ROUND_COUNT
        || !moveTraffic(source, target, getMovableBytes(source, target))) {
      return false;
    }
    long nanos = context.getLoop().getMonotonicNanos() + ReplicaSelector.LOAD_WINDOW.toNanos();
    settledNanos.put(source.spec().id(), nanos);
    settledNanos.put(target.spec().id(), nanos);
    return true;
  }

  /** If most nodes are busy and none has much room, the cause is a backlog or cold code. */
  private boolean isZoneBusy(List<NodeRecord> nodesByLoad) {
    return getLoad(nodesByLoad.get((nodesByLoad.size() - 1) / 2)) > NodeLoads.HIGH_LOAD
        && getLoad(nodesByLoad.getFirst()) > NodeLoads.LOW_LOAD;
  }

  /** Returns the traffic whose move makes both loads equal. */
  private double getMovableBytes(NodeRecord source, NodeRecord target) {
    double sourceLoadPerByte = Math.min(1, getLoad(source)) / Math.max(1, sumBytes(source));
    double targetBytes = sumBytes(target);
    double targetLoadPerByte =
        targetBytes == 0
            ? sourceLoadPerByte
            : Math.min(sourceLoadPerByte, getLoad(target) / targetBytes);
    return TRAFFIC_FACTOR
        * (getLoad(source) - getLoad(target))
        / (sourceLoadPerByte + targetLoadPerByte);
  }

  /** Moves the busiest logs that fit into {@code maxBytes}; returns whether there was one. */
  private boolean moveTraffic(NodeRecord source, NodeRecord target, double maxBytes) {
    List<NodeLoad.LogTraffic> logs =
        context.getLoads().getLogTraffic(source.spec().id()).stream()
            .sorted(Comparator.comparingLong(NodeLoad.LogTraffic::byteCount).reversed())
            .toList();
    // Many logs with little traffic would each cost a roll and change nothing.
    double minLogBytes = sumBytes(source) / (2.0 * logs.size());
    long movedBytes = 0;
    for (NodeLoad.LogTraffic traffic : logs) {
      if ((movedBytes == 0
              || (double) (movedBytes + traffic.byteCount()) <= MAX_MOVED_SHARE * sumBytes(source))
          && (double) traffic.byteCount() >= minLogBytes
          && (double) (movedBytes + traffic.byteCount()) <= maxBytes
          && planMove(traffic.log(), source, target)) {
        movedBytes += traffic.byteCount();
      }
    }
    return movedBytes > 0;
  }

  private double sumBytes(NodeRecord node) {
    return context.getLoads().getLogTraffic(node.spec().id()).stream()
        .mapToDouble(traffic -> (double) traffic.byteCount())
        .sum();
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
    for (LogId log : controllers.keySet()) {
      if (planMove(log, source, target)) {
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
