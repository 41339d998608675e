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

class SlidingAggregateTest {
  private static final long MINUTE = HOUR / 60;

  /** The three ways to compute a window: by subtraction, by merging panes, and record by record. */
  @ParameterizedTest
  @ValueSource(strings = {"count(*)", "count(*) + 0 * max(value)", "count(distinct value)"})
  void emitsEachWindowExactlyAtItsEndAndThenFreesIt(String count) {
    PipelineFixture test = create(count);
    test.append("local", 0, 1, 1, MINUTE - 1, 1, 2, MINUTE, 1, 3, 10 * MINUTE, 1, 4);

    test.pipeline.seal("local", SealMap.ofAllKeys(MINUTE - 1));
    assertThat(test.drainAndRead("result")).isEmpty();
    test.pipeline.seal("local", SealMap.ofAllKeys(MINUTE));
    assertThat(test.drainAndRead("result")).containsExactly(createRow(1, -2 * MINUTE, MINUTE, 2));
    test.pipeline.seal("local", SealMap.ofAllKeys(10 * MINUTE));
    assertThat(test.drainAndRead("result")).map(List::getLast).containsExactly(2L, 3L, 3L, 1L);
    test.pipeline.seal("local", SealMap.ofAllKeys(13 * MINUTE));

    assertThat(test.drainAndRead("result"))
        .hasSize(7)
        .endsWith(createRow(1, 10 * MINUTE, 13 * MINUTE, 1));
    assertThat(test.pipeline.getPartitionCount()).isZero();
    assertThat(test.pipeline.findDivergentOutputs()).isEmpty();
  }

  @Test
  void subtractsExactlyFromManyGroups() {
    PipelineFixture test = create("sum(value) / 4");
    int keyCount = 50_000;
    for (int pane = 0; pane < 3; pane++) {
      long[] values = new long[3 * keyCount];
      for (int key = 0; key < keyCount; key++) {
        System.arraycopy(
            new long[] {pane * MINUTE, key, pane < 2 ? Long.MIN_VALUE : 4L * key},
            0,
            values,
            3 * key,
            3);
      }
      test.append("local", values);
    }
    test.pipeline.finish();

    List<List<Object>> rows = test.drainAndRead("result");
    assertThat(rows.size()).isEqualTo(5 * keyCount);
    assertThat(
            rows.stream()
                .filter(
                    row -> row.get(1).equals(2 * MINUTE) && row.getLast().equals(row.getFirst()))
                .count())
        .isEqualTo(keyCount);
  }

  @Test
  void windowBeyondTheGreatestTimestampIsAnErrorUnderEarlierRules() {
    PipelineFixture test = createUngrouped("count(*)", RuleVersion.V2);
    test.appendRows("events", createRow(Long.MAX_VALUE - MINUTE), createRow(Long.MIN_VALUE));
    test.pipeline.finish();

    assertThat(test.drainAndRead("result")).hasSize(1);
    assertThat(test.drainAndRead("errors"))
        .hasSize(3)
        .containsOnly(List.of("result", "OVERFLOW", "{}"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"count(*)", "count(distinct time)"})
  void recordWithOverflowingWindowsIsOneError(String count) {
    PipelineFixture test = createUngrouped(count, RuleVersion.CURRENT);
    long minTime = (Math.ceilDiv(Long.MIN_VALUE, MINUTE) + 1) * MINUTE;
    long maxTime = (Long.MAX_VALUE / MINUTE - 1) * MINUTE - 1;
    test.appendRows(
        "events",
        createRow(Long.MIN_VALUE),
        createRow(minTime - 1),
        createRow(minTime),
        createRow(maxTime),
        createRow(maxTime + 1),
        createRow(Long.MAX_VALUE - 1));
    test.pipeline.finish();

    assertThat(test.drainAndRead("result")).map(List::getLast).containsExactly(1L, 1L, 1L, 1L);
    assertThat(test.drainAndRead("errors"))
        .hasSize(4)
        .doesNotHaveDuplicates()
        .allMatch(error -> error.get(1).equals("OVERFLOW"));
    assertThat(test.pipeline.findDivergentOutputs()).isEmpty();
  }

  private static PipelineFixture createUngrouped(String count, RuleVersion rules) {
    return PipelineFixture.load(
        """
        pipeline: test
        sources: {events: {fields: {time: {type: timestamp, precision: ms}}, seal: [time]}}
        components:
          result: {type: aggregate, input: events, by: [], sliding: {time: time, size: 2m, every: 1m}, compute: {row_count: %s}}
        sinks: [result]
        """
            .formatted(count),
        rules);
  }

  private static PipelineFixture create(String result) {
    return new PipelineFixture(
        """
        components:
          result: {type: aggregate, input: local, by: [key], sliding: {time: time, size: 3m, every: 1m}, compute: {result: %s}}
        sinks: [result]
        """
            .formatted(result));
  }
}
