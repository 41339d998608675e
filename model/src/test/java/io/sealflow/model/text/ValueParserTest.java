package io.sealflow.model.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.CanonicalValues;
import io.sealflow.protocol.batch.TimestampFormat;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValueParserTest {
  private static final long TIME = Instant.parse("2026-03-04T10:15:00Z").toEpochMilli();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2026-03-04T10:15:00Z",
        "2026-03-04t10:15z",
        "2026-03-04 10:15:00+00",
        "2026-03-04 11:15:00 +0100",
        "2026-03-04 10:15:00 UTC",
        "2026-03-04 10:15:00.000000 GMT",
        "2026-03-04 05:15:00 -0500 EST",
        "2026-03-04T11:15+01:00[Europe/Paris]",
        "2026/3/4 5:15:00 America/New_York",
        "2026-03-04 12:15:00,0004 UTC+2",
        " 1772619300000 "
      })
  void readsUnambiguousTimestamps(String text) {
    assertThat(parse(FieldType.TIMESTAMP, TimestampFormat.DEFAULT, text)).isEqualTo(TIME);
  }

  @ParameterizedTest
  @CsvSource({
    "S, , 1772619300, 0",
    "S, , 1772619300.2509, 250",
    "S, , 1.7726193E9, 0",
    "US, , 1772619300001999, 1",
    "NS, , 1772619300000000000, 0",
    ", Asia/Kolkata, 2026-03-04 15:45:00, 0",
    "S, Asia/Tokyo, 2026-03-04T10:15:00Z, 0"
  })
  void appliesTheDeclaredUnitAndZone(
      TimestampFormat.Unit unit, String zone, String text, long extraMillis) {
    assertThat(parse(FieldType.TIMESTAMP, new TimestampFormat(unit, zone), text))
        .isEqualTo(TIME + extraMillis);
  }

  @ParameterizedTest
  @CsvSource({
    ", 1970-01-01T00:00:01.0023Z, 1002300",
    ", 1970-01-01 01:00:01.002345999+01:00, 1002345",
    ", '1970-01-01T00:00:01,00234Z', 1002340",
    ", 1969-12-31T23:59:59.9999991Z, -1",
    ", 1002, 1002000",
    "S, 1.0023456, 1002345",
    "S, -0.0000001, -1",
    "MS, 1002.3456, 1002345",
    "US, 1002345, 1002345",
    "US, 1002345.9, 1002345",
    "NS, -1001, -2"
  })
  void roundsDownToThePrecisionOfTheField(
      TimestampFormat.Unit unit, String text, long expectedMicros) {
    for (FieldType type : List.of(FieldType.TIMESTAMP, FieldType.TIMESTAMP_MICROS)) {
      ValueParser parser = new ValueParser(type, new TimestampFormat(unit, null));
      // A repeated date takes the path without allocation.
      for (int repetition = 0; repetition < 3; repetition++) {
        assertThat(parser.parse(text.toCharArray(), 0, text.length()))
            .isEqualTo(
                type == FieldType.TIMESTAMP ? Math.floorDiv(expectedMicros, 1000) : expectedMicros);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "TIMESTAMP, , 1772619300, unit: s",
    "TIMESTAMP, , 1772619300.5, unit: s",
    "TIMESTAMP, , 1772619300000000, unit: us",
    "TIMESTAMP, , 1772619300000000000, unit: ns",
    "TIMESTAMP, , 2026-03-04 10:15:00, time_zone",
    "TIMESTAMP, UTC, 2026-03-04 10:15:00 IST, unambiguous",
    "TIMESTAMP, UTC, 2026-03-04 10:15:00 PM, unambiguous",
    "TIMESTAMP, UTC, 03/04/2026 10:15, ISO 8601",
    "TIMESTAMP, Europe/Paris, 2026-03-29 02:30:00, does not exist",
    "TIMESTAMP, Europe/Paris, 2026-10-25 02:30:00, occurs twice",
    "FLOAT64, , 1e400, out of range",
    "FLOAT64, , -1e400, out of range",
    "INT64, , 9223372036854775808, out of range"
  })
  void namesWhyAValueIsRefused(FieldType type, String zone, String text, String expectedMessage) {
    assertThatThrownBy(() -> parse(type, new TimestampFormat(null, zone), text))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-0.0", "-0", "-0e0", "-1e-400"})
  void readsNegativeZeroAsZero(String text) {
    assertThat(parse(FieldType.FLOAT64, TimestampFormat.DEFAULT, text)).isZero();
  }

  /** The times lie around the end of daylight saving in Paris. */
  @ParameterizedTest
  @ValueSource(strings = {"Z", "", "+01:00", "123 UTC", " America/Havana"})
  void parsesTimestampsAsTheGeneralParserDoes(String zone) {
    Random random = new Random(1);
    TimestampFormat format = new TimestampFormat(null, "Europe/Paris");
    ValueParser parser = new ValueParser(FieldType.TIMESTAMP, format);
    long millis = Instant.parse("2026-10-20T00:00:00Z").toEpochMilli();
    for (int round = 0; round < 10_000; round++) {
      millis += random.nextInt(300_000);
      Instant time = Instant.ofEpochMilli(round % 2 == 0 ? millis / 1000 * 1000 : millis);
      char[] text = time.toString().replace("Z", zone).toCharArray();
      if (round % 5 == 0) {
        text[random.nextInt(text.length)] = "0123456789:-.,TZ ".charAt(random.nextInt(17));
      }
      assertThat(findOutcome(() -> parser.parse(text, 0, text.length)))
          .as(new String(text))
          .isEqualTo(
              findOutcome(
                  () -> ValueText.parseValue(FieldType.TIMESTAMP, new String(text), format)));
    }
  }

  @Test
  void parsesDecimalsAsTheGeneralParserDoes() {
    Random random = new Random(1);
    ValueParser parser = new ValueParser(FieldType.FLOAT64, TimestampFormat.DEFAULT);
    for (int round = 0; round < 20_000; round++) {
      char[] text = new char[random.nextInt(20)];
      for (int index = 0; index < text.length; index++) {
        text[index] = "01234567890123456789..-".charAt(random.nextInt(23));
      }
      assertThat(findOutcome(() -> parser.parse(text, 0, text.length)))
          .isEqualTo(
              findOutcome(
                  () ->
                      CanonicalValues.encodeFloat(
                          (Double) ValueText.parseValue(FieldType.FLOAT64, new String(text)))));
    }
  }

  private static Optional<Object> findOutcome(Supplier<Object> parse) {
    try {
      return Optional.of(parse.get());
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private static long parse(FieldType type, TimestampFormat format, String text) {
    return new ValueParser(type, format).parse(text.toCharArray(), 0, text.length());
  }
}
