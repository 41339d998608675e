package io.sealflow.controller.shard;

import io.sealflow.controller.agent.Throttle;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.NodeOutages;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.IdRange;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.metadata.Resharding;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.topology.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Places shards on workers, and moves replicas off dead and draining ones and out of a shared
 * process. A replica moves only while its peers hold the state from which the new one starts.
 */
public final class ShardPlacer {

  private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);
  private static final Duration REGISTRATION_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration REPLACEMENT_DELAY = Duration.ofSeconds(5);
  // Before a replacement that has only one peer to start from.
  private static final Duration DEGRADED_REPLACEMENT_DELAY = Duration.ofSeconds(60);
  private static final Duration REBALANCE_PERIOD = Duration.ofSeconds(10);

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final ShardReports reports;
  private final List<NodeSpec> declaredWorkers;
  private final NodeOutages outages;
  private final ReplicaMoves moves;
  private final FormerReplicas formerReplicas;
  private final ShardRebalancer rebalancer;
  private final SlowReplicaMover slowReplicas;
  private long placementDeadlineNanos = Long.MAX_VALUE;
  private long nextRebalanceNanos;
  private boolean isCommitting;

  public ShardPlacer(LeaderContext context, ShardReports reports, List<NodeSpec> declaredNodes) {
    this.context = context;
    this.reports = reports;
    metadata = context.getMetadata();
    outages = context.getOutages();
    moves = new ReplicaMoves(context.getLoop(), reports);
    formerReplicas = new FormerReplicas(context, reports, moves);
    rebalancer = new ShardRebalancer(context, moves);
    slowReplicas = new SlowReplicaMover(context, reports, moves);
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
    Transaction transaction = context.getStore().beginTransaction();
    List<ShardPlacement> placements = metadata.getActivePlacements();
    WorkerLoads loads = new WorkerLoads(context, reports, topology, placements);
    PipelineVersions versions = metadata.getVersions();
    if (placements.isEmpty()) {
      if (areWorkersRegistered()) {
        placeVersion(topology, versions.getActive(), transaction);
      }
    } else if (!metadata.isSwitching()) {
      placements.forEach(placement -> updatePlacement(placement, loads, transaction));
      if (transaction.isEmpty()) {
        slowReplicas.runRound(placements, loads, transaction);
      }
      if (transaction.isEmpty() && getNowNanos() >= nextRebalanceNanos) {
        nextRebalanceNanos = getNowNanos() + REBALANCE_PERIOD.toNanos();
        rebalancer.runRound(placements, loads, transaction);
      }
    }
    metadata.getShardPlacements().stream()
        .filter(
            placement ->
                metadata.getShardState(placement.stage(), placement.shard())
                    == PipelineVersion.State.RETIRED)
        .forEach(placement -> updatePlacement(placement, loads, transaction));
    if (!transaction.isEmpty()) {
      // A move must not take a checkpoint from the shards that a replacement restores.
      transaction.require(Replacement.KEY);
      isCommitting = true;
      context.getStore().commit(transaction, _ -> isCommitting = false);
    }
  }

  private boolean areWorkersRegistered() {
    placementDeadlineNanos =
        Math.min(placementDeadlineNanos, getNowNanos() + REGISTRATION_TIMEOUT.toNanos());
    return getNowNanos() >= placementDeadlineNanos
        || declaredWorkers.stream().allMatch(node -> metadata.isLive(node.id()));
  }

  /** Places all shards of {@code version}, or none if the cluster has too few workers. */
  public void placeVersion(Topology topology, PipelineVersion version, Transaction transaction) {
    new VersionPlacer(metadata, new WorkerLoads(context, reports, topology, List.of()), topology)
        .placeShards(
            version.stages().toList(),
            stage -> new IdRange(0, topology.stages().get(stage).shardCount()))
        .forEach(transaction::put);
  }

  /**
   * Returns the placements of the new {@code shards}, or none if the cluster has too few workers.
   */
  public List<ShardPlacement> placeChildren(Resharding resharding, IdRange shards) {
    List<ShardPlacement> counted = new ArrayList<>(metadata.getActivePlacements());
    for (Resharding running : Resharding.getRunning(metadata)) {
      counted.removeIf(placement -> running.stages().contains(placement.stage()));
      if (!running.getKey().equals(resharding.getKey())) {
        counted.addAll(running.children());
      }
    }
    Topology topology = metadata.getVersions().topology();
    return new VersionPlacer(
            metadata, new WorkerLoads(context, reports, topology, counted), topology)
        .placeShards(resharding.stages(), _ -> shards);
  }

  private void updatePlacement(
      ShardPlacement placement, WorkerLoads loads, Transaction transaction) {
    if (!placement.previousNodes().isEmpty()) {
      if (reports.isMoveAcknowledged(placement)) {
        transaction.put(placement.withoutPreviousNodes());
      }
    } else if (!formerReplicas.updatePlacement(placement, loads, transaction)) {
      replaceReplica(placement, loads, transaction);
    }
  }

  private void replaceReplica(
      ShardPlacement placement, WorkerLoads loads, Transaction transaction) {
    for (int nodeId : placement.nodes()) {
      NodeRecord node = Objects.requireNonNull(metadata.getNode(nodeId));
      boolean isRetired =
          node.draining()
              || !node.hasRole(NodeRole.WORKER)
              || !loads.canJoin(placement.getPeers(nodeId), node.spec());
      boolean isLost =
          outages.isDownFor(nodeId, REPLACEMENT_DELAY)
              && !outages.isZoneReturning(node)
              && !outages.isInPlannedRestart(node);
      NodeSpec spare =
          isRetired || isLost
              ? loads.selectWorker(placement, nodeId, loads.getEligibleWorkers())
              : null;
      if (spare != null
          && ((isRetired && moves.canMove(placement, nodeId))
              || (isLost
                  && canReplace(placement, node, loads.getZoneGain(placement, nodeId, spare))))) {
        moves.moveReplica(placement, nodeId, spare.id(), loads, transaction);
        return;
      }
    }
  }

  private boolean canReplace(ShardPlacement placement, NodeRecord deadNode, int zoneGain) {
    int nodeId = deadNode.spec().id();
    List<Integer> peers = placement.getPeers(nodeId);
    boolean hasSecondFailure =
        peers.stream().anyMatch(peer -> outages.isDownFor(peer, REPLACEMENT_DELAY));
    if (zoneGain < 0 && outages.isAwaited(deadNode) && !hasSecondFailure) {
      return false;
    }
    int healthyCount = reports.getHealthyReports(placement).size();
    return healthyCount == peers.size()
        || (healthyCount > 0 && outages.isDownFor(nodeId, DEGRADED_REPLACEMENT_DELAY));
  }
}
