package io.sealflow.controller.activity;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.shard.ShardReports;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Where the committed records of the output logs end, by the replicas' latest reports. */
final class OutputEnds {
  private static final Duration MAX_AGE = Duration.ofSeconds(1);

  private final LeaderContext context;
  private final ShardReports reports;
  private final Map<LogId, Long> ends = new HashMap<>();
  private long expiryNanos;

  OutputEnds(LeaderContext context, ShardReports reports) {
    this.context = context;
    this.reports = reports;
    expiryNanos = context.getLoop().getMonotonicNanos();
  }

  /** Returns 0 if no live replica has reported {@code log}. */
  long getRecordEnd(LogId log) {
    if (context.getLoop().getMonotonicNanos() >= expiryNanos) {
      expiryNanos = context.getLoop().getMonotonicNanos() + MAX_AGE.toNanos();
      ends.clear();
      reports.getLiveStatuses().forEach(this::addEnds);
    }
    return ends.getOrDefault(log, 0L);
  }

  private void addEnds(ShardStatus status) {
    for (int index = 0; index < status.recordEnds().size(); index++) {
      LogPosition committed = status.outputs().get(index);
      long offset = Math.min(committed.offset(), status.recordEnds().get(index).offset());
      ends.merge(committed.log(), offset, Math::max);
    }
  }
}
