package io.sealflow.controller.shard;

import static io.sealflow.protocol.id.Replication.REPLICA_COUNT;
import static java.util.Objects.requireNonNull;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.IdRange;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * Chooses the first workers of the shards of a pipeline version or a resharding. A replica stays on
 * a node that holds its state in the running version, unless that would spread a resized stage
 * unevenly.
 */
final class VersionPlacer {

  private final WorkerLoads loads;
  private final Topology topology;
  private final List<NodeRecord> candidates;

  /** By stage name, the shards of the running version. */
  private final Map<String, List<ShardPlacement>> runningShards;

  /** {@code loads} must not count the replicas that the new shards replace. */
  VersionPlacer(ClusterMetadata metadata, WorkerLoads loads, Topology topology) {

    this.loads = loads;
    this.topology = topology;
    // The measured load is that of the shards that are being replaced.
    loads.clearBusyShares();
    // A draining worker without replicas counts as drained, and may have been stopped for good.
    Set<Integer> placedNodes =
        metadata.getActivePlacements().stream()
            .flatMap(placement -> placement.nodes().stream())
            .collect(Collectors.toSet());
    candidates =
        NodeRecord.countProcesses(loads.getEligibleWorkers()) >= REPLICA_COUNT
            ? loads.getEligibleWorkers()
            : metadata.getNodes().stream()
                .filter(node -> node.hasRole(NodeRole.WORKER))
                .filter(node -> !node.draining() || placedNodes.contains(node.spec().id()))
                .toList();
    runningShards =
        metadata.getActivePlacements().stream()
            .collect(
                Collectors.groupingBy(
                    placement ->
                        metadata.getVersions().topology().stages().get(placement.stage()).name()));
  }

  /** Returns no placement if there are too few workers. */
  List<ShardPlacement> placeShards(List<Integer> stages, IntFunction<IdRange> getShards) {
    if (NodeRecord.countProcesses(candidates) < REPLICA_COUNT
        || candidates.stream().noneMatch(NodeRecord::live)) {
      return List.of();
    }
    List<ShardPlacement> kept = new ArrayList<>();
    for (int stage : stages) {
      IdRange shards = getShards.apply(stage);
      shards.stream().forEach(shard -> kept.add(keepReplicas(stage, shards, shard)));
    }
    return kept.stream().map(this::addReplicas).toList();
  }

  /** Returns the nodes that stay, of the running shard that holds the first keys of this one. */
  private ShardPlacement keepReplicas(int stageId, IdRange shards, int shard) {
    Stage stage = topology.stages().get(stageId);
    List<ShardPlacement> running = runningShards.getOrDefault(stage.name(), List.of());
    List<Integer> nodes = new ArrayList<>();
    if (!running.isEmpty()) {
      int maxCount = Math.ceilDiv(REPLICA_COUNT * shards.size(), candidates.size());
      for (int nodeId :
          running.get((shard - shards.start()) * running.size() / shards.size()).nodes()) {
        boolean isEligible = candidates.stream().anyMatch(node -> node.spec().id() == nodeId);
        if (running.size() == shards.size()
            || (isEligible
                && !loads.isMisplaced(stageId, nodeId)
                && loads.getStageCount(stageId, nodeId) < maxCount)) {
          nodes.add(nodeId);
          loads.addReplicas(stageId, nodeId, 1);
        }
      }
    }
    return new ShardPlacement(stageId, shard, nodes);
  }

  private ShardPlacement addReplicas(ShardPlacement kept) {
    List<Integer> nodes = new ArrayList<>(kept.nodes());
    while (nodes.size() < REPLICA_COUNT) {
      List<NodeRecord> liveCandidates =
          candidates.stream()
              .filter(node -> node.live() && loads.canJoin(nodes, node.spec()))
              .toList();
      List<NodeRecord> preferred = liveCandidates.isEmpty() ? candidates : liveCandidates;
      nodes.add(requireNonNull(loads.selectWorker(kept.stage(), nodes, preferred)).id());
      loads.addReplicas(kept.stage(), nodes.getLast(), 1);
    }
    if (kept.nodes().isEmpty()) {
      // The first replica is preferred for some duties, so it rotates over the zones.
      Collections.rotate(nodes, kept.shard());
    }
    return new ShardPlacement(kept.stage(), kept.shard(), List.copyOf(nodes));
  }
}
