package io.sealflow.analyzer;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.Diagnostic;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A {@code latest} join whose right records tie in time is refused unless {@code on} is a key. */
class UniqueKeysTest {
  private static final String UPSTREAM =
      """
      totals: {type: aggregate, input: events, by: [merchant, hour], compute: {total: sum(amount)}}
      amounts: {type: map, input: events, select: {merchant: merchant, hour: hour, amount: amount}}
      pairs: {type: map, input: events, select: {merchant: merchant, hour: hour}}
      times: {type: map, input: by_merchant, select: {merchant: merchant, time: event_time}}
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          hour       | right: {type: top, input: totals, by: [hour], order_by: [total], limit: 9}
          hour       | right: {type: sequence, input: totals, by: [hour]}
          hour, card | right: {type: map, input: numbered, select: {merchant: merchant, hour: hour, card: sequence_number, amount: amount}}; numbered: {type: sequence, input: amounts, by: [hour]}
          hour       | right: {type: aggregate, input: totals, by: [merchant], order_by: [hour], compute: {hour: hour, balance: sum(total)}, emit: running}
          hour       | right: {type: aggregate, input: totals, by: [merchant, hour, total], compute: {row_count: count(*)}}
          hour       | right: {type: deduplicate, input: totals, by: [hour, total]}
          hour       | right: {type: distinct, input: totals, by: [merchant, hour, total]}
          hour       | right: {type: join, kind: latest, inputs: {left: totals, right: unsealed}, on: [merchant], force_order: true}
          hour       | right: {type: join, kind: latest, inputs: {left: pairs, right: events}, on: [merchant, hour]}
          hour       | right: {type: map, input: joined, select: {merchant: merchant, hour: hour, total: total}}; joined: {type: join, kind: latest, inputs: {left: events, right: totals}, on: [merchant, hour]}
          hour       | right: {type: join, inputs: {left: hours, right: totals}, on: [hour]}; hours: {type: aggregate, input: events, by: [hour], compute: {row_count: count(*)}}
          hour       | right: {type: map, input: pairs, add: {bucket: merchant % 7, weight: 1}}
          hour       | right: {type: filter, input: ranked, where: rank = 1}; ranked: {type: top, input: amounts, by: [merchant, hour], order_by: [amount], limit: 3}
          minute     | right: {type: aggregate, input: hours, by: [merchant, minute, hour], compute: {row_count: count(*)}}; minutes: {type: map, input: times, add: {minute: "window(time, '1m')"}}; hours: {type: map, input: minutes, add: {hour: "window(time, '1h')"}}
          minute     | right: {type: aggregate, input: both, by: [merchant, minute, hour], compute: {row_count: count(*)}}; both: {type: union, inputs: [events, by_merchant]}
          """)
  void rightInputWithOneRecordForEachKeyNeedsNoOrder(String on, String components) {
    assertThat(findErrors(on, components)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          hour   | right: {type: top, input: pairs, by: [hour], order_by: [merchant], limit: 9}
          hour   | right: {type: sequence, input: pairs, by: [hour]}
          hour   | right: {type: aggregate, input: pairs, by: [merchant, hour], compute: {row_count: count(*)}, emit: running}
          hour   | right: {type: join, kind: latest, inputs: {left: pairs, right: unsealed}, on: [merchant]}
          hour   | right: {type: join, kind: left, inputs: {left: totals, right: amounts}, on: [merchant, hour]}
          hour   | right: {type: union, inputs: [totals, fees]}; fees: {type: aggregate, input: events, by: [merchant, hour], compute: {total: sum(fee)}}
          hour   | right: {type: aggregate, input: by_merchant, by: [merchant, minute, hour], compute: {row_count: count(*)}}
          hour   | right: {type: filter, input: amounts, where: amount = 1 OR amount = 2}
          minute | right: {type: distinct, input: both, by: [merchant, minute, hour]}; both: {type: union, inputs: [hours, days]}; hours: {type: map, input: times, add: {minute: "window(time, '1m')", hour: "window(time, '1h')"}}; days: {type: map, input: times, add: {minute: "window(time, '1m')", hour: "window(time, '1d')"}}
          hour   | right: {type: map, input: events, select: {merchant: merchant, event_time: event_time, hour: event_time, amount: amount}}
          hour   | right: {type: map, input: events, select: {merchant: merchant, event_time: event_time, hour: event_time + 1000, amount: amount}}
          """)
  void rightInputWithSeveralRecordsForAKeyAndTimeIsRefused(String on, String components) {
    assertThat(findErrors(on, components)).containsExactly("AMBIGUOUS_TIME matched");
  }

  @Test
  void keyPassesThroughALongChainOfSelfJoins() {
    StringBuilder components =
        new StringBuilder("step0: {type: filter, input: totals, where: total > 0}");
    for (int index = 0; index < 200; index++) {
      components.append(
          """
          ; joined%1$d: {type: join, inputs: {left: step%1$d, right: step%1$d}, on: [merchant, hour]}
          step%2$d: {type: map, input: joined%1$d, select: {merchant: merchant, hour: hour, total: right_total}}\
          """
              .formatted(index, index + 1));
    }

    assertThat(
            findErrors(
                "hour", components + "; right: {type: sequence, input: step200, by: [hour]}"))
        .isEmpty();
  }

  private static List<String> findErrors(String on, String components) {
    String join =
        "matched: {type: join, kind: latest, inputs: {left: events, right: right}, on: [merchant, %s]}\n";
    return TestPipelines.analyzeComponents(
            UPSTREAM + join.formatted(on) + components.replace("; ", "\n"))
        .diagnostics()
        .stream()
        .filter(Diagnostic::isError)
        .map(diagnostic -> diagnostic.code() + " " + diagnostic.component())
        .toList();
  }
}
