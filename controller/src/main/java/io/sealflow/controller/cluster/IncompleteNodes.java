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
 * Finds the nodes that send heartbeats, but have long lacked their copy of a shard, a log or the
 * metadata that has too few. A shard's replica with an alarm is reported by that alarm.
 */
final class IncompleteNodes {
  private static final Duration CHECK_PERIOD = Duration.ofSeconds(5);

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final ShardReports shardReports;
  private final Map<Integer, Long> startNanosByNode = new TreeMap<>();

  IncompleteNodes(LeaderContext context, ShardReports shardReports) {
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
                "Node %s has been repairing for over %d s, so some of its data has fewer than three working replicas. Stop no other node. If it does not finish, check its log, its disk and its network link."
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
    metadata.getNodes().stream()
        .map(node -> node.spec().id())
        .filter(nodeId -> metadata.isLive(nodeId) && context.getLoads().lacksRequiredCopy(nodeId))
        .forEach(nodeIds::add);
    long nowNanos = context.getLoop().getMonotonicNanos();
    startNanosByNode.keySet().retainAll(nodeIds);
    nodeIds.forEach(nodeId -> startNanosByNode.putIfAbsent(nodeId, nowNanos));
  }
}
