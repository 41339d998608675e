package io.sealflow.operators.state;

import io.sealflow.protocol.batch.Batch;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Visits the partitions of a table in rounds, each time a share of them, to free what has expired.
 */
public final class TableSweep {
  /** A round is followed by a purge once one part in this many of the table's files is deleted. */
  private static final int PURGED_PART_DIVISOR = 4;

  /** The rounded shares of a round can add up to less than 1. */
  private static final double MIN_ROUND_END = 1 - 1e-9;

  private final PartitionTable table;

  /** The fraction of the slots that the current round has visited. */
  private double position;

  public TableSweep(PartitionTable table) {
    this.table = table;
  }

  /** Returns whether some of the table is on disk. */
  public boolean hasFiles() {
    return table.hasFiles();
  }

  /** Makes all that has been freed leave the disk soon, by a merge of all the table's files. */
  public void purgeFiles() {
    if (table.hasFiles()) {
      table.getStoredPartitions().deletedBytes = 0;
      table.getStoredPartitions().entries.requestPurge();
    }
  }

  /** Continues the current round at {@code fraction} of the slots, which is less than 1. */
  public void seekTo(double fraction) {
    position = fraction;
  }

  /**
   * Returns the work of visiting the next {@code share} of the slots, or all if that is 1 or more.
   * It does a few milliseconds of that in each call, and returns true when it is complete.
   */
  public BooleanSupplier advance(double share, Consumer<Slots> visitor) {
    return advance(share, _ -> true, (slots, _) -> visitor.accept(slots));
  }

  /**
   * As {@link #advance(double, Consumer)}, in the windows whose values pass {@code windowFilter}.
   */
  public BooleanSupplier advance(
      double share, Predicate<Batch> windowFilter, BiConsumer<Slots, Supplier<Batch>> visitor) {
    double sliceShare = PartitionTable.SLOTS_PER_SLICE / (table.getPartitionCount() + 1.0);
    position = share >= 1 ? 0 : position;
    return new BooleanSupplier() {
      // A complete round ends by its position, because rounded shares can add up to less than 1.
      private double remaining = share >= 1 ? Double.POSITIVE_INFINITY : share;

      @Override
      public boolean getAsBoolean() {
        double from = position;
        double to = Math.min(1, from + Math.min(remaining, sliceShare));
        table.visitPartitions(from, to, windowFilter, visitor);
        // An eviction would let a complete round miss partitions.
        table.setPinned(share >= 1 && to < 1);
        position = to % 1;
        if (to >= MIN_ROUND_END && hasManyDeletedBytes()) {
          purgeFiles();
        }
        remaining -= to == 1 ? 1 - from : sliceShare;
        return remaining <= 0 || (to == 1 && share >= 1);
      }
    };
  }

  private boolean hasManyDeletedBytes() {
    return table.hasFiles()
        && table.getStoredPartitions().deletedBytes
            > table.getStoredPartitions().entries.getDiskBytes() / PURGED_PART_DIVISOR;
  }
}
