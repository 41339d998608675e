package io.sealflow.engine.shard;

import io.sealflow.engine.batch.Batches;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.ScratchStore;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchSizes;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.StageEngine;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Bounds the bytes that one call of an engine decodes to undo failed callbacks, and in mode ARRIVAL
 * the bytes that it emits. Beyond that, the rows of custom components wait here, in order, for a
 * later call.
 *
 * <p>That changes no output: each component has its own logs, and {@link StageOutputs} rebatches.
 */
final class CallbackQueue {
  private static final long DECODED_BYTES_PER_CALL = 2 << 20;
  private static final long EMITTED_BYTES_PER_CALL = 2 << 20;

  /** Earlier rows do not predict the output of a row, so it is checked after this many. */
  private static final int OUTPUT_CHECK_ROW_COUNT = 32;

  private static final class Entry {
    final Consumer<Rows> consumer;
    final Rows rows;
    int position;

    Entry(Consumer<Rows> consumer, Rows rows) {
      this.consumer = consumer;
      this.rows = rows;
    }
  }

  private final ScratchStore store;
  private final PrefetchQueue prefetchQueue;
  private final Queue<Entry> entries = new ArrayDeque<>();
  private boolean isEnabled;
  private int maxPartRowCount = Integer.MAX_VALUE;
  private long sliceEmittedBytes;
  private long decodedBytesLimit = DECODED_BYTES_PER_CALL;

  /** Parts start small, because the size of an object is unknown before its second callback. */
  private long appliedRowCount;

  /** The rows of {@code prefetchQueue} come before this queue, and count as queued too. */
  CallbackQueue(ScratchStore store, PrefetchQueue prefetchQueue) {
    this.prefetchQueue = prefetchQueue;
    this.store = store;
  }

  /** Returns {@code emitter} such that its output counts toward the limit of a call. */
  StageEngine.Emitter limitOutput(StageEngine.Emitter emitter) {
    maxPartRowCount = OUTPUT_CHECK_ROW_COUNT;
    return (output, batch) -> {
      sliceEmittedBytes += BatchSizes.getBytes(batch, 0, batch.rowCount());
      emitter.emit(output, batch);
    };
  }

  /** Lets rows wait from now on. Those of a restore are applied at once. */
  void enableQueueing() {
    prefetchQueue.setEnabled(true);
    isEnabled = true;
  }

  /** Passes {@code rows} to {@code consumer} in parts, now or later. Retains no array of them. */
  void submitRows(Rows rows, Consumer<Rows> consumer) {
    if (!isEnabled) {
      consumer.accept(rows);
      return;
    }
    int position = entries.isEmpty() ? applyParts(rows, 0, consumer) : 0;
    if (position < rows.getRowCount()) {
      entries.add(new Entry(consumer, copyRows(rows, position)));
    }
  }

  /** Applies a slice of the queued rows; returns true if none remains. */
  boolean applySlice() {
    sliceEmittedBytes = 0;
    if (!prefetchQueue.applySlice()) {
      return false;
    }
    if (entries.isEmpty()) {
      return true;
    }
    decodedBytesLimit = store.getDecodedBytes() + DECODED_BYTES_PER_CALL;
    for (Entry entry; (entry = entries.peek()) != null; entries.remove()) {
      entry.position = applyParts(entry.rows, entry.position, entry.consumer);
      if (entry.position < entry.rows.getRowCount()) {
        return false;
      }
    }
    return true;
  }

  PrefetchQueue getPrefetchQueue() {
    return prefetchQueue;
  }

  void applyAllRows() {
    prefetchQueue.applyAllRows();
    for (boolean isComplete = false; !isComplete; ) {
      isComplete = applySlice();
    }
  }

  /** Returns {@code work} such that it neither proceeds nor ends while rows are queued. */
  SlicedTask wrapTask(SlicedTask work) {
    SlicedTask gated = () -> applySlice() && work.proceed();
    return gated.andThen(this::applySlice);
  }

  /** Returns the index of the first row that has to wait. */
  private int applyParts(Rows rows, int start, Consumer<Rows> consumer) {
    int position = start;
    while (position < rows.getRowCount()
        && store.getDecodedBytes() < decodedBytesLimit
        && sliceEmittedBytes < EMITTED_BYTES_PER_CALL) {
      long maxRowCount =
          Math.min(appliedRowCount, DECODED_BYTES_PER_CALL / (store.getMaxSnapshotBytes() + 1));
      int rowCount =
          Math.clamp(maxRowCount, 1, Math.min(maxPartRowCount, rows.getRowCount() - position));
      consumer.accept(rows.slice(position, position + rowCount));
      position += rowCount;
      appliedRowCount += rowCount;
    }
    return position;
  }

  /** Returns the rows from {@code start} on, in arrays of their own. */
  static Rows copyRows(Rows rows, int start) {
    int[] indexes = Batches.getRange(start, rows.getRowCount());
    Rows copy = Rows.of(Batch.of(indexes.length));
    for (int index = 0; index < rows.getColumnCount(); index++) {
      Column column =
          rows.hasColumn(index) ? rows.getColumn(index).gather(indexes, 0, indexes.length) : null;
      copy = copy.appendColumn(column == null ? null : () -> column);
    }
    return copy;
  }
}
