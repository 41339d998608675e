package io.sealflow.gateway.kafka;

import io.sealflow.gateway.format.ParsedRows;
import io.sealflow.protocol.batch.Column;
import java.util.Map;
import java.util.TreeMap;

/**
 * The earliest event times among the remaining records of a partition that a restore has lost.
 * Lateness depends on the slices, so a seal beyond such a time could refuse a record that was
 * saved.
 */
final class ReplayTimes {
  /** The rows within such a block of offsets share one time, which bounds the memory. */
  private static final int BLOCK_OFFSET_COUNT = 8192;

  private final int timeField;
  private final long sealedTime;

  /**
   * By the offset of a block's last row, its earliest time. The times ascend on each side of {@link
   * #committedOffset}.
   */
  private final TreeMap<Long, Long> minTimes = new TreeMap<>();

  private long committedOffset;

  /** Times below {@code sealedTime} are ignored, because they are late in any slice. */
  ReplayTimes(int timeField, long sealedTime) {
    this.timeField = timeField;
    this.sealedTime = sealedTime;
  }

  /**
   * Sets the last offset that the lost history has committed. That history had sealed there, so
   * later rows must not hold back the seal: they were late, or would have been.
   */
  void setCommittedOffset(long offset) {
    committedOffset = offset;
  }

  /** Adds {@code rows}, whose lines are offsets beyond all earlier ones. */
  void addRows(ParsedRows rows) {
    Column times = rows.batch().getColumn(timeField);
    for (int row = 0; row < rows.lines().length; row++) {
      if (!times.isNull(row)) {
        addTime(rows.lines()[row], times.getMillis(row));
      }
    }
  }

  void addTime(long offset, long time) {
    if (time < sealedTime) {
      return;
    }
    long minTime = time;
    while (!minTimes.isEmpty()
        && (offset < committedOffset || minTimes.lastKey() >= committedOffset)
        && (minTimes.lastKey() / BLOCK_OFFSET_COUNT == offset / BLOCK_OFFSET_COUNT
            || minTimes.lastEntry().getValue() >= minTime)) {
      minTime = Math.min(minTime, minTimes.pollLastEntry().getValue());
    }
    minTimes.put(offset, minTime);
  }

  /** Returns a time before which a seal refuses none of the rows from {@code nextOffset} on. */
  long getMaxSealTime(long nextOffset) {
    Map.Entry<Long, Long> block = minTimes.ceilingEntry(nextOffset);
    return block == null || (nextOffset <= committedOffset && block.getKey() >= committedOffset)
        ? Long.MAX_VALUE
        : block.getValue();
  }
}
