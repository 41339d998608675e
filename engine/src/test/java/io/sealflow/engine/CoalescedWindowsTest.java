package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Codec;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.operators.state.NamedTable;
import io.sealflow.operators.state.PartitionCloser;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateCache;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.operators.state.TableSnapshot;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.store.budget.NodeBudget;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** State whose key has a timestamp, or a window that is shorter than a minute. */
class CoalescedWindowsTest {
  private static final int LIMIT_BYTES = 1 << 20;
  private static final int BATCH_ROW_COUNT = 1000;
  private static final Schema SCHEMA =
      new Schema(
          List.of(
              Field.of("key", FieldType.INT64),
              Field.of("left_time", FieldType.INT64),
              new Field("right_time", FieldType.INT64, true, null, null)));

  /** A table of row counts whose resident bytes are reported and spilled as by an engine. */
  private static final class TableFixture {
    final StateLayout layout = new StateLayout();
    final int countWord = layout.addWord("count");
    final int payloadObject = layout.addObject("payload", Codec.STRING);
    final PartitionTable table;
    final NamedTable named;
    final Disk disk = TestDisks.createDisk();
    final NodeBudget budget;
    final StateCache cache;
    long reportedBytes;

    TableFixture(boolean coalescesWindows, long limitBytes) {
      table = new PartitionTable(SCHEMA.fields(), new int[] {1, 2}, coalescesWindows, layout);
      named = new NamedTable("state", table, layout);
      budget = new NodeBudget(limitBytes);
      cache = TestTables.createCache(List.of(named), disk, budget);
    }

    void countRows(Batch keys) {
      Slots slots = table.findOrInsert(keys);
      for (int row = 0; row < keys.rowCount(); row++) {
        slots.getWords(row)[slots.getOffset(row) + countWord]++;
      }
      cache.splitOversizedRanges();
      evictExcess();
    }

    /** Inserts one partition for each of {@code times}. */
    void countTimes(LongStream times) {
      long[] values = times.toArray();
      Column column = Column.of(FieldType.INT64, values);
      Batch keys = Batch.of(values.length, column, column, column);
      for (int from = 0; from < values.length; from += BATCH_ROW_COUNT) {
        countRows(keys.slice(from, Math.min(values.length, from + BATCH_ROW_COUNT)));
      }
    }

    /** Closes the times before {@code time}; returns the number of keys that were inspected. */
    int countInspectedKeys(long time) {
      TimeSelector selector = new TimeSelector(time, time);
      closePartitions(selector, false);
      return selector.inspectedCount.get();
    }

    void measureBytes() {
      cache.updateReservation();
      reportedBytes = table.estimateBytes();
    }

    void evictExcess() {
      measureBytes();
      cache.evictExcess();
      measureBytes();
    }

    TableFixture restoreFrom(TableFixture stored) throws IOException {
      try (TableSnapshot snapshot = TestTables.startCopy(stored.named, stored.disk, named)) {
        while (!snapshot.writeNextBlock()) {
          evictExcess();
        }
      }
      return this;
    }

    /** Returns the finished keys and their counts in order. */
    List<List<?>> closePartitions(PartitionSelector selector, boolean isStateRetained) {
      List<List<?>> partitions = new ArrayList<>();
      PartitionCloser.Finisher finisher =
          (slots, keys) -> {
            Batch windows = keys.project(new int[] {1, 2});
            assertThat(
                    IntStream.range(0, keys.rowCount())
                        .mapToObj(windows::getRow)
                        .distinct()
                        .count())
                .as("the number of windows in one call of the finisher")
                .isOne();
            for (int row = 0; row < keys.rowCount(); row++) {
              partitions.add(
                  List.of(keys.getRow(row), slots.getWords(row)[slots.getOffset(row) + countWord]));
            }
          };
      PartitionCloser closer =
          new PartitionCloser(table, SCHEMA.size(), finisher, selector, isStateRetained);
      while (!closer.continueClose()) {
        evictExcess();
      }
      return partitions;
    }
  }

  /** Closes the partitions whose times are both null or below the time for their key's parity. */
  private record TimeSelector(long evenKeyTime, long oddKeyTime, AtomicInteger inspectedCount)
      implements PartitionSelector {
    TimeSelector(long evenKeyTime, long oddKeyTime) {
      this(evenKeyTime, oddKeyTime, new AtomicInteger());
    }

    @Override
    public Match matchWindow(Batch window) {
      if (areBelow(window.columns(), 0, Math.min(evenKeyTime, oddKeyTime))) {
        return Match.ALL;
      }
      return areBelow(window.columns(), 0, Math.max(evenKeyTime, oddKeyTime))
          ? Match.SOME
          : Match.NONE;
    }

    @Override
    public void matchPartitions(Batch keys, boolean[] isMatch) {
      inspectedCount.addAndGet(keys.rowCount());
      for (int row = 0; row < keys.rowCount(); row++) {
        long time = keys.getColumn(0).values()[row] % 2 == 0 ? evenKeyTime : oddKeyTime;
        isMatch[row] = areBelow(keys.columns().subList(1, 3), row, time);
      }
    }

    private static boolean areBelow(List<Column> columns, int row, long time) {
      return columns.stream().allMatch(column -> column.isNull(row) || column.values()[row] < time);
    }
  }

  /** After three sparse batches, the rows fall into {@code denseSpan}, which few tables cover. */
  @ParameterizedTest
  @ValueSource(longs = {10, 2000, 100_000_000})
  void closeFinishesThePartitionsOfSeparateWindows(long denseSpan) throws IOException {
    Random random = new Random(denseSpan);
    TableFixture separate = new TableFixture(false, Long.MAX_VALUE);
    TableFixture coalesced = new TableFixture(true, LIMIT_BYTES / 4);
    for (int batch = 0; batch < 40; batch++) {
      BatchBuilder builder = new BatchBuilder(SCHEMA);
      long span = batch < 3 ? 1_000_000 : denseSpan;
      for (int row = 0; row < BATCH_ROW_COUNT; row++) {
        long time = random.nextLong(-span / 2, span / 2);
        Long rightTime = random.nextInt(8) == 0 ? null : time + 3 - 6 * random.nextLong(2);
        builder.addRow(Arrays.asList(random.nextLong(5000), time, rightTime));
      }
      Batch keys = builder.build();
      separate.countRows(keys);
      coalesced.countRows(keys);
      if (batch == 1 || batch == 30) {
        coalesced =
            new TableFixture(true, LIMIT_BYTES / 4).restoreFrom(batch == 1 ? separate : coalesced);
      }
    }
    assertThat(coalesced.table.getSpilledBytes()).isPositive();

    for (long time : new long[] {-denseSpan / 4, 0, 1, denseSpan / 3, Long.MAX_VALUE}) {
      for (boolean isStateRetained : new boolean[] {true, false}) {
        TimeSelector selector =
            new TimeSelector(time - denseSpan / 5, isStateRetained ? time : time - 1);
        assertThat(coalesced.closePartitions(selector, isStateRetained))
            .isEqualTo(separate.closePartitions(selector, isStateRetained));
        assertThat(coalesced.table.getPartitionCount())
            .isEqualTo(separate.table.getPartitionCount());
      }
    }
    assertThat(coalesced.table.getPartitionCount()).isZero();
    assertThat(coalesced.table.getSpilledBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "-10, false", "86400000, false", "1000, true"})
  void residentBytesAreBoundedForAnySpacingAndOrder(long spacingMillis, boolean isShuffled) {
    List<Long> times =
        new ArrayList<>(
            LongStream.range(0, 100_000).map(index -> index * spacingMillis).boxed().toList());
    if (isShuffled) {
      Collections.shuffle(times, new Random(1));
    }
    TableFixture fixture = new TableFixture(true, LIMIT_BYTES);
    for (int from = 0; from < times.size(); from += BATCH_ROW_COUNT) {
      BatchBuilder builder = new BatchBuilder(SCHEMA);
      times
          .subList(from, from + BATCH_ROW_COUNT)
          .forEach(time -> builder.addRow(List.of(0L, time, time)));
      fixture.countRows(builder.build());
      assertThat(fixture.budget.isStatePoolFull()).isFalse();
    }
    assertThat(fixture.table.getPartitionCount()).isEqualTo(times.size());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "deduplicate, input: local, by: [key, time]",
        "distinct, input: local, by: [key, time, day]",
        "aggregate, input: local, by: [key, time], compute: {total: count(*)}",
        "threshold, input: events, by: [key, second], when: count(*) >= 1",
        "join, inputs: {left: local, right: local}, on: [key, time]",
        "join, kind: left, inputs: {left: local, right: local}, on: [key, time]"
      })
  void backfillOfDistinctTimesStaysWithinTheHeap(String definition) throws IOException {
    int rowCount = 40_000;
    String text = "components: {results: {type: %s}}\nsinks: [results]".formatted(definition);
    String source = definition.contains("local") ? "local" : "events";
    PipelineFixture fixture = new PipelineFixture(text, Map.of(), 3 * LIMIT_BYTES);
    for (int from = 0; from < rowCount; from += BATCH_ROW_COUNT) {
      fixture.append(
          source,
          LongStream.range(from, from + BATCH_ROW_COUNT)
              .flatMap(index -> LongStream.of(1000 * index, index % 7, index))
              .toArray());
      fixture.pipeline.drain();
      assertThat(fixture.pipeline.getMemoryBudget().isStatePoolFull()).isFalse();
    }
    fixture.pipeline.seal(source, SealMap.ofAllKeys(500L * rowCount));
    fixture.pipeline.drain();
    fixture.replace(text, 2, "results");
    fixture.pipeline.finish();

    assertThat(fixture.drainAndRead("results")).hasSize(rowCount);
    assertThat(fixture.drainAndRead("results").stream().distinct().count()).isEqualTo(rowCount);
    assertThat(fixture.pipeline.findDivergentOutputs()).isEmpty();
    assertThat(fixture.pipeline.getWindowStateBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"deduplicate", "aggregate, compute: {total: sum(value)}"})
  void stepThatClosesAllTimesStaysWithinTheHeap(String type) {
    int rowCount = 100_000;
    String text =
        """
        pipeline: backfill
        sources:
          events: {fields: {time: timestamp, key: int64, value: int64}, seal: [time]}
        components:
          results: {type: %s, input: events, by: [key, time]}
        sinks: [results]
        """
            .formatted(type);
    NodeBudget budget = new NodeBudget(2 * LIMIT_BYTES);
    AtomicInteger emittedCount = new AtomicInteger();
    StageEngine.Context context =
        new StageEngine.Context(
            (_, rows) -> emittedCount.addAndGet(rows.rowCount()), TestDisks.createDisk(), budget);
    try (StageEngine engine =
        new PipelineCompiler()
            .compile(Bundles.create(text, Map.of("combine", "false")))
            .createEngine(0, 0, context)) {
      for (int from = 0; from < rowCount; from += BATCH_ROW_COUNT) {
        long[] values = LongStream.range(from, from + BATCH_ROW_COUNT).toArray();
        Column integers = Column.of(FieldType.INT64, values);
        engine.acceptRows(
            0, Batch.of(BATCH_ROW_COUNT, createTimeColumn(values), integers, integers));
      }
      engine.beginStep(
          new SealStep(1, List.of(new SealStep.SourceAdvance(0, SealMap.FULL, 0, List.of()))));
      while (!engine.continueStep()) {
        assertThat(budget.isStatePoolFull()).isFalse();
      }
    }
    assertThat(emittedCount).hasValue(rowCount);
  }

  /** Returns times that create one range around the times from 0 to 200,000. */
  private static LongStream createSparseTimes() {
    return LongStream.range(-1000, 20).map(index -> 600_000 * index - 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, -1, 7919})
  void partialCloseInspectsFewKeysOfARangeThatFilledLater(long stride) {
    int rowCount = 100_000;
    TableFixture fixture = new TableFixture(true, LIMIT_BYTES);
    fixture.countTimes(createSparseTimes());
    fixture.countTimes(
        LongStream.range(0, rowCount).map(index -> Math.floorMod(index * stride, rowCount)));
    assertThat(fixture.table.getSpilledBytes()).isPositive();

    assertThat(fixture.countInspectedKeys(1000)).isLessThan(rowCount / 2);
    assertThat(fixture.table.getPartitionCount()).isEqualTo(rowCount - 1000 + 19);
    fixture.table.clear();
    assertThat(fixture.table.getSpilledBytes()).isZero();
    assertThat(fixture.disk.listNames()).isEmpty();
  }

  @Test
  void rangeOfFewLargePartitionsIsSplit() {
    int rowCount = 2000;
    String payload = "x".repeat(50_000);
    TableFixture fixture = new TableFixture(true, Long.MAX_VALUE);
    fixture.countTimes(createSparseTimes());
    for (long time = 0; time < rowCount; time++) {
      Batch key = new BatchBuilder(SCHEMA).addRow(List.of(0L, time, time)).build();
      fixture.table.findOrInsert(key).setObject(0, fixture.payloadObject, payload);
      fixture.cache.splitOversizedRanges();
    }
    assertThat(fixture.countInspectedKeys(1000)).isLessThan(rowCount / 4);
  }

  @Test
  void restoreSplitsARangeThatFills() throws IOException {
    int rowCount = 100_000;
    TableFixture dense = new TableFixture(true, LIMIT_BYTES);
    dense.countTimes(LongStream.range(0, rowCount));
    TableFixture restored = new TableFixture(true, LIMIT_BYTES);
    restored.countTimes(createSparseTimes());

    assertThat(restored.restoreFrom(dense).countInspectedKeys(1000)).isLessThan(rowCount / 2);
  }

  @Test
  void splitsChangeNeitherTheStateNorAnOpenSnapshot() throws IOException {
    TableFixture separate = new TableFixture(false, Long.MAX_VALUE);
    TableFixture coalesced = new TableFixture(true, LIMIT_BYTES / 4);
    List<TableFixture> restored = new ArrayList<>();
    for (TableFixture fixture : List.of(separate, coalesced)) {
      Random random = new Random(1);
      fixture.countTimes(createSparseTimes());
      fixture.countTimes(random.longs(15_000, 0, 60_000));
      TableFixture target = new TableFixture(true, Long.MAX_VALUE);
      restored.add(target);
      try (TableSnapshot snapshot =
          TestTables.startCopy(fixture.named, fixture.disk, target.named)) {
        fixture.countTimes(random.longs(45_000, 0, 60_000));
        while (!snapshot.writeNextBlock()) {
          fixture.evictExcess();
        }
      }
    }
    assertThat(coalesced.table.getSpilledBytes()).isPositive();
    assertThat(restored.getLast().closePartitions(PartitionSelector.ALL, false))
        .isEqualTo(restored.getFirst().closePartitions(PartitionSelector.ALL, false));
    assertThat(coalesced.closePartitions(PartitionSelector.ALL, false))
        .isEqualTo(separate.closePartitions(PartitionSelector.ALL, false));
    assertThat(coalesced.cache.getFileNames()).isEmpty();
  }

  /** A scan of spilled state takes one slice for about 1,000 partitions. */
  @Test
  void stepAfterSparseAndDenseRowsTakesFewSlices() {
    String text =
        """
        pipeline: visitors
        sources:
          events: {fields: {time: timestamp, key: int64}, seal: [time]}
        components:
          results: {type: distinct, input: events, by: [key, time]}
        sinks: [results]
        """;
    long[] times = LongStream.concat(createSparseTimes(), LongStream.range(0, 198_980)).toArray();
    Batch rows = Batch.of(times.length, createTimeColumn(times), Column.of(FieldType.INT64, times));
    StageEngine.Context context =
        new StageEngine.Context((_, _) -> {}, TestDisks.createDisk(), new NodeBudget(LIMIT_BYTES));
    try (StageEngine engine =
        new PipelineCompiler()
            .compile(Bundles.create(text, Map.of("combine", "false")))
            .createEngine(0, 0, context)) {
      for (int from = 0; from < times.length; from += BATCH_ROW_COUNT) {
        engine.acceptRows(0, rows.slice(from, from + BATCH_ROW_COUNT));
      }
      engine.beginStep(
          new SealStep(
              1, List.of(new SealStep.SourceAdvance(0, SealMap.ofAllKeys(1000), 0, List.of()))));
      countSlices(engine);
      engine.beginStep(
          new SealStep(
              2, List.of(new SealStep.SourceAdvance(0, SealMap.ofAllKeys(1001), 0, List.of()))));
      assertThat(countSlices(engine)).isLessThan(40);
      assertThat(engine.getPartitionCount()).isEqualTo(times.length - 2002);
    }
  }

  private static int countSlices(StageEngine engine) {
    int sliceCount = 1;
    while (!engine.continueStep()) {
      sliceCount++;
    }
    return sliceCount;
  }

  private static Column createTimeColumn(long[] millis) {
    return Column.of(
        FieldType.TIMESTAMP_MICROS, Arrays.stream(millis).map(time -> time * 1000).toArray());
  }
}
