package io.sealflow.columnar.time;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;

/**
 * The tumbling windows of a time zone. A window starts whenever the local clock shows a multiple of
 * the size, or is set forward past one. If the clock is set back, a repeated start counts only for
 * a size of at most the repeated time: there are two windows of 1h, but one day of 25 hours.
 */
public final class ZonedWindows {
  /** More than any change of a zone's offset. */
  private static final long MAX_TRANSITION_MILLIS = 2 * 86_400_000L;

  private final ZoneRules rules;
  private final long sizeMillis;

  public ZonedWindows(StoredZone zone, long sizeMillis) {
    this.rules = zone.getZoneRules();
    this.sizeMillis = sizeMillis;
  }

  /** Returns the start of the window of {@code time}, or {@code Long.MIN_VALUE} on overflow. */
  public long roundDown(long time) {
    long last = time;
    while (true) {
      Instant instant = Instant.ofEpochMilli(last);
      long elapsedMillis = getElapsedMillis(last, rules.getOffset(instant));
      ZoneOffsetTransition transition = rules.previousTransition(instant.plusMillis(1));
      if (transition == null) {
        return last < Long.MIN_VALUE + elapsedMillis ? Long.MIN_VALUE : last - elapsedMillis;
      }
      long transitionTime = transition.getInstant().toEpochMilli();
      long changeMillis = transition.getDuration().toMillis();
      long start = last - elapsedMillis;
      boolean isRepeated = start < transitionTime - changeMillis && sizeMillis > -changeMillis;
      if (start >= transitionTime && !isRepeated) {
        return start;
      }
      if (start < transitionTime && start >= transitionTime - changeMillis) {
        // The clock skipped the start.
        return transitionTime;
      }
      last = transitionTime - 1;
    }
  }

  /** Returns the first start of a window from {@code time} on, or {@code Long.MAX_VALUE}. */
  public long roundUp(long time) {
    long maxLengthMillis = 2 * (sizeMillis + MAX_TRANSITION_MILLIS);
    long low = time;
    long high = Math.min(time, Long.MAX_VALUE - maxLengthMillis) + maxLengthMillis;
    while (low < high) {
      long middle = low + (high - low) / 2;
      if (roundDown(middle) >= time) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Returns the time since a clock with {@code offset} last showed a multiple of the size. */
  private long getElapsedMillis(long time, ZoneOffset offset) {
    return Math.floorMod(
        Math.floorMod(time, sizeMillis) + offset.getTotalSeconds() * 1000L, sizeMillis);
  }
}
