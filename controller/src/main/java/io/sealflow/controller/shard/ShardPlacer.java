package io.sealflow.controller.shard;

import io.sealflow.controller.agent.Throttle;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.topology.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Places shards on workers, and moves replicas off dead, draining and overloaded ones. A replica
 * moves only while its peers hold the state from which the new one starts.
 */
public final class ShardPlacer {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardPlacer.class);
  private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);
  private static final Duration REGISTRATION_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration REPLACEMENT_DELAY = Duration.ofSeconds(5);
  // Before a replacement that shares a zone with a peer, or has only one peer to start from.
  private static final Duration DEGRADED_REPLACEMENT_DELAY = Duration.ofSeconds(60);
  private static final Duration REBALANCE_PERIOD = Duration.ofSeconds(10);

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final ShardReports reports;
  private final List<NodeSpec> declaredWorkers;
  private final Map<Integer, Long> deadSinceNanos = new HashMap<>();

  /** By zone, when a dead worker last became live. */
  private final Map<String, Long> returnNanos = new HashMap<>();

  private long placementDeadlineNanos = Long.MAX_VALUE;
  private long nextRebalanceNanos;
  private boolean isCommitting;

  public ShardPlacer(LeaderContext context, ShardReports reports, List<NodeSpec> declaredNodes) {
    this.context = context;
    this.reports = reports;
    metadata = context.getMetadata();
    declaredWorkers =
        declaredNodes.stream().filter(node -> node.roles().contains(NodeRole.WORKER)).toList();
    nextRebalanceNanos = getNowNanos() + REBALANCE_PERIOD.toNanos();
    context.getLoop().scheduleRepeating(CHECK_PERIOD, this::updatePlacements);
    Throttle throttle =
        new Throttle(context.getLoop(), Duration.ofMillis(250), this::updatePlacements);
    context.addMetadataListener(
        change -> {
          if (change.affects(RecordKey.Kind.DEPLOYMENT) || change.affects(RecordKey.Kind.NODE)) {
            throttle.requestRun();
          }
        });
  }

  private long getNowNanos() {
    return context.getLoop().getMonotonicNanos();
  }

  private void updatePlacements() {
    Topology topology = metadata.getTopology();
    if (topology == null || isCommitting) {
      return;
    }
    for (NodeRecord node : metadata.getNodes()) {
      if (node.live()) {
        if (deadSinceNanos.remove(node.spec().id()) != null && node.hasRole(NodeRole.WORKER)) {
          returnNanos.put(node.spec().zone(), getNowNanos());
        }
      } else {
        deadSinceNanos.putIfAbsent(node.spec().id(), getNowNanos());
      }
    }
    Transaction transaction = context.getStore().beginTransaction();
    List<ShardPlacement> placements = metadata.getShardPlacements();
    WorkerLoads loads = new WorkerLoads(metadata);
    if (placements.isEmpty()) {
      placeShards(topology, loads, transaction);
    } else {
      placements.forEach(placement -> replaceReplica(topology, placement, loads, transaction));
      if (transaction.isEmpty() && getNowNanos() >= nextRebalanceNanos) {
        nextRebalanceNanos = getNowNanos() + REBALANCE_PERIOD.toNanos();
        rebalanceReplicas(topology, placements, loads, transaction);
      }
    }
    if (!transaction.isEmpty()) {
      isCommitting = true;
      context.getStore().commit(transaction, _ -> isCommitting = false);
    }
  }

  private void placeShards(Topology topology, WorkerLoads loads, Transaction transaction) {
    placementDeadlineNanos =
        Math.min(placementDeadlineNanos, getNowNanos() + REGISTRATION_TIMEOUT.toNanos());
    if (getNowNanos() < placementDeadlineNanos
        && !declaredWorkers.stream().allMatch(node -> metadata.isLive(node.id()))) {
      return;
    }
    List<NodeRecord> candidates = loads.getEligibleWorkers();
    if (candidates.size() < ShardPlacement.REPLICA_COUNT) {
      candidates =
          metadata.getNodes().stream().filter(node -> node.hasRole(NodeRole.WORKER)).toList();
    }
    if (candidates.size() < ShardPlacement.REPLICA_COUNT) {
      return;
    }
    for (int stage = 0; stage < topology.stages().size(); stage++) {
      for (int shard = 0; shard < topology.stages().get(stage).shardCount(); shard++) {
        List<Integer> nodes = new ArrayList<>();
        while (nodes.size() < ShardPlacement.REPLICA_COUNT) {
          nodes.add(Objects.requireNonNull(loads.selectWorker(stage, nodes, candidates)).id());
          loads.addReplicas(stage, nodes.getLast(), 1);
        }
        // The first replica is preferred for some duties, so it rotates over the zones.
        Collections.rotate(nodes, shard);
        transaction.put(new ShardPlacement(stage, shard, List.copyOf(nodes)));
      }
    }
  }

  private void replaceReplica(
      Topology topology, ShardPlacement placement, WorkerLoads loads, Transaction transaction) {
    for (int nodeId : placement.nodes()) {
      NodeRecord node = Objects.requireNonNull(metadata.getNode(nodeId));
      long deadNanos = getNowNanos() - deadSinceNanos.getOrDefault(nodeId, getNowNanos());
      boolean isRetired = node.draining() || !node.hasRole(NodeRole.WORKER);
      if (!isRetired && (deadNanos < REPLACEMENT_DELAY.toNanos() || isZoneReturning(node))) {
        continue;
      }
      List<Integer> peers = getPeers(placement, nodeId);
      NodeSpec spare = loads.selectWorker(placement.stage(), peers, loads.getEligibleWorkers());
      if (spare == null) {
        return;
      }
      long healthyCount =
          getHealthyNodes(topology, placement).stream().filter(peers::contains).count();
      boolean keepsZones = isRetired || getZoneGain(loads, placement, peers, spare) >= 0;
      if ((healthyCount == peers.size() && keepsZones)
          || (healthyCount > 0 && deadNanos >= DEGRADED_REPLACEMENT_DELAY.toNanos())) {
        moveReplica(placement, nodeId, spare, loads, transaction);
        return;
      }
    }
  }

  /** The first worker that returns from an outage must not get the replicas of all the others. */
  private boolean isZoneReturning(NodeRecord deadNode) {
    Long nanos = returnNanos.get(deadNode.spec().zone());
    return nanos != null && getNowNanos() - nanos < REPLACEMENT_DELAY.toNanos();
  }

  /** Moves replicas of healthy shards to a missing zone or to a worker with two fewer replicas. */
  private void rebalanceReplicas(
      Topology topology,
      List<ShardPlacement> placements,
      WorkerLoads loads,
      Transaction transaction) {
    // Each worker receives at most one replica in a round.
    List<NodeRecord> candidates = new ArrayList<>(loads.getEligibleWorkers());
    int minCount =
        candidates.stream().mapToInt(node -> loads.getTotalCount(node.spec().id())).min().orElse(0);
    for (ShardPlacement placement : placements) {
      boolean sharesZone = loads.getZones(placement.nodes()).size() < ShardPlacement.REPLICA_COUNT;
      for (int nodeId : placement.nodes()) {
        if (!sharesZone && loads.getTotalCount(nodeId) < minCount + 2) {
          continue;
        }
        List<Integer> peers = getPeers(placement, nodeId);
        NodeSpec target = loads.selectWorker(placement.stage(), peers, candidates);
        if (target == null) {
          continue;
        }
        int zoneGain = getZoneGain(loads, placement, peers, target);
        boolean hasLowerLoad = loads.getTotalCount(target.id()) + 2 <= loads.getTotalCount(nodeId);
        if ((zoneGain > 0 || (zoneGain == 0 && hasLowerLoad))
            && getHealthyNodes(topology, placement).size() == ShardPlacement.REPLICA_COUNT) {
          moveReplica(placement, nodeId, target, loads, transaction);
          candidates.removeIf(node -> node.spec().id() == target.id());
          break;
        }
      }
    }
  }

  private static List<Integer> getPeers(ShardPlacement placement, int nodeId) {
    return placement.nodes().stream().filter(peer -> peer != nodeId).toList();
  }

  private static int getZoneGain(
      WorkerLoads loads, ShardPlacement placement, List<Integer> peers, NodeSpec target) {
    Set<String> zones = new HashSet<>(loads.getZones(peers));
    zones.add(target.zone());
    return zones.size() - loads.getZones(placement.nodes()).size();
  }

  /** Returns the nodes whose replica runs and could resume from its checkpoint. */
  private List<Integer> getHealthyNodes(Topology topology, ShardPlacement placement) {
    ShardInputs inputs =
        new ShardInputs(
            topology, metadata.createLogLocator(null), placement.stage(), placement.shard());
    long[] truncation = inputs.getTruncationVector(metadata);
    return reports.getReports(placement).stream()
        .filter(report -> report.status().alarm() == null)
        .filter(
            report ->
                ShardInputs.isUsable(
                    inputs.getCheckpointVector(report.status().checkpoint()), truncation))
        .map(ShardReports.Report::nodeId)
        .toList();
  }

  private static void moveReplica(
      ShardPlacement placement,
      int nodeId,
      NodeSpec target,
      WorkerLoads loads,
      Transaction transaction) {
    LOGGER.info(
        "Moving a replica of stage {} shard {} from node {} to node {}",
        placement.stage(),
        placement.shard(),
        nodeId,
        target.id());
    List<Integer> nodes = new ArrayList<>(placement.nodes());
    nodes.set(nodes.indexOf(nodeId), target.id());
    loads.addReplicas(placement.stage(), nodeId, -1);
    loads.addReplicas(placement.stage(), target.id(), 1);
    transaction.put(new ShardPlacement(placement.stage(), placement.shard(), List.copyOf(nodes)));
  }
}
