package io.sealflow.operators.state;

import io.sealflow.protocol.batch.Batch;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Visits the partitions of one window, first those in memory. Each call does a slice that is
 * bounded in partitions and in what the visitor adds to the heap, and returns true after the last.
 */
final class WindowVisit implements BooleanSupplier {
  private static final int CHUNKS_PER_SLICE =
      PartitionTable.SLOTS_PER_SLICE / Slots.CHUNK_ROW_COUNT;

  private final PartitionTable table;
  private final WindowTable window;
  private final BiConsumer<Slots, Supplier<Batch>> visitor;
  private boolean isPinned;
  private int position;
  private @Nullable StoredScan scan;

  WindowVisit(
      PartitionTable table, WindowTable window, BiConsumer<Slots, Supplier<Batch>> visitor) {
    this.table = table;
    this.window = window;
    this.visitor = visitor;
  }

  @Override
  public boolean getAsBoolean() {
    if (!isPinned) {
      isPinned = true;
      window.pinCount++;
    }
    table.accessWindow(
        window, Math.min(window.getPartitionCount(), PartitionTable.SLOTS_PER_SLICE));
    for (int count = 1; !visitNextChunk(); count++) {
      if (count == CHUNKS_PER_SLICE || table.isSliceFull()) {
        return false;
      }
    }
    window.shrinkIfSparse();
    window.pinCount--;
    return true;
  }

  /** Returns true if no chunk remains. */
  private boolean visitNextChunk() {
    if (scan == null && position < window.getCapacity()) {
      int end = Math.min(window.getCapacity(), position + Slots.CHUNK_ROW_COUNT);
      table.visitSlots(window, window.getLiveSlots(position, end, 0), visitor);
      position = end;
      return false;
    }
    if (scan == null && window.uncachedCount > 0) {
      StoredPartitions stored = table.getStoredPartitions();
      scan = new StoredScan(stored, window, stored.scanWindow(window), visitor);
    }
    return scan == null || scan.visitNextChunk();
  }
}
