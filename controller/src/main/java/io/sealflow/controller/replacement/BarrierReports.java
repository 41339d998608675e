package io.sealflow.controller.replacement;

import static java.util.Objects.requireNonNull;

import io.sealflow.protocol.control.BarrierStatus;
import io.sealflow.protocol.control.ReplacementMessages.BarrierReport;
import io.sealflow.protocol.id.Replication;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.metadata.ShardPlacement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The latest {@link BarrierReport} of each node, for the running replacement. */
final class BarrierReports {
  private record ShardId(int stage, int shard) {}

  private record NodeReport(BarrierReport report, Map<ShardId, BarrierStatus> shards) {}

  private final ClusterMetadata metadata;
  private final Map<Integer, NodeReport> reports = new TreeMap<>();

  BarrierReports(ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  void addReport(int nodeId, BarrierReport report) {
    BarrierReport previous = findReport(nodeId);
    if (isCurrent(nodeId, report)
        && (previous == null || previous.sequence() < report.sequence())) {
      Map<ShardId, BarrierStatus> shards = new HashMap<>();
      report
          .shards()
          .forEach(status -> shards.put(new ShardId(status.stage(), status.shard()), status));
      reports.put(nodeId, new NodeReport(report, shards));
    }
  }

  /** Returns null unless the node's present start has reported on the running replacement. */
  @Nullable BarrierReport findReport(int nodeId) {
    NodeReport stored = reports.get(nodeId);
    return stored != null && isCurrent(nodeId, stored.report) ? stored.report : null;
  }

  List<BarrierReport> getReports() {
    return reports.keySet().stream().map(this::findReport).filter(Objects::nonNull).toList();
  }

  /** Returns the statuses of the replicas of a shard whose node is live and has paused it. */
  List<BarrierStatus> getStatuses(ShardPlacement placement) {
    ShardId id = new ShardId(placement.stage(), placement.shard());
    return placement.nodes().stream()
        .filter(nodeId -> metadata.isLive(nodeId) && findReport(nodeId) != null)
        .map(nodeId -> requireNonNull(reports.get(nodeId)).shards.get(id))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns whether a quorum of the shard's replicas reports no backlog. */
  boolean isCaughtUp(ShardPlacement placement) {
    return placement.nodes().stream()
            .filter(metadata::isLive)
            .map(this::findReport)
            .filter(
                report -> report != null && !report.laggingShards().contains(placement.getKey()))
            .count()
        >= Replication.QUORUM;
  }

  private boolean isCurrent(int nodeId, BarrierReport report) {
    NodeRecord node = metadata.getNode(nodeId);
    Replacement replacement = metadata.getReplacement();
    return node != null
        && node.incarnation() == report.incarnation()
        && replacement != null
        && replacement.id() == report.replacementId();
  }
}
