package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each batch has rows of all windows, so that none of them becomes idle. */
class UnorderedBackfillTest {
  private static final int LIMIT_BYTES = 256 << 10;
  private static final int KEY_COUNT = 120;
  private static final int WINDOW_COUNT = 80;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "threshold, input: events, by: [key, second], when: count(*) >= 2",
        "threshold, input: events, by: [key, second], when: count(*) >= 2, force_order: true",
        "threshold, input: events, by: [key, second], when: sum(value) >= 90, order_by: [time], select: {at: time}",
        "threshold, input: events, by: [key, second], when: count(DISTINCT time) >= 2",
        "top, input: events, by: [key, second], order_by: [time], limit: 1, force_order: true",
        "join, inputs: {left: events, right: events}, on: [key, second]",
        "join, inputs: {left: events, right: events}, on: [key, second], force_order: true",
        "join, inputs: {left: events, right: events}, on: [key], interval: {time: time, from: 0s, to: 1s}"
      })
  void activeWindowsSpillWithoutChangingTheOutput(String definition) {
    List<String> expected = runBackfill(definition, Long.MAX_VALUE);

    assertThat(runBackfill(definition, LIMIT_BYTES)).isNotEmpty().isEqualTo(expected);
  }

  /** Returns the output in its order, or sorted if the stage defines none. */
  private static List<String> runBackfill(String definition, long limitBytes) {
    String text = "components: {results: {type: %s}}\nsinks: [results]".formatted(definition);
    PipelineFixture fixture =
        new PipelineFixture(text, Map.of("combine", "false", "shards", "1"), limitBytes);
    for (int pass = 0; pass < 2; pass++) {
      for (int key = 0; key < KEY_COUNT; key++) {
        LongStream.Builder values = LongStream.builder();
        for (int window = 0; window < WINDOW_COUNT; window++) {
          values.add(6000L * window + pass).add(key).add(key);
        }
        fixture.append("events", values.build().toArray());
        fixture.pipeline.drain();
        assertThat(fixture.pipeline.getMemoryBudget().isStatePoolFull()).isFalse();
      }
    }
    fixture.pipeline.finish();
    assertThat(fixture.pipeline.findDivergentOutputs()).isEmpty();
    assertThat(fixture.pipeline.getWindowStateBytes()).isZero();
    List<String> rows = fixture.drainAndRead("results").stream().map(Object::toString).toList();
    return fixture.getStage("results").mode().hasWrittenOutputs()
        ? rows.stream().sorted().toList()
        : rows;
  }
}
