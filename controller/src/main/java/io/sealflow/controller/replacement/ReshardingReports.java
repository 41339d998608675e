package io.sealflow.controller.replacement;

import io.sealflow.protocol.control.ReshardingMessages.ParentStatus;
import io.sealflow.protocol.control.ReshardingMessages.ReshardingReport;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Resharding;
import io.sealflow.protocol.metadata.ShardPlacement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The latest {@link ReshardingReport} of each worker. */
final class ReshardingReports {
  private record NodeReport(ReshardingReport report, Map<RecordKey, ParentStatus> parents) {}

  private final ClusterMetadata metadata;
  private final Map<Integer, NodeReport> reports = new HashMap<>();

  ReshardingReports(ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  void addReport(int nodeId, ReshardingReport report) {
    NodeReport previous = reports.get(nodeId);
    if (isCurrent(nodeId, report)
        && (previous == null
            || previous.report.incarnation() != report.incarnation()
            || previous.report.sequence() < report.sequence())) {
      Map<RecordKey, ParentStatus> parents = new HashMap<>();
      report
          .parents()
          .forEach(
              status -> parents.put(ShardPlacement.getKey(status.stage(), status.shard()), status));
      reports.put(nodeId, new NodeReport(report, parents));
    }
  }

  /** Returns the statuses of the live replicas that have reached {@code state} in the attempt. */
  List<ParentStatus> getStatuses(
      Resharding resharding, ShardPlacement parent, ParentStatus.State state) {
    return parent.nodes().stream()
        .flatMap(nodeId -> Stream.ofNullable(findReport(nodeId)))
        .flatMap(stored -> Stream.ofNullable(stored.parents.get(parent.getKey())))
        .filter(
            status ->
                status.attemptId() == resharding.attemptId()
                    && status.state().compareTo(state) >= 0)
        .toList();
  }

  boolean hasCopy(int nodeId, ShardPlacement parent) {
    NodeReport stored = findReport(nodeId);
    return stored != null && stored.report.copiedParents().contains(parent.getKey());
  }

  private @Nullable NodeReport findReport(int nodeId) {
    NodeReport stored = reports.get(nodeId);
    return stored != null && metadata.isLive(nodeId) && isCurrent(nodeId, stored.report)
        ? stored
        : null;
  }

  private boolean isCurrent(int nodeId, ReshardingReport report) {
    NodeRecord node = metadata.getNode(nodeId);
    return node != null && node.incarnation() == report.incarnation();
  }
}
