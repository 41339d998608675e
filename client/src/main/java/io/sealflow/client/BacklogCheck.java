package io.sealflow.client;

import io.sealflow.protocol.control.AdminRequests.NodeStatus;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.log.LogGroup;
import io.sealflow.protocol.log.LogId;
import io.sealflow.protocol.log.LogPosition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a pipeline has processed the input that was saved before the first round. That is
 * certain once it has drained. While producers keep sending it never drains, so the check ends a
 * fixed time after every shard has read its part of that input.
 */
final class BacklogCheck {
  private static final Duration LIVE_INPUT_DELAY = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final Duration stallTimeout;
  private final DrainCheck drainCheck;
  private @Nullable Map<LogId, Long> backlogEnds;
  private @Nullable Long backlogReadNanos;
  private long lastSourceOffsetSum;
  private long lastProgress = -1;
  private long lastProgressNanos;

  BacklogCheck(EventLoop loop, Duration stallTimeout) {
    this.loop = loop;
    this.stallTimeout = stallTimeout;
    drainCheck = new DrainCheck(loop);
  }

  PollResult<List<LogPosition>> examineRound(
      ClusterStatus cluster, Map<Integer, NodeStatus> nodes) {
    PollResult<List<LogPosition>> result = drainCheck.examineRound(cluster, nodes);
    if (result.value() != null) {
      return result;
    }
    long nowNanos = loop.getMonotonicNanos();
    Map<LogId, Long> ends = DrainCheck.collectEnds(cluster, nodes);
    backlogEnds = backlogEnds == null ? ends : backlogEnds;
    List<ShardStatus> replicas =
        nodes.values().stream().flatMap(node -> node.shards().stream()).toList();
    if (backlogReadNanos == null && isRead(cluster, replicas, backlogEnds)) {
      backlogReadNanos = nowNanos;
    }
    long sourceOffsetSum =
        ends.entrySet().stream()
            .filter(end -> end.getKey().group().kind() == LogGroup.Kind.SOURCE)
            .mapToLong(Map.Entry::getValue)
            .sum();
    if (sourceOffsetSum > lastSourceOffsetSum
        && backlogReadNanos != null
        && nowNanos - backlogReadNanos >= LIVE_INPUT_DELAY.toNanos()) {
      return PollResult.ofValue(DrainCheck.getOutputEnds(ends));
    }
    lastSourceOffsetSum = Math.max(lastSourceOffsetSum, sourceOffsetSum);
    long progress =
        replicas.stream()
            .filter(
                replica ->
                    backlogReadNanos != null
                        || !hasRead(cluster, replica, Objects.requireNonNull(backlogEnds)))
            .mapToLong(BacklogCheck::measureProgress)
            .sum();
    if (progress != lastProgress) {
      lastProgress = progress;
      lastProgressNanos = nowNanos;
    } else if (nowNanos - lastProgressNanos > stallTimeout.toNanos()) {
      throw new ControlException(
          ControlException.Code.UNAVAILABLE,
          "the pipeline has made no progress for %d ms: %s"
              .formatted(stallTimeout.toMillis(), result.pendingReason()));
    }
    return result;
  }

  private static boolean isRead(
      ClusterStatus cluster, List<ShardStatus> replicas, Map<LogId, Long> ends) {
    return replicas.stream()
            .filter(replica -> hasRead(cluster, replica, ends))
            .collect(
                Collectors.groupingBy(
                    replica -> List.of(replica.stage(), replica.shard()), Collectors.counting()))
            .values()
            .stream()
            .filter(count -> count >= 2)
            .count()
        == cluster.placements().size();
  }

  private static boolean hasRead(
      ClusterStatus cluster, ShardStatus replica, Map<LogId, Long> ends) {
    return DrainCheck.hasReadInputs(cluster.requireDeployment().topology(), replica, ends);
  }

  private static long measureProgress(ShardStatus replica) {
    return replica.appliedStep()
        + replica.rebuildProgress()
        + ReplicationCheck.sumInputOffsets(replica)
        + replica.outputs().stream().mapToLong(LogPosition::offset).sum();
  }
}
