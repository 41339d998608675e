package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.topology.Stage;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Each kind of placement is needed: replicas agree with it, and diverge without it. */
class DivergenceTest {
  private static final String HOLD =
      "type: threshold, when: sum(value) >= 30, select: {at: time}, ";

  static Stream<Arguments> getPlacements() {
    return Stream.of(
        Arguments.of(Stage.Mode.SEAL, HOLD + "input: events, by: [key, hour]"),
        Arguments.of(Stage.Mode.SEAL, HOLD + "input: events, by: [key, hour], order_by: [value]"),
        Arguments.of(Stage.Mode.SEAL, HOLD + "input: events, by: [key], order_by: [time]"),
        Arguments.of(Stage.Mode.SEAL, HOLD + "input: keyed, by: [key]"),
        Arguments.of(
            Stage.Mode.SEAL,
            "type: join, kind: left, inputs: {left: events, right: others}, on: [value, second]"),
        Arguments.of(
            Stage.Mode.ARRIVAL,
            "type: join, kind: anti, inputs: {left: unsealed, right: events}, on: [value, second]"),
        Arguments.of(Stage.Mode.ORDER, HOLD + "input: unsealed, by: [key]"),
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

  private static PipelineFixture run(String component, String coordination) {
    PipelineFixture test =
        new PipelineFixture(
            "components:\n  result: {" + component + "}\nsinks: [result]\n",
            Map.of("shards", "2", "coordination", coordination),
            Long.MAX_VALUE);
    Random random = new Random(1);
    for (int entry = 0; entry < 100; entry++) {
      for (String source : List.of("events", "others", "keyed", "unsealed")) {
        test.append(source, random.nextInt(5000), random.nextInt(4), random.nextInt(-5, 15));
      }
    }
    test.pipeline.finish();
    return test;
  }
}
