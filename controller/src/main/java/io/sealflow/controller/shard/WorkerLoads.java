package io.sealflow.controller.shard;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.ShardPlacement;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The number of shard replicas on each worker, and the choice of a worker for another one. */
final class WorkerLoads {
  private record StageOnNode(int stage, int nodeId) {}

  private final ClusterMetadata metadata;
  private final List<NodeRecord> eligibleWorkers;
  private final Map<Integer, Integer> totalCounts = new HashMap<>();
  private final Map<StageOnNode, Integer> stageCounts = new HashMap<>();

  WorkerLoads(ClusterMetadata metadata) {
    this.metadata = metadata;
    eligibleWorkers =
        metadata.getNodes().stream().filter(node -> node.isEligibleFor(NodeRole.WORKER)).toList();
    for (ShardPlacement placement : metadata.getShardPlacements()) {
      placement.nodes().forEach(nodeId -> addReplicas(placement.stage(), nodeId, 1));
    }
  }

  List<NodeRecord> getEligibleWorkers() {
    return eligibleWorkers;
  }

  void addReplicas(int stage, int nodeId, int count) {
    totalCounts.merge(nodeId, count, Integer::sum);
    stageCounts.merge(new StageOnNode(stage, nodeId), count, Integer::sum);
  }

  int getTotalCount(int nodeId) {
    return totalCounts.getOrDefault(nodeId, 0);
  }

  Set<String> getZones(List<Integer> nodeIds) {
    return nodeIds.stream()
        .map(nodeId -> Objects.requireNonNull(metadata.getNode(nodeId)).spec().zone())
        .collect(Collectors.toSet());
  }

  /**
   * Returns the best of {@code candidates} to join {@code peers}, or null if there is none: one in
   * another zone, then with the fewest replicas of the stage, then with the fewest in all.
   */
  @Nullable NodeSpec selectWorker(int stage, List<Integer> peers, List<NodeRecord> candidates) {
    Set<String> usedZones = getZones(peers);
    return candidates.stream()
        .map(NodeRecord::spec)
        .filter(node -> !peers.contains(node.id()))
        .min(
            Comparator.comparing((NodeSpec node) -> usedZones.contains(node.zone()))
                .thenComparingInt(
                    node -> stageCounts.getOrDefault(new StageOnNode(stage, node.id()), 0))
                .thenComparingInt(node -> getTotalCount(node.id())))
        .orElse(null);
  }
}
