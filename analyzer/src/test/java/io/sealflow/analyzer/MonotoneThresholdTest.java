package io.sealflow.analyzer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MonotoneThresholdTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      count(*) > 3 AND (max(score) >= 1 OR min(amount) < merchant * 2) | NONE
      count(*) >= 2.5                                                  | NONE
      max(event_time) > hour + 1000                                    | NONE
      -5 >= min(amount + 1)                                            | NONE
      sum(fee) > 10                                                    | NONE
      sum(amount) FILTER (WHERE card = 1 AND amount = 5) > 10          | NONE
      sum(amount) FILTER (WHERE amount BETWEEN 0 AND card) > 10        | NONE
      sum(amount) FILTER (WHERE 0 < amount) > 10                       | NONE
      sum(amount) FILTER (WHERE amount >= -1) > 10                     | ORDER
      sum(amount) FILTER (WHERE amount >= 0 OR card = 1) > 10          | ORDER
      sum(amount) FILTER (WHERE amount NOT BETWEEN 0 AND 5) > 10       | ORDER
      sum(amount) FILTER (WHERE amount >= card) > 10                   | ORDER
      sum(amount) FILTER (WHERE amount >= fee) > 10                    | NONE
      sum(amount) FILTER (WHERE amount < 0) <= -10                     | NONE
      sum(abs(amount)) + count(*) * 100 > 10                           | NONE
      sum(fee) - count(*) > 10                                         | ORDER
      max(amount) - min(amount) > 10                                   | ORDER
      max(fee) - min(fee) > 10                                         | NONE
      coalesce(sum(fee) FILTER (WHERE card = 1), 0) > 10               | NONE
      coalesce(sum(fee) FILTER (WHERE card = 1), 20) > 10              | ORDER
      NOT (count(*) < 3)                                               | NONE
      count(*) = 3 OR amount > 9                                       | NONE
      count(*) = 3 AND max(amount) > 9                                 | ORDER
      count(*) FILTER (WHERE card = 1) = 0                             | ORDER
      100 / amount > 9                                                 | ORDER
      100 / merchant > 9 AND amount > 9                                | NONE
      amount > 9 AND 100 / merchant > 9                                | ORDER
      sum(fee + 1) > 10                                                | NONE
      sum(fee) < 10                                                    | ORDER
      count(*) = 3                                                     | NONE
      count(*) BETWEEN 3 AND 5                                         | NONE
      NOT (count(*) > 3)                                               | ORDER
      count(*) > card                                                  | ORDER
      count(*) > max(card)                                             | ORDER
      count(*) > 3 AND amount > 0                                      | ORDER
      avg(fee) > 3                                                     | ORDER
      min(amount) > 3                                                  | ORDER
      max(amount) <= 3                                                 | ORDER
      """)
  void conditionDecidesPlacement(String when, Coordination expected) {
    Analysis analysis =
        TestPipelines.analyzeComponents(
            "alerts: {type: threshold, input: unsealed, by: [merchant, hour], when: \""
                + when
                + "\"}");

    assertThat(analysis.getComponent("alerts").coordination()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      {type: union, inputs: [sales, sales]}                                       | amount       | NONE
      {type: union, inputs: [sales, unsealed]}                                    | amount       | ORDER
      {type: union, inputs: [again, sales]}                                       | amount       | NONE
      {type: union, inputs: [again, unsealed]}                                    | amount       | ORDER
      {type: map, input: sales, select: {card: card, amount: amount + 0}}         | amount       | NONE
      {type: map, input: sales, select: {card: card, amount: amount - 2}}         | amount       | ORDER
      {type: distinct, input: sales, by: [card, amount]}                          | amount       | NONE
      {type: join, kind: inner, inputs: {left: events, right: sales}, on: [card]} | right_amount | NONE
      {type: join, kind: latest, inputs: {left: events, right: sales}, on: [card]} | right_amount | NONE
      {type: join, kind: latest, inputs: {left: events, right: sales}, on: [amount]} | amount    | ORDER
      {type: aggregate, input: events, by: [card, hour], compute: {n: count(*)}}  | n            | NONE
      """)
  void rangePassesThroughBuiltIns(String middle, String field, Coordination expected) {
    Analysis analysis =
        TestPipelines.analyzeComponents(
            """
        sales: {type: filter, input: unsealed, where: amount > 0}
        middle: %s
        again: {type: filter, input: middle, where: card = 1}
        alerts: {type: threshold, input: middle, by: [card], when: sum(%s) > 10}
        """
                .formatted(middle, field));

    assertThat(analysis.getComponent("alerts").coordination()).isEqualTo(expected);
  }

  @Test
  void proofStopsAtCustomComponent() {
    Analysis analysis =
        TestPipelines.analyzeComponents(
            """
        copy:
          type: custom
          inputs: {in: unsealed}
          outputs: {out: {card: int64, fee: int64}}
          paths: [{from: in, to: out, label: CR, preserves: [card, fee]}]
        alerts: {type: threshold, input: copy.out, by: [card], when: sum(fee) > 10}
        """);

    assertThat(analysis.getComponent("alerts").coordination()).isEqualTo(Coordination.ORDER);
  }

  @ParameterizedTest
  @CsvSource({"amount + 1, NONE", "amount - 1, ORDER"})
  void rangeOfCycleCoversEveryIteration(String step, Coordination expected) {
    Analysis analysis =
        TestPipelines.analyzeComponents(
            """
      sales: {type: filter, input: unsealed, where: amount BETWEEN 1000 AND 2000}
      first: {type: map, input: sales, select: {card: card, amount: amount}}
      all: {type: union, inputs: [first, next]}
      next: {type: map, input: all, select: {card: card, amount: %s}}
      alerts: {type: threshold, input: all, by: [card], when: sum(amount) > 10}
      """
                .formatted(step));

    assertThat(analysis.getComponent("alerts").coordination()).isEqualTo(expected);
  }
}
