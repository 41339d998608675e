package io.sealflow.client;

import io.sealflow.protocol.seal.SealMap;
import java.util.TreeMap;

/**
 * The event times since the last one that was not in the future. They are ignored, unless the
 * source's clock is ahead, so that there are no others: all its events stay in the future while the
 * clock passes their predecessors. Only a later event makes such a time count, never the clock
 * alone.
 */
final class FutureTimes {
  private static final long BUCKET_MILLIS = 100;
  private static final int MAX_BUCKET_COUNT = 4096;

  /** A burst of wrong timestamps of any size gives at most one confirmation for each bucket. */
  private static final int MIN_CONFIRMATION_COUNT = 16;

  /** The highest time of each bucket. */
  private final TreeMap<Long, Long> times = new TreeMap<>();

  /** How many events have found that the clock had passed more of {@link #times}. */
  private long confirmationCount;

  void clear() {
    if (!times.isEmpty()) {
      times.clear();
      confirmationCount = 0;
    }
  }

  /** Returns the earlier time that counts because of this event, or {@link SealMap#OPEN}. */
  long addTime(long time, long clockMillis) {
    long passedTime = SealMap.OPEN;
    while (!times.isEmpty() && times.firstEntry().getValue() <= clockMillis) {
      passedTime = times.pollFirstEntry().getValue();
    }
    times.merge(Math.floorDiv(time, BUCKET_MILLIS), time, Math::max);
    if (times.size() > MAX_BUCKET_COUNT) {
      times.pollLastEntry();
    }
    return passedTime != SealMap.OPEN && ++confirmationCount >= MIN_CONFIRMATION_COUNT
        ? passedTime
        : SealMap.OPEN;
  }
}
