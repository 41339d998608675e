package io.sealflow.operators.time;

import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;

/**
 * The time of the last record of each partition. A partition is idle from {@code timeout} after
 * that on, and then acts as if it were absent, whether or not a sweep has removed it yet.
 */
public record KeyActivity(StateLayout.Flag hasRecord, int lastTimeWord, long timeout) {
  public KeyActivity(StateLayout layout, long timeout) {
    this(layout.addFlag("has a record"), layout.addWord("time of the last record"), timeout);
  }

  /** Records {@code time} in the partition of {@code row}, and returns whether that was idle. */
  public boolean recordTime(Slots slots, int row, long time) {
    long[] words = slots.getWords(row);
    int offset = slots.getOffset(row);
    long lastTime = words[offset + lastTimeWord];
    boolean isNew = hasRecord.setIfClear(words, offset);
    words[offset + lastTimeWord] = isNew ? time : Math.max(time, lastTime);
    return isNew || EventTimes.hasElapsed(lastTime, timeout, time);
  }

  /** {@code time} is a sealed time. At {@code Long.MAX_VALUE}, the end, every partition is idle. */
  public boolean isIdle(Slots slots, int row, long time) {
    return time == Long.MAX_VALUE || isIdleForRecord(slots, row, time);
  }

  /** {@code time} is that of a record, which may be {@code Long.MAX_VALUE}. */
  boolean isIdleForRecord(Slots slots, int row, long time) {
    return !hasRecord.isSet(slots.getWords(row), slots.getOffset(row))
        || EventTimes.hasElapsed(getLastTime(slots, row), timeout, time);
  }

  public long getLastTime(Slots slots, int row) {
    return slots.getWords(row)[slots.getOffset(row) + lastTimeWord];
  }

  /** Removes the partitions of {@code slots} that are idle at {@code time}. */
  public void removeIdlePartitions(Slots slots, long time) {
    for (int row = 0; row < slots.getCount(); row++) {
      if (isIdle(slots, row, time)) {
        slots.removePartition(row);
      }
    }
  }
}
