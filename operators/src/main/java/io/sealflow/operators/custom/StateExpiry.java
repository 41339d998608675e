package io.sealflow.operators.custom;

import io.sealflow.operators.SharedTable;
import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.PartitionCloser;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.TableSweep;
import io.sealflow.protocol.batch.Batch;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Frees the state of a custom component that has exceeded its time to live. */
final class StateExpiry {
  private final PartitionTable table;
  private final SharedTable sharing;
  private final TimeState time;
  private final StateView state;
  private final Invocation invocation;
  private final boolean hasPages;
  private final TableSweep sweep;

  /** The rest of the sweep that {@link #continueSweep} has begun. */
  private @Nullable BooleanSupplier pendingSweep;

  StateExpiry(
      PartitionTable table,
      SharedTable sharing,
      TimeState time,
      StateView state,
      Invocation invocation,
      boolean hasPages) {
    this.table = table;
    this.sharing = sharing;
    this.time = time;
    this.state = state;
    this.invocation = invocation;
    this.hasPages = hasPages;
    sweep = new TableSweep(table);
  }

  /** Does a slice of the sweep that is due at {@code timeMillis}; returns true at its end. */
  boolean continueSweep(long timeMillis) {
    if (pendingSweep == null) {
      pendingSweep = beginSweep(timeMillis);
    }
    boolean isComplete = pendingSweep.getAsBoolean();
    pendingSweep = isComplete ? null : pendingSweep;
    return isComplete;
  }

  private BooleanSupplier beginSweep(long timeMillis) {
    double share = time.advanceSweep(timeMillis);
    if (share == 0) {
      return () -> true;
    }
    if (timeMillis < Long.MAX_VALUE || !sharing.isAllStateExpiring()) {
      return sweepPartitions(share, timeMillis);
    }
    // Freeing the whole table costs nothing for each key.
    return sharing.recordEndOfStream()
        ? new PartitionCloser(table, 0, null, PartitionSelector.ALL, false)::continueClose
        : () -> true;
  }

  BooleanSupplier sweepPartitions(double share, long timeMillis) {
    return sweep.advance(
        share, _ -> true, (slots, keys) -> removeExpiredPartitions(slots, keys, timeMillis));
  }

  private void removeExpiredPartitions(Slots slots, Supplier<Batch> keys, long timeMillis) {
    if (hasPages) {
      invocation.key.bindRows(ComponentBinding.KEY_INPUT, Rows.of(keys.get()));
    }
    state.bindSlots(slots);
    for (int row = 0; row < slots.getCount(); row++) {
      state.bindRow(row, true);
      invocation.row = row;
      if (clearIfExpired(timeMillis) && !sharing.isSlotUsed(slots, row)) {
        slots.removePartition(row);
      }
    }
  }

  boolean clearIfExpired(long timeMillis) {
    boolean isExpired = time.isExpired(state, timeMillis);
    if (isExpired) {
      state.clear();
      state.commitChanges();
    }
    return isExpired;
  }
}
