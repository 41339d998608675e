package io.sealflow.operators.state;

import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.memory.HeapSpace;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/** Chooses the partitions of one table that move to disk. */
final class TableEvictor {
  /**
   * An eviction that returns pages copies the partitions that stay in its lane, so it takes at
   * least this share.
   */
  private static final int MIN_EVICTED_SHARE_DIVISOR = 3;

  /**
   * A dirty partition moves to a run after this many checkpoints without an access. That costs
   * several times as much as one more copy in a checkpoint.
   */
  private static final int COLD_CHECKPOINT_COUNT = 4;

  /** The slots that one slice searches for cold partitions. */
  private static final int AGED_SLOTS_PER_SLICE = 1 << 15;

  private final StoredPartitions stored;
  private final PartitionTable table;
  private final CacheFlags flags;

  TableEvictor(StoredPartitions stored) {
    this.stored = stored;
    table = stored.table;
    flags = table.getStore().flags;
  }

  /** Frees {@code byteCount} bytes if it can, from the least recently used windows first. */
  void evictBytes(long byteCount) {
    SlotStore store = table.getStore();
    long targetBytes = store.estimateBytes() - byteCount;
    long startVisitCount = flags.visitCount;
    for (WindowTable window : table.findEvictableWindows()) {
      if (store.estimateBytes() <= targetBytes) {
        break;
      }
      long windowBytes = window.estimateBytes();
      stored.partitionBytes = Math.max(1, windowBytes / window.getLiveCount());
      boolean isIdle = table.isIdle(window);
      store.maxArrayBytes = 0;
      while (window.getLiveCount() > 0 && store.estimateBytes() > targetBytes) {
        if (!isIdle && window.canEvictInPlace()) {
          evictIdleSlots(window);
        } else {
          window.evictFromNextLane(slots -> evictSlots(window, slots, isIdle));
        }
      }
      table.addRetainedBytes(window, window.estimateBytes() - windowBytes);
    }
    stored.clockRoundCount +=
        (double) (flags.visitCount - startVisitCount) / store.getSlotNumberLimit();
    stored.flushWrites();
  }

  /** The usual eviction of a full cache, which has to make room but not to shrink. */
  private void evictIdleSlots(WindowTable window) {
    int[] slots = window.advanceClock();
    if (slots.length > 0) {
      stored.writeSlots(window, slots);
      window.evictInPlace(slots);
    }
  }

  /** Moves the clock over all {@code slots}, and on until enough are idle. Returns the others. */
  private int[] evictSlots(WindowTable window, int[] slots, boolean evictsAll) {
    int minCount = evictsAll ? slots.length : Math.ceilDiv(slots.length, MIN_EVICTED_SHARE_DIVISOR);
    BitSet isEvicted = new BitSet();
    for (int count = 0, step = 0; step < slots.length || count < minCount; step++) {
      int index = step % slots.length;
      if (!isEvicted.get(index) && (evictsAll || flags.countIdleRound(slots[index]))) {
        isEvicted.set(index);
        count++;
      }
    }
    stored.writeSlots(window, isEvicted.stream().map(index -> slots[index]).toArray());
    isEvicted.flip(0, slots.length);
    return isEvicted.stream().map(index -> slots[index]).toArray();
  }

  /**
   * Counts a checkpoint, and makes the cold partitions clean, so that later checkpoints omit them.
   * The table may change between the slices; a slot that they miss stays dirty.
   */
  SlicedIo writeColdPartitions() {
    return writePartitions(slot -> flags.incrementAge(slot) >= COLD_CHECKPOINT_COUNT)::getAsBoolean;
  }

  /** Returns the slices that make the dirty slots clean for which {@code isDue} holds. */
  BooleanSupplier writePartitions(IntPredicate isDue) {
    Queue<WindowTable> windows = new ArrayDeque<>(table.getWindows());
    return new BooleanSupplier() {
      private int position;

      @Override
      public boolean getAsBoolean() {
        for (int count = 0; count < AGED_SLOTS_PER_SLICE && !windows.isEmpty(); ) {
          WindowTable window = windows.element();
          int end = Math.min(window.getCapacity(), position + AGED_SLOTS_PER_SLICE);
          if (position < end) {
            writeDueSlots(window, window.getDirtySlots(position, end), isDue);
            count += end - position;
            position = end;
          } else {
            windows.remove();
            position = 0;
          }
        }
        stored.flushWrites();
        return windows.isEmpty();
      }
    };
  }

  /** A write that frees no memory must not stop the shard, so a huge partition stays dirty. */
  private boolean hasHeapToWrite(int slot) {
    SlotStore store = table.getStore();
    return HeapSpace.hasFreeBytes(
        2 * EncodingBuffer.COPY_COUNT * store.objectSizes.estimateObjectBytes(store, slot));
  }

  private void writeDueSlots(WindowTable window, int[] slots, IntPredicate isDue) {
    int dueCount = 0;
    for (int slot : slots) {
      if (isDue.test(slot) && hasHeapToWrite(slot)) {
        slots[dueCount++] = slot;
      }
    }
    if (dueCount > 0
        && stored.cache.hasDiskSpace(window.estimateBytes() / window.getLiveCount() * dueCount)) {
      stored.writeSlots(window, Arrays.copyOf(slots, dueCount));
    }
  }
}
