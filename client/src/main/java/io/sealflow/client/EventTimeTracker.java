package io.sealflow.client;

import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.seal.SealMap;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;

/**
 * The event time from which a producer seals. A time in the future waits until the clock has passed
 * it. It then counts unless the latest event would be late, which marks it as a wrong timestamp
 * among older ones rather than a clock that is ahead.
 */
public final class EventTimeTracker {
  private static final long BUCKET_MILLIS = 100;
  private static final int MAX_BUCKET_COUNT = 4096;

  private final long latenessMillis;

  /** The highest future time of each bucket; only the earliest buckets are kept. */
  private final TreeMap<Long, Long> futureTimes = new TreeMap<>();

  private long maxTime = SealMap.OPEN;
  private long latestEventTime = SealMap.OPEN;

  public EventTimeTracker(long latenessMillis) {
    this.latenessMillis = latenessMillis;
  }

  /** Adds the first {@code rowCount} of {@code times}, apart from those of {@code refusals}. */
  public void addSavedTimes(
      Column times, int rowCount, List<SendResult.Refusal> refusals, long nowMillis) {
    BitSet refusedRows = new BitSet();
    refusals.forEach(refusal -> refusedRows.set(refusal.row()));
    for (int row = 0; row < rowCount; row++) {
      if (!refusedRows.get(row) && !times.isNull(row)) {
        addSavedTime(times.values()[row], nowMillis);
      }
    }
  }

  private void addSavedTime(long time, long nowMillis) {
    latestEventTime = time;
    if (time <= nowMillis) {
      maxTime = Math.max(maxTime, time);
      return;
    }
    addFutureTime(time);
  }

  /** Returns the highest time that will count without further events, or {@link SealMap#OPEN}. */
  public long getFinalTime() {
    return futureTimes.values().stream()
        .filter(this::keepsLatestEventTimely)
        .reduce(maxTime, Math::max);
  }

  private boolean keepsLatestEventTimely(long time) {
    return latestEventTime >= SealMap.subtractLateness(time, latenessMillis);
  }

  private void addFutureTime(long time) {
    futureTimes.merge(Math.floorDiv(time, BUCKET_MILLIS), time, Math::max);
    if (futureTimes.size() > MAX_BUCKET_COUNT) {
      futureTimes.pollLastEntry();
    }
  }

  /** Returns the highest time that counts at {@code nowMillis}, or {@link SealMap#OPEN}. */
  public long advanceClock(long nowMillis) {
    if (maxTime > nowMillis) {
      // The clock has been set back.
      addFutureTime(maxTime);
      maxTime = SealMap.OPEN;
    }
    while (!futureTimes.isEmpty() && futureTimes.firstEntry().getValue() <= nowMillis) {
      long time = futureTimes.pollFirstEntry().getValue();
      if (keepsLatestEventTimely(time)) {
        maxTime = Math.max(maxTime, time);
      }
    }
    return maxTime;
  }
}
