package io.sealflow.analyzer;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.Diagnostic;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LocalWindowRuleTest {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Europe/London",
        "America/New_York",
        "Australia/Lord_Howe",
        "Asia/Tokyo",
        "+05:30"
      })
  void slidingWeekIsRefusedExactlyIfSomeUtcDayLacksOneLocalDay(String zone) {
    for (long shiftMillis = 0; shiftMillis < DAY_MILLIS; shiftMillis += DAY_MILLIS / 48) {
      String components =
          """
          days: {type: map, input: events, add: {day: "window(event_time, '1d', '%s') + %d"}}
          weeks: {type: aggregate, input: days, by: [], sliding: {time: day, size: 7d, every: 1d}, compute: {total: count(*)}}
          """
              .formatted(zone, shiftMillis);

      assertThat(isRefused(components)).as(components).isEqualTo(hasUnevenDay(zone, shiftMillis));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "window(window(event_time, '1d', 'Europe/London'), '7d')                  | true",
        "window(window(event_time, '1d', 'Europe/London'), '7d', 'Europe/London') | false",
        "window(window(event_time, '1d', 'America/New_York'), '7d')               | false",
        "window(window(event_time, '1h', 'Europe/London'), '1d')                  | false",
        "window(window(event_time, '1d', 'Europe/London'), '1h')                  | false"
      })
  void checksTumblingWindowsOverLocalOnes(String expression, boolean expected) {
    assertThat(
            isRefused(
                """
                periods: {type: map, input: events, add: {period: "%s"}}
                totals: {type: aggregate, input: periods, by: [period], compute: {total: count(*)}}
                """
                    .formatted(expression)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "America/New_York, 0s, 1d, true",
    "America/New_York, -7d, 0s, true",
    "America/New_York, -12h, 36h, false",
    "America/New_York, 0s, 0s, false",
    "Asia/Tokyo, 0s, 1d, false"
  })
  void checksIntervalsBetweenLocalDays(String zone, String from, String to, boolean expected) {
    assertThat(
            isRefused(
                """
                days: {type: map, input: events, select: {card: card, day: "window(event_time, '1d', '%s')"}}
                later_days: {type: map, input: days, select: {card: card, later_day: day}}
                pairs: {type: join, inputs: {left: days, right: later_days}, on: [card],
                        interval: {time: day, right_time: later_day, from: %s, to: %s}}
                """
                    .formatted(zone, from, to)))
        .isEqualTo(expected);
  }

  private static boolean hasUnevenDay(String zone, long shiftMillis) {
    long[] utcDays =
        LocalDate.of(2026, 1, 1)
            .datesUntil(LocalDate.of(2027, 1, 1))
            .mapToLong(date -> date.atStartOfDay(ZoneId.of(zone)).toInstant().toEpochMilli())
            .map(start -> (start + shiftMillis) / DAY_MILLIS)
            .toArray();
    return IntStream.range(1, utcDays.length)
        .anyMatch(index -> utcDays[index] != utcDays[index - 1] + 1);
  }

  private static boolean isRefused(String components) {
    return TestPipelines.analyzeComponents(components).diagnostics().stream()
        .map(Diagnostic::code)
        .anyMatch("UNEVEN_WINDOW"::equals);
  }
}
