package io.sealflow.model.text;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.CanonicalValues;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.Decimals;
import io.sealflow.protocol.batch.TimestampFormat;
import io.sealflow.protocol.batch.Timestamps;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The text form of field values in inputs, lookup tables and {@code CAST}. Values are as by {@link
 * Column#getObject}.
 */
public final class ValueText {
  /** Excludes 1.000, which may be a thousand, and numbers that a float64 may have rounded. */
  private static final Pattern INTEGER = Pattern.compile("([+-]?[0-9]+)|(-?[0-9]{1,15})\\.0");

  static final Pattern FLOAT =
      Pattern.compile("[+-]?([0-9]++(\\.[0-9]*+)?|\\.[0-9]++)([eE][+-]?[0-9]++)?");

  private static final int MAX_QUOTED_LENGTH = 80;
  private static final double MIN_PLAIN_FLOAT = 1e-7;
  private static final double MAX_PLAIN_FLOAT = 1e21;

  private ValueText() {}

  /** As {@link #parseValue(FieldType, String, TimestampFormat)}, with the default format. */
  public static Object parseValue(FieldType type, String text) {
    return parseValue(type, text, TimestampFormat.DEFAULT);
  }

  /** Parses text that no other process parses again, with this JDK's time zones. */
  public static Object parseValue(FieldType type, String text, TimestampFormat format) {
    return parseValue(type, text, format, ZoneRulesSource.LOCAL);
  }

  /**
   * Parses {@code text}, which spaces may surround unless it is a string.
   *
   * @throws IllegalArgumentException if {@code text} is not a value of {@code type}
   */
  public static Object parseValue(
      FieldType type, String text, TimestampFormat format, ZoneRulesSource zones) {
    try {
      return switch (type) {
        case STRING -> checkString(text);
        case INT64 -> parseInteger(text.strip());
        case FLOAT64 -> parseFloat(text.strip());
        case BOOL -> parseBoolean(text.strip());
        case TIMESTAMP, TIMESTAMP_MICROS ->
            Timestamps.toObject(type, TimestampText.parseTime(type, text.strip(), format, zones));
        default ->
            Decimals.toObject(
                type, Decimals.fromObject(type, DecimalText.parseNumber(text.strip())));
      };
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "'%s' is not a valid %s: %s"
              .formatted(abbreviateText(text), type, exception.getMessage()),
          exception);
    }
  }

  /** Returns the start of {@code text} for a message, with invisible characters as escapes. */
  public static String abbreviateText(String text) {
    StringBuilder visible = new StringBuilder();
    text.codePoints()
        .limit(MAX_QUOTED_LENGTH)
        .forEach(
            next ->
                visible.append(
                    isInvisible(next) ? "\\u%04X".formatted(next) : Character.toString(next)));
    return text.codePointCount(0, text.length()) > MAX_QUOTED_LENGTH
        ? visible + "..."
        : visible.toString();
  }

  /**
   * Returns whether {@code codePoint} is displayed as nothing, or like the space that it is not.
   */
  public static boolean isInvisible(int codePoint) {
    return switch (Character.getType(codePoint)) {
      case Character.CONTROL, Character.FORMAT, Character.SURROGATE -> true;
      default -> codePoint != ' ' && Character.isSpaceChar(codePoint);
    };
  }

  /** Formats {@code value}. A timestamp is ISO 8601 in UTC. */
  public static String formatValue(FieldType type, Object value) {
    if (value instanceof BigDecimal decimal) {
      return decimal.toPlainString();
    }
    return type.isTimestamp() && value instanceof Long millis
        ? Instant.ofEpochMilli(millis).toString()
        : value.toString();
  }

  /** Formats {@code value} with its shortest digits, and without an exponent from 1e-7 to 1e21. */
  public static String formatPlainFloat(double value) {
    if (!(Math.abs(value) >= MIN_PLAIN_FLOAT && Math.abs(value) < MAX_PLAIN_FLOAT)) {
      return Double.toString(value);
    }
    BigDecimal digits = BigDecimal.valueOf(value).stripTrailingZeros();
    return digits.setScale(Math.max(1, digits.scale())).toPlainString();
  }

  private static String checkString(String text) {
    if (CanonicalValues.hasUnpairedSurrogate(text)) {
      throw new IllegalArgumentException("it has an unpaired surrogate, which is not Unicode text");
    }
    return text;
  }

  private static Long parseInteger(String text) {
    Matcher matcher = INTEGER.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("expected a whole number without grouping, such as -1234");
    }
    try {
      return Long.valueOf(Objects.requireNonNullElse(matcher.group(1), matcher.group(2)));
    } catch (NumberFormatException exception) {
      throw new IllegalArgumentException("it is out of range", exception);
    }
  }

  private static Double parseFloat(String text) {
    if (FLOAT.matcher(text).matches()) {
      double value = Double.parseDouble(text);
      if (Double.isInfinite(value)) {
        throw new IllegalArgumentException("it is out of range");
      }
      return value;
    }
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      case "nan" -> Double.NaN;
      default ->
          throw new IllegalArgumentException(
              "expected a number with a decimal point and no grouping, such as -1234.5");
    };
  }

  private static Boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "y", "1" -> true;
      case "false", "f", "no", "n", "0" -> false;
      default -> throw new IllegalArgumentException("expected true or false");
    };
  }
}
