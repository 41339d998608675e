package io.sealflow.analyzer.report;

import static io.sealflow.analyzer.TestPipelines.analyzeComponents;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.Analyzer;
import io.sealflow.model.SealTerm;
import io.sealflow.model.load.PipelineLoader;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AwaitedTermsTest {
  private static final long HOUR = 3_600_000;

  @Test
  void waitIncludesTheShiftOfTheWaitingRecords() {
    Analysis analysis =
        analyzeComponents(
            """
            due: {type: map, input: events, select: {card: card, hour: hour + 86400000}}
            unpaid: {type: join, kind: anti, inputs: {left: due, right: by_hour}, on: [card, hour]}
            """);

    assertThat(new Waits(analysis).getWait("unpaid").millis()).isEqualTo(25 * HOUR);
  }

  @Test
  void waitIncludesTheLongestLocalDayBehindAShift() {
    Analysis analysis =
        analyzeComponents(
            """
            due: {type: map, input: events, select: {day: "window(event_time + 30 * 86400000, '1d', 'America/New_York')"}}
            totals: {type: aggregate, input: due, by: [day], compute: {row_count: count(*)}}
            """);

    assertThat(new Waits(analysis).getWait("totals").millis()).isEqualTo(25 * HOUR);
  }

  @Test
  void waitIncludesTheSealOfAReader() {
    Analysis analysis =
        analyzeComponents(
            "unmatched: {type: join, kind: anti, inputs: {left: by_merchant, right: events}, on: [merchant, hour]}");

    assertThat(analysis.getComponent("unmatched").getAwaitedTerms())
        .extracting(SealTerm::source)
        .containsExactly("events", "by_merchant");
    assertThat(new Waits(analysis).getWait("unmatched").millis())
        .isEqualTo(Wait.UNTIL_KEY_IS_SEALED);
  }

  @Test
  void timerGetsTheWindowOfItsOwnTimeAfterAShiftedJoin() {
    Analysis analysis =
        analyzeComponents(
            """
            totals: {type: aggregate, input: events, by: [card, hour], compute: {total: sum(amount)}}
            previous: {type: map, input: totals, select: {card: card, hour: hour + 3600000}}
            compared: {type: join, kind: left, inputs: {left: events, right: previous}, on: [card, hour]}
            holds: {type: threshold, input: compared, by: [card, hour], when: sum(amount) > 9, select: {event_time: event_time}}
            review:
              type: custom
              inputs: {holds: holds}
              order_by: [event_time]
              outputs: {out: {event_time: timestamp, hour: timestamp}}
              paths: [{from: holds, to: out, label: OW, gate: [card], preserves: [event_time, hour]}]
            """);

    assertThat(
            analysis
                .getComponent("review")
                .timerRules()
                .outputTimes()
                .get("out")
                .get("hour")
                .apply(HOUR + 5))
        .isEqualTo(HOUR);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "type: deduplicate, order_by: [hour, amount] | true",
        "type: deduplicate, order_by: [minute, amount] | false",
        "type: top, limit: 3, order_by: [amount desc] | false"
      })
  void warnsOnlyIfAnHourOfInputWaits(String keys, boolean hasWarning) {
    Analysis analysis = analyzeComponents("first: {input: events, by: [card, hour], " + keys + "}");

    assertThat(analysis.diagnostics().stream().anyMatch(each -> each.code().equals("LARGE_BUFFER")))
        .isEqualTo(hasWarning);
  }

  @Test
  void reasonOfAResultThatIsNeverFinalNamesItsSource() {
    Analysis analysis =
        analyzeComponents(
            "first: {type: top, input: events, by: [card], order_by: [event_time], limit: 1}");

    assertThat(
            new Report(analysis, Map.of())
                .explainComponent(analysis.getComponent("first"))
                .reason())
        .contains("the seals of `events` advance");
  }

  @Test
  void chainOfWindowsThatDoNotNestKeepsOneTerm() {
    StringBuilder text =
        new StringBuilder(
            """
            step0:
              type: map
              input: events
              add:
                day: window(event_time, '1d', 'America/New_York')
                week: window(event_time - 345600000, '7d') + 345600000
                lesson: window(event_time, '45m')
            """);
    List<String> windows = List.of("hour", "day", "week", "lesson");
    for (int index = 0; index < 10; index++) {
      text.append(
          "step%d: {type: deduplicate, input: step%d, by: [card, %s]}%n"
              .formatted(index + 1, index, windows.get(index % windows.size())));
    }

    assertThat(analyzeComponents(text.toString()).getStream("step10").terms().size()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({
    "anti, '', true",
    "left, '', true",
    "anti, 'release: prefix', false",
    "latest, '', false"
  })
  void joinThatMissesLaterMatchesMustAskForPrefixRelease(
      String kind, String options, boolean isRefused) {
    Analysis analysis =
        analyzeComponents(
            "joined: {type: join, kind: %s, inputs: {left: events, right: by_hour}, on: [card], order_by: [event_time], %s}"
                .formatted(kind, options));

    assertThat(analysis.diagnostics().stream().anyMatch(each -> each.code().equals("NEVER_FINAL")))
        .isEqualTo(isRefused);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "daily   | on: [key, day]              | true",
        "updated | on: [key]                   | true",
        "rounded | on: [key]                   | true",
        "rounded | on: [key, day]              | true",
        "daily   | on: [key]                   | false",
        "updated | on: [key], order_by: [day]  | false",
        "totals  | on: [key]                   | false",
        "totals  | on: [key, day]              | false",
        "earlier | on: [key]                   | false",
        "trend   | on: [key]                   | false",
        "recent  | on: [key]                   | false"
      })
  void latestJoinNeedsAnOrderWithinAWindow(String right, String keys, boolean isRefused) {
    String text =
        """
        pipeline: rates
        sources:
          payments:
            fields: {key: int64, amount: int64, time: timestamp}
            derived: {day: "window(time, '1d')", week: "window(time, '7d')"}
            seal: [time]
          daily: {fields: {key: int64, day: timestamp, rate: int64}, seal: [day]}
          updated: {fields: {key: int64, day: timestamp, rate: int64, updated_at: timestamp}, seal: [day]}
        components:
          rounded: {type: map, input: payments, select: {key: key, day: day, rate: amount}}
          totals: {type: aggregate, input: payments, by: [key, day, week], compute: {total: sum(amount)}}
          earlier: {type: map, input: totals, select: {key: key, day: day + 86400000, previous: total}}
          trend: {type: join, kind: left, inputs: {left: totals, right: earlier}, on: [key, day]}
          sliding: {type: aggregate, input: payments, by: [key], sliding: {time: time, size: 7d, every: 1d}, compute: {total: sum(amount)}}
          recent: {type: map, input: sliding, select: {key: key, day: window_end, total: total}}
          priced: {type: join, kind: latest, inputs: {left: payments, right: %s}, %s}
        sinks: [priced]
        """
            .formatted(right, keys);

    assertThat(
            Analyzer.analyze(PipelineLoader.loadText(text)).diagnostics().stream()
                .anyMatch(each -> each.code().equals("AMBIGUOUS_TIME")))
        .isEqualTo(isRefused);
  }

  @ParameterizedTest
  @CsvSource({
    "by_merchant, '', true",
    "by_merchant, 'order_by: [event_time]', false",
    "totals, '', false",
    "renamed, '', false",
    "regrouped, '', true"
  })
  void latestJoinNeedsAnOrderOfItsRightRecords(String right, String options, boolean isRefused) {
    Analysis analysis =
        analyzeComponents(
            """
            totals: {type: aggregate, input: by_merchant, by: [merchant], compute: {total: sum(amount)}}
            large: {type: filter, input: totals, where: total > 0}
            renamed: {type: map, input: large, select: {merchant: merchant, rate: total}}
            cards: {type: aggregate, input: by_merchant, by: [merchant, card], compute: {total: sum(amount)}}
            regrouped: {type: map, input: cards, select: {merchant: merchant, rate: total}}
            priced: {type: join, kind: latest, inputs: {left: events, right: %s}, on: [merchant], %s}
            """
                .formatted(right, options));

    assertThat(
            analysis.diagnostics().stream().anyMatch(each -> each.code().equals("AMBIGUOUS_TIME")))
        .isEqualTo(isRefused);
  }
}
