package io.sealflow.engine;

import static io.sealflow.engine.PipelineFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.RuleVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThresholdFailureTest {
  @Test
  void laterRecordCrossesAfterAFailedSelectUnlessThePlanIsDeployed() {
    String keys = "when: sum(value) >= 100, select: {share: 1000 / (value - 150)}";
    long[] events = {1, 7, 150, 2, 7, 150, 3, 7, 160, 4, 7, 150, 5, 7, 170};

    PipelineFixture current = runThreshold(keys, RuleVersion.CURRENT, events);
    assertThat(current.drainAndRead("holds")).containsExactly(createRow(7, 0, 100));
    assertThat(current.drainAndRead("errors")).hasSize(2);

    PipelineFixture released = runThreshold(keys, RuleVersion.V2, events);
    assertThat(released.drainAndRead("holds")).isEmpty();
    assertThat(released.drainAndRead("errors")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "least(sum(value), count(*)) = 3",
        "greatest(sum(value), 0) > 9223372036854775807",
        "sign(sum(value)) = 1 AND count(*) = 3",
        "CAST(sum(value) AS bool) AND count(*) = 3",
        "CAST(sum(value) AS timestamp) > max(time) AND count(*) = 3",
        "CAST(sum(value) AS string) = '9223372036854775813'"
      })
  void functionOfASumAbove64BitsIsExact(String when) {
    for (RuleVersion rules : RuleVersion.values()) {
      PipelineFixture test =
          runThreshold(
              "when: \"" + when + "\"", rules, 1, 7, Long.MAX_VALUE, 2, 8, 1, 2, 7, 5, 3, 7, 1);

      assertThat(test.drainAndRead("holds")).containsExactly(createRow(7, 0));
      assertThat(test.drainAndRead("errors")).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"max(value) >= 100", "count(*) FILTER (WHERE value >= 100) >= 1"})
  void recordThatChangesNoAggregateCrossesAfterAFailedSelect(String when) {
    PipelineFixture test =
        runThreshold(
            "when: " + when + ", select: {share: 1000 / (150 - value)}",
            RuleVersion.CURRENT,
            1,
            7,
            150,
            2,
            7,
            50);

    assertThat(test.drainAndRead("holds")).containsExactly(createRow(7, 0, 10));
  }

  @Test
  void deployedPlanWithAnErrorOutputKeepsItsOverflow() {
    PipelineFixture test =
        runThreshold(
            "when: sign(sum(value)) + count(*) = 3", RuleVersion.V2, 1, 7, Long.MAX_VALUE, 2, 7, 5);

    assertThat(test.drainAndRead("errors")).hasSize(1);
  }

  private static PipelineFixture runThreshold(String keys, RuleVersion rules, long... events) {
    String text =
        "components:\n  holds: {type: threshold, input: events, by: [key, hour], %s}\nsinks: [holds]";
    PipelineFixture test =
        PipelineFixture.load(PipelineFixture.getText(text.formatted(keys)), rules);
    test.append("events", events);
    test.pipeline.finish();
    return test;
  }
}
