package io.sealflow.engine;

import static io.sealflow.engine.PipelineFixture.HOUR;
import static io.sealflow.engine.PipelineFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.model.RuleVersion;
import io.sealflow.protocol.topology.Stage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LatestJoinTest {
  private static final String PIPELINE =
      """
      pipeline: test
      sources:
        payments: {fields: {time: timestamp, key: int64}, derived: {hour: "window(time, '1h')"}, seal: [time]}
        rates: {fields: {%1$s: timestamp, key: int64, rate: int64}, derived: {hour: "window(%1$s, '1h')"}, seal: [%1$s]}
      components:
        priced: {type: join, kind: latest, inputs: {left: payments, right: rates}, on: [key], %2$s}
        result: {type: map, input: priced, select: {time: time, rate: "coalesce(rate, 0)"}}
      sinks: [result]
      """;

  @ParameterizedTest
  @ValueSource(strings = {"", "order_by: [time]", "release: prefix"})
  void matchesTheNewestRightRecordUpToItsOwnTime(String options) {
    assertThat(joinRecords(options, RuleVersion.CURRENT))
        .containsExactly(
            createRow(5, 0), createRow(10, 100), createRow(15, 100), createRow(20, 110));
  }

  @Test
  void releasedDeploymentKeepsItsOrder() {
    assertThat(joinRecords("order_by: [time]", RuleVersion.V1))
        .containsExactly(createRow(5, 0), createRow(10, 0), createRow(15, 100), createRow(20, 100));
    assertThat(load("time", "", RuleVersion.V1).getStage("priced").mode())
        .isEqualTo(Stage.Mode.ORDER);
  }

  @Test
  void differentlyNamedTimesNeedAnExplicitOrder() {
    assertThatThrownBy(() -> load("valid_from", "", RuleVersion.CURRENT))
        .hasMessageContainingAll(
            "AMBIGUOUS_TIME", "`rates` has `valid_from` and `hour`", "force_order");
    assertThat(
            load("valid_from", "force_order: true", RuleVersion.CURRENT).getStage("priced").mode())
        .isEqualTo(Stage.Mode.ORDER);
    assertThat(
            load("valid_from", "order_by: [hour]", RuleVersion.CURRENT).getStage("priced").mode())
        .isEqualTo(Stage.Mode.SEAL);
  }

  private static List<List<Object>> joinRecords(String options, RuleVersion rules) {
    PipelineFixture test = load("time", options, rules);
    test.appendRows("rates", createRow(20, 1, 110), createRow(10, 1, 100), createRow(HOUR, 1, 120));
    test.pipeline.drain();
    test.appendRows(
        "payments", createRow(20, 1), createRow(15, 1), createRow(10, 1), createRow(5, 1));
    test.pipeline.finish();
    return test.drainAndRead("result");
  }

  private static PipelineFixture load(String rateTime, String options, RuleVersion rules) {
    return PipelineFixture.load(PIPELINE.formatted(rateTime, options), rules);
  }
}
