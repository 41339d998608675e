package io.sealflow.analyzer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Places thresholds with float64 constants and with negated conditions on a count. */
class MonotoneFormsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      sum(fee) / 100.0 >= 5000                         ; NONE
      0.5 * sum(fee) + count(*) - 1.5 > 9              ; NONE
      sum(fee) * -0.01 <= -50                          ; NONE
      sum(fee) / -100.0 >= -50                         ; ORDER
      sum(fee) / 0.0 >= 5000                           ; ORDER
      sum(fee) * 1e300 >= 5000                         ; ORDER
      100.0 / sum(fee) >= 5                            ; ORDER
      sum(amount) / 100.0 >= 5000                      ; ORDER
      (max(amount) + 0.5) * count(*) >= -5             ; ORDER
      max(score) * 2.0 >= 5                            ; ORDER
      count(*) FILTER (WHERE amount > 9) <> 0          ; NONE
      count(*) NOT IN (0, 1)                           ; NONE
      NOT (count(*) = 0 OR count(*) > 3)               ; NONE
      count(*) FILTER (WHERE amount > 9) <> 1          ; ORDER
      count(*) FILTER (WHERE amount > 9) NOT IN (1, 2) ; ORDER
      """)
  void placesTheThreshold(String when, Coordination expected) {
    Analysis analysis =
        TestPipelines.analyzeComponents(
            "holds: {type: threshold, input: unsealed, by: [card], when: \"" + when + "\"}");

    assertThat(analysis.getComponent("holds").coordination()).isEqualTo(expected);
  }
}
