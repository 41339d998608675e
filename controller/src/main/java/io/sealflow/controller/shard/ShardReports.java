package io.sealflow.controller.shard;

import io.sealflow.controller.agent.NodeMessages.NodeReport;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.id.PoisonRecord;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.wire.RecordCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** The latest status of each shard replica, from the current start of its node. */
public final class ShardReports {
  private record ReplicaId(int stage, int shard, int nodeId) {}

  /**
   * A replica's latest status.
   *
   * @param progressNanos when its checkpoint last changed or its rebuild last advanced
   * @param busyShare the moving average of its share of its node's time
   */
  public record Report(
      int nodeId,
      long incarnation,
      ShardStatus status,
      long receivedNanos,
      long progressNanos,
      double busyShare) {}

  private static final double BUSY_AVERAGE_NANOS = 10e9;

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final Map<ReplicaId, Report> reports = new HashMap<>();

  /** By node id, the highest reported version of its metadata. */
  private final Map<Integer, Long> metadataVersions = new HashMap<>();

  public ShardReports(LeaderContext context) {
    this.context = context;
    metadata = context.getMetadata();
    context.addMetadataListener(
        change -> {
          if (change.affects(RecordKey.Kind.SHARD_PLACEMENT)) {
            reports.keySet().removeIf(replica -> !isPlaced(replica));
          }
        });
    context
        .getMetrics()
        .addCollector(
            samples -> samples.add("sealflow_shard_alarms", Map.of(), getAlarms().size()));
  }

  public void handleReport(NodeReport report) {
    metadataVersions.merge(report.nodeId(), report.metadataVersion(), Math::max);
    for (ShardStatus status : report.shards()) {
      ReplicaId replica = new ReplicaId(status.stage(), status.shard(), report.nodeId());
      if (isPlaced(replica)) {
        Report previous = reports.get(replica);
        long nowNanos = context.getLoop().getMonotonicNanos();
        long progressNanos =
            previous != null
                    && hasSameCheckpoint(previous.status(), status)
                    && previous.status().rebuildProgress() == status.rebuildProgress()
                ? previous.progressNanos()
                : nowNanos;
        reports.put(
            replica,
            new Report(
                report.nodeId(),
                report.incarnation(),
                status,
                nowNanos,
                progressNanos,
                previous == null ? 0 : averageBusyShare(previous, status, nowNanos)));
      }
    }
  }

  public List<ClusterStatus.Alarm> getAlarms() {
    List<ClusterStatus.Alarm> alarms = new ArrayList<>();
    for (ShardPlacement placement : metadata.getShardPlacements()) {
      for (Report report : sortByAgreement(getReports(placement))) {
        String alarm = report.status().alarm();
        if (alarm != null) {
          alarms.add(
              new ClusterStatus.Alarm(
                  placement.stage(),
                  placement.shard(),
                  report.nodeId(),
                  alarm,
                  report.status().isDiverged()));
        }
      }
    }
    return alarms;
  }

  /** A record can be skipped only if most replicas have stopped at it, so their alarms go first. */
  private static List<Report> sortByAgreement(List<Report> reports) {
    Function<Report, Optional<PoisonRecord>> getRecord =
        report ->
            Optional.ofNullable(report.status().poisonStop()).map(ShardStatus.PoisonStop::record);
    List<Optional<PoisonRecord>> records = reports.stream().map(getRecord).toList();
    return reports.stream()
        .sorted(
            Comparator.comparingInt(
                report -> -Collections.frequency(records, getRecord.apply(report))))
        .toList();
  }

  /** Returns the statuses of all live replicas. */
  public Stream<ShardStatus> getLiveStatuses() {
    return metadata.getShardPlacements().stream()
        .flatMap(placement -> getReports(placement).stream())
        .map(Report::status);
  }

  /** Returns by node the checkpoints from which the live replicas of a shard could resume. */
  public Map<Integer, ShardStatus.Checkpoint> getUsableCheckpoints(ShardPlacement placement) {
    Map<Integer, ShardStatus.Checkpoint> checkpoints = new TreeMap<>();
    for (Report report : getReports(placement)) {
      ShardStatus.Checkpoint checkpoint = report.status().checkpoint();
      if (checkpoint != null && ShardRepairCheck.canResume(metadata, report.status())) {
        checkpoints.put(report.nodeId(), checkpoint);
      }
    }
    return checkpoints;
  }

  /** Returns whether the checkpoint of a live replica may have changed since {@code sinceNanos}. */
  public boolean hasNewCheckpoint(ShardPlacement placement, long sinceNanos) {
    return getReports(placement).stream().anyMatch(report -> report.progressNanos() >= sinceNanos);
  }

  /** Returns whether one of the {@link ShardPlacement#previousNodes} knows {@code placement}. */
  boolean isMoveAcknowledged(ShardPlacement placement) {
    long version = metadata.getRecordVersion(placement.getKey());
    return placement.previousNodes().stream()
        .anyMatch(nodeId -> metadataVersions.getOrDefault(nodeId, 0L) >= version);
  }

  public boolean hasAlarm(int stage, int shard, int nodeId) {
    Report report = reports.get(new ReplicaId(stage, shard, nodeId));
    return report != null && report.status().alarm() != null;
  }

  /** Returns how many live replicas of a shard hold a checkpoint. */
  public long countCheckpoints(ShardPlacement placement) {
    return getReports(placement).stream()
        .filter(report -> report.status().checkpoint() != null)
        .count();
  }

  /** Returns whether a live replica of a shard has yet to become able to resume by itself. */
  public boolean hasIncompleteReplica(ShardPlacement placement) {
    return getReports(placement).stream()
            .map(Report::status)
            .filter(
                status -> status.alarm() != null || ShardRepairCheck.canResume(metadata, status))
            .count()
        < placement.nodes().stream().filter(metadata::isLive).count();
  }

  /** Returns whether the rebuild of a live replica has advanced after {@code sinceNanos}. */
  public boolean hasAdvancingRebuild(ShardPlacement placement, long sinceNanos) {
    return getReports(placement).stream()
        .anyMatch(
            report -> report.status().rebuildProgress() > 0 && report.progressNanos() > sinceNanos);
  }

  /** Returns the reports of a shard's live replicas. A restarted node's disk may have changed. */
  public List<Report> getReports(ShardPlacement placement) {
    List<Report> current = new ArrayList<>();
    for (int nodeId : placement.nodes()) {
      Report report = reports.get(new ReplicaId(placement.stage(), placement.shard(), nodeId));
      NodeRecord node = metadata.getNode(nodeId);
      if (report != null
          && node != null
          && node.live()
          && node.incarnation() == report.incarnation()) {
        current.add(report);
      }
    }
    return current;
  }

  /**
   * Returns the last statuses of the replicas that are down or have not reported since a restart.
   */
  List<Report> getAbsentReports(ShardPlacement placement) {
    List<Report> current = getReports(placement);
    return placement.nodes().stream()
        .filter(nodeId -> current.stream().noneMatch(report -> report.nodeId() == nodeId))
        .flatMap(
            nodeId ->
                Stream.ofNullable(
                    reports.get(new ReplicaId(placement.stage(), placement.shard(), nodeId))))
        .toList();
  }

  /**
   * Returns whether a rebuild has advanced after {@code sinceNanos} on a node that is now
   * unreachable. A node misses heartbeats while it loads a large state.
   */
  boolean hasUnreachableRebuild(ShardPlacement placement, long sinceNanos) {
    for (int nodeId : placement.nodes()) {
      Report report = reports.get(new ReplicaId(placement.stage(), placement.shard(), nodeId));
      if (report != null
          && report.status().rebuildProgress() > 0
          && report.progressNanos() > sinceNanos
          && !metadata.isLive(nodeId)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the reports of the replicas that run and could resume from their checkpoints. */
  List<Report> getHealthyReports(ShardPlacement placement) {
    return getReports(placement).stream()
        .filter(report -> report.status().alarm() == null)
        .filter(report -> ShardRepairCheck.canResume(metadata, report.status()))
        .toList();
  }

  private static double averageBusyShare(Report previous, ShardStatus status, long nowNanos) {
    long busyNanos = Math.max(0, status.busyNanos() - previous.status().busyNanos());
    return (previous.busyShare() * BUSY_AVERAGE_NANOS + (double) busyNanos)
        / (BUSY_AVERAGE_NANOS + (double) (nowNanos - previous.receivedNanos()));
  }

  private boolean isPlaced(ReplicaId replica) {
    return metadata.getShardNodes(replica.stage(), replica.shard()).contains(replica.nodeId());
  }

  private static boolean hasSameCheckpoint(ShardStatus first, ShardStatus second) {
    ShardStatus.Checkpoint left = first.checkpoint();
    ShardStatus.Checkpoint right = second.checkpoint();
    if (left == null || right == null) {
      return left == null && right == null;
    }
    RecordCodec<ShardStatus.Checkpoint> codec = RecordCodec.of(ShardStatus.Checkpoint.class);
    return Arrays.equals(codec.encode(left), codec.encode(right));
  }
}
