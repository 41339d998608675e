package io.sealflow.model.text;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.CanonicalValues;
import io.sealflow.protocol.batch.Decimals;
import io.sealflow.protocol.batch.TimestampFormat;
import io.sealflow.protocol.batch.Timestamps;
import java.math.BigDecimal;
import java.util.Arrays;

/**
 * Parses the values of one field that is not a string, as {@link ValueText#parseValue} does, but
 * without allocation for short numbers and for timestamps with a date and zone that it has just
 * seen.
 */
public final class ValueParser {
  private static final int MAX_SAFE_DIGITS = 18;
  private static final int MAX_EXACT_DIGITS = 15;
  private static final int DATE_LENGTH = "2026-01-01T".length();
  private static final int SECONDS_LENGTH = "2026-01-01T00:00:00".length();
  private static final int MILLIS_LENGTH = "2026-01-01T00:00:00.000".length();
  private static final int MICROS_LENGTH = "2026-01-01T00:00:00.000000".length();
  private static final long LAST_SECOND_MILLIS = 86_399_000;
  private static final long NO_MATCH = -1;

  private final FieldType type;
  private final TimestampFormat format;
  private final ZoneRulesSource zones;

  // The text of the last timestamp before and after its time of day, and the start of that day.
  private final char[] lastDate = new char[DATE_LENGTH];
  private char[] lastZone = {};
  private long dayStart;
  private DayState dayState = DayState.UNKNOWN;

  private enum DayState {
    /** Computing the start of a day pays only if the day occurs again. */
    UNKNOWN,
    ONE_OFFSET,
    CHANGING_OFFSET
  }

  public ValueParser(FieldType type, TimestampFormat format) {
    this(type, format, ZoneRulesSource.LOCAL);
  }

  ValueParser(FieldType type, TimestampFormat format, ZoneRulesSource zones) {
    this.zones = zones;
    this.type = type;
    this.format = format;
  }

  /** Returns the value as a column holds it, or throws {@link IllegalArgumentException}. */
  public long parse(char[] text, int offset, int length) {
    if (type == FieldType.INT64 || type.isTimestamp()) {
      int signLength = length > 0 && text[offset] == '-' ? 1 : 0;
      long magnitude = parseDigits(text, offset + signLength, length - signLength);
      if (magnitude != NO_MATCH) {
        long number = signLength == 0 ? magnitude : -magnitude;
        return type == FieldType.INT64 ? number : format.convertNumber(type, number);
      }
    }
    if (type.isTimestamp() && length >= SECONDS_LENGTH) {
      return parseDateTime(text, offset, length);
    }
    if (type.isDecimal()) {
      return parseUnscaled(text, offset, length);
    }
    double decimal =
        type == FieldType.FLOAT64 ? parseShortDecimal(text, offset, length) : Double.NaN;
    return Double.isNaN(decimal)
        ? parseGeneral(new String(text, offset, length))
        : CanonicalValues.encodeFloat(decimal);
  }

  private long parseUnscaled(char[] text, int offset, int length) {
    int end = offset + length;
    int start = offset + (length > 0 && text[offset] == '-' ? 1 : 0);
    int point = start;
    while (point < end && text[point] != '.') {
      point++;
    }
    int scale = type.getScale();
    int fractionLength = Math.max(0, end - point - 1);
    long integer = parseDigits(text, start, point - start);
    long fraction = fractionLength == 0 ? 0 : parseDigits(text, point + 1, fractionLength);
    if (integer == NO_MATCH
        || fraction == NO_MATCH
        || fractionLength > scale
        || point - start + scale > FieldType.DECIMAL_DIGITS) {
      return parseGeneral(new String(text, offset, length));
    }
    long magnitude =
        integer * Decimals.getPowerOfTen(scale)
            + fraction * Decimals.getPowerOfTen(scale - fractionLength);
    return start == offset ? magnitude : -magnitude;
  }

  private long parseDateTime(char[] text, int offset, int length) {
    boolean hasMillis = length >= MILLIS_LENGTH && text[offset + SECONDS_LENGTH] == '.';
    long timeOfDay = parseTimeOfDay(text, offset + DATE_LENGTH, hasMillis);
    int zoneStart = offset + (hasMillis ? MILLIS_LENGTH : SECONDS_LENGTH);
    int end = offset + length;
    while (hasMillis && zoneStart < end && text[zoneStart] >= '0' && text[zoneStart] <= '9') {
      zoneStart++;
    }
    if (timeOfDay == NO_MATCH || (zoneStart < end && ".,".indexOf(text[zoneStart]) >= 0)) {
      return parseGeneral(new String(text, offset, length));
    }
    if (!Arrays.equals(text, offset, offset + DATE_LENGTH, lastDate, 0, DATE_LENGTH)
        || !Arrays.equals(text, zoneStart, end, lastZone, 0, lastZone.length)) {
      System.arraycopy(text, offset, lastDate, 0, DATE_LENGTH);
      lastZone = Arrays.copyOfRange(text, zoneStart, end);
      dayState = DayState.UNKNOWN;
    } else if (dayState == DayState.UNKNOWN) {
      examineDay();
    }
    return dayState == DayState.ONE_OFFSET
        ? dayStart
            + Timestamps.fromMillis(type, timeOfDay)
            + parseMicrosOfMilli(text, offset, zoneStart)
        : parseGeneral(new String(text, offset, length));
  }

  /**
   * Returns the fourth to sixth digit of the fraction that ends at {@code end}, if the type keeps
   * them.
   */
  private int parseMicrosOfMilli(char[] text, int offset, int end) {
    if (end <= offset + MILLIS_LENGTH || type != FieldType.TIMESTAMP_MICROS) {
      return 0;
    }
    int micros = 0;
    for (int index = offset + MILLIS_LENGTH; index < offset + MICROS_LENGTH; index++) {
      micros = micros * 10 + (index < end ? text[index] - '0' : 0);
    }
    return micros;
  }

  private void examineDay() {
    String date = new String(lastDate);
    String zone = new String(lastZone);
    try {
      dayStart = parseGeneral(date + "00:00:00" + zone);
      long lastSecond = parseGeneral(date + "23:59:59" + zone) - dayStart;
      dayState =
          lastSecond == Timestamps.fromMillis(type, LAST_SECOND_MILLIS)
              ? DayState.ONE_OFFSET
              : DayState.CHANGING_OFFSET;
    } catch (IllegalArgumentException _) {
      dayState = DayState.CHANGING_OFFSET;
    }
  }

  private long parseGeneral(String text) {
    return switch (ValueText.parseValue(type, text, format, zones)) {
      case Double number -> CanonicalValues.encodeFloat(number);
      case Boolean flag -> flag ? 1 : 0;
      case BigDecimal number -> Decimals.fromObject(type, number);
      case Object value -> type.isTimestamp() ? Timestamps.fromObject(type, value) : (Long) value;
    };
  }

  /**
   * Returns NaN unless the text is up to 15 digits with an optional sign and point. Both operands
   * of the division are then exact, so the result is correctly rounded.
   */
  private static double parseShortDecimal(char[] text, int offset, int length) {
    boolean isNegative = length > 0 && text[offset] == '-';
    int digitCount = 0;
    double digits = 0;
    double divisor = 1;
    boolean hasPoint = false;
    for (int index = offset + (isNegative ? 1 : 0); index < offset + length; index++) {
      int digit = text[index] - '0';
      if (digit >= 0 && digit <= 9 && ++digitCount <= MAX_EXACT_DIGITS) {
        digits = digits * 10 + digit;
        divisor *= hasPoint ? 10 : 1;
      } else if (text[index] == '.' && !hasPoint) {
        hasPoint = true;
      } else {
        return Double.NaN;
      }
    }
    return digitCount == 0 ? Double.NaN : (isNegative ? -digits : digits) / divisor;
  }

  private static long parseTimeOfDay(char[] text, int time, boolean hasMillis) {
    if ((text[time - 1] != 'T' && text[time - 1] != ' ')
        || text[time + 2] != ':'
        || text[time + 5] != ':') {
      return NO_MATCH;
    }
    long hours = parseDigits(text, time, 2);
    long minutes = parseDigits(text, time + 3, 2);
    long seconds = parseDigits(text, time + 6, 2);
    long millis = hasMillis ? parseDigits(text, time + 9, 3) : 0;
    if ((hours | minutes | seconds | millis) < 0 || hours > 23 || minutes > 59 || seconds > 59) {
      return NO_MATCH;
    }
    return ((hours * 60 + minutes) * 60 + seconds) * 1000 + millis;
  }

  private static long parseDigits(char[] text, int offset, int length) {
    if (length == 0 || length > MAX_SAFE_DIGITS) {
      return NO_MATCH;
    }
    long value = 0;
    for (int index = offset; index < offset + length; index++) {
      int digit = text[index] - '0';
      if (digit < 0 || digit > 9) {
        return NO_MATCH;
      }
      value = value * 10 + digit;
    }
    return value;
  }
}
