package io.sealflow.model.text;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.TimestampFormat;
import io.sealflow.protocol.batch.Timestamps;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses timestamps: epoch numbers, and dates that start with their year. */
final class TimestampText {
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?[0-9]{1,30}(?<fraction>\\.[0-9]{1,30}([eE][+-]?[0-9]{1,2})?)?");

  private static final Pattern DATE_TIME =
      Pattern.compile(
          "(?<year>[+-][0-9]{4,9}|[0-9]{4})[-/](?<month>[0-9]{1,2})[-/](?<day>[0-9]{1,2})"
              + "(?:(?:[Tt]| +)(?<hour>[0-9]{1,2}):(?<minute>[0-9]{2})"
              + "(?::(?<second>[0-9]{2})(?:[.,](?<micros>[0-9]{0,6})[0-9]*)?)?"
              + " *(?<zone>.*))?");

  /** An offset. A zone's name after it adds nothing. */
  private static final Pattern OFFSET =
      Pattern.compile(
          "(?i)(?:(?:UTC|GMT)?(?<offset>[+-](?:[0-9]|[0-9]{2}(?::?[0-9]{2}){0,2}))|Z|UTC|GMT)"
              + "(?:\\[[^\\]]+\\]| (?![AP]M)[A-Z]{3,5})?");

  private static final Pattern REGION = Pattern.compile("\\[?(?<id>[A-Z]\\w+/[\\w/+-]+)\\]?");

  private TimestampText() {}

  /**
   * Returns a value of {@code type}, rounded down, or throws {@link IllegalArgumentException} with
   * the reason.
   */
  static long parseTime(
      FieldType type, String text, TimestampFormat format, ZoneRulesSource zones) {
    try {
      Matcher dateTime = DATE_TIME.matcher(text);
      if (dateTime.matches()) {
        return Timestamps.fromInstant(type, parseDateTime(dateTime, format, zones));
      }
      Matcher number = NUMBER.matcher(text);
      if (number.matches()) {
        return number.group("fraction") == null
            ? format.convertNumber(type, Long.parseLong(text))
            : parseDecimal(type, new BigDecimal(text), format);
      }
    } catch (NumberFormatException | ArithmeticException exception) {
      throw new IllegalArgumentException("it is out of range", exception);
    } catch (DateTimeException exception) {
      throw new IllegalArgumentException(exception.getMessage(), exception);
    }
    throw new IllegalArgumentException(
        "expected an epoch time or ISO 8601, such as 2026-01-01T12:00:00Z");
  }

  private static long parseDecimal(FieldType type, BigDecimal number, TimestampFormat format) {
    BigDecimal whole = number.setScale(0, RoundingMode.FLOOR);
    long start = format.convertNumber(type, whole.longValueExact());
    if (format.unit() == null) {
      throw new IllegalArgumentException("a number with a fraction needs a 'unit' on its field");
    }
    BigDecimal valuesPerUnit = BigDecimal.valueOf(format.convertNumber(type, 1));
    return start + number.subtract(whole).multiply(valuesPerUnit).longValue();
  }

  private static Instant parseDateTime(
      Matcher text, TimestampFormat format, ZoneRulesSource zones) {
    String micros = Objects.requireNonNullElse(text.group("micros"), "") + "000000";
    LocalDateTime local =
        LocalDateTime.of(
            getNumber(text, "year"),
            getNumber(text, "month"),
            getNumber(text, "day"),
            getNumber(text, "hour"),
            getNumber(text, "minute"),
            getNumber(text, "second"),
            Integer.parseInt(micros, 0, 6, 10) * 1000);
    ZoneId zone = parseZone(Objects.requireNonNullElse(text.group("zone"), ""), format);
    List<ZoneOffset> offsets =
        (zone instanceof ZoneOffset ? zone.getRules() : zones.getRules(zone))
            .getValidOffsets(local);
    if (offsets.size() != 1) {
      throw new IllegalArgumentException(
          "this local time %s in %s, where the clocks change; write it with its offset"
              .formatted(offsets.isEmpty() ? "does not exist" : "occurs twice", zone));
    }
    return local.toInstant(offsets.getFirst());
  }

  private static ZoneId parseZone(String text, TimestampFormat format) {
    if (text.isEmpty()) {
      if (format.timeZone() == null) {
        throw new IllegalArgumentException(
            "it has no offset; add one, such as Z. For events and CSV tables, you can instead declare the field as {type: timestamp, time_zone: UTC} with the zone of the data");
      }
      return ZoneId.of(format.timeZone());
    }
    Matcher offset = OFFSET.matcher(text);
    if (offset.matches()) {
      return ZoneOffset.of(Objects.requireNonNullElse(offset.group("offset"), "Z"));
    }
    Matcher region = REGION.matcher(text);
    if (region.matches()) {
      return ZoneId.of(region.group("id"));
    }
    throw new IllegalArgumentException(
        "'%s' is no unambiguous time zone; expected Z, UTC, an offset such as -05:00, or a name such as America/New_York"
            .formatted(text));
  }

  private static int getNumber(Matcher text, String group) {
    return text.group(group) == null ? 0 : Integer.parseInt(text.group(group));
  }
}
