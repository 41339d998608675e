package io.sealflow.client;

import io.sealflow.protocol.seal.SealMap;
import java.util.TreeMap;

/**
 * The event time from which a producer seals. A time in the future waits until the clock has passed
 * it. It then counts unless the latest event would be late, which marks it as a wrong timestamp
 * among older ones rather than a clock that is ahead.
 */
final class EventTimeTracker {
  private static final long BUCKET_MILLIS = 100;
  private static final int MAX_BUCKET_COUNT = 4096;

  private final long latenessMillis;

  /** The highest future time of each bucket; only the earliest buckets are kept. */
  private final TreeMap<Long, Long> futureTimes = new TreeMap<>();

  private long maxTime = SealMap.OPEN;
  private long latestEventTime = SealMap.OPEN;

  EventTimeTracker(long latenessMillis) {
    this.latenessMillis = latenessMillis;
  }

  void addSavedTime(long time, long nowMillis) {
    latestEventTime = time;
    if (time <= nowMillis) {
      maxTime = Math.max(maxTime, time);
      return;
    }
    futureTimes.merge(Math.floorDiv(time, BUCKET_MILLIS), time, Math::max);
    if (futureTimes.size() > MAX_BUCKET_COUNT) {
      futureTimes.pollLastEntry();
    }
  }

  /** Returns the highest time that counts at {@code nowMillis}, or {@link SealMap#OPEN}. */
  long advanceClock(long nowMillis) {
    while (!futureTimes.isEmpty() && futureTimes.firstEntry().getValue() <= nowMillis) {
      long time = futureTimes.pollFirstEntry().getValue();
      if (latestEventTime >= SealMap.subtractLateness(time, latenessMillis)) {
        maxTime = Math.max(maxTime, time);
      }
    }
    return maxTime;
  }
}
