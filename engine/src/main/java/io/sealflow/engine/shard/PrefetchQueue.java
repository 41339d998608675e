package io.sealflow.engine.shard;

import io.sealflow.operators.state.StateCache;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Holds the rows of one engine, in order, while another thread loads their state into the page
 * cache. Rows pass it without a copy unless lookups have recently needed the device.
 *
 * <p>That changes no output, for the reason that {@link CallbackQueue} gives.
 */
final class PrefetchQueue {
  /** Beyond this, the oldest rows are applied although that may wait for the device. */
  private static final int MAX_ROW_COUNT = 4 * SlicedTask.LANE_ROWS_PER_CALL;

  private record Entry(int rowCount, Runnable application) {}

  private final StateCache cache;
  private final Queue<Entry> entries = new ArrayDeque<>();
  private int rowCount;
  private boolean isEnabled;

  PrefetchQueue(StateCache cache) {
    this.cache = cache;
  }

  /** A restore or a settlement applies its rows at once, because its caller cannot wait. */
  void setEnabled(boolean isNowEnabled) {
    isEnabled = isNowEnabled;
  }

  /**
   * Returns whether some rows must go to {@link #addRows} instead of being applied now.
   *
   * @param requestKeys requests their stored partitions, and returns whether there are any
   */
  boolean mustQueue(BooleanSupplier requestKeys) {
    return (isEnabled && cache.isCold() && requestKeys.getAsBoolean()) || !entries.isEmpty();
  }

  /** {@code application} must own the arrays of its {@code addedRowCount} rows. */
  void addRows(int addedRowCount, Runnable application) {
    entries.add(new Entry(addedRowCount, application));
    rowCount += addedRowCount;
    while (rowCount > MAX_ROW_COUNT) {
      applyFirstEntry();
    }
  }

  /** Applies some rows if their state has been loaded; returns true if none remains. */
  boolean applySlice() {
    if (entries.isEmpty()) {
      return true;
    }
    cache.startPrefetch();
    if (cache.isPrefetching()) {
      return false;
    }
    int remainingCount = rowCount - SlicedTask.LANE_ROWS_PER_CALL;
    while (!entries.isEmpty() && rowCount > remainingCount) {
      applyFirstEntry();
    }
    return entries.isEmpty();
  }

  void applyAllRows() {
    while (!entries.isEmpty()) {
      applyFirstEntry();
    }
  }

  private void applyFirstEntry() {
    cache.startPrefetch();
    Entry first = entries.remove();
    rowCount -= first.rowCount;
    first.application.run();
    cache.evictExcess();
  }
}
