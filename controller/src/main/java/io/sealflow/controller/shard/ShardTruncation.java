package io.sealflow.controller.shard;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.ShardPlacement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * How far one shard lets its input be truncated. Two whole checkpoints always stay usable. The
 * third replica's stays usable too while it is close to them, or while that replica is being
 * rebuilt, or if it is large and its node may be restarting.
 */
final class ShardTruncation {
  /** A replica whose checkpoint and rebuild stand still for this long holds nothing back. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);

  /** A slow replica is passed once it is between one and two of these behind its peers. */
  private static final Duration LAG_PERIOD = Duration.ofSeconds(30);

  /** A smaller checkpoint is copied from a peer in a few seconds. */
  private static final long MIN_AWAITED_CHECKPOINT_BYTES = 256 << 20;

  private final LeaderContext context;
  private final ShardReports reports;

  // What the two best checkpoints allowed at the start of this lag period, and of the one before.
  private long[] recentVector = {0};
  private long[] oldVector = {0};
  private List<LogId> vectorLogs = List.of();
  private long periodEndNanos = Long.MIN_VALUE;

  ShardTruncation(LeaderContext context, ShardReports reports) {
    this.context = context;
    this.reports = reports;
  }

  /** Returns the allowed offsets, in the order of {@code inputs}. */
  long[] updateAllowedVector(ShardPlacement placement, ShardInputs inputs) {
    long[] truncation = inputs.getTruncationVector(context.getMetadata());
    long nowNanos = context.getLoop().getMonotonicNanos();
    long staleNanos = nowNanos - PROGRESS_TIMEOUT.toNanos();
    if (reports.hasUnreachableRebuild(placement, staleNanos)) {
      return truncation;
    }
    if (recentVector.length != truncation.length) {
      recentVector = inputs.convertVector(recentVector, vectorLogs);
      oldVector = inputs.convertVector(oldVector, vectorLogs);
      vectorLogs = inputs.getLogs();
    }
    List<long[]> checkpoints = new ArrayList<>();
    long[] noLimit = new long[truncation.length];
    Arrays.fill(noLimit, Long.MAX_VALUE);
    long[] limit = limitByAbsentReplicas(placement, inputs, truncation, staleNanos);
    for (ShardReports.Report report : reports.getReports(placement)) {
      ShardStatus status = report.status();
      long[] checkpoint = inputs.getCheckpointVector(status.checkpoint());
      boolean isRecent = report.progressNanos() > staleNanos;
      boolean isRebuilding = status.rebuildProgress() > 0 || status.checkpoint() == null;
      if (ShardInputs.isUsable(checkpoint, truncation)) {
        checkpoints.add(checkpoint);
        long[] held =
            isRebuilding ? checkpoint : GroupPosition.getMaxOffsets(checkpoint, oldVector);
        limit = isRecent ? getMinimum(limit, held) : limit;
      } else if (isRecent && isRebuilding) {
        // The replica is copying a peer's checkpoint, which must stay usable until it is done.
        limit = truncation;
      }
    }
    if (nowNanos >= periodEndNanos) {
      periodEndNanos = nowNanos + LAG_PERIOD.toNanos();
      oldVector = recentVector;
      recentVector = selectMostAdvancedPair(checkpoints, noLimit, truncation);
    }
    return selectMostAdvancedPair(checkpoints, limit, truncation);
  }

  /** Replicas have different files, so one that restarts too late copies all of its state. */
  private long[] limitByAbsentReplicas(
      ShardPlacement placement, ShardInputs inputs, long[] truncation, long staleNanos) {
    long[] limit = new long[truncation.length];
    Arrays.fill(limit, Long.MAX_VALUE);
    for (ShardReports.Report report : reports.getAbsentReports(placement)) {
      if (report.status().checkpointBytes() >= MIN_AWAITED_CHECKPOINT_BYTES
          && report.receivedNanos() > staleNanos) {
        long[] checkpoint = inputs.getCheckpointVector(report.status().checkpoint());
        limit =
            ShardInputs.isUsable(checkpoint, truncation) ? getMinimum(limit, checkpoint) : limit;
      }
    }
    return limit;
  }

  /**
   * Returns the highest vector up to {@code limit} that two checkpoints allow. Ranking them singly
   * could pair a stalled replica, ahead in one log, with one that waits for truncation of another.
   */
  private static long[] selectMostAdvancedPair(
      List<long[]> checkpoints, long[] limit, long[] truncation) {
    long[] highest = truncation;
    for (int first = 0; first < checkpoints.size(); first++) {
      for (int second = 0; second < first; second++) {
        long[] pair = getMinimum(checkpoints.get(first), checkpoints.get(second));
        long[] allowed = getMinimum(limit, pair);
        if (Arrays.stream(allowed).sum() > Arrays.stream(highest).sum()) {
          highest = allowed;
        }
      }
    }
    return highest;
  }

  private static long[] getMinimum(long[] left, long[] right) {
    long[] result = new long[left.length];
    for (int index = 0; index < result.length; index++) {
      result[index] = Math.min(left[index], right[index]);
    }
    return result;
  }
}
