package io.sealflow.engine;

import static io.sealflow.engine.PipelineFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.analyzer.Analyzer;
import io.sealflow.model.Diagnostic;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.load.PipelineLoader;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A pipeline over local days is refused, or gives equal results with and without a clock change.
 */
class ClockChangeTest {
  private static final int DAY_COUNT = 16;

  /** Keeps the phase of each UTC period among {@link #DURATIONS}, and avoids the other change. */
  private static final int CONTROL_SHIFT_DAYS = 42;

  private static final List<String> ZONES =
      List.of("America/New_York", "Europe/London", "Australia/Lord_Howe", "Pacific/Auckland");
  private static final List<String> DURATIONS = List.of("12h", "1d", "36h", "2d", "7d");
  private static final String PIPELINE =
      """
      pipeline: test
      sources:
        events:
          fields: {card: int64, index: int64, time: {type: timestamp, precision: ms}}
          derived: {day: "window(time, '1d', 'ZONE')"}
          %s
      components:
        days: {type: distinct, input: events, by: [card, index, day]}
        %s
        values: {type: map, input: result, select: {card: card, value: value}}
      sinks: [values]
      """;
  private static final String JOIN =
      "\n  result: {type: join, kind: inner, inputs: {left: days, right: other}, on: [card, day]}";
  private static final String WEIGHT = "sum(index * index + 1000)";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "result: {type: aggregate, input: days, by: [card], rolling: {time: day, size: SPAN}, compute: {value: WEIGHT}}",
        "result: {type: aggregate, input: days, by: [card], session: {time: day, gap: SPAN}, compute: {value: WEIGHT}}",
        "result: {type: sequence, input: days, by: [card], ttl: SPAN, as: value}",
        "result: {type: aggregate, input: days, by: [card], emit: running, every: SPAN, compute: {value: WEIGHT}}",
        "other: {type: map, input: days, select: {card: card, day: day + MILLIS, value: index}}"
            + JOIN,
        "other: {type: map, input: days, select: {card: card, day: \"window(day + MILLIS, '1d', 'ZONE')\", value: index}}"
            + JOIN,
        "other: {type: map, input: days, select: {card: card, day: day - MILLIS, value: index}}"
            + JOIN
            + " # UNSEALED",
        "last: {type: aggregate, input: days, by: [card, index], compute: {day: max(day)}}"
            + "\n  other: {type: map, input: last, select: {card: card, day: day + MILLIS, value: index}}"
            + JOIN
            + " # ENDED",
        "periods: {type: map, input: days, add: {period: \"window(day, 'SPAN')\"}}"
            + "\n  result: {type: sequence, input: periods, by: [card, period], as: value} # UNSEALED"
      })
  void resultsAreEqualOrRefused(String components) {
    int refusedCount = 0;
    long seed = 0;
    for (String zone : ZONES) {
      for (String span : DURATIONS) {
        String text = formatPipeline(components, zone, span);
        List<String> errors =
            Analyzer.analyze(PipelineLoader.loadText(text)).diagnostics().stream()
                .filter(Diagnostic::isError)
                .map(Diagnostic::code)
                .toList();
        if (errors.isEmpty()) {
          checkTransitions(text, ZoneId.of(zone), seed++);
        } else {
          assertThat(errors).as(text).containsOnly("UNEVEN_WINDOW");
          refusedCount++;
        }
      }
    }
    assertThat(refusedCount).isLessThanOrEqualTo(ZONES.size() * 3);
  }

  private static String formatPipeline(String components, String zone, String span) {
    long hours = Long.parseLong(span.replaceAll("\\D", "")) * (span.endsWith("d") ? 24 : 1);
    String seal = components.endsWith("ENDED") ? "seal: []" : "seal: [time]";
    // A whole number of days is the only shift that needs the middle of a day to be exact.
    long middleHours = components.contains("window(day + ") && hours % 24 == 0 ? 12 : 0;
    return PIPELINE
        .formatted(components.endsWith("UNSEALED") ? "" : seal, components)
        .replace("ZONE", zone)
        .replace("SPAN", span)
        .replace("WEIGHT", WEIGHT)
        .replace("MILLIS", "" + (hours + middleHours) * PipelineFixture.HOUR);
  }

  private static void checkTransitions(String text, ZoneId zone, long seed) {
    Instant time = Instant.parse("2026-01-01T00:00:00Z");
    for (int count = 0; count < 2; count++) {
      ZoneOffsetTransition transition = zone.getRules().nextTransition(time);
      time = transition.getInstant();
      LocalDate start = transition.getDateTimeAfter().toLocalDate().minusDays(DAY_COUNT / 2);
      assertThat(runPipeline(text, zone, start, seed))
          .as("%s from %s", text, start)
          .containsExactlyInAnyOrderElementsOf(
              runPipeline(text, zone, start.minusDays(CONTROL_SHIFT_DAYS), seed));
    }
  }

  /** Card 0 has an event every day, and the others on random days. */
  private static List<List<Object>> runPipeline(
      String text, ZoneId zone, LocalDate start, long seed) {
    Random random = new Random(seed);
    PipelineFixture test = PipelineFixture.load(text, RuleVersion.CURRENT);
    for (int index = 0; index < DAY_COUNT; index++) {
      long millis = start.plusDays(index).atTime(12, 0).atZone(zone).toInstant().toEpochMilli();
      for (int card = 0; card < 5; card++) {
        if (random.nextInt(card + 1) == 0) {
          test.appendRows("events", createRow(card, index, millis));
        }
      }
    }
    test.pipeline.finish();
    return test.drainAndRead("values");
  }
}
