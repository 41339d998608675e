package io.sealflow.controller.shard;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.Replication;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.ShardPlacement;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Returns a shard to one of its {@link ShardPlacement#formerNodes} while fewer than two replicas
 * can resume, and releases the former nodes' copies once two can.
 */
final class FormerReplicas {
  /** How long a replica must be down, or its rebuild without progress, before it is replaced. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(5);

  private final LeaderContext context;
  private final ShardReports reports;
  private final ReplicaMoves moves;

  /** By shard, the node incarnations that were replaced because they could not resume it. */
  private final Map<RecordKey, Set<Long>> failedIncarnations = new HashMap<>();

  FormerReplicas(LeaderContext context, ShardReports reports, ReplicaMoves moves) {
    this.context = context;
    this.reports = reports;
    this.moves = moves;
  }

  /** Returns whether it has added a change of {@code placement} to {@code transaction}. */
  boolean updatePlacement(ShardPlacement placement, WorkerLoads loads, Transaction transaction) {
    if (placement.formerNodes().isEmpty()) {
      failedIncarnations.remove(placement.getKey());
      return false;
    }
    int healthyCount = reports.getHealthyReports(placement).size();
    if (healthyCount >= Replication.QUORUM) {
      transaction.put(new ShardPlacement(placement.stage(), placement.shard(), placement.nodes()));
      return true;
    }
    // A node without a copy must not keep interrupting a rebuild that has a source.
    Set<Long> failed = failedIncarnations.computeIfAbsent(placement.getKey(), _ -> new HashSet<>());
    NodeRecord former =
        placement.formerNodes().stream()
            .map(this::getNode)
            .filter(node -> node.live() && node.hasRole(NodeRole.WORKER))
            .filter(node -> healthyCount == 0 || !failed.contains(node.incarnation()))
            .findFirst()
            .orElse(null);
    Integer replacedId = findStalledReplica(placement);
    if (former == null || replacedId == null) {
      return false;
    }
    if (getNode(replacedId).live()) {
      failed.add(getNode(replacedId).incarnation());
    }
    moves.moveReplica(placement, replacedId, former.spec().id(), loads, transaction);
    return true;
  }

  /** A replica that is loading its own checkpoint reports no rebuild, so it is never returned. */
  private @Nullable Integer findStalledReplica(ShardPlacement placement) {
    long staleNanos = context.getLoop().getMonotonicNanos() - PROGRESS_TIMEOUT.toNanos();
    return Stream.concat(
            reports.getReports(placement).stream()
                .filter(report -> report.status().rebuildProgress() > 0)
                .filter(report -> report.progressNanos() <= staleNanos)
                .filter(
                    report -> !ShardRepairCheck.canResume(context.getMetadata(), report.status()))
                .map(ShardReports.Report::nodeId),
            placement.nodes().stream()
                .filter(nodeId -> context.getOutages().isDownFor(nodeId, PROGRESS_TIMEOUT)))
        .findFirst()
        .orElse(null);
  }

  private NodeRecord getNode(int nodeId) {
    return Objects.requireNonNull(context.getMetadata().getNode(nodeId));
  }
}
