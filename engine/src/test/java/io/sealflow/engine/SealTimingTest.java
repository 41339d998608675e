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
import io.sealflow.protocol.seal.SealMap;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules of seals and arrivals under which a wait is easily ended too early or never. */
class SealTimingTest {
  private static final long DAY = 24 * HOUR;

  /**
   * Sums the values of {@code writes}, fails on a negative one, and emits the sum for other
   * records.
   */
  public static final class TotalLookup implements Component {
    private InputField value;
    private LongSlot total;
    private Output answers;
    private OutputField totalField;
    private boolean echoesWrites;

    @Override
    public void configure(Configuration configuration) {
      value = configuration.getInput("writes").getField("value");
      total = configuration.declareLong();
      echoesWrites = configuration.getParameters().containsKey("echo");
      answers = configuration.getOutput(echoesWrites ? "echoes" : "answers");
      totalField = answers.getField("total");
    }

    @Override
    public void onRecord(Row row, State state) {
      boolean isWrite = row.getInput().getName().equals("writes");
      if (isWrite && row.getLong(value) < 0) {
        throw new IllegalArgumentException("value is negative");
      } else if (isWrite) {
        state.setLong(total, state.getLong(total) + row.getLong(value));
      }
      if (!isWrite || echoesWrites) {
        answers.setLong(totalField, state.getLong(total)).emit();
      }
    }
  }

  @Test
  void nullKeyReleasesNoOtherRow() {
    PipelineFixture test =
        PipelineFixture.load(
            """
        pipeline: test
        sources:
          payments: {fields: {time: timestamp, key: {type: int64, optional: true}}, seal: [time]}
          scores: {fields: {time: timestamp, key: int64, score: int64}, seal: [key, time]}
        components:
          scored: {type: join, kind: latest, inputs: {left: payments, right: scores}, on: [key], order_by: [time]}
        sinks: [scored]
        """,
            RuleVersion.CURRENT);
    test.appendRows("payments", createRow(10, 7), Arrays.asList(20L, null));
    test.pipeline.seal("payments", SealMap.ofAllKeys(60));
    assertThat(test.drainAndRead("scored")).containsExactly(Arrays.asList(20L, null, null, null));

    test.appendRows("scores", createRow(5, 7, 99));
    test.pipeline.seal("scores", SealMap.ofAllKeys(60));

    assertThat(test.drainAndRead("scored")).hasSize(2).contains(createRow(10, 7, 5, 99));
    assertThat(test.pipeline.findDivergentOutputs()).isEmpty();
  }

  @Test
  void partitionOfDifferentlyDerivedWindowsClosesAfterItsRowsAreApplied() {
    PipelineFixture test =
        PipelineFixture.load(
            """
        pipeline: test
        sources:
          payments: {fields: {time: timestamp, value: int64}, derived: {day: "window(time, '1d')"}, seal: [time]}
          fees: {fields: {day: timestamp, value: int64}, derived: {time: day}, seal: [day]}
        components:
          entries: {type: union, inputs: [payments, fees]}
          holds: {type: threshold, input: entries, by: [day], order_by: [time], when: sum(value) >= 100, select: {time: time}}
        sinks: [holds]
        """,
            RuleVersion.CURRENT);
    test.appendRows("payments", createRow(HOUR, 60), createRow(DAY - 2000, 50));
    test.appendRows("fees", createRow(0, -1));
    test.pipeline.seal("payments", SealMap.ofAllKeys(DAY));
    test.pipeline.seal("fees", SealMap.ofAllKeys(DAY - 5000));

    assertThat(test.drainAndRead("holds")).containsExactly(createRow(0, DAY - 2000));
  }

  @ParameterizedTest
  @ValueSource(strings = {"unsealed", "others"})
  void readerOfFoldedStateIsAnsweredWhenItsWaitEnds(String reader) {
    PipelineFixture test =
        new PipelineFixture(
            """
        components:
          totals:
            type: custom
            class: %s
            inputs: {writes: events, reads: %s}
            outputs: {answers: {total: int64}}
            paths:
              - {from: writes, to: answers, label: OW, gate: [key, hour], emits: false, commutative: true}
              - {from: reads, to: answers, label: OR, gate: [key, hour]}
        sinks: [totals.answers]
        """
                .formatted(TotalLookup.class.getName(), reader));
    test.append(reader, 0, 1, 0);
    test.append("events", 0, 1, 60, 1, 1, -1, 2, 1, 50);
    test.pipeline.seal("events", SealMap.ofAllKeys(HOUR));
    assertThat(test.drainAndRead("errors")).hasSize(1);

    test.append(reader, 1, 1, 0);
    test.pipeline.seal("others", SealMap.ofAllKeys(HOUR));

    assertThat(test.drainAndRead("totals.answers")).containsExactly(createRow(110), createRow(110));
    assertThat(test.pipeline.findDivergentOutputs()).isEmpty();
  }

  @Test
  void commutativeWriterThatAlsoReadsIsSorted() {
    PipelineFixture test =
        new PipelineFixture(
            """
        components:
          totals:
            type: custom
            class: %s
            parameters: {echo: true}
            inputs: {writes: events}
            outputs: {answers: {total: int64}, echoes: {total: int64}}
            paths:
              - {from: writes, to: answers, label: OW, gate: [key, hour], final: true, commutative: true}
              - {from: writes, to: echoes, label: OR, gate: [key, hour]}
        sinks: [totals.echoes]
        """
                .formatted(TotalLookup.class.getName()));
    test.append("events", 3, 1, 100, 2, 1, 10, 1, 1, 1);
    test.pipeline.finish();

    assertThat(test.drainAndRead("totals.echoes"))
        .containsExactly(createRow(1), createRow(11), createRow(111));
  }
}
