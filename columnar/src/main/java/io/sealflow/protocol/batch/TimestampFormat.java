package io.sealflow.protocol.batch;

import io.sealflow.api.FieldType;
import java.time.Instant;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * How the values of a timestamp field are written in an input.
 *
 * @param unit of a number; null for milliseconds that are not plausible in another unit
 * @param timeZone the id of the zone of a text without an offset; null if that is an error
 */
public record TimestampFormat(@Nullable Unit unit, @Nullable String timeZone) {
  public static final TimestampFormat DEFAULT = new TimestampFormat(null, null);
  public static final TimestampFormat MILLISECONDS = new TimestampFormat(Unit.MS, null);

  // The years 1990 to 2099, in epoch seconds.
  private static final long MIN_PLAUSIBLE_SECONDS = 631_152_000;
  private static final long MAX_PLAUSIBLE_SECONDS = 4_102_444_799L;

  private static final long MAX_SECONDS = 253_402_300_799L;

  /** The unit of an epoch time. The order of the constants is part of the disk formats. */
  public enum Unit {
    S("seconds", 1),
    MS("milliseconds", 1_000),
    US("microseconds", 1_000_000),
    NS("nanoseconds", 1_000_000_000);

    private final String description;
    private final long countPerSecond;

    Unit(String description, long countPerSecond) {
      this.description = description;
      this.countPerSecond = countPerSecond;
    }

    public String getDescription() {
      return description;
    }

    /** Returns whether {@code number} is a time from 1990 to 2099 in this unit. */
    public boolean isPlausible(long number) {
      return number >= MIN_PLAUSIBLE_SECONDS * countPerSecond
          && number <= MAX_PLAUSIBLE_SECONDS * countPerSecond;
    }
  }

  /** Returns the unit other than milliseconds in which {@code number} is a likely time, or null. */
  public static @Nullable Unit findOtherUnit(long number) {
    if (Unit.S.isPlausible(number)) {
      return Unit.S;
    }
    if (Unit.US.isPlausible(number)) {
      return Unit.US;
    }
    return Unit.NS.isPlausible(number) ? Unit.NS : null;
  }

  /**
   * Returns {@code number} as a value of the timestamp {@code type}, rounded down.
   *
   * @throws IllegalArgumentException on overflow, or if the unit is absent and probably another
   */
  public long convertNumber(FieldType type, long number) {
    long start = Timestamps.fromMillis(type, convertToMillis(number));
    return type == FieldType.TIMESTAMP_MICROS && (unit == Unit.US || unit == Unit.NS)
        ? Math.floorDiv(number, unit.countPerSecond / Unit.US.countPerSecond)
        : start;
  }

  private long convertToMillis(long number) {
    if (unit == null) {
      Unit other = findOtherUnit(number);
      if (other != null) {
        throw new IllegalArgumentException(
            "%d looks like epoch %s (%s), and is %s as milliseconds; declare the field with 'unit: %s' or 'unit: ms'"
                .formatted(
                    number,
                    other.description,
                    Instant.ofEpochSecond(number / other.countPerSecond),
                    Instant.ofEpochMilli(number),
                    other.name().toLowerCase(Locale.ROOT)));
      }
      return number;
    }
    if (unit != Unit.S) {
      return Math.floorDiv(number, unit.countPerSecond / 1000);
    }
    // With a declared unit, a number of milliseconds would land tens of thousands of years ahead.
    if (number > MAX_SECONDS || number < -MAX_SECONDS) {
      throw new IllegalArgumentException(
          number
              + " is beyond the year 9999 as epoch seconds, which the field's 'unit: s' declares");
    }
    return number * 1000;
  }
}
