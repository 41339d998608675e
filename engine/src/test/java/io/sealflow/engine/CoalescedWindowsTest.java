package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.operators.state.NamedTable;
import io.sealflow.operators.state.PartitionCloser;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.operators.state.TableSnapshot;
import io.sealflow.operators.state.WindowSpiller;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealStep;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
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
    final PartitionTable table;
    final NamedTable named;
    final MemoryBudget budget;
    final WindowSpiller spiller;
    long reportedBytes;

    TableFixture(boolean coalescesWindows, long limitBytes) {
      table = new PartitionTable(SCHEMA.fields(), new int[] {1, 2}, coalescesWindows, layout);
      named = new NamedTable("state", table, layout);
      budget = new MemoryBudget(limitBytes);
      spiller = new WindowSpiller(List.of(named), TestDisks.createDisk(), budget);
    }

    void countRows(Batch keys) {
      Slots slots = table.findOrInsert(keys);
      for (int row = 0; row < keys.rowCount(); row++) {
        slots.getWords(row)[slots.getOffset(row) + countWord]++;
      }
      spillExcess(true);
    }

    void measureBytes() {
      budget.addWindowState(table.estimateBytes() - reportedBytes);
      reportedBytes = table.estimateBytes();
    }

    void spillExcess(boolean includesActiveWindows) {
      measureBytes();
      spiller.spillExcess(includesActiveWindows);
      measureBytes();
    }

    TableFixture restoreFrom(TableFixture stored) throws IOException {
      try (TableSnapshot snapshot =
          stored.named.startSnapshot(named.createRestorer(stored.named.describe())::restoreBlock)) {
        while (!snapshot.writeNextBlock()) {
          spillExcess(false);
        }
      }
      return this;
    }

    /** Returns the keys and counts of each call of the finisher. */
    List<List<?>> closePartitions(PartitionSelector selector, boolean isStateRetained) {
      List<List<?>> chunks = new ArrayList<>();
      PartitionCloser.Finisher finisher =
          (slots, keys) -> {
            List<Object> chunk = new ArrayList<>();
            for (int row = 0; row < keys.rowCount(); row++) {
              chunk.add(keys.getRow(row));
              chunk.add(slots.getWords(row)[slots.getOffset(row) + countWord]);
            }
            chunks.add(chunk);
          };
      PartitionCloser closer =
          new PartitionCloser(table, SCHEMA.size(), finisher, selector, isStateRetained);
      while (!closer.continueClose()) {
        spillExcess(false);
      }
      return chunks;
    }
  }

  /** Closes the partitions whose times are both null or below the time for their key's parity. */
  private record TimeSelector(long evenKeyTime, long oddKeyTime) implements PartitionSelector {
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
  void closeFinishesTheChunksOfSeparateWindows(long denseSpan) throws IOException {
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
      assertThat(fixture.budget.isWindowHeapFull()).isFalse();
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
      assertThat(fixture.pipeline.getMemoryBudget().isWindowHeapFull()).isFalse();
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
    MemoryBudget budget = new MemoryBudget(2 * LIMIT_BYTES);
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
            0,
            Batch.of(BATCH_ROW_COUNT, Column.of(FieldType.TIMESTAMP, values), integers, integers));
      }
      engine.beginStep(
          new SealStep(1, List.of(new SealStep.SourceAdvance(0, SealMap.FULL, 0, List.of()))));
      while (!engine.continueStep()) {
        assertThat(budget.isWindowHeapFull()).isFalse();
      }
    }
    assertThat(emittedCount).hasValue(rowCount);
  }
}
