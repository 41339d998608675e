package io.sealflow.engine;

import static io.sealflow.engine.ChangedLogicTest.finishAndRead;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Configuration;
import io.sealflow.api.LongSlot;
import io.sealflow.api.MergeableComponent;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.model.RuleVersion;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.seal.SealMap;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** State that the rules of release c5113af kept under -0.0 continues under 0.0. */
class NegativeZeroKeyTest {
  private static final String PIPELINE =
      """
      components:
        rows: {type: map, input: events, add: {zero: value * 0.0}}
        later: {type: filter, input: rows, where: value < -20}
        subject: {%s}
      sinks: [%s]
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "aggregate, by: [zero, hour], compute: {row_count: count(*), total: sum(value), least: min(value)}",
        "aggregate, by: [zero, hour], compute: {key_count: count(distinct key)}",
        "aggregate, by: [zero, hour], order_by: [time], compute: {half: sum(value * 0.5)}",
        "aggregate, by: [hour], compute: {zero_count: count(distinct zero)}",
        "aggregate, by: [zero], sliding: {time: time, size: 2h, every: 1h}, compute: {total: sum(value)}",
        "aggregate, by: [zero], sliding: {time: time, size: 2h, every: 1h}, compute: {key_count: count(distinct key)}",
        "threshold, by: [zero, hour], order_by: [time], when: count(*) >= 7, select: {at: time}",
        "threshold, by: [zero], when: count(*) >= 7",
        "top, by: [zero, hour], order_by: [value], limit: 3"
      })
  void groupsOfBothZerosAreMerged(String definition) throws IOException {
    checkResults("input: rows, type: " + definition, "subject", 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void customStateMovesOnceThatIsAccepted(boolean isCommutative) throws IOException {
    checkResults(
        "type: custom, class: '%s', parameters: {rate: 1}, inputs: {in: rows}, outputs: {out: {total: int64}}, paths: [{from: in, to: out, label: OW, gate: [zero, hour], final: true, commutative: %s}]"
            .formatted(ChangedLogicTest.Fees.class.getName(), isCommutative),
        "subject.out",
        -1,
        "subject");
  }

  /** Counts the records of a partition. */
  public static final class MergeableCounter implements MergeableComponent {
    private LongSlot count;
    private Output output;

    @Override
    public void configure(Configuration configuration) {
      count = configuration.declareLong();
      output = configuration.getOutput("out");
    }

    @Override
    public void onRecord(Row row, State state) {
      state.setLong(count, state.getLong(count) + 1);
    }

    @Override
    public void merge(State target, State source) {
      target.setLong(count, target.getLong(count) + source.getLong(count));
    }

    @Override
    public void onClose(State state) {
      output.setLong(output.getField("total"), state.getLong(count)).emit();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"label: OW, commutative: true", "label: OR"})
  void mergeableComponentCombinesBothZeros(String annotations) throws IOException {
    checkResults(
        "type: custom, class: '%s', inputs: {in: rows}, outputs: {out: {total: int64}}, paths: [{from: in, to: out, %s, gate: [zero, hour], final: true}]"
            .formatted(MergeableCounter.class.getName(), annotations),
        "subject.out",
        1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"inner", "left"})
  void laterRecordsMatchTheRowsOfBothZeros(String kind) throws IOException {
    checkResults(
        "type: join, kind: " + kind + ", inputs: {left: later, right: rows}, on: [zero, hour]",
        "subject",
        1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "inner, interval: {from: -1h, to: 0s, time: time}",
        "left, interval: {from: -1h, to: 0s, time: time}",
        "inner, interval: {from: -3s, to: -2s, time: time}"
      })
  void intervalJoinMatchesTheRowsOfBothZeros(String kind) throws IOException {
    checkResults(
        "type: join, kind: " + kind + ", inputs: {left: later, right: rows}, on: [zero]",
        "subject",
        1);
  }

  /** The sign of a value selects its zero. */
  @ParameterizedTest
  @CsvSource({"1, 2, -2, -2", "-1, 2, 2, 2", "1, 1, -2, 1"})
  void latestJoinKeepsTheNewestRowOfBothZeros(
      long firstValue, long secondTime, long secondValue, long expectedValue) throws IOException {
    String text =
        """
        components:
          rows: {type: map, input: events, select: {zero: value * 0.0, time: time, value: value}}
          later: {type: filter, input: rows, where: time > 1000}
          earlier: {type: filter, input: rows, where: time < 1000}
          subject: {type: join, kind: latest, inputs: {left: later, right: earlier}, on: [zero]}
        sinks: [subject]
        """;
    PipelineFixture test = PipelineFixture.load(PipelineFixture.getText(text), RuleVersion.V1);
    test.append("events", 1, 1, firstValue, secondTime, 1, secondValue);
    test.pipeline.seal("events", SealMap.ofAllKeys(1000));
    test.applyChange(text, "subject");
    test.append("events", 3000, 1, -32);

    assertThat(finishAndRead(test, "subject")).map(List::getLast).containsExactly(expectedValue);
  }

  /** With a negative {@code sign}, no record before the switch has the key 0.0. */
  private static void checkResults(
      String definition, String sink, long sign, String... acceptedNames) throws IOException {
    String text = PIPELINE.formatted(definition, sink);
    for (long memoryLimitBytes : new long[] {1, Long.MAX_VALUE}) {
      PipelineFixture reference = new PipelineFixture(text);
      PipelineFixture test =
          PipelineFixture.load(PipelineFixture.getText(text), RuleVersion.V1, memoryLimitBytes);
      for (PipelineFixture each : List.of(test, reference)) {
        each.append("events", 0, 1, -1, 1, 2, -2, 2, 1, 4 * sign, 2000, 3, -8, 2001, 4, 16 * sign);
        each.pipeline.seal("events", SealMap.ofAllKeys(1000));
      }

      assertThat(
              test.analyzeChange(Bundles.create(PipelineFixture.getText(text), Map.of()))
                  .getRefusals())
          .hasSameSizeAs(acceptedNames);
      test.applyChange(text, acceptedNames);

      List.of(test, reference).forEach(each -> each.append("events", 3000, 2, -32, 3001, 5, 64));
      assertThat(finishAndRead(test, sink))
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(finishAndRead(reference, sink));
    }
  }
}
