package io.sealflow.engine;

import static io.sealflow.engine.PipelineFixture.HOUR;
import static io.sealflow.engine.PipelineFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.Input;
import io.sealflow.api.InputField;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Stage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CustomComponentPlanTest {
  /** Emits the preserved fields of each record on the output that is named like its input. */
  public static final class Forwarder implements Component {
    private final Map<Input, Output> outputs = new HashMap<>();

    @Override
    public void configure(Configuration configuration) {
      configuration
          .getInputs()
          .forEach(in -> outputs.put(in, configuration.getOutput(in.getName())));
    }

    @Override
    public void onRecord(Row row, State state) {
      outputs.get(row.getInput()).emit();
    }
  }

  /** Emits a key when it has had no record for five seconds. */
  public static final class IdleDetector implements Component {
    private InputField time;
    private Output idle;

    @Override
    public void configure(Configuration configuration) {
      configuration.enableTimers();
      time = configuration.getInput("in").getField("time");
      idle = configuration.getOutput("idle");
    }

    @Override
    public void onRecord(Row row, State state) {
      state.setTimer(row.getLong(time) + 5000);
    }

    @Override
    public void onTimer(long timeMillis, State state) {
      idle.emit();
    }
  }

  @Test
  void forwardsSealsThroughComponentThatFeedsItself() {
    PipelineFixture test =
        new PipelineFixture(
            """
            components:
              twice:
                type: custom
                class: io.sealflow.engine.CustomComponentPlanTest$Forwarder
                inputs: {first: events, second: twice.first}
                outputs: {first: {hour: timestamp}, second: {hour: timestamp}}
                paths:
                  - {from: first, to: first, label: CR, preserves: [hour]}
                  - {from: second, to: second, label: CR, preserves: [hour]}
              counts: {type: aggregate, input: twice.second, by: [hour], compute: {n: count(*)}}
            sinks: [counts]
            """);
    test.append("events", 0, 1, 1, 5, 2, 2);

    test.pipeline.seal("events", SealMap.ofAllKeys(HOUR));

    assertThat(test.drainAndRead("counts")).containsExactly(createRow(0, 2));
  }

  @Test
  void reusesOrderThroughStatelessComponent() {
    PipelineFixture test =
        new PipelineFixture(
            """
            components:
              numbered: {type: sequence, input: unsealed, by: [key], as: first}
              copy:
                type: custom
                class: io.sealflow.engine.CustomComponentPlanTest$Forwarder
                inputs: {rows: numbered}
                outputs: {rows: {key: int64, first: int64}}
                paths: [{from: rows, to: rows, label: CR, preserves: [key, first]}]
              again: {type: sequence, input: copy.rows, by: [key]}
            sinks: [again]
            """);
    for (int entry = 0; entry < 100; entry++) {
      test.append("unsealed", 0, entry % 7, 0);
    }

    assertThat(test.drainAndRead("again"))
        .hasSize(100)
        .allMatch(row -> row.get(1).equals(row.get(2)));
    assertThat(test.getStage("copy").mode()).isEqualTo(Stage.Mode.INHERITED_ORDER);
    assertThat(test.getStage("again").mode()).isEqualTo(Stage.Mode.INHERITED_ORDER);
    assertThat(test.pipeline.findDivergentOutputs()).isEmpty();
  }

  @Test
  void keyThatRunsAheadDoesNotFireTimersOfOtherKeys() {
    PipelineFixture test =
        new PipelineFixture(
            """
            components:
              detector:
                type: custom
                class: io.sealflow.engine.CustomComponentPlanTest$IdleDetector
                inputs: {in: events}
                outputs: {idle: {key: int64}}
                order_by: [time]
                release: prefix
                paths: [{from: in, to: idle, label: OW, gate: [key], preserves: [key]}]
            sinks: [detector.idle]
            """,
            Map.of(),
            Long.MAX_VALUE);
    test.append("events", 0, 1, 0, 0, 2, 0, 9000, 2, 0);
    test.pipeline.seal("events", SealMap.ofAllKeys(1000));
    test.pipeline.seal("events", SealMap.ofRanges(List.of(KeyRange.of(2, 2)), 10_000));
    assertThat(test.drainAndRead("detector.idle")).doesNotContain(createRow(1));

    test.append("events", 4000, 1, 0);
    test.pipeline.seal("events", SealMap.ofAllKeys(8000));
    assertThat(test.drainAndRead("detector.idle")).containsExactly(createRow(2));
    test.pipeline.seal("events", SealMap.ofAllKeys(10_000));

    assertThat(test.drainAndRead("detector.idle")).containsExactly(createRow(2), createRow(1));
  }
}
