package io.sealflow.engine;

import static io.sealflow.engine.PipelineFixture.HOUR;
import static io.sealflow.engine.PipelineFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.RuleVersion;
import io.sealflow.protocol.seal.SealMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs components behind joins whose inputs derive one window differently. */
class JoinedTimesTest {
  private static final String DAILY_LIMITS =
      """
      pipeline: test
      sources:
        limits: {fields: {key: int64, day: timestamp, bound: int64}, seal: [day]}
        payments:
          fields: {key: int64, amount: int64, time: timestamp}
          derived: {day: "window(time, '1d')"}
          seal: [time]
      components:
        joined: {type: join, inputs: {left: limits, right: payments}, on: [key, day]}
        limited: {type: map, input: joined, add: {week: "window(day, '7d')"}}
        holds: {type: threshold, input: limited, by: [key, %s], when: sum(amount) > bound, select: {time: time}}
      sinks: [holds]
      """;

  @ParameterizedTest
  @ValueSource(strings = {"day", "week"})
  void defaultOrderIsTheEventTimeUnlessThePlanIsDeployed(String window) {
    assertThat(getHolds(window, RuleVersion.CURRENT)).containsExactly(createRow(7, 0, 10 * HOUR));
    assertThat(getHolds(window, RuleVersion.V2)).isEmpty();
  }

  @Test
  void joinWithEarlierTotalsDoesNotDelayLaterComponents() {
    PipelineFixture test =
        new PipelineFixture(
            """
            components:
              totals: {type: aggregate, input: events, by: [key, hour], compute: {total: sum(value)}}
              earlier: {type: map, input: totals, select: {key: key, hour: hour + 86400000, total: total}}
              compared: {type: join, kind: left, inputs: {left: events, right: earlier}, on: [key, hour]}
              holds: {type: threshold, input: compared, by: [key, hour], when: sum(value) > 9, select: {time: time}}
              numbered: {type: sequence, input: holds, order_by: [time]}
            sinks: [numbered]
            """);
    test.append("events", 5, 7, 10);
    test.pipeline.seal("events", SealMap.ofAllKeys(HOUR));

    assertThat(test.drainAndRead("numbered")).containsExactly(createRow(7, 0, 5, 1));
  }

  private static List<List<Object>> getHolds(String window, RuleVersion rules) {
    PipelineFixture test = PipelineFixture.load(DAILY_LIMITS.formatted(window), rules);
    test.appendRows("limits", createRow(7, 0, 1000));
    test.appendRows(
        "payments",
        createRow(7, 900, 9 * HOUR),
        createRow(7, 600, 10 * HOUR),
        createRow(7, -800, 17 * HOUR));
    test.pipeline.finish();
    return test.drainAndRead("holds");
  }
}
