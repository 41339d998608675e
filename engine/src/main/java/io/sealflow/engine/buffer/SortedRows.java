package io.sealflow.engine.buffer;

import io.sealflow.engine.batch.Batches;
import io.sealflow.operators.expression.RowOrder;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchSizes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted runs. Each slice takes from every run the rows up to a common bound, and
 * radix-sorts them, so all random access stays within the CPU cache.
 */
public final class SortedRows {
  private static final int SLICE_ROW_COUNT = 6144;

  /** Wide rows make slices shorter than {@link #SLICE_ROW_COUNT}. */
  private static final int SLICE_VALUE_COUNT = 32 * SLICE_ROW_COUNT;

  /** A slice has at most this multiple of its target size. */
  private static final int MAX_SLICE_FACTOR = 2;

  /** With many runs, slices grow, so that each visit of a run takes several rows. */
  private static final int MIN_ROWS_PER_RUN = 8;

  // The end of any run's block is a bound, so small spilled blocks give few rows for each. A slice
  // can cost a read and an eviction of state, so it takes further bounds up to one of these limits.
  private static final int MIN_SLICE_ROW_COUNT = 1024;
  private static final long MIN_SLICE_BYTES = 64 << 10;
  private static final int MAX_BOUND_COUNT = 256;

  /**
   * Consecutive rows: {@code rows} indexes {@code batch} in order. The batch's arrays are valid
   * only until the next slice.
   *
   * @param hasTies false only if no two rows are equal in all keys
   */
  public record Slice(Batch batch, int[] rows, boolean hasTies) {
    public Batch toBatch() {
      return batch.gather(rows, 0, rows.length);
    }
  }

  private final RowOrder order;
  private final List<Run> runs;
  private final SliceSorter sorter = new SliceSorter();
  private final Runnable onEnd;
  private final Queue<Slice> parts = new ArrayDeque<>();
  private int stride;

  /** Creates a merge that calls {@code onEnd} when it no longer reads the runs. */
  SortedRows(RowOrder order, List<Run> runs, Runnable onEnd) {
    this.onEnd = onEnd;
    this.order = order;
    this.runs = runs;
  }

  /** Returns the next slice, or null at the end. */
  public @Nullable Slice nextSlice() {
    if (!parts.isEmpty()) {
      return parts.remove();
    }
    List<Run.Range> ranges = takeSliceRanges();
    if (ranges.isEmpty()) {
      onEnd.run();
      return null;
    }
    Slice slice = sorter.sort(ranges, order);
    if (BatchSizes.getCharacterCount(slice.batch(), 0, slice.rows().length)
        < BatchSizes.MAX_BYTES) {
      return slice;
    }
    splitSlice(slice);
    return parts.remove();
  }

  /**
   * Returns whether the next slice starts with a row that ties with {@code lastRow} of {@code
   * batch}.
   */
  public boolean isNextRowTied(Batch batch, int lastRow) {
    Slice part = parts.peek();
    return part != null
        ? order.compare(part.batch(), 0, batch, lastRow) == 0
        : runs.stream()
            .anyMatch(
                run ->
                    run.loadRows()
                        && order.compare(run.getBlock(), run.getPosition(), batch, lastRow) == 0);
  }

  /** Divides a slice with long strings into {@link #parts}. */
  private void splitSlice(Slice slice) {
    Batch sorted = slice.toBatch();
    int rowCount = sorted.rowCount();
    for (int from = 0, to; from < rowCount; from = to) {
      to = BatchSizes.findEnd(sorted, from, rowCount, BatchSizes.MAX_BYTES);
      Batch part = BatchSizes.trimDictionaries(sorted.slice(from, to));
      parts.add(new Slice(part, Batches.getRange(0, to - from), slice.hasTies()));
    }
  }

  private int getTargetRowCount() {
    int columnCount = Math.max(1, runs.getFirst().getBlock().columns().size());
    return Math.max(
        Math.min(SLICE_ROW_COUNT, SLICE_VALUE_COUNT / columnCount), MIN_ROWS_PER_RUN * runs.size());
  }

  /** Returns no range at the end. */
  private List<Run.Range> takeSliceRanges() {
    List<Run.Range> ranges = new ArrayList<>();
    int rowCount = 0;
    long byteCount = 0;
    for (int boundCount = 0; boundCount < MAX_BOUND_COUNT; boundCount++) {
      runs.removeIf(run -> !run.loadRows());
      if (runs.isEmpty()) {
        break;
      }
      List<Run.Range> taken = takeRanges();
      int takenRowCount = taken.stream().mapToInt(Run.Range::getRowCount).sum();
      // Runs may overlap fully or hardly at all, so the stride follows the observed slice size.
      double factor = Math.min(2.0, (double) getTargetRowCount() / takenRowCount);
      stride = Math.clamp(Math.round(stride * factor), 1, SLICE_ROW_COUNT);
      ranges.addAll(taken);
      rowCount += takenRowCount;
      if (rowCount >= MIN_SLICE_ROW_COUNT) {
        break;
      }
      for (Run.Range range : taken) {
        byteCount += BatchSizes.getBytes(range.batch(), range.from(), range.to());
      }
      if (byteCount >= MIN_SLICE_BYTES) {
        break;
      }
    }
    return ranges;
  }

  /**
   * Takes the rows up to the next bound. The stride is too long where runs begin to overlap, as it
   * is at the end of each lane, and the slice would then grow with the number of runs.
   */
  private List<Run.Range> takeRanges() {
    int safeStride = getTargetRowCount() / runs.size();
    stride = Math.max(stride, safeStride);
    List<Run.Range> ranges = findRanges();
    if (ranges.stream().mapToLong(Run.Range::getRowCount).sum()
        > (long) MAX_SLICE_FACTOR * getTargetRowCount()) {
      stride = safeStride;
      ranges = findRanges();
    }
    for (int index = 0; index < runs.size(); index++) {
      runs.get(index).skipRange(ranges.get(index));
    }
    ranges.removeIf(range -> range.getRowCount() == 0);
    return ranges;
  }

  /** Finds each run's rows up to the least row that is {@code stride} rows ahead in any run. */
  private List<Run.Range> findRanges() {
    Batch bound = null;
    int boundRow = 0;
    for (Run run : runs) {
      int row = run.findRowAhead(stride);
      if (row >= 0 && (bound == null || order.compare(run.getBlock(), row, bound, boundRow) < 0)) {
        bound = run.getBlock();
        boundRow = row;
      }
    }
    List<Run.Range> ranges = new ArrayList<>();
    for (Run run : runs) {
      ranges.add(
          bound == null ? run.getBlockRest() : run.findRowsUpTo(order, bound, boundRow, stride));
    }
    return ranges;
  }
}
