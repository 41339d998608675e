package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.topology.Stage;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Each kind of placement is needed: replicas agree with it, and diverge without it. */
class DivergenceTest {
  private static final String HOLD =
      "type: threshold, when: sum(value) >= 30, select: {at: time}, ";

  private static final String BACKFILLED =
      """
  live: {type: map, input: events, select: {time: time, key: key, value: value}}
  backfilled: {type: union, inputs: [live, reference]}
  """
          .indent(2);

  static Stream<Arguments> getPlacements() {
    return Stream.of(
        Arguments.of(Stage.Mode.SEAL, HOLD + "input: events, by: [key, hour]"),
        Arguments.of(Stage.Mode.SEAL, HOLD + "input: events, by: [key, hour], order_by: [value]"),
        Arguments.of(Stage.Mode.SEAL, HOLD + "input: events, by: [key], order_by: [time]"),
        Arguments.of(Stage.Mode.SEAL, HOLD + "input: keyed, by: [key]"),
        Arguments.of(Stage.Mode.SEAL, HOLD + "input: local, by: [key, shifted]"),
        Arguments.of(Stage.Mode.SEAL, HOLD + "input: local, by: [key, day]"),
        Arguments.of(Stage.Mode.SEAL, HOLD + "input: backfilled, by: [key], order_by: [time]"),
        Arguments.of(
            Stage.Mode.SEAL,
            "type: join, kind: latest, inputs: {left: events, right: others}, on: [key]"),
        Arguments.of(
            Stage.Mode.SEAL,
            "type: join, kind: left, inputs: {left: events, right: others}, on: [value, second]"),
        Arguments.of(
            Stage.Mode.ARRIVAL,
            "type: join, kind: anti, inputs: {left: unsealed, right: events}, on: [value, second]"),
        Arguments.of(Stage.Mode.ORDER, HOLD + "input: unsealed, by: [key]"),
        Arguments.of(
            Stage.Mode.SEAL,
            "type: aggregate, input: events, by: [], sliding: {time: time, size: 2s, every: 1s}, compute: {total: sum(value / 7.0)}"),
        Arguments.of(
            Stage.Mode.SEAL,
            "type: join, kind: anti, inputs: {left: events, right: others}, on: [key], interval: {time: time, from: 0s, to: 200ms}"),
        Arguments.of(
            Stage.Mode.ARRIVAL,
            "type: join, kind: left, inputs: {left: unsealed, right: others}, on: [key], interval: {time: time, from: -1s, to: 0s}"),
        Arguments.of(Stage.Mode.ORDER, "type: sequence, input: unsealed"),
        Arguments.of(
            Stage.Mode.ORDER,
            "type: join, kind: latest, inputs: {left: events, right: unsealed}, on: [key]"));
  }

  @ParameterizedTest
  @MethodSource("getPlacements")
  void replicasDivergeOnlyWithoutCoordination(Stage.Mode mode, String component) {
    PipelineFixture planned = run(component, "planned");
    PipelineFixture uncoordinated = run(component, "none");

    assertThat(planned.getStage("result").mode()).isEqualTo(mode);
    assertThat(planned.pipeline.getRows("result")).isNotEmpty();
    assertThat(planned.pipeline.findDivergentOutputs()).isEmpty();
    assertThat(run(component, "global_order").pipeline.findDivergentOutputs()).isEmpty();
    assertThat(uncoordinated.pipeline.findDivergentOutputs()).containsExactly("result");
  }

  /**
   * Each group has the values -4, 3 and 10. Confluent conditions are followed by one that is not.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    sum(abs(value)) >= 13                   | ARRIVAL
    sum(value) >= 13                        | ORDER
    count(*) = 2                            | ARRIVAL
    sum(abs(value)) = 14                    | ORDER
    count(*) = 2 OR max(value) > 9          | ARRIVAL
    count(*) = 2 AND max(value) > 9         | ORDER
    value > 9                               | ARRIVAL
    value > 9 AND count(*) >= 3             | ORDER
    count(*) FILTER (WHERE value > 4) = 1   | ARRIVAL
    count(*) FILTER (WHERE value > 4) = 0   | ORDER
    value % 3 = 0                           | ARRIVAL
    100 / (value % 3) > 9                   | ORDER
    """)
  void thresholdDivergesWithoutCoordinationOnlyIfItIsOrdered(String when, Stage.Mode mode) {
    String text =
        "components:\n  result: {type: threshold, input: unsealed, by: [key], when: %s}\nsinks: [result]\n"
            .formatted(when);
    PipelineFixture uncoordinated =
        new PipelineFixture(text, Map.of("coordination", "none"), Long.MAX_VALUE);
    for (int key = 0; key < 50; key++) {
      for (int value : List.of(-4, 3, 10)) {
        uncoordinated.append("unsealed", 0, key, value);
      }
    }
    uncoordinated.pipeline.finish();

    assertThat(new PipelineFixture(text).getStage("result").mode()).isEqualTo(mode);
    assertThat(uncoordinated.pipeline.getRows("result")).isNotEmpty();
    assertThat(uncoordinated.pipeline.findDivergentOutputs().isEmpty())
        .isEqualTo(mode == Stage.Mode.ARRIVAL);
  }

  private static PipelineFixture run(String component, String coordination) {
    PipelineFixture test =
        new PipelineFixture(
            "components:\n" + BACKFILLED + "  result: {" + component + "}\nsinks: [result]\n",
            Map.of("shards", "2", "coordination", coordination),
            Long.MAX_VALUE);
    Random random = new Random(1);
    for (int entry = 0; entry < 100; entry++) {
      for (String source : List.of("events", "others", "keyed", "unsealed", "local", "reference")) {
        test.append(source, random.nextInt(5000), random.nextInt(4), random.nextInt(-5, 15));
      }
    }
    test.pipeline.finish();
    return test;
  }
}
