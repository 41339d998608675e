package io.sealflow.engine.shard;

import io.sealflow.engine.batch.Batches;
import io.sealflow.operators.StatefulOperator;
import io.sealflow.operators.custom.CustomOperator;
import io.sealflow.operators.custom.SliceTimer;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.ScratchStore;
import io.sealflow.operators.state.StateCache;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchSizes;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.StageEngine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;

/**
 * Bounds the time of the callbacks in one call of an engine, the bytes that it decodes to undo
 * failed ones, and in mode ARRIVAL the bytes that it emits. Beyond that, the rows of custom
 * components wait here, in order, for a later call. So do the rows of any component whose state can
 * neither grow nor be evicted.
 *
 * <p>That changes no output: each component has its own logs, and {@link StageOutputs} rebatches.
 */
final class CallbackQueue {
  private static final long DECODED_BYTES_PER_CALL = 2 << 20;
  private static final long EMITTED_BYTES_PER_CALL = 2 << 20;

  /** Earlier rows do not predict the output of a row, so it is checked after this many. */
  private static final int OUTPUT_CHECK_ROW_COUNT = 32;

  /**
   * Applies rows.
   *
   * @param maxRowCount returns the most rows of the next part
   * @param hasCallbacks whether the limits of decoded and emitted bytes apply
   */
  record Target(Consumer<Rows> consumer, IntSupplier maxRowCount, boolean hasCallbacks) {}

  private static final class Entry {
    final Target target;
    final Rows rows;
    int position;

    Entry(Target target, Rows rows) {
      this.target = target;
      this.rows = rows;
    }
  }

  /**
   * The rows of a part that the end of a slice has left, and the argument of {@link
   * #invokeCallbacks}.
   */
  private record Remainder(Rows rows, ToIntFunction<Rows> callbacks) {}

  private final StateCache cache;
  private final ScratchStore store;
  private final PrefetchQueue prefetchQueue;
  private final Queue<Entry> entries = new ArrayDeque<>();

  /** These precede {@link #entries}. */
  private final Deque<Remainder> remainders = new ArrayDeque<>();

  private final List<SliceTimer> sliceTimers = new ArrayList<>();
  private boolean isEnabled;
  private int maxPartRowCount = Integer.MAX_VALUE;
  private long sliceEmittedBytes;
  private long decodedBytesLimit = DECODED_BYTES_PER_CALL;

  /** Parts start small, because the size of an object is unknown before its second callback. */
  private long appliedRowCount;

  /** The rows of {@link #getPrefetchQueue} come before this queue, and count as queued too. */
  CallbackQueue(ScratchStore store, StateCache cache) {
    this.cache = cache;
    prefetchQueue = new PrefetchQueue(cache);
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

  /** Limits the time of the callbacks of {@code operator} in each slice, if it has any. */
  void addOperator(StatefulOperator operator) {
    if (operator instanceof CustomOperator custom) {
      sliceTimers.add(custom.getSliceTimer());
    }
  }

  /** Begins a slice, and lets rows wait from now on. Those of a restore are applied at once. */
  void enableQueueing() {
    sliceTimers.forEach(SliceTimer::beginSlice);
    prefetchQueue.setEnabled(true);
    isEnabled = true;
  }

  /** Passes {@code rows} to {@code target} in parts, now or later. Retains no array of them. */
  void submitRows(Rows rows, Target target) {
    if (!isEnabled) {
      target.consumer.accept(rows);
      return;
    }
    int position = entries.isEmpty() ? applyParts(rows, 0, target) : 0;
    if (position < rows.getRowCount()) {
      entries.add(new Entry(target, copyRows(rows, position)));
    }
  }

  /**
   * Passes {@code rows}, which a {@link Target} is applying, to {@code callbacks}. That returns how
   * many it has applied, and gets the others in later slices, before any other queued row.
   */
  void invokeCallbacks(Rows rows, ToIntFunction<Rows> callbacks) {
    int position = remainders.isEmpty() ? callbacks.applyAsInt(rows) : 0;
    if (position < rows.getRowCount()) {
      remainders.add(new Remainder(copyRows(rows, position), callbacks));
    }
  }

  /** Returns true if no remainder is left. */
  private boolean applyRemainders() {
    for (Remainder first; (first = remainders.poll()) != null; ) {
      int position = first.callbacks.applyAsInt(first.rows);
      if (position < first.rows.getRowCount()) {
        remainders.addFirst(new Remainder(copyRows(first.rows, position), first.callbacks));
        return false;
      }
    }
    return true;
  }

  /** Applies a slice of the queued rows; returns true if none remains. */
  boolean applySlice() {
    sliceEmittedBytes = 0;
    cache.beginSlice();
    if (isEnabled) {
      sliceTimers.forEach(SliceTimer::beginSlice);
    }
    if (!applyRemainders() || !prefetchQueue.applySlice()) {
      return false;
    }
    if (entries.isEmpty()) {
      return remainders.isEmpty();
    }
    cache.evictExcess();
    cache.beginSlice();
    decodedBytesLimit = store.getDecodedBytes() + DECODED_BYTES_PER_CALL;
    for (Entry entry; (entry = entries.peek()) != null; entries.remove()) {
      entry.position = applyParts(entry.rows, entry.position, entry.target);
      if (entry.position < entry.rows.getRowCount()) {
        return false;
      }
    }
    return remainders.isEmpty();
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
  private int applyParts(Rows rows, int start, Target target) {
    int position = start;
    while (position < rows.getRowCount() && remainders.isEmpty() && !cache.isGrowthBlocked()) {
      int rowCount = Math.min(target.maxRowCount.getAsInt(), rows.getRowCount() - position);
      if (target.hasCallbacks) {
        if (store.getDecodedBytes() >= decodedBytesLimit
            || sliceEmittedBytes >= EMITTED_BYTES_PER_CALL) {
          break;
        }
        long maxRowCount =
            Math.min(appliedRowCount, DECODED_BYTES_PER_CALL / (store.getMaxSnapshotBytes() + 1));
        rowCount = Math.clamp(maxRowCount, 1, Math.min(maxPartRowCount, rowCount));
        appliedRowCount += rowCount;
      }
      target.consumer.accept(
          rowCount == rows.getRowCount() ? rows : rows.slice(position, position + rowCount));
      position += rowCount;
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
