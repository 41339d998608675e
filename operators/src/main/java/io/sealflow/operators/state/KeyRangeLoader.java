package io.sealflow.operators.state;

import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.operators.expression.CanonicalOrder;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.MemoryBudget;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Loads selected partitions of a spilled window in ascending key ranges, of which each fits the
 * heap. The first scan loads as many as one range has, and samples the keys of the rest. Each range
 * of that rest takes a further scan. A key is sampled in proportion to the size of its partition.
 */
final class KeyRangeLoader {
  private static final int SAMPLES_PER_RANGE = 64;
  private static final int MIN_RANGE_BYTES = 64 << 10;

  private final PartitionLoader loader;
  private final MemoryBudget budget;
  private final WindowTable window;
  private final Function<Batch, IntPredicate> rowFilter;
  private final int[] keyColumns;
  private final long rangeBytes;
  private final long slotBytes;
  private final BatchBuilder sampleBuilder;
  private long admittedBytes;
  private long excessBytes;

  /** The sampled keys in canonical order; null until the first scan has ended. */
  private @Nullable Batch samples;

  /** The row of {@link #samples} that ends the current range. The last range has no such row. */
  private int boundRow = -1;

  private int previousBoundRow = -1;

  /** {@code rowFilter} takes the keys and words of a block. */
  KeyRangeLoader(
      PartitionTable table, WindowTable window, Function<Batch, IntPredicate> rowFilter) {
    this.window = window;
    this.rowFilter = rowFilter;
    loader = table.getLoader();
    budget = loader.getTarget().budget();
    keyColumns = table.getKeyColumns();
    sampleBuilder = new BatchBuilder(new Schema(table.getStore().format.keyFields()));
    rangeBytes = Math.max(MIN_RANGE_BYTES, loader.getPartBytes());
    // The factor covers the index and the free slots.
    slotBytes = 2L * Long.BYTES * table.getStore().stride;
  }

  /** Returns the slices that must run before the first call of {@link #planNextRange}. */
  List<Runnable> planFirstScan() {
    return loader.planLoad(
        window, block -> rowFilter.apply(block).and(row -> admitOrSampleRow(block, row)));
  }

  private boolean admitOrSampleRow(Batch block, int row) {
    long partitionBytes = estimatePartitionBytes(block, row);
    long bytesPerSample = rangeBytes / SAMPLES_PER_RANGE;
    if (admittedBytes + partitionBytes <= getRangeSampleCount() * bytesPerSample) {
      admittedBytes += partitionBytes;
      return true;
    }
    excessBytes += partitionBytes;
    while (sampleBuilder.getRowCount() * bytesPerSample < excessBytes) {
      sampleBuilder.addRange(block.project(keyColumns), row, row + 1);
    }
    return false;
  }

  /** The concurrent closes of a node share the size of one range. */
  private int getRangeSampleCount() {
    return Math.max(1, SAMPLES_PER_RANGE / Math.max(1, budget.getWindowCloseCount()));
  }

  private long estimatePartitionBytes(Batch block, int row) {
    long objectBytes = block.columns().getLast().values()[row];
    long byteCount = slotBytes + ObjectSizes.HEAP_BYTES_PER_ENCODED_BYTE * objectBytes;
    for (int index : keyColumns) {
      Column column = block.getColumn(index);
      if (column.type() == FieldType.STRING && !column.isNull(row)) {
        byteCount += ObjectSizes.estimateBytes(column.getString(row));
      }
    }
    return byteCount;
  }

  /** Returns the slices that load the selected partitions of the next range. */
  List<Runnable> planNextRange() {
    if (samples == null) {
      Batch unsorted = sampleBuilder.build();
      samples = unsorted.gather(CanonicalOrder.sortRows(unsorted), 0, unsorted.rowCount());
    }
    previousBoundRow = boundRow;
    boundRow += getRangeSampleCount();
    return samples.rowCount() == 0
        ? List.of()
        : loader.planLoad(
            window, block -> rowFilter.apply(block).and(row -> isInRange(block, row)));
  }

  boolean isLastRange() {
    return samples == null || boundRow >= samples.rowCount();
  }

  /** Returns whether {@code row} of {@code keys} is in the current range or an earlier one. */
  boolean isWithinBound(Batch keys, int row) {
    return isLastRange() || compareWithSample(keys, row, boundRow) <= 0;
  }

  private boolean isInRange(Batch keys, int row) {
    return isWithinBound(keys, row)
        && (previousBoundRow < 0 || compareWithSample(keys, row, previousBoundRow) > 0);
  }

  private int compareWithSample(Batch keys, int row, int sampleRow) {
    Batch sampledKeys = Objects.requireNonNull(samples);
    int result = 0;
    for (int index = 0; result == 0 && index < keyColumns.length; index++) {
      result =
          CanonicalOrder.compareCells(
              keys.getColumn(keyColumns[index]), row, sampledKeys.getColumn(index), sampleRow);
    }
    return result;
  }
}
