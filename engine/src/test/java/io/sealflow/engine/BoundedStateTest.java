package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.protocol.seal.SealMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** State that is not divided evenly among keys stays within the pool, and gives the same output. */
public class BoundedStateTest {
  private static final long LIMIT_BYTES = 512 << 10;
  private static final long MINUTE = 60_000;
  private static final int ROWS_PER_ENTRY = 100;

  /** Sets each key's timer to the value of its latest record. */
  public static final class Alarms implements Component {
    private InputField value;
    private Output output;

    @Override
    public void configure(Configuration configuration) {
      configuration.enableTimers();
      value = configuration.getInput("events").getField("value");
      output = configuration.getOutput("out");
    }

    @Override
    public void onRecord(Row row, State state) {
      state.setTimer(row.getLong(value));
    }

    @Override
    public void onTimer(long timeMillis, State state) {
      output.setLong(output.getField("at"), timeMillis).emit();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "threshold, input: events, by: [key, hour], when: count(*) >= 1",
        "aggregate, input: events, by: [key, hour], compute: {total: count(DISTINCT value)}",
        "aggregate, input: events, by: [key], compute: {total: sum(value)}, sliding: {time: time, size: 3h, every: 1h}",
        "aggregate, input: events, by: [key], compute: {total: count(DISTINCT value % 4)}, sliding: {time: time, size: 12h, every: 1h}",
        "join, inputs: {left: events, right: events}, on: [key], interval: {time: time, from: 0s, to: 1s}"
      })
  void manyOpenWindowsStayWithinThePool(String definition) throws IOException {
    String text = "components: {results: {type: %s}}\nsinks: [results]".formatted(definition);
    int windowCount = 2500;
    List<List<String>> outputs = new ArrayList<>();
    for (long limitBytes : List.of(LIMIT_BYTES, Long.MAX_VALUE)) {
      PipelineFixture fixture = new PipelineFixture(text, Map.of("shards", "1"), limitBytes);
      appendEvents(
          fixture,
          "events",
          windowCount,
          index -> LongStream.of(60 * MINUTE * index, index % 3, index));
      fixture.pipeline.seal("events", SealMap.ofAllKeys(20 * MINUTE * windowCount));
      fixture.replace(text, 2, "results");
      fixture.pipeline.finish();
      assertThat(fixture.pipeline.findDivergentOutputs()).isEmpty();
      outputs.add(fixture.drainAndRead("results").stream().map(Object::toString).sorted().toList());
    }
    assertThat(outputs.getFirst())
        .hasSizeGreaterThanOrEqualTo(windowCount)
        .isEqualTo(outputs.getLast());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "kind: inner, on: [key]",
        "kind: left, on: [key, hour]",
        "kind: inner, on: [key], interval: {time: time, from: -1h, to: 1h}"
      })
  void oneKeyOfAJoinExceedsThePool(String definition) throws IOException {
    String text =
        """
        components:
          items: {type: map, input: others, select: {key: key, time: time, hour: hour, item: value}}
          results: {type: join, inputs: {left: events, right: items}, %s}
        sinks: [results]
        """
            .formatted(definition);
    int rowCount = 50_000;
    PipelineFixture fixture = new PipelineFixture(text, Map.of("shards", "1"), LIMIT_BYTES);
    appendEvents(fixture, "others", rowCount, index -> LongStream.of(index, 7, index));
    fixture.replace(text, 2, "results");
    fixture.append("events", 0, 7, 0);
    fixture.pipeline.finish();

    assertThat(fixture.pipeline.findDivergentOutputs()).isEmpty();
    assertThat(
            fixture.drainAndRead("results").stream()
                .mapToLong(row -> (Long) row.getLast())
                .sorted()
                .toArray())
        .isEqualTo(LongStream.range(0, rowCount).toArray());
  }

  @Test
  void timersOnDiskFireOnceAndInOrder() {
    String text =
        """
        components:
          alarms: {type: custom, class: %s, inputs: {events: events}, outputs: {out: {at: int64, key: int64}},
            order_by: [time], release: prefix, paths: [{from: events, to: out, label: OW, gate: [key], preserves: [key]}]}
        sinks: [alarms.out]
        """
            .formatted(Alarms.class.getName());
    int keyCount = 10_000;
    PipelineFixture fixture = new PipelineFixture(text, Map.of("shards", "1"), LIMIT_BYTES);
    long[] timers = new long[keyCount];
    List<List<Object>> expected = new ArrayList<>();
    for (long time = 0; time < 4000; time += 1000) {
      long recordTime = time;
      for (int key = 0; key < keyCount; key++) {
        timers[key] = time + (key + 1) * (7919 + time) % 2999;
        if (timers[key] < time + 1000 || time == 3000) {
          expected.add(PipelineFixture.createRow(timers[key], key));
        }
      }
      appendEvents(
          fixture, "events", keyCount, key -> LongStream.of(recordTime, key, timers[(int) key]));
      fixture.pipeline.seal("events", SealMap.ofAllKeys(time + 1000));
    }
    fixture.pipeline.finish();

    expected.sort(Comparator.comparing(row -> (Long) row.getFirst()));
    assertThat(fixture.pipeline.findDivergentOutputs()).isEmpty();
    assertThat(fixture.drainAndRead("alarms.out")).isEqualTo(expected);
  }

  private static void appendEvents(
      PipelineFixture fixture, String source, int eventCount, LongFunction<LongStream> event) {
    MemoryPool pool = fixture.pipeline.getMemoryBudget().getStatePool();
    for (long from = 0; from < eventCount; from += ROWS_PER_ENTRY) {
      fixture.append(
          source, LongStream.range(from, from + ROWS_PER_ENTRY).flatMap(event).toArray());
      fixture.pipeline.drain();
      assertThat(pool.getReservedBytes() / 2).isLessThan(pool.getCapacityBytes());
    }
  }
}
