package io.sealflow.worker.input;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.StageEngine;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * The rows of a chunk that the engine has yet to get, in a stage where one row can cause any number
 * of output rows. The size of a slice follows the output of the previous one.
 */
final class SlicedRows {
  private static final int FIRST_SLICE_ROW_COUNT = 32;
  private static final int MAX_SLICE_ROW_COUNT = 1024;

  /** The output after which a call ends, so that the replica checks its credit. */
  private static final long TARGET_OUTPUT_ROW_COUNT = 1 << 15;

  private final int feed;
  private final Queue<Batch> batches = new ArrayDeque<>();
  private int position;
  private int sliceRowCount = FIRST_SLICE_ROW_COUNT;

  /** The arrays of {@code rows} must not be reused. */
  SlicedRows(int feed, Batch rows) {
    this.feed = feed;
    batches.add(rows);
  }

  /** Adds the next rows of the same feed. Their arrays must not be reused. */
  void appendRows(Batch rows) {
    batches.add(rows);
  }

  /** Applies some rows and flushes; returns true when none remains. */
  boolean applySlices(StageEngine engine, LongSupplier emittedRowCount) {
    long endCount = emittedRowCount.getAsLong() + TARGET_OUTPUT_ROW_COUNT;
    while (!batches.isEmpty() && emittedRowCount.getAsLong() < endCount) {
      if (!engine.applyQueuedRows()) {
        return false;
      }
      Batch rows = batches.element();
      long startCount = emittedRowCount.getAsLong();
      int end = Math.min(rows.rowCount(), position + sliceRowCount);
      engine.acceptRows(feed, rows.slice(position, end));
      position = end;
      if (position == rows.rowCount()) {
        batches.remove();
        position = 0;
      }
      long outputCount = Math.max(1, emittedRowCount.getAsLong() - startCount);
      sliceRowCount =
          Math.clamp(
              sliceRowCount * TARGET_OUTPUT_ROW_COUNT / outputCount,
              1,
              Math.min(MAX_SLICE_ROW_COUNT, 4 * sliceRowCount));
    }
    return engine.continueFlush() && batches.isEmpty();
  }
}
