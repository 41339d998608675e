package io.sealflow.client;

import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.seal.SealMap;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;

/**
 * The event time from which a producer seals. A time in the future is ignored, unless the source's
 * clock is ahead, so that there are no others: all its events stay in the future while the clock
 * passes their predecessors. Only a later event makes such a time count, never the clock alone.
 */
final class EventTimeTracker {
  private static final long BUCKET_MILLIS = 100;
  private static final int MAX_BUCKET_COUNT = 4096;

  /** A burst of wrong timestamps of any size gives at most one confirmation for each bucket. */
  private static final int MIN_CONFIRMATION_COUNT = 16;

  /** The highest time of each bucket since the last event that was not in the future. */
  private final TreeMap<Long, Long> futureTimes = new TreeMap<>();

  /** How many of those events have found that the clock had passed more of {@link #futureTimes}. */
  private long confirmationCount;

  private long maxTime = SealMap.OPEN;

  /** Adds the first {@code rowCount} of {@code times}, apart from those of {@code refusals}. */
  void addSavedTimes(
      Column times, int rowCount, List<SendResult.Refusal> refusals, long nowMillis) {
    BitSet refusedRows = new BitSet();
    refusals.forEach(refusal -> refusedRows.set(refusal.row()));
    for (int row = 0; row < rowCount; row++) {
      if (!refusedRows.get(row) && !times.isNull(row)) {
        addSavedTime(times.getMillis(row), nowMillis);
      }
    }
  }

  /** Returns the highest time that counts at {@code nowMillis}, or {@link SealMap#OPEN}. */
  long getSealTime(long nowMillis) {
    if (maxTime > nowMillis) {
      // The clock has been set back.
      maxTime = SealMap.OPEN;
    }
    return maxTime;
  }

  private void addSavedTime(long time, long nowMillis) {
    if (time <= nowMillis) {
      maxTime = Math.max(maxTime, time);
      futureTimes.clear();
      confirmationCount = 0;
      return;
    }
    long passedTime = SealMap.OPEN;
    while (!futureTimes.isEmpty() && futureTimes.firstEntry().getValue() <= nowMillis) {
      passedTime = futureTimes.pollFirstEntry().getValue();
    }
    if (passedTime != SealMap.OPEN && ++confirmationCount >= MIN_CONFIRMATION_COUNT) {
      maxTime = Math.max(maxTime, passedTime);
    }
    futureTimes.merge(Math.floorDiv(time, BUCKET_MILLIS), time, Math::max);
    if (futureTimes.size() > MAX_BUCKET_COUNT) {
      futureTimes.pollLastEntry();
    }
  }
}
