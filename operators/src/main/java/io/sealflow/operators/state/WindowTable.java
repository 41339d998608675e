package io.sealflow.operators.state;

import io.sealflow.protocol.batch.Batch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The partitions of one window, or of adjacent ones that {@link WindowIndex} has coalesced. A small
 * window has one {@link KeyIndex}. A large one has an index and pages for each lane, so that the
 * rows of one lane touch little memory, and an index grows in a short time.
 */
final class WindowTable {
  /** Beyond this many pages, the window is divided into lanes. */
  private static final int MAX_UNDIVIDED_PAGE_COUNT = Lanes.COUNT / 2;

  /** Bounds the heap that {@link #evictInPlace} declares free, as a share of the live slots. */
  static final int MAX_EVICTED_SLOT_DIVISOR = 6;

  /** One {@link #advanceClock} covers at most this share of the pages. */
  private static final int MAX_CLOCK_STEP_DIVISOR = 32;

  /** The window for which the table was created. */
  final Batch windowValues;

  /** The length is 1 or {@link Lanes#COUNT}. */
  KeyIndex[] indexes = {new KeyIndex()};

  /** Used only if a key is one word. */
  DenseKeyCache denseKeys = new DenseKeyCache();

  /** Whether every partition has the flag FINISHED. */
  boolean isFinished;

  /** Whether the window is closed, and no step will free it. */
  boolean isRetained;

  /** The partitions that have a version on disk. */
  long storedCount;

  /** Divides them by {@link StoredPartitions#getBucket}; empty if that is unknown. */
  int[] storedCountsByHash = {};

  /** The stored partitions that have no slot. */
  long uncachedCount;

  /** The table's count of accessed rows after the last access to this window. */
  long lastAccessCount;

  /** The sliced tasks that hold slot numbers or positions. They prevent eviction. */
  int pinCount;

  /** Consumes the loads that only fetch buckets into the cache, so that the compiler keeps them. */
  long prefetchSink;

  private final SlotStore store;
  private WindowRange range;
  private int[] pages = new int[1];
  private int pageCount;
  private int liveCount;
  private int nextEvictedLane;
  private int clockPageIndex;

  /** The sum of {@link KeyIndex#evictedCount}. */
  private int evictedCount;

  /** This window's part of {@link SlotStore#indexBytes}. */
  private long indexBytes;

  private @Nullable Map<SealKeyIndex.Owner, SealKeyIndex> sealKeyIndexes;

  WindowTable(Batch windowValues, SlotStore store) {
    this.windowValues = windowValues;
    this.store = store;
    range = WindowRange.of(windowValues);
  }

  WindowRange getRange() {
    return range;
  }

  void extendRange(Batch values) {
    WindowRange extended = range.includeValues(values);
    if (!extended.isSingleWindow()) {
      range = extended;
      // An index follows the seals of a single window.
      sealKeyIndexes = null;
    }
  }

  int getLiveCount() {
    return liveCount;
  }

  /** Includes the partitions that are only on disk. */
  long getPartitionCount() {
    return liveCount + uncachedCount;
  }

  /** Returns an estimate of the heap of the partitions that are in memory. */
  long estimateBytes() {
    return Arrays.stream(pages, 0, pageCount).mapToLong(store::estimatePageBytes).sum()
        - store.estimateEvictedBytes(evictedCount)
        + denseKeys.getByteCount();
  }

  /** Returns what {@link #estimateBytes} would add if all partitions were loaded. */
  long estimateSpilledBytes() {
    return store.stored == null ? 0 : uncachedCount * store.stored.partitionBytes;
  }

  /** Returns the number of positions in the window's pages. */
  int getCapacity() {
    return pageCount << store.pageShift;
  }

  void resizeDenseKeys() {
    store.denseKeyBytes -= denseKeys.getByteCount();
    denseKeys.resize(liveCount);
    store.denseKeyBytes += denseKeys.getByteCount();
  }

  KeyIndex getIndex(long hash) {
    return indexes[Lanes.getLane(hash) & (indexes.length - 1)];
  }

  /**
   * Returns the slot of the key at {@code row}; {@link SlotStore#NO_SLOT} if it is absent and not
   * to be inserted.
   */
  int findSlot(EncodedKeys keys, int row, boolean isInserting) {
    return findSlot(keys, row, keys.computeHash(row), isInserting);
  }

  int findSlot(EncodedKeys keys, int row, long hash, boolean isInserting) {
    int slot = getIndex(hash).findSlot(store, keys, row, hash);
    if (slot == SlotStore.NO_SLOT && isInserting) {
      slot = addSlot(hash);
      store.setKey(slot, keys, row);
      denseKeys.includeKey(keys.words()[0][row]);
      isFinished = false;
    }
    denseKeys.setSlot(keys.words()[0][row], slot);
    return slot;
  }

  /**
   * Returns a slot for the key at {@code row}, whose partition is on disk and therefore not new.
   */
  int insertStoredKey(EncodedKeys keys, int row) {
    boolean wasFinished = isFinished;
    int slot = findSlot(keys, row, true);
    isFinished = wasFinished;
    return slot;
  }

  /** Loads the first buckets of {@code hashes} in a loop whose cache misses overlap. */
  void prefetchBuckets(long[] hashes, int count) {
    long sum = 0;
    for (int row = 0; row < count; row++) {
      sum += getIndex(hashes[row]).loadHomeBucket(hashes[row]);
    }
    prefetchSink = sum;
  }

  /** Does nothing if the slot has been removed, and no key has been inserted since. */
  void removeSlot(int slot) {
    if (store.isLive(slot)) {
      if (store.stored != null && store.flags.hasFlag(slot, CacheFlags.STORED)) {
        store.stored.deletePartition(this, slot);
      }
      freeSlot(slot, store.computeHash(slot));
    }
  }

  private void freeSlot(int slot, long hash) {
    long[] page = store.getPage(slot);
    int offset = store.getOffset(slot);
    KeyIndex index = getIndex(hash);
    index.removeSlot(hash, slot);
    denseKeys.setSlot(page[offset], SlotStore.NO_SLOT);
    store.clearSlot(slot);
    page[offset] = index.freeSlot;
    index.freeSlot = slot;
    liveCount--;
  }

  /**
   * Returns whether {@link #evictInPlace} may free more slots. They count as free memory, although
   * only this window can use them.
   */
  boolean canEvictInPlace() {
    return !isSmall() && evictedCount < liveCount / MAX_EVICTED_SLOT_DIVISOR;
  }

  private boolean isSmall() {
    return indexes.length == 1 || liveCount <= MAX_UNDIVIDED_PAGE_COUNT << store.pageShift;
  }

  /** Moves the clock over some pages, and returns the slots that it has found idle. */
  int[] advanceClock() {
    int[] idleSlots = new int[Slots.CHUNK_ROW_COUNT + store.slotMask];
    int count = 0;
    for (int visitedCount = 0;
        count < Slots.CHUNK_ROW_COUNT && visitedCount <= pageCount / MAX_CLOCK_STEP_DIVISOR;
        visitedCount++) {
      clockPageIndex = clockPageIndex + 1 < pageCount ? clockPageIndex + 1 : 0;
      int firstSlot = pages[clockPageIndex] << store.pageShift;
      int endSlot = firstSlot + store.getPageSlotCount(pages[clockPageIndex]);
      for (int slot = firstSlot; slot < endSlot; slot++) {
        if (store.flags.countIdleRound(slot) && store.isLive(slot)) {
          idleSlots[count++] = slot;
        }
      }
    }
    return Arrays.copyOf(idleSlots, count);
  }

  /** Frees clean {@code slots} for the next partitions of their lanes. No other slot moves. */
  void evictInPlace(int[] slots) {
    store.evictsInPlace = true;
    long[] hashes = store.computeHashes(slots);
    prefetchBuckets(hashes, slots.length);
    for (int row = 0; row < slots.length; row++) {
      freeSlot(slots[row], hashes[row]);
      addEvictedSlots(getIndex(hashes[row]), 1);
    }
    Objects.requireNonNull(store.stored).table.countUncached(this, slots.length);
  }

  private void addEvictedSlots(KeyIndex index, int deltaCount) {
    index.evictedCount += deltaCount;
    evictedCount += deltaCount;
    store.evictedSlotCount += deltaCount;
  }

  /** Releases memory if most partitions have been removed. That renumbers the slots. */
  void shrinkIfSparse() {
    if (4L * liveCount >= (long) (pageCount - indexes.length) << store.pageShift) {
      return;
    }
    rebuildWindow(getLiveSlots(0));
    store.dropSparePages();
  }

  private void rebuildWindow(int[] keptSlots) {
    store.preserveWindow(this);
    int[] oldPages = Arrays.copyOf(pages, pageCount);
    resetIndexes();
    copySlots(keptSlots);
    Arrays.stream(oldPages).forEach(store::freePage);
  }

  /**
   * Frees slots of one lane, or of the whole window if that is small, and renumbers the others.
   *
   * @param evictor returns those of the ascending slots that stay, and writes the others to disk
   */
  void evictFromNextLane(UnaryOperator<int[]> evictor) {
    int previousCount = liveCount;
    if (isSmall()) {
      rebuildWindow(evictor.apply(getLiveSlots(0)));
    } else {
      int[] slots = indexes[nextEvictedLane].getSlots();
      Arrays.sort(slots);
      rebuildLane(nextEvictedLane, slots, evictor.apply(slots));
      nextEvictedLane = (nextEvictedLane + 1) % Lanes.COUNT;
    }
    Objects.requireNonNull(store.stored)
        .table
        .countUncached(this, previousCount - (long) liveCount);
  }

  private void rebuildLane(int lane, int[] oldSlots, int[] keptSlots) {
    store.copyToSnapshot(oldSlots, oldSlots.length);
    BitSet oldPages = new BitSet();
    indexes[lane].pages.forEach(oldPages::set);
    BitSet sharedPages = new BitSet();
    addEvictedSlots(indexes[lane], -indexes[lane].evictedCount);
    indexes[lane] =
        KeyIndex.createFor(
            keptSlots.length == 0 ? 0 : Math.max(keptSlots.length, 3 * (oldSlots.length / 4)));
    updateIndexBytes();
    sealKeyIndexes = null;
    liveCount -= oldSlots.length;
    copySlots(keptSlots);
    for (int slot : oldSlots) {
      denseKeys.setSlot(store.getPage(slot)[store.getOffset(slot)], SlotStore.NO_SLOT);
      store.clearSlot(slot);
      sharedPages.set(slot >>> store.pageShift);
    }
    // A page from before the division into lanes has slots of other lanes too.
    sharedPages.andNot(oldPages);
    sharedPages.stream()
        .filter(page -> !store.isPageEmpty(page))
        .boxed()
        .toList()
        .forEach(sharedPages::clear);
    if (!sharedPages.isEmpty()) {
      Arrays.stream(indexes).forEach(index -> unlinkFreeSlots(index, sharedPages));
    }
    int keptPageCount = 0;
    for (int page : Arrays.copyOf(pages, pageCount)) {
      if (oldPages.get(page) || sharedPages.get(page)) {
        store.freePage(page);
      } else {
        pages[keptPageCount++] = page;
      }
    }
    pageCount = keptPageCount;
  }

  /** Removes the slots of {@code freedPages} from the free list of {@code index}. */
  private void unlinkFreeSlots(KeyIndex index, BitSet freedPages) {
    int slot = index.freeSlot;
    index.freeSlot = SlotStore.NO_SLOT;
    while (slot != SlotStore.NO_SLOT) {
      long[] page = store.getPage(slot);
      int nextSlot = (int) page[store.getOffset(slot)];
      if (freedPages.get(slot >>> store.pageShift)) {
        addEvictedSlots(index, -Math.min(1, index.evictedCount));
      } else {
        page[store.getOffset(slot)] = index.freeSlot;
        index.freeSlot = slot;
      }
      slot = nextSlot;
    }
  }

  /** Inserts copies of {@code oldSlots}, whose keys must be absent. */
  void copySlots(int[] oldSlots) {
    for (int oldSlot : oldSlots) {
      denseKeys.includeKey(store.getPage(oldSlot)[store.getOffset(oldSlot)]);
      store.copySlot(oldSlot, addSlot(store.computeHash(oldSlot)));
    }
  }

  private void resetIndexes() {
    store.evictedSlotCount -= evictedCount;
    evictedCount = 0;
    store.denseKeyBytes -= denseKeys.getByteCount();
    indexes = new KeyIndex[] {new KeyIndex()};
    store.indexBytes -= indexBytes;
    indexBytes = 0;
    denseKeys = new DenseKeyCache();
    sealKeyIndexes = null;
    pageCount = 0;
    liveCount = 0;
  }

  /** Returns all pages to the store, which removes the partitions that are in memory. */
  void freePages() {
    store.preserveWindow(this);
    for (int index = 0; index < pageCount; index++) {
      store.freePage(pages[index]);
    }
    resetIndexes();
  }

  /** Returns the live slots whose header has none of {@code excludedFlags}. */
  int[] getLiveSlots(long excludedFlags) {
    return getLiveSlots(0, getCapacity(), excludedFlags);
  }

  /** Returns those of them at the positions {@code from} to {@code to - 1}. */
  int[] getLiveSlots(int from, int to, long excludedFlags) {
    int[] slots = new int[Math.min(liveCount, to - from) + 1];
    int count = 0;
    for (int position = from; position < to; position = (position | store.slotMask) + 1) {
      int end = Math.min(store.slotMask + 1, to - (position & ~store.slotMask));
      count =
          store.findLiveSlots(
              pages[position >>> store.pageShift],
              position & store.slotMask,
              end,
              excludedFlags,
              slots,
              count);
    }
    return Arrays.copyOf(slots, count);
  }

  /** As {@link #getLiveSlots(int, int, long)}, but omits the clean slots. */
  int[] getDirtySlots(int from, int to) {
    int[] slots = new int[Math.min(liveCount, to - from) + 1];
    int count = 0;
    for (int position = from; position < to; position = (position | store.slotMask) + 1) {
      int end = Math.min(store.slotMask + 1, to - (position & ~store.slotMask));
      count =
          store.flags.findDirtySlots(
              store,
              pages[position >>> store.pageShift],
              position & store.slotMask,
              end,
              slots,
              count);
    }
    return Arrays.copyOf(slots, count);
  }

  /**
   * Returns the distinct live ones of {@code slots} whose header has none of {@code excludedFlags}.
   */
  int[] selectLiveSlots(IntStream slots, long excludedFlags) {
    int[] sorted = slots.toArray();
    Arrays.sort(sorted);
    int count = 0;
    for (int slot : sorted) {
      long header = store.getPage(slot)[store.getOffset(slot) + store.format.keyWordCount()];
      if ((header & (StateLayout.LIVE | excludedFlags)) == StateLayout.LIVE
          && (count == 0 || sorted[count - 1] != slot)) {
        sorted[count++] = slot;
      }
    }
    return Arrays.copyOf(sorted, count);
  }

  /** Drops what the operators have derived from the partitions. A restored window lacks it too. */
  void resetDerivedState() {
    isFinished = false;
    isRetained = false;
    sealKeyIndexes = null;
    lastAccessCount = 0;
  }

  /** Returns the index of {@code owner}. It is a new one after the slots have been renumbered. */
  SealKeyIndex getSealKeyIndex(SealKeyIndex.Owner owner, Supplier<SealKeyIndex> factory) {
    if (sealKeyIndexes == null) {
      sealKeyIndexes = new HashMap<>();
    }
    sealKeyIndexes.values().removeIf(SealKeyIndex::isStale);
    return sealKeyIndexes.computeIfAbsent(owner, _ -> factory.get());
  }

  /**
   * Returns a zeroed slot, which the caller must give a key with {@code hash} before the next call.
   */
  private int addSlot(long hash) {
    KeyIndex index = getIndex(hash);
    int slot = index.freeSlot;
    if (slot != SlotStore.NO_SLOT) {
      long[] page = store.getPage(slot);
      index.freeSlot = (int) page[store.getOffset(slot)];
      addEvictedSlots(index, -Math.min(1, index.evictedCount));
    } else {
      if ((index.nextSlot & store.slotMask) == 0) {
        if (indexes.length == 1 && pageCount == MAX_UNDIVIDED_PAGE_COUNT) {
          divideIntoLanes();
          index = getIndex(hash);
        }
        index.pages.add(addPage());
        index.nextSlot = index.pages.getLast() << store.pageShift;
      }
      slot = index.nextSlot++;
      store.reserveSlot(slot);
    }
    if (index.addSlot(store, hash, slot)) {
      updateIndexBytes();
    }
    store.flags.markAdded(slot);
    if (store.snapshot != null) {
      store.snapshot.excludeSlot(slot);
    }
    if (sealKeyIndexes != null) {
      for (SealKeyIndex sealKeyIndex : sealKeyIndexes.values()) {
        sealKeyIndex.addSlot(slot);
      }
    }
    liveCount++;
    return slot;
  }

  private int addPage() {
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageCount);
    }
    pages[pageCount] = store.addPage(this, pageCount > 0);
    return pages[pageCount++];
  }

  /** The slots stay in their pages. There is no free slot, or no page would be needed. */
  private void divideIntoLanes() {
    indexes = new KeyIndex[Lanes.COUNT];
    Arrays.setAll(indexes, _ -> new KeyIndex());
    for (int slot : getLiveSlots(0)) {
      long hash = store.computeHash(slot);
      getIndex(hash).addSlot(store, hash, slot);
    }
    updateIndexBytes();
  }

  private void updateIndexBytes() {
    store.indexBytes -= indexBytes;
    indexBytes = 0;
    for (KeyIndex index : indexes) {
      indexBytes += (long) Long.BYTES * index.buckets.length;
    }
    store.indexBytes += indexBytes;
  }

  /** Sizes the indexes of a window that has no partition yet for {@code partitionCount} of them. */
  void reservePartitions(int partitionCount) {
    if (pageCount == 0) {
      createIndexes(partitionCount, KeyIndex::createFor);
    }
  }

  /**
   * Makes the indexes of a new window grow toward {@code partitionCount} partitions in few steps.
   */
  void expectPartitions(int partitionCount) {
    createIndexes(partitionCount, KeyIndex::createExpecting);
  }

  private void createIndexes(int partitionCount, IntFunction<KeyIndex> factory) {
    boolean isLarge = partitionCount > MAX_UNDIVIDED_PAGE_COUNT << store.pageShift;
    indexes = new KeyIndex[isLarge ? Lanes.COUNT : 1];
    Arrays.setAll(indexes, _ -> factory.apply(partitionCount / indexes.length));
    updateIndexBytes();
  }

  /**
   * Returns all pages, with those of each lane adjacent. A restore in that order finds its index in
   * the cache.
   */
  int[] getPagesByLane() {
    int[] sorted = Arrays.copyOf(pages, pageCount);
    // The pages from before the division into lanes come first, and belong to no index.
    int position = pageCount - Arrays.stream(indexes).mapToInt(index -> index.pages.size()).sum();
    for (KeyIndex index : indexes) {
      for (int page : index.pages) {
        sorted[position++] = page;
      }
    }
    return sorted;
  }
}
