package io.sealflow.controller.log;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.metadata.NodeRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Keeps the available ingest nodes of each zone in the order of their load, so that the opening of
 * a log compares a few nodes instead of all.
 */
final class NodeRanking {
  private final Map<Integer, Integer> openSegmentCounts = new HashMap<>();
  private final Map<Integer, NodeRecord> availableNodes = new HashMap<>();
  private final Map<String, NavigableSet<NodeRecord>> nodesByZone = new TreeMap<>();
  private List<NodeRecord> unavailableNodes = List.of();
  private Set<Integer> overloadedNodes = Set.of();

  private final Comparator<NodeRecord> loadOrder =
      Comparator.comparing((NodeRecord node) -> overloadedNodes.contains(node.spec().id()))
          .thenComparingInt(this::getOpenSegmentCount)
          .thenComparingInt(node -> node.spec().id());

  void setNodes(List<NodeRecord> ingestNodes, Set<Integer> overloadedNodeIds) {
    overloadedNodes = overloadedNodeIds;
    availableNodes.clear();
    nodesByZone.clear();
    unavailableNodes =
        ingestNodes.stream().filter(node -> !node.isEligibleFor(NodeRole.INGEST)).toList();
    for (NodeRecord node : ingestNodes) {
      if (node.isEligibleFor(NodeRole.INGEST)) {
        availableNodes.put(node.spec().id(), node);
        getZoneNodes(node).add(node);
      }
    }
  }

  /** Returns the order in which the least loaded node comes first. */
  Comparator<NodeRecord> getLoadOrder() {
    return loadOrder;
  }

  int getOpenSegmentCount(NodeRecord node) {
    return openSegmentCounts.getOrDefault(node.spec().id(), 0);
  }

  void addOpenSegments(int nodeId, int segmentCount) {
    NodeRecord node = availableNodes.get(nodeId);
    if (node != null) {
      getZoneNodes(node).remove(node);
    }
    openSegmentCounts.merge(nodeId, segmentCount, Integer::sum);
    if (node != null) {
      getZoneNodes(node).add(node);
    }
  }

  /**
   * Returns the unavailable nodes, and of each zone the least loaded available ones, up to the
   * first for which {@code isSuitable} holds.
   */
  List<NodeRecord> findCandidates(Predicate<NodeRecord> isSuitable) {
    List<NodeRecord> candidates = new ArrayList<>(unavailableNodes);
    for (NavigableSet<NodeRecord> zoneNodes : nodesByZone.values()) {
      for (NodeRecord node : zoneNodes) {
        candidates.add(node);
        if (isSuitable.test(node)) {
          break;
        }
      }
    }
    return candidates;
  }

  private NavigableSet<NodeRecord> getZoneNodes(NodeRecord node) {
    return nodesByZone.computeIfAbsent(node.spec().zone(), _ -> new TreeSet<>(loadOrder));
  }
}
