package io.sealflow.analyzer.report;

import io.sealflow.model.Durations;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The longest time for which seals hold a record back, not counting the producers' own lag.
 *
 * @param millis the duration, or one of the constants for a wait that no clock bounds
 * @param component the component that imposes the wait, or null if there is no wait
 */
public record Wait(long millis, @Nullable String component) {
  static final Wait NONE = new Wait(0, null);
  static final long UNTIL_KEY_IS_SEALED = Long.MAX_VALUE - 2;
  static final long UNTIL_END_OF_STREAM = Long.MAX_VALUE - 1;
  static final long FOREVER = Long.MAX_VALUE;

  /**
   * Returns the wait of which {@link #describeDuration} says {@code description}, if no clock
   * bounds it.
   */
  static OptionalLong parseUntimed(String description) {
    return LongStream.of(UNTIL_KEY_IS_SEALED, UNTIL_END_OF_STREAM, FOREVER)
        .filter(millis -> new Wait(millis, null).describeDuration().equals(description))
        .findFirst();
  }

  /** Returns the longer wait, or this one if they are equal. */
  Wait getLonger(Wait other) {
    return other.millis > millis ? other : this;
  }

  boolean isTimed() {
    return millis < UNTIL_KEY_IS_SEALED;
  }

  /** Returns the duration in words, such as "none" or "up to 1h". */
  public String describeDuration() {
    if (millis <= 1) {
      return millis == 0 ? "none" : "until the next seal mark";
    }
    if (isTimed()) {
      long fractionMillis = millis < 60_000 ? 0 : millis % 1000;
      return "up to "
          + Durations.formatMillis(millis - fractionMillis)
          + (fractionMillis == 0 ? "" : " " + Durations.formatMillis(fractionMillis));
    }
    if (millis == FOREVER) {
      return "forever";
    }
    return millis == UNTIL_KEY_IS_SEALED
        ? "until every producer seals the key"
        : "until the end of the stream";
  }

  @Override
  public String toString() {
    return describeDuration() + (component == null ? "" : ", at `" + component + "`");
  }
}
