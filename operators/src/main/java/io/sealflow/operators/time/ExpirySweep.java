package io.sealflow.operators.time;

import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.TableSweep;
import io.sealflow.protocol.batch.Batch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Visits tables to free their expired partitions, in memory and on disk. A round takes half the
 * timeout in event time, so a table holds at most one and a half timeouts of keys. The position in
 * a round follows from the time, so a restart does not begin it again.
 */
public final class ExpirySweep {
  /** Frees what has expired at {@code time} among some partitions. That must change no output. */
  public interface Visitor {
    void freePartitions(Slots slots, Supplier<Batch> keys, long time);
  }

  private record SweptTable(TableSweep sweep, Visitor visitor) {}

  private final List<SweptTable> tables = new ArrayList<>();
  private final EventTimes times;
  private final long roundMillis;
  private boolean hasDiskDeadline;
  private long sweptMillis = Long.MIN_VALUE;
  private @Nullable BooleanSupplier pendingWork;

  public ExpirySweep(EventTimes times, long timeoutMillis) {
    this.times = times;
    roundMillis = Math.ceilDiv(timeoutMillis, 2);
  }

  /**
   * Makes expired state leave the disk within half the timeout too. A table with files then has two
   * rounds in that time, and all its runs are merged after each.
   */
  public void enableDiskDeadline() {
    hasDiskDeadline = true;
  }

  public void addTable(PartitionTable table, Visitor visitor) {
    tables.add(new SweptTable(new TableSweep(table), visitor));
  }

  /** See {@link io.sealflow.operators.StatefulOperator#advanceTime}. */
  public boolean advanceTime(long timeMillis) {
    if (pendingWork == null) {
      if (timeMillis <= sweptMillis) {
        return true;
      }
      boolean isFirst = sweptMillis == Long.MIN_VALUE && timeMillis < Long.MAX_VALUE;
      double elapsedMillis =
          timeMillis == Long.MAX_VALUE
              ? Double.POSITIVE_INFINITY
              : (double) timeMillis - (double) sweptMillis;
      pendingWork = isFirst ? () -> true : sweepTables(sweptMillis, elapsedMillis, timeMillis);
      sweptMillis = timeMillis;
    }
    boolean isComplete = pendingWork.getAsBoolean();
    pendingWork = isComplete ? null : pendingWork;
    return isComplete;
  }

  /**
   * Returns the work of a whole round; see {@link
   * io.sealflow.operators.StatefulOperator#settleState}.
   */
  public BooleanSupplier settleState(long timeMillis) {
    return sweepTables(timeMillis, Double.POSITIVE_INFINITY, timeMillis);
  }

  private BooleanSupplier sweepTables(long startMillis, double elapsedMillis, long timeMillis) {
    long time = times.convertMillis(timeMillis);
    Deque<BooleanSupplier> work = new ArrayDeque<>();
    for (SweptTable table : tables) {
      long periodMillis =
          hasDiskDeadline && table.sweep.hasFiles() ? Math.ceilDiv(roundMillis, 2) : roundMillis;
      double share = Math.min(1, elapsedMillis / (double) periodMillis);
      table.sweep.seekTo((Math.floorMod(startMillis, periodMillis) / (double) periodMillis) % 1);
      work.add(
          table.sweep.advance(
              share, _ -> true, (slots, keys) -> table.visitor.freePartitions(slots, keys, time)));
      if (hasDiskDeadline
          && Math.floorDiv(startMillis, periodMillis) < Math.floorDiv(timeMillis, periodMillis)) {
        work.add(
            () -> {
              table.sweep.purgeFiles();
              return true;
            });
      }
    }
    return () -> {
      if (!work.isEmpty() && work.element().getAsBoolean()) {
        work.remove();
      }
      return work.isEmpty();
    };
  }
}
