package io.sealflow.engine;

import static io.sealflow.engine.PipelineFixture.HOUR;
import static io.sealflow.engine.PipelineFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.LongSlot;
import io.sealflow.api.Output;
import io.sealflow.api.OutputField;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.TimerRules;
import io.sealflow.protocol.seal.SealMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimerTest {
  private static final long MINUTE = 60_000;
  private static final String COMPONENTS =
      """
      components:
        idle:
          type: custom
          class: %s
          parameters: {%s}
          inputs: {in: events}
          outputs: {out: {key: int64, time: timestamp, hour: timestamp}}
          order_by: [time]
          release: prefix
          paths: [{from: in, to: out, label: OW, gate: [key], preserves: [key, time, hour]}]
        first: {type: deduplicate, input: idle.out, by: [key, hour]}
        minutes: {type: map, input: first, select: {minute: "window(time, '1m')"}}
        counts: {type: aggregate, input: minutes, by: [minute], compute: {row_count: count(*)}}
      sinks: [idle.out, counts]
      """;

  /**
   * Emits once a minute after a record, as often as its value says. Each timer clears the state.
   */
  public static final class Reminders implements Component {
    private InputField time;
    private InputField value;
    private LongSlot remaining;
    private Output output;
    private OutputField hour;
    private boolean setsHour;

    @Override
    public void configure(Configuration configuration) {
      configuration.enableTimers();
      time = configuration.getInput("in").getField("time");
      value = configuration.getInput("in").getField("value");
      remaining = configuration.declareLong();
      output = configuration.getOutput("out");
      hour = output.getField("hour");
      setsHour = configuration.getParameters().containsKey("next_hour");
    }

    @Override
    public void onRecord(Row row, State state) {
      state.setLong(remaining, row.getLong(value));
      state.setTimer(row.getLong(time) + MINUTE);
    }

    @Override
    public void onTimer(long timeMillis, State state) {
      if (setsHour) {
        output.setLong(hour, Math.ceilDiv(timeMillis, HOUR) * HOUR);
      }
      output.emit();
      long count = state.getLong(remaining) - 1;
      state.clear();
      if (count > 0) {
        state.setLong(remaining, count);
        state.setTimer(timeMillis + MINUTE);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2 * MINUTE, HOUR})
  void finiteChainRunsToItsEnd(long sealedTime) {
    PipelineFixture test = load("", RuleVersion.CURRENT);
    test.append("events", 0, 1, 3);
    test.pipeline.seal("events", SealMap.ofAllKeys(sealedTime));
    test.pipeline.finish();

    assertThat(test.drainAndRead("idle.out"))
        .containsExactly(
            createRow(1, MINUTE, 0), createRow(1, 2 * MINUTE, 0), createRow(1, 3 * MINUTE, 0));
    assertThat(test.drainAndRead("counts")).containsExactly(createRow(MINUTE, 1));
    assertThat(test.drainAndRead("errors")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2 * TimerRules.MAX_CHAIN_LENGTH * MINUTE})
  void endlessChainIsCutAtTheLimitWhichEachRecordResets(long sealedTime) {
    PipelineFixture test = load("", RuleVersion.CURRENT);
    test.append("events", 0, 1, Long.MAX_VALUE, 10 * MINUTE + 1, 1, Long.MAX_VALUE);
    test.pipeline.seal("events", SealMap.ofAllKeys(sealedTime));
    test.pipeline.finish();

    assertThat(test.drainAndRead("idle.out").size()).isEqualTo(10 + TimerRules.MAX_CHAIN_LENGTH);
    assertThat(test.drainAndRead("errors"))
        .containsExactly(List.of("idle", "TIMER_CHAIN_TOO_LONG", "{\"key\":1}"));
  }

  @Test
  void windowThatDoesNotContainTheTimerIsAViolation() {
    PipelineFixture test = load("next_hour: true", RuleVersion.CURRENT);
    test.append("events", 29 * MINUTE, 1, 1);
    test.pipeline.seal("events", SealMap.ofAllKeys(HOUR));
    test.pipeline.finish();

    assertThat(test.drainAndRead("counts")).isEmpty();
    assertThat(test.drainAndRead("errors"))
        .map(row -> row.get(1))
        .containsExactly("PRESERVES_VIOLATION");
  }

  @Test
  void releasedDeploymentKeepsItsTimers() {
    PipelineFixture test = load("next_hour: true", RuleVersion.V1);
    test.append("events", 0, 1, 3);
    test.pipeline.finish();

    assertThat(test.drainAndRead("idle.out")).containsExactly(createRow(1, MINUTE, HOUR));
  }

  private static PipelineFixture load(String parameters, RuleVersion rules) {
    return PipelineFixture.load(
        PipelineFixture.getText(COMPONENTS.formatted(Reminders.class.getName(), parameters)),
        rules);
  }
}
