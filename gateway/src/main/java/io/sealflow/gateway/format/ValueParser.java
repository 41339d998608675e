package io.sealflow.gateway.format;

import io.sealflow.api.FieldType;
import io.sealflow.model.ValueText;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Parses the values of one field that is not a string, as {@link ValueText#parseValue} does, but
 * without allocation for short numbers and for UTC timestamps on a day that it has just seen.
 */
final class ValueParser {
  private static final int MAX_SAFE_DIGITS = 18;
  private static final int MAX_EXACT_DIGITS = 15;
  private static final int DATE_LENGTH = "2026-01-01T".length();
  private static final int SECONDS_LENGTH = "2026-01-01T00:00:00Z".length();
  private static final int MILLIS_LENGTH = "2026-01-01T00:00:00.000Z".length();
  private static final long DAY_MILLIS = 86_400_000;
  private static final long NO_MATCH = -1;

  /** Excludes 1.000, which may be a thousand, and numbers that a float64 may have rounded. */
  private static final Pattern ZERO_FRACTION = Pattern.compile("^(-?[0-9]{1,15})\\.0$");

  private static final Pattern BASIC_OFFSET =
      Pattern.compile("(?<=[0-9])([+-][0-9]{2})([0-9]{2})$");

  private final FieldType type;
  private final char[] lastDate = new char[DATE_LENGTH];
  private long lastDateMillis = NO_MATCH;

  ValueParser(FieldType type) {
    this.type = type;
  }

  /** Returns the value as a column holds it, or throws {@link IllegalArgumentException}. */
  long parse(char[] text, int offset, int length) {
    if (type == FieldType.INT64 || type == FieldType.TIMESTAMP) {
      int signLength = length > 0 && text[offset] == '-' ? 1 : 0;
      long magnitude = parseDigits(text, offset + signLength, length - signLength);
      if (magnitude != NO_MATCH) {
        return signLength == 0 ? magnitude : -magnitude;
      }
    }
    double decimal =
        type == FieldType.FLOAT64 ? parseShortDecimal(text, offset, length) : Double.NaN;
    if (!Double.isNaN(decimal)) {
      return Double.doubleToLongBits(decimal);
    }
    long timeOfDay =
        type == FieldType.TIMESTAMP ? parseUtcTimeOfDay(text, offset, length) : NO_MATCH;
    if (timeOfDay == NO_MATCH) {
      return parseGeneral(new String(text, offset, length));
    }
    if (lastDateMillis == NO_MATCH
        || !Arrays.equals(text, offset, offset + DATE_LENGTH, lastDate, 0, DATE_LENGTH)) {
      lastDateMillis =
          Math.floorDiv(parseGeneral(new String(text, offset, length)), DAY_MILLIS) * DAY_MILLIS;
      System.arraycopy(text, offset, lastDate, 0, DATE_LENGTH);
    }
    return lastDateMillis + timeOfDay;
  }

  private long parseGeneral(String text) {
    try {
      return switch (ValueText.parseValue(type, normalizeText(text.strip()))) {
        case Double number -> Double.doubleToLongBits(number);
        case Boolean flag -> flag ? 1 : 0;
        case Object number -> (Long) number;
      };
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a valid " + type + "; expected " + describeForm(), exception);
    }
  }

  private String normalizeText(String text) {
    if (type == FieldType.INT64) {
      return ZERO_FRACTION.matcher(text).replaceFirst("$1");
    }
    if (type == FieldType.FLOAT64) {
      // The spellings of C and Python.
      return switch (text.toLowerCase(Locale.ROOT)) {
        case "inf", "+inf" -> "Infinity";
        case "-inf" -> "-Infinity";
        case "nan" -> "NaN";
        default -> text;
      };
    }
    if (type != FieldType.TIMESTAMP) {
      return text;
    }
    // RFC 3339 permits a space between the date and the time.
    boolean hasSpace = text.indexOf(' ') == DATE_LENGTH - 1;
    return BASIC_OFFSET
        .matcher(hasSpace ? text.replaceFirst(" ", "T") : text)
        .replaceFirst("$1:$2");
  }

  private String describeForm() {
    return switch (type) {
      case TIMESTAMP ->
          "epoch milliseconds or ISO 8601 with an offset, such as 2026-01-01T12:00:00Z";
      case FLOAT64 -> "a number with a decimal point and no grouping, such as -1234.5";
      case BOOL -> "true or false";
      case INT64, STRING -> "a 64-bit whole number without grouping, such as -1234";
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

  private static long parseUtcTimeOfDay(char[] text, int offset, int length) {
    int time = offset + DATE_LENGTH;
    boolean hasMillis = length == MILLIS_LENGTH && text[time + 8] == '.';
    if ((length != SECONDS_LENGTH && !hasMillis)
        || text[time + 2] != ':'
        || text[time + 5] != ':'
        || text[offset + length - 1] != 'Z') {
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
