package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.engine.buffer.RowBuffer;
import io.sealflow.engine.buffer.SortedRows;
import io.sealflow.engine.progress.ClosedRegion;
import io.sealflow.model.RuleVersion;
import io.sealflow.operators.expression.RowOrder;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.store.budget.NodeBudget;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WindowStateLimitTest {
  private static final int LIMIT_BYTES = 1 << 20;
  private static final int KEY_COUNT = 1000;
  private static final int SECOND_COUNT = 100;

  @Test
  void foldWithoutStepsEvictsItsWindows() throws IOException {
    String text =
        """
        components:
          totals: {type: aggregate, input: events, by: [key, second], compute: {total: sum(value)}}
        sinks: [totals]
        """;
    PipelineFixture fixture = new PipelineFixture(text, Map.of("combine", "false"), LIMIT_BYTES);
    for (int pass = 0; pass < 2; pass++) {
      for (long second = 0; second < SECOND_COUNT; second++) {
        long time = 1000 * second;
        fixture.append(
            "events",
            LongStream.range(0, KEY_COUNT).flatMap(key -> LongStream.of(time, key, key)).toArray());
        fixture.pipeline.drain();
      }
    }
    assertThat(fixture.pipeline.getSpillFileCount()).isPositive();
    for (long second = 1; second <= SECOND_COUNT / 2; second++) {
      assertThat(fixture.pipeline.getMemoryBudget().isStatePoolFull()).isFalse();
      fixture.pipeline.seal("events", SealMap.ofAllKeys(1000 * second));
      fixture.pipeline.drain();
    }
    fixture.replace(text, 3, "totals");
    fixture.pipeline.finish();

    assertThat(fixture.pipeline.findDivergentOutputs()).isEmpty();
    assertThat(fixture.drainAndRead("totals"))
        .hasSize(KEY_COUNT * SECOND_COUNT)
        .allMatch(row -> row.get(2).equals(2 * (Long) row.get(0)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "threshold, input: events, by: [key, second], when: count(*) >= 2",
        "threshold, input: events, by: [key, second], when: sum(value) >= 900, order_by: [time], select: {at: time}",
        "aggregate, input: events, by: [key, second], compute: {total: sum(value)}",
        "aggregate, input: events, by: [key, second], compute: {total: count(DISTINCT time)}",
        "aggregate, input: events, by: [key], compute: {total: sum(value)}, sliding: {time: time, size: 3s, every: 1s}",
        "top, input: events, by: [key, second], order_by: [time], limit: 1",
        "join, inputs: {left: events, right: events}, on: [key, second], force_order: true",
        "join, inputs: {left: events, right: events}, on: [key], interval: {time: time, from: 0s, to: 1s}"
      })
  void windowsThatOneStepClosesSpillWithoutChangingTheOutput(String definition) {
    String text = "components: {results: {type: %s}}\nsinks: [results]".formatted(definition);
    Map<String, String> options = Map.of("combine", "false");
    PipelineFixture limited = new PipelineFixture(text, options, 3 * LIMIT_BYTES);
    PipelineFixture unlimited = new PipelineFixture(text, options, Long.MAX_VALUE);
    for (PipelineFixture fixture : List.of(limited, unlimited)) {
      for (int pass = 0; pass < 2; pass++) {
        for (long second = 0; second < SECOND_COUNT; second++) {
          appendKeys(fixture, 1000 * second + pass);
          assertThat(fixture.pipeline.getMemoryBudget().isStatePoolFull()).isFalse();
        }
      }
    }
    limited.pipeline.finish();
    unlimited.pipeline.finish();
    assertThat(limited.pipeline.findDivergentOutputs()).isEmpty();
    assertThat(limited.pipeline.getWindowStateBytes()).isZero();
    assertThat(countRows(limited)).isNotEmpty().isEqualTo(countRows(unlimited));
  }

  @Test
  void secondEngineOfADirectoryKeepsTheSpilledWindowsOfTheFirst() {
    Disk directory = TestDisks.createDisk();
    String name = MemoryBudget.SCRATCH_PREFIX + 0;
    directory.openFile(name).close();
    String text =
        PipelineFixture.getText(
"""
components: {results: {type: aggregate, input: events, by: [second], compute: {total: sum(value)}}}
sinks: [results]
""");
    new PipelineCompiler()
        .compile(Bundles.create(text, Map.of()))
        .createEngine(
            0, 0, new StageEngine.Context((_, _) -> {}, directory, new NodeBudget(LIMIT_BYTES)))
        .close();
    assertThat(directory.listNames()).containsExactly(name);
  }

  @Test
  void rowsOfAnIntervalJoinAreWindowState() {
    PipelineFixture fixture =
        new PipelineFixture(
"""
components:
  results: {type: join, inputs: {left: events, right: events}, on: [key], interval: {time: time, from: 0s, to: 1s}}
sinks: [results]
""");
    appendKeys(fixture, 0);
    assertThat(fixture.pipeline.getWindowStateBytes()).isGreaterThan(32L * KEY_COUNT);
    fixture.pipeline.finish();
    assertThat(fixture.pipeline.getWindowStateBytes()).isZero();
    assertThat(fixture.drainAndRead("results")).hasSize(KEY_COUNT);
  }

  @Test
  void windowOfOnePartitionCountsWithItsOverhead() {
    PipelineFixture fixture =
        new PipelineFixture(
"""
components: {results: {type: threshold, input: events, by: [key, hour], when: count(*) >= 1}}
sinks: [results]
""");
    fixture.append(
        "events",
        LongStream.range(0, KEY_COUNT)
            .flatMap(key -> LongStream.of(key * PipelineFixture.HOUR, key, key))
            .toArray());
    assertThat(fixture.drainAndRead("results")).hasSize(KEY_COUNT);
    assertThat(fixture.pipeline.getWindowStateBytes()).isGreaterThan(500L * KEY_COUNT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"by: [key, hour]", "by: [key], sliding: {time: time, size: 2h, every: 1h}"})
  void errorsOfOneOpenWindowSpill(String grouping) throws IOException {
    String text =
"""
components: {results: {type: aggregate, input: events, %s, compute: {total: sum(value / (key - value))}}}
sinks: [results]
"""
            .formatted(grouping);
    PipelineFixture fixture = new PipelineFixture(text, Map.of(), LIMIT_BYTES / 8);
    for (long time = 0; time < SECOND_COUNT; time++) {
      appendKeys(fixture, time);
    }
    assertThat(fixture.pipeline.getSpillFileCount()).isPositive();
    assertThat(fixture.pipeline.getWindowStateBytes()).isLessThan(LIMIT_BYTES);
    assertThat(fixture.drainAndRead("errors")).isEmpty();
    fixture.replace(text, 3, "results");
    fixture.pipeline.finish();
    assertThat(fixture.pipeline.findDivergentOutputs()).isEmpty();
    assertThat(fixture.drainAndRead("errors").size()).isEqualTo(KEY_COUNT * SECOND_COUNT);
  }

  private static void appendKeys(PipelineFixture fixture, long time) {
    fixture.append(
        "events",
        LongStream.range(0, KEY_COUNT).flatMap(key -> LongStream.of(time, key, key)).toArray());
    fixture.pipeline.drain();
  }

  private static Map<String, Long> countRows(PipelineFixture fixture) {
    return fixture.drainAndRead("results").stream()
        .collect(Collectors.groupingBy(Object::toString, Collectors.counting()));
  }

  @Test
  void releasedRowsCountUntilTheyHaveBeenRead() {
    NodeBudget budget = new NodeBudget(LIMIT_BYTES);
    RowOrder order = new RowOrder(List.of(new RowOrder.Key(0, false)));
    RowBuffer buffer =
        new RowBuffer(order, ClosedRegion.ofAllRows(false), TestDisks.createDisk(), budget);
    buffer.add(Batch.of(90_000, Column.of(FieldType.INT64, LongStream.range(0, 90_000).toArray())));

    SortedRows released = buffer.release(ClosedRegion.ofAllRows(true));
    budget.addUsage(LIMIT_BYTES / 2);

    do {
      assertThat(budget.isExceeded()).isTrue();
    } while (released.nextSlice() != null);
    assertThat(budget.isExceeded()).isFalse();
  }

  @Test
  void topCountsAStringThatItsDiscardedRowsShared() {
    PipelineFixture fixture =
        PipelineFixture.load(
            """
            pipeline: test
            sources: {events: {fields: {time: timestamp, key: int64, value: int64, text: string}, seal: [time], producers: 1}}
            components: {results: {type: top, input: events, by: [key, time], order_by: [value], limit: 1, force_order: true}}
            sinks: [results]
            """,
            RuleVersion.V3);
    int textLength = 10_000;
    for (long key = 0; key < 50; key++) {
      long rowKey = key;
      String text = key + "x".repeat(textLength);
      fixture.appendRows(
          "events",
          LongStream.range(0, 100)
              .mapToObj(value -> List.of(0L, rowKey, value, text))
              .toArray(List<?>[]::new));
      fixture.pipeline.drain();

      assertThat(fixture.pipeline.getWindowStateBytes()).isGreaterThan(key * textLength);
    }
  }

  @Test
  void backlogOfOneBufferLeavesOthersTheirUnspillableRows() {
    NodeBudget budget = new NodeBudget(1000);
    MemoryBudget.Account lagging = budget.openAccount();
    MemoryBudget.Account current = budget.openAccount();
    budget.addUsage(600);
    lagging.addUsage(260);
    current.addUsage(50);

    assertThat(lagging.allowsMoreRows()).isFalse();
    assertThat(current.allowsMoreRows()).isTrue();
  }
}
