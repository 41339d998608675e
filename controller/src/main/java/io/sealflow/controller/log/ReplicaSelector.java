package io.sealflow.controller.log;

import static java.util.Objects.requireNonNull;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.log.WrittenLog.Replica;
import io.sealflow.protocol.log.WrittenLog.Segment;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.NodeRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses the ingest nodes of a segment: available, in different zones, and evenly loaded. */
final class ReplicaSelector {
  static final int REPLICA_COUNT = 3;

  private final ClusterMetadata metadata;

  /** By log, the nodes of its open segment, including one that is being committed. */
  private final Map<LogId, List<Integer>> assignments = new LinkedHashMap<>();

  private final Map<Integer, Integer> openSegmentCounts = new HashMap<>();
  private List<NodeRecord> ingestNodes = List.of();

  ReplicaSelector(ClusterMetadata metadata) {
    this.metadata = metadata;
    refreshNodes();
  }

  void refreshNodes() {
    ingestNodes = metadata.getNodes().stream().filter(n -> n.hasRole(NodeRole.INGEST)).toList();
  }

  /** Counts the open segment of {@code log} toward the load of its nodes. */
  void recordAssignment(WrittenLog log) {
    Segment open = log.getOpenSegment();
    List<Integer> nodeIds = open == null ? List.of() : open.getNodeIds();
    List<Integer> previous = assignments.put(log.id(), nodeIds);
    if (previous != null) {
      previous.forEach(nodeId -> openSegmentCounts.merge(nodeId, -1, Integer::sum));
    }
    nodeIds.forEach(nodeId -> openSegmentCounts.merge(nodeId, 1, Integer::sum));
  }

  /** Returns whether enough nodes are registered, and a quorum of them is live. */
  boolean canOpenSegment() {
    return ingestNodes.size() >= REPLICA_COUNT
        && ingestNodes.stream().filter(NodeRecord::live).count() >= REPLICA_COUNT - 1;
  }

  /**
   * Returns the best three replicas. Unavailable nodes are included if no others exist.
   *
   * @param presentNodes kept unless another node is better for a reason other than load
   * @param avoidedNodes replaced if that costs no zone diversity
   */
  List<Replica> selectReplicas(Collection<Integer> presentNodes, Collection<Integer> avoidedNodes) {
    List<Integer> selected = new ArrayList<>();
    while (selected.size() < Math.min(REPLICA_COUNT, ingestNodes.size())) {
      selected.add(requireNonNull(selectNode(selected, presentNodes, avoidedNodes)).spec().id());
    }
    return selected.stream().sorted().map(this::getReplica).toList();
  }

  /** Returns whether a roll of {@code segment} would change a node or an incarnation. */
  boolean hasBetterReplicas(Segment segment, Collection<Integer> avoidedNodes) {
    if (avoidedNodes.isEmpty() && isIdeal(segment)) {
      return false;
    }
    return canOpenSegment()
        && !selectReplicas(segment.getNodeIds(), avoidedNodes).equals(segment.replicas());
  }

  /** Returns an available node to add to {@code keptNodes}, or null if there is none. */
  @Nullable Replica selectAdditionalReplica(Collection<Integer> keptNodes) {
    NodeRecord node = selectNode(keptNodes, List.of(), List.of());
    return node != null && node.isEligibleFor(NodeRole.INGEST)
        ? getReplica(node.spec().id())
        : null;
  }

  /** Returns the node whose load most exceeds another's in its zone, if by two or more. */
  @Nullable Integer findOverloadedNode() {
    List<NodeRecord> available =
        ingestNodes.stream().filter(node -> node.isEligibleFor(NodeRole.INGEST)).toList();
    Map<String, Integer> minLoads = new HashMap<>();
    available.forEach(node -> minLoads.merge(node.spec().zone(), getLoad(node), Math::min));
    Integer overloadedNode = null;
    int maxExcess = 1;
    for (NodeRecord node : available) {
      int excess = getLoad(node) - requireNonNull(minLoads.get(node.spec().zone()));
      if (excess > maxExcess) {
        maxExcess = excess;
        overloadedNode = node.spec().id();
      }
    }
    return overloadedNode;
  }

  private boolean isIdeal(Segment segment) {
    Set<String> zones = new HashSet<>();
    for (Replica replica : segment.replicas()) {
      NodeRecord node = metadata.getNode(replica.nodeId());
      if (node == null
          || !node.isEligibleFor(NodeRole.INGEST)
          || node.incarnation() != replica.incarnation()
          || !zones.add(node.spec().zone())) {
        return false;
      }
    }
    return true;
  }

  private @Nullable NodeRecord selectNode(
      Collection<Integer> selectedNodes,
      Collection<Integer> presentNodes,
      Collection<Integer> avoidedNodes) {
    List<String> usedZones =
        ingestNodes.stream()
            .filter(node -> selectedNodes.contains(node.spec().id()))
            .map(node -> node.spec().zone())
            .toList();
    return ingestNodes.stream()
        .filter(node -> !selectedNodes.contains(node.spec().id()))
        .min(
            Comparator.comparing((NodeRecord node) -> !node.live())
                .thenComparing(NodeRecord::draining)
                .thenComparingInt(node -> Collections.frequency(usedZones, node.spec().zone()))
                .thenComparing(node -> avoidedNodes.contains(node.spec().id()))
                .thenComparing(node -> !presentNodes.contains(node.spec().id()))
                .thenComparingInt(this::getLoad))
        .orElse(null);
  }

  private int getLoad(NodeRecord node) {
    return openSegmentCounts.getOrDefault(node.spec().id(), 0);
  }

  private Replica getReplica(int nodeId) {
    return new Replica(nodeId, requireNonNull(metadata.getNode(nodeId)).incarnation());
  }
}
