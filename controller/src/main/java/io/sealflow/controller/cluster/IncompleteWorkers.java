package io.sealflow.controller.cluster;

import static io.sealflow.protocol.control.StallRequests.STALL_TIME;
import static io.sealflow.protocol.id.Replication.REPLICA_COUNT;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.shard.ShardRepairCheck;
import io.sealflow.controller.shard.ShardReports;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.ShardPlacement;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds the workers that send heartbeats, but have long lacked a working replica of a shard that
 * has too few. A replica with an alarm is reported by that alarm.
 */
final class IncompleteWorkers {
  private static final Duration CHECK_PERIOD = Duration.ofSeconds(5);

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final ShardReports shardReports;
  private final Map<Integer, Long> startNanosByNode = new TreeMap<>();

  IncompleteWorkers(LeaderContext context, ShardReports shardReports) {
    this.context = context;
    this.shardReports = shardReports;
    metadata = context.getMetadata();
    context.getLoop().scheduleRepeating(CHECK_PERIOD, this::updateNodes);
  }

  Stream<String> describeProblems() {
    updateNodes();
    long maxStartNanos = context.getLoop().getMonotonicNanos() - STALL_TIME.toNanos();
    return metadata.getNodes().stream()
        .filter(
            node ->
                startNanosByNode.getOrDefault(node.spec().id(), Long.MAX_VALUE) <= maxStartNanos)
        .map(
            node ->
                "Node %s has been repairing for over %d s, so a shard has fewer than three working replicas. Stop no other node. If it does not finish, check its log and its network link."
                    .formatted(node.spec().name(), STALL_TIME.toSeconds()));
  }

  private void updateNodes() {
    Set<Integer> nodeIds = new HashSet<>();
    for (ShardPlacement placement : metadata.getActivePlacements()) {
      List<Integer> completeIds =
          shardReports.getReports(placement).stream()
              .filter(
                  report ->
                      report.status().alarm() != null
                          || ShardRepairCheck.canResume(metadata, report.status()))
              .map(ShardReports.Report::nodeId)
              .toList();
      if (completeIds.size() < REPLICA_COUNT) {
        placement.nodes().stream()
            .filter(nodeId -> metadata.isLive(nodeId) && !completeIds.contains(nodeId))
            .forEach(nodeIds::add);
      }
    }
    long nowNanos = context.getLoop().getMonotonicNanos();
    startNanosByNode.keySet().retainAll(nodeIds);
    nodeIds.forEach(nodeId -> startNanosByNode.putIfAbsent(nodeId, nowNanos));
  }
}
