package io.sealflow.operators.state;

import java.io.IOException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes the dirty partitions that a table has at one moment, while the table continues to change.
 * The others are in its {@link #getFiles files}. A scan writes them block by block. A partition
 * that is about to be accessed before the scan has reached it is written first. So each one is
 * written exactly once, and none is copied in memory (journal/sliced-checkpoints.md).
 */
public final class TableSnapshot implements AutoCloseable {

  /** Bounds the search for the dirty slots of one block to a fraction of a millisecond. */
  private static final int MAX_SCANNED_SLOT_COUNT = 1 << 17;

  /** Receives the encoded blocks. It must not access the table. */
  public interface BlockSink {
    void writeBlock(byte[] block) throws IOException;
  }

  /** The pages that a window had at the start, and the index of the first one not yet written. */
  private static final class WindowScan {
    final int[] pages;
    int nextIndex;

    WindowScan(int[] pages) {
      this.pages = pages;
    }
  }

  private final SlotStore store;
  private final BlockEncoder encoder;
  private final BlockSink sink;
  private final int blockSlotCount;
  private final Map<WindowTable, WindowScan> scans = new LinkedHashMap<>();

  private final @Nullable TableFiles files;

  /** One bit for each slot number of the start; it is clear once the slot needs no writing. */
  private final long[] pendingBits;

  private int[] pendingSlots = {};

  /** The first failure of a write that an access to the table has caused. */
  private @Nullable Exception failure;

  /** Starts a snapshot of {@code sharers}, whose one table must have no other snapshot open. */
  public TableSnapshot(List<NamedTable> sharers, int featureLevel, BlockSink sink) {
    PartitionTable table = sharers.getFirst().table();
    this.sink = sink;
    store = table.getStore();
    files = store.stored == null ? null : store.stored.describeFiles();
    encoder = new BlockEncoder(sharers, files != null, featureLevel);
    blockSlotCount = encoder.getMaxSlotCount();
    pendingBits = new long[Math.ceilDiv(store.getSlotNumberLimit(), Long.SIZE)];
    Arrays.fill(pendingBits, -1);
    excludeSlot(SlotStore.NO_SLOT);
    for (WindowTable window : table.getWindows()) {
      scans.put(window, new WindowScan(window.getPagesByLane()));
    }
    store.snapshot = this;
    store.flags.matchesSnapshot = true;
  }

  /** Returns null if the blocks have all partitions. */
  public @Nullable TableFiles getFiles() {
    return files;
  }

  /** Writes one block, or some small ones; returns true when all partitions have been written. */
  public boolean writeNextBlock() throws IOException {
    throwFailure(failure);

    Iterator<Map.Entry<WindowTable, WindowScan>> remaining = scans.entrySet().iterator();
    if (remaining.hasNext()) {
      Map.Entry<WindowTable, WindowScan> first = remaining.next();
      if (continueScan(first.getKey(), first.getValue())) {
        remaining.remove();
      }
    }
    if (scans.isEmpty()) {
      close();
    }
    return scans.isEmpty();
  }

  static void throwFailure(@Nullable Exception failure) throws IOException {
    if (failure instanceof IOException exception) {
      throw exception;
    } else if (failure instanceof RuntimeException exception) {
      throw exception;
    }
  }

  /** Stops observing the table. */
  @Override
  public void close() {

    if (this.equals(store.snapshot)) {
      store.snapshot = null;
    }
  }

  /** Declares that {@code slot} is taken by a partition that is newer than the snapshot. */
  void excludeSlot(int slot) {
    if (slot >>> 6 < pendingBits.length) {
      pendingBits[slot >>> 6] &= ~(1L << slot);
    }
  }

  /** Writes the pending ones among the first {@code count} of {@code slots}, which may repeat. */
  void preserveSlots(int[] slots, int count) {
    if (pendingSlots.length <= count) {
      pendingSlots = new int[count + 1];
    }
    int[] pending = pendingSlots;
    // Most slots are written already, and need neither a store nor the cache miss of their flags.
    int candidateCount = 0;
    for (int index = 0; index < count; index++) {
      int slot = slots[index];
      pending[candidateCount] = slot;
      candidateCount +=
          slot >>> 6 < pendingBits.length ? (int) (pendingBits[slot >>> 6] >>> slot) & 1 : 0;
    }
    int pendingCount = 0;
    for (int index = 0; index < candidateCount; index++) {
      int slot = pending[index];
      pending[pendingCount] = slot;
      pendingCount += getPendingBit(slot);
      excludeSlot(slot);
    }
    try {
      while (pendingCount > 0) {
        pendingCount = writeFirstWindow(pending, pendingCount);
      }
    } catch (IOException | RuntimeException exception) {
      abort(exception);
    }
  }

  /** Writes all pending slots of {@code window}, whose pages are about to be freed. */
  void preserveWindow(WindowTable window) {
    boolean isComplete = false;
    while (!isComplete) {
      isComplete = preserveNextBlock(window);
    }
  }

  /** Does one block of {@link #preserveWindow}; returns true if no slot of it is left to write. */
  boolean preserveNextBlock(WindowTable window) {
    WindowScan scan = scans.get(window);
    try {
      if (scan != null && !continueScan(window, scan)) {
        return false;
      }
    } catch (IOException | RuntimeException exception) {
      abort(exception);
    }
    scans.remove(window);
    return true;
  }

  /** The operator must not see the failure, or its output would differ from that of its peers. */
  private void abort(Exception cause) {
    failure = cause;
    close();
  }

  private int getPendingBit(int slot) {
    return slot >>> 6 < pendingBits.length && !store.flags.hasFlag(slot, CacheFlags.CLEAN)
        ? (int) (pendingBits[slot >>> 6] >>> slot) & 1
        : 0;
  }

  /**
   * Writes those of {@code count} slots that share the window of the first one. Moves the others to
   * the front, and returns their number.
   */
  private int writeFirstWindow(int[] slots, int count) throws IOException {
    WindowTable window = store.getOwner(slots[0]);
    int[] own = new int[count];
    int ownCount = 0;
    int otherCount = 0;
    for (int index = 0; index < count; index++) {
      if (store.getOwner(slots[index]).equals(window)) {
        own[ownCount++] = slots[index];
      } else {
        slots[otherCount++] = slots[index];
      }
    }
    encoder.writeBlocks(window, Arrays.copyOf(own, ownCount), sink);
    return otherCount;
  }

  /** Writes one block of the next pages; returns true if no slot of the window is pending. */
  private boolean continueScan(WindowTable window, WindowScan scan) throws IOException {
    int pageSlotCount = store.slotMask + 1;
    int maxPageCount =
        Math.min(MAX_SCANNED_SLOT_COUNT >> store.pageShift, scan.pages.length - scan.nextIndex);
    int[] slots =
        new int[(int) Math.min(blockSlotCount, (long) maxPageCount << store.pageShift) + 1];
    int pageCount = 0;
    int liveCount = 0;
    while (pageCount < maxPageCount && liveCount + pageSlotCount <= blockSlotCount) {
      liveCount =
          store.flags.findDirtySlots(
              store, scan.pages[scan.nextIndex + pageCount++], 0, pageSlotCount, slots, liveCount);
    }
    int count = 0;
    for (int index = 0; index < liveCount; index++) {
      slots[count] = slots[index];
      count += getPendingBit(slots[index]);
    }
    int writtenCount =
        count == 0 ? 0 : encoder.writeBlock(window, Arrays.copyOf(slots, count), sink);
    for (int index = 0; index < writtenCount; index++) {
      excludeSlot(slots[index]);
    }
    scan.nextIndex += writtenCount == count ? pageCount : 0;
    return scan.nextIndex == scan.pages.length;
  }
}
