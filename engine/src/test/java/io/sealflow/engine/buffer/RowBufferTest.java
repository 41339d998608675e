package io.sealflow.engine.buffer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.FieldType;
import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.engine.TestDisks;
import io.sealflow.engine.progress.ClosedRegion;
import io.sealflow.engine.progress.ClosingCondition;
import io.sealflow.model.SealTerm;
import io.sealflow.operators.expression.RowOrder;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchSizes;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.CorruptFileException;
import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.store.budget.NodeBudget;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowBufferTest {
  private static final RowOrder ORDER =
      new RowOrder(IntStream.of(3, 1, 2, 0).mapToObj(key -> new RowOrder.Key(key, false)).toList());

  private final SimulatedNode node = TestDisks.createNode();

  @ParameterizedTest
  @ValueSource(longs = {1, 100_000, Long.MAX_VALUE})
  void releasesClosedRowsOnceInOrder(long limitBytes) {
    Random random = new Random(limitBytes);
    NodeBudget budget = new NodeBudget(limitBytes);
    RowBuffer buffer = createBuffer(ORDER, budget);
    List<List<Object>> open = new ArrayList<>();
    for (long time = 0; time < 800; time += 100) {
      for (int count = 0; time < 500 && count < 20; count++) {
        Batch batch = RandomBatches.createBatch(random, random.nextInt(1000), time, time + 300);
        open.addAll(RandomBatches.getRows(batch));
        buffer.add(batch);
        assertThat(budget.getUsedBytes()).isLessThanOrEqualTo(limitBytes);
      }
      long sealedTime = time + 100;
      List<List<Object>> expected =
          open.stream()
              .filter(row -> (Long) row.getFirst() < sealedTime)
              .sorted(RandomBatches.createComparator(ORDER))
              .toList();
      open.removeIf(row -> (Long) row.getFirst() < sealedTime);

      List<Batch> slices = readSlices(buffer.release(closeBefore(sealedTime)));

      assertThat(slices.stream().flatMap(slice -> RandomBatches.getRows(slice).stream()).toList())
          .isEqualTo(expected);
    }
    assertThat(buffer.getSpillFiles()).isEmpty();
    assertThat(budget.getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {6 << 20, Long.MAX_VALUE})
  void boundsSlicesOfLongStringsInBytes(long limitBytes) {
    Random random = new Random(limitBytes);
    RowBuffer buffer =
        createBuffer(new RowOrder(List.of(new RowOrder.Key(0, false))), new NodeBudget(limitBytes));
    int length = 100_000;
    for (long time : random.longs(0, 1 << 30).distinct().limit(200).toArray()) {
      buffer.add(
          Batch.of(
              1,
              Column.of(FieldType.TIMESTAMP, new long[] {time}),
              Column.ofStrings(new long[1], new String[] {time + "x".repeat(length)})));
    }

    List<Batch> slices = readSlices(buffer.release(closeBefore(1 << 30)));

    assertThat(
            slices.stream()
                .flatMap(slice -> RandomBatches.getRows(slice).stream())
                .map(row -> (Long) row.getFirst())
                .toList())
        .hasSize(200)
        .isSorted();
    assertThat(slices)
        .allMatch(
            slice ->
                BatchSizes.getBytes(slice, 0, slice.rowCount())
                    < BatchSizes.MAX_BYTES + 2 * length);
  }

  @Test
  void reportsTiesThatContinueInTheNextSlice() {
    RowOrder byTime = new RowOrder(List.of(new RowOrder.Key(0, false)));
    RowBuffer buffer = createBuffer(byTime, new NodeBudget(300_000));
    Random random = new Random(1);
    for (int count = 0; count < 100; count++) {
      buffer.add(RandomBatches.createBatch(random, 1000, 0, 4));
    }

    SortedRows rows = buffer.release(closeBefore(4));

    List<Object> completedTimes = new ArrayList<>();
    int rowCount = 0;
    for (SortedRows.Slice slice; (slice = rows.nextSlice()) != null; ) {
      assertThat(slice.rows()).hasSizeLessThan(20_000);
      rowCount += slice.rows().length;
      int lastRow = slice.rows()[slice.rows().length - 1];
      for (int row : slice.rows()) {
        Object time = slice.batch().getRow(row).getFirst();
        if (row == slice.rows()[0] || !time.equals(completedTimes.getLast())) {
          completedTimes.add(time);
        }
      }
      if (rows.isNextRowTied(slice.batch(), lastRow)) {
        completedTimes.removeLast();
      }
    }
    assertThat(completedTimes).containsExactly(0L, 1L, 2L, 3L);
    assertThat(rowCount).isEqualTo(100_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 1_000_000})
  void releasesRowsOfOneTimestampInSmallSlices(long idCount) {
    RowOrder byTimeAndId =
        new RowOrder(List.of(new RowOrder.Key(0, false), new RowOrder.Key(1, false)));
    RowBuffer buffer = createBuffer(byTimeAndId, new NodeBudget(300_000));
    long[] ids = new Random(1).longs(100_000, 0, idCount).toArray();
    for (int from = 0; from < ids.length; from += 1000) {
      buffer.add(
          Batch.of(
              1000,
              Column.of(FieldType.TIMESTAMP, new long[1000]),
              Column.of(FieldType.INT64, Arrays.copyOfRange(ids, from, from + 1000))));
    }
    List<Batch> slices = readSlices(buffer.release(closeBefore(1)));
    assertThat(slices).map(Batch::rowCount).allMatch(rowCount -> rowCount < 20_000);
    assertThat(
            slices.stream()
                .flatMapToLong(
                    slice -> Arrays.stream(slice.getColumn(1).values(), 0, slice.rowCount()))
                .toArray())
        .isEqualTo(Arrays.stream(ids).sorted().toArray());
  }

  @Test
  void releaseReadsNoSpilledBlockOfLaterTimesInAnyLane() {
    RowOrder byLaneAndTime =
        new RowOrder(List.of(new RowOrder.Key(1, false), new RowOrder.Key(0, false)));
    Disk disk = node.getContext().disk();
    int[] readCount = {0};
    Disk countingDisk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) -> {
                  readCount[0] += method.getName().equals("openFile") ? 1 : 0;
                  return method.invoke(disk, arguments);
                });
    RowBuffer buffer =
        new RowBuffer(
            byLaneAndTime, closeBefore(SealMap.OPEN), countingDisk, new NodeBudget(Long.MAX_VALUE));
    buffer.expectLanes();
    int laneCount = 16;
    int rowCount = laneCount * 3000;
    buffer.add(
        Batch.of(
            rowCount,
            Column.of(
                FieldType.TIMESTAMP,
                LongStream.range(0, rowCount).map(row -> row / laneCount).toArray()),
            Column.of(
                FieldType.INT64,
                LongStream.range(0, rowCount).map(row -> row % laneCount).toArray())));
    buffer.spill(MemoryBudget.MAX_SPILL_BYTES);
    readCount[0] = 0;
    for (int time = 100; time <= 3000; time += 100) {
      assertThat(
              readSlices(buffer.release(closeBefore(time))).stream()
                  .mapToInt(Batch::rowCount)
                  .sum())
          .isEqualTo(100 * laneCount);
    }
    // Each release reads one block of each lane, and a second one at the end of a block.
    assertThat(readCount[0]).isLessThan(laneCount * (30 + 8));
    assertThat(buffer.getSpillFiles()).isEmpty();
  }

  /** Each run has one block, and all runs overlap. */
  @Test
  void mergeOfManyRunsRetainsLessThanTheirBlocks() {
    int runCount = 300;
    int rowsPerRun = 250;
    RowBuffer buffer =
        createBuffer(new RowOrder(List.of(new RowOrder.Key(0, false))), new NodeBudget(1 << 20));
    for (int run = 0; run < runCount; run++) {
      BatchBuilder rows = new BatchBuilder(List.of(FieldType.TIMESTAMP, FieldType.STRING));
      for (long row = 0; row < rowsPerRun; row++) {
        rows.addRow(List.of(row * runCount + run, row + "x".repeat(1000)));
      }
      buffer.add(rows.build());
      buffer.spill(MemoryBudget.MAX_SPILL_BYTES);
    }
    long initialBytes = measureHeapBytes();

    SortedRows merge = buffer.release(closeBefore(runCount * rowsPerRun));
    List<Batch> slices = new ArrayList<>(List.of(merge.nextSlice().toBatch()));

    assertThat(measureHeapBytes() - initialBytes).as("of 75 MB in all blocks").isLessThan(40 << 20);
    slices.addAll(readSlices(merge));
    assertThat(
            slices.stream()
                .flatMapToLong(
                    slice -> Arrays.stream(slice.getColumn(0).values(), 0, slice.rowCount()))
                .toArray())
        .isEqualTo(LongStream.range(0, runCount * rowsPerRun).toArray());
    assertThat(buffer.getSpillFiles()).isEmpty();
  }

  private static long measureHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  @Test
  void spillsLargestBufferOfSharedBudget() {
    NodeBudget budget = new NodeBudget(85_000);
    RowBuffer large = createBuffer(ORDER, budget);
    RowBuffer small = createBuffer(ORDER, budget);
    large.add(RandomBatches.createBatch(new Random(1), 2000, 0, 10));

    small.add(RandomBatches.createBatch(new Random(2), 1000, 0, 10));

    assertThat(large.getSpillFiles()).hasSize(1);
    assertThat(small.getSpillFiles()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 9})
  void spillBetweenSlicesDoesNotAffectSnapshot(int sliceCount) {
    NodeBudget budget = new NodeBudget(Long.MAX_VALUE);
    RowBuffer buffer = createBuffer(ORDER, budget);
    Random random = new Random(1);
    for (int count = 0; count < 10; count++) {
      buffer.add(RandomBatches.createBatch(random, 100, 0, 10));
    }
    List<Supplier<Batch>> batches = buffer.getBatches();
    RowBuffer restored = createBuffer(ORDER, budget);
    for (int slice = 0; slice < batches.size(); slice++) {
      if (slice == sliceCount) {
        buffer.spill(MemoryBudget.MAX_SPILL_BYTES);
      }
      restored.add(batches.get(slice).get());
    }
    assertThat(
            RandomBatches.getRows(
                BatchBuilder.concatenate(readSlices(restored.release(closeBefore(10))))))
        .hasSize(1000)
        .isEqualTo(
            RandomBatches.getRows(
                BatchBuilder.concatenate(readSlices(buffer.release(closeBefore(10))))));
  }

  @Test
  void slicesStaySmallWhereRunsBeginToOverlap() {
    RowBuffer buffer =
        createBuffer(
            new RowOrder(List.of(new RowOrder.Key(0, false))), new NodeBudget(Long.MAX_VALUE));
    int rowCount = 8000;
    // The first runs follow each other, so the merge takes ever more rows of each run.
    for (long run = 0; run < 100; run++) {
      long start = Math.min(run, 5) * rowCount;
      long[] times = LongStream.range(start, start + rowCount).toArray();
      buffer.add(Batch.of(rowCount, Column.of(FieldType.TIMESTAMP, times)));
    }

    List<Batch> slices = readSlices(buffer.release(closeBefore(100L * rowCount)));

    assertThat(slices.stream().mapToInt(Batch::rowCount).sum()).isEqualTo(100 * rowCount);
    assertThat(slices.stream().map(Batch::rowCount)).allMatch(count -> count < 2 * rowCount);
  }

  @Test
  void refusesRowOfClosedRegion() {
    RowBuffer buffer = createBuffer(ORDER, new NodeBudget(Long.MAX_VALUE));
    readSlices(buffer.release(closeBefore(5)));

    assertThatThrownBy(() -> buffer.add(RandomBatches.createBatch(new Random(1), 100, 4, 10)))
        .hasMessageContaining("arrived after");
  }

  @Test
  void detectsCorruptSpillFile() {
    RowBuffer buffer = createBuffer(ORDER, new NodeBudget(1));
    buffer.add(RandomBatches.createBatch(new Random(1), 100, 0, 10));
    node.getDisk().corrupt(buffer.getSpillFiles().getFirst(), 50);

    assertThatThrownBy(() -> readSlices(buffer.release(closeBefore(10))))
        .isInstanceOf(CorruptFileException.class);
  }

  private RowBuffer createBuffer(RowOrder order, NodeBudget budget) {
    return new RowBuffer(order, closeBefore(SealMap.OPEN), node.getContext().disk(), budget);
  }

  private static ClosedRegion closeBefore(long time) {
    SealTerm.TimeField field =
        new SealTerm.TimeField("time", TimeMapping.IDENTITY, TimeMapping.IDENTITY);
    ClosingCondition wait =
        new ClosingCondition(
            List.of(new SealTerm("source", List.of(), List.of(field))), List.of("time"), Set.of());
    return wait.resolve(Map.of("source", SealMap.ofAllKeys(time)));
  }

  private static List<Batch> readSlices(SortedRows rows) {
    List<Batch> slices = new ArrayList<>();
    for (SortedRows.Slice slice = rows.nextSlice(); slice != null; slice = rows.nextSlice()) {
      slices.add(slice.toBatch());
    }
    return slices;
  }
}
