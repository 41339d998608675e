package io.sealflow.controller.log;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.NodeLoads;
import io.sealflow.protocol.control.NodeLoad;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.NodeRecord;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Moves open segments between the ingest nodes of a zone: off a node whose measured load or wait
 * for the disk is high, and otherwise toward equal counts. A move is a roll, and copies nothing.
 */
final class LogBalancer {
  private final LeaderContext context;
  private final ReplicaSelector selector;
  private final Map<LogId, LogController> controllers;

  /** By node id, when its measured load will reflect its latest move. */
  private final Map<Integer, Long> settledNanos = new HashMap<>();

  LogBalancer(
      LeaderContext context, ReplicaSelector selector, Map<LogId, LogController> controllers) {
    this.context = context;
    this.selector = selector;
    this.controllers = controllers;
  }

  /** Plans at most one move in each zone, and none while a roll is pending. */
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
    for (List<NodeRecord> nodes : zones.values()) {
      if (!balanceLoads(nodes)) {
        balanceCounts(nodes);
      }
    }
  }

  private boolean balanceLoads(List<NodeRecord> zoneNodes) {
    List<NodeRecord> nodes =
        zoneNodes.stream()
            .filter(this::isSettled)
            .filter(
                node -> context.getOutages().isUpFor(node.spec().id(), NodeLoads.CATCH_UP_PERIOD))
            .sorted(Comparator.comparingDouble(this::getLoad))
            .toList();
    if (nodes.size() < 2 || getLoad(nodes.getLast()) <= NodeLoads.HIGH_LOAD) {
      return false;
    }
    NodeRecord source = nodes.getLast();
    NodeRecord target = nodes.getFirst();
    List<NodeLoad.LogTraffic> logs =
        context.getLoads().getLogTraffic(source.spec().id()).stream()
            .sorted(Comparator.comparingLong(NodeLoad.LogTraffic::byteCount).reversed())
            .toList();
    double loadPerByte =
        Math.min(1, getLoad(source))
            / (double) logs.stream().mapToLong(NodeLoad.LogTraffic::byteCount).sum();
    // The target must not become overloaded itself.
    double maxMovedLoad = NodeLoads.HIGH_LOAD - getLoad(target);
    for (NodeLoad.LogTraffic traffic : logs) {
      if ((double) traffic.byteCount() * loadPerByte <= maxMovedLoad
          && planMove(traffic.log(), source, target)) {
        long nanos = context.getLoop().getMonotonicNanos() + ReplicaSelector.LOAD_WINDOW.toNanos();
        settledNanos.put(source.spec().id(), nanos);
        settledNanos.put(target.spec().id(), nanos);
        return true;
      }
    }
    return false;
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
        && controller
            .getMonitor()
            .planMove(new OpenSegmentMonitor.Move(source.spec().id(), target.spec().id()));
  }

  private boolean isSettled(NodeRecord node) {
    return context.getLoop().getMonotonicNanos()
        >= settledNanos.getOrDefault(node.spec().id(), Long.MIN_VALUE);
  }

  private double getLoad(NodeRecord node) {
    return context.getLoads().getIngestLoad(node.spec().id(), ReplicaSelector.LOAD_WINDOW);
  }
}
