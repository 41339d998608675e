package io.sealflow.worker.input;

import io.sealflow.logclient.feed.ChunkBuffer;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.worker.shard.InputBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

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
  private final InputBuffer buffer;
  private final Deque<ChunkBuffer.Entry<Batch>> batches = new ArrayDeque<>();
  private int sliceRowCount = FIRST_SLICE_ROW_COUNT;

  /** The arrays of {@code rows} must not be reused. {@link #applySlices} must follow. */
  SlicedRows(int feed, Batch rows, InputBuffer buffer) {
    this.feed = feed;
    this.buffer = buffer;
    batches.add(() -> rows);
  }

  /** Adds the next rows of the same feed. Their arrays must not be reused. */
  void appendRows(Batch rows) {
    batches.add(bufferRows(rows));
  }

  /** Applies some rows and flushes; returns true when none remains. */
  boolean applySlices(StageEngine engine, LongSupplier emittedRowCount) {
    long endCount = emittedRowCount.getAsLong() + TARGET_OUTPUT_ROW_COUNT;
    Batch rows = null;
    int position = 0;
    while ((rows != null || !batches.isEmpty()) && emittedRowCount.getAsLong() < endCount) {
      if (!engine.applyQueuedRows()) {
        returnRows(rows, position);
        return false;
      }
      rows = rows == null ? batches.remove().take() : rows;
      long startCount = emittedRowCount.getAsLong();
      int end = Math.min(rows.rowCount(), position + sliceRowCount);
      engine.acceptRows(feed, rows.slice(position, end));
      position = end;
      if (position == rows.rowCount()) {
        rows = null;
        position = 0;
      }
      long outputCount = Math.max(1, emittedRowCount.getAsLong() - startCount);
      sliceRowCount =
          Math.clamp(
              sliceRowCount * TARGET_OUTPUT_ROW_COUNT / outputCount,
              1,
              Math.min(MAX_SLICE_ROW_COUNT, 4 * sliceRowCount));
    }
    returnRows(rows, position);
    return engine.continueFlush() && batches.isEmpty();
  }

  void discardRows() {
    batches.forEach(ChunkBuffer.Entry::discard);
    batches.clear();
  }

  /** Buffers the rows from {@code position} on, because other shards run before the next slice. */
  private void returnRows(@Nullable Batch rows, int position) {
    if (rows != null) {
      batches.addFirst(bufferRows(rows.slice(position, rows.rowCount())));
    }
  }

  private ChunkBuffer.Entry<Batch> bufferRows(Batch rows) {
    return buffer.addRows(rows, ChunkEntry.estimateBytes(rows));
  }
}
