package io.sealflow.controller.shard;

import io.sealflow.controller.leader.LegacyOutput;
import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.RecordEnd;
import io.sealflow.protocol.metadata.ClusterMetadata;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Earlier releases stored no {@link RecordEnd}. The leader reads it from their entries before it
 * deletes them, so that a cursor after their last rows stays valid.
 */
public final class LegacyRecordEnds {
  /** The periodic rounds after which a log that is reported but not served is truncated. */
  private static final int TIMEOUT_ROUND_COUNT = 60;

  private final ClusterMetadata metadata;
  private final @Nullable Supplier<Feeds> feeds;
  private final Map<LogId, RecordEndScan> scans = new TreeMap<>();
  private final Map<LogId, Integer> waitedRoundCounts = new HashMap<>();

  /** Computed once in each round that needs it. */
  private @Nullable Set<LogId> releasedLogs;

  private boolean isPeriodicRound;

  /** With null {@code feeds}, no log is read. */
  public LegacyRecordEnds(ClusterMetadata metadata, @Nullable Supplier<Feeds> feeds) {
    this.metadata = metadata;
    this.feeds = feeds;
  }

  /** Must be called when the leader's term ends, because the feeds outlive it. */
  public void cancelScans() {
    scans.values().forEach(RecordEndScan::cancel);
  }

  /** Only the first round of each of the truncator's periods counts toward the timeout. */
  void beginRound(boolean isFirstOfPeriod) {
    isPeriodicRound = isFirstOfPeriod;
    releasedLogs = null;
    for (LogId log : List.copyOf(scans.keySet())) {
      RecordEndScan scan = Objects.requireNonNull(scans.get(log));
      if (scan.getEndOffset() <= metadata.getTruncationOffset(log) || !isReleased(log)) {
        scan.cancel();
        scans.remove(log);
        waitedRoundCounts.remove(log);
      }
    }
  }

  /**
   * Returns how far {@code log} can be truncated now, at most to {@code targetOffset}, and adds the
   * result of its scan to {@code recordEnds}.
   *
   * @param isReported whether the committed end of the log is known
   */
  long limitTruncation(LogId log, long targetOffset, boolean isReported, RecordEnds recordEnds) {
    long startOffset = metadata.getTruncationOffset(log);
    RecordEndScan scan = scans.get(log);
    if (scan != null && scan.getRecordEnd() == null) {
      if (isReported
          && isPeriodicRound
          && waitedRoundCounts.merge(log, 1, Integer::sum) >= TIMEOUT_ROUND_COUNT) {
        scan.cancel();
      }
      return startOffset;
    }
    if (scan != null && scan.getEndOffset() <= targetOffset) {
      recordEnds.addPrefix(log, scan.getEndOffset(), Objects.requireNonNull(scan.getRecordEnd()));
      return scan.getEndOffset();
    }
    RecordEnd known = recordEnds.getRecordEnd(log, targetOffset);
    if (feeds == null
        || known.checksum() != 0
        || known.offset() <= startOffset
        || !isReleased(log)) {
      return targetOffset;
    }
    scans.put(log, new RecordEndScan(feeds.get(), log, startOffset, targetOffset));
    return startOffset;
  }

  private boolean isReleased(LogId log) {
    if (releasedLogs == null) {
      releasedLogs = LegacyOutput.findRetainedLogs(metadata);
    }
    return releasedLogs.contains(log);
  }
}
