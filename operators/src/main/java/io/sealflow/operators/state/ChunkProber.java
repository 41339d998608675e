package io.sealflow.operators.state;

import io.sealflow.operators.expression.Bitmaps;

/**
 * Finds the slots of a chunk of keys in passes, so that the processor overlaps their cache misses.
 * A pass that can miss has no branch on what it loads, and no store whose address depends on it
 * (journal/operator-state.md). State that is in the cache is probed in one pass.
 */
final class ChunkProber {
  private static final int CACHED_WORD_COUNT = 1 << 13;

  /** A lane's range of slots is loaded whole if it has at most this many words for each row. */
  private static final int MAX_LANE_WORDS_PER_ROW = 64;

  private final int keyWordCount;
  private final boolean isSimpleKey;

  /** Whether the two cache lines from the home slot on mostly hold a whole probe sequence. */
  private final boolean hasNarrowSlots;

  /** Relative to the header: the slot's last word, or the last in its second cache line. */
  private final int prefetchedWord;

  ChunkProber(SlotFormat format) {
    keyWordCount = format.keyWordCount();
    isSimpleKey = format.hasSimpleKey();
    hasNarrowSlots = format.stride() <= SlotArray.CACHE_LINE_WORD_COUNT;
    prefetchedWord = Math.min(format.stride() - 1, SlotArray.CACHE_LINE_WORD_COUNT) - keyWordCount;
  }

  /** Sets the first {@code rowCount} slots of {@code result}, whose windows are set. */
  void findSlots(EncodedKeys keys, int rowCount, boolean isInserting, Slots result) {
    setHomeSlots(keys.hashes(), rowCount, result);
    WindowTable window = result.windows[0];
    boolean isPlain = result.windows.length == 1 && isSimpleKey;
    boolean isLoaded = isPlain && tryLoadSlots(window, keys, rowCount, result);
    // A plain hash has almost no collisions, so a second cache line would be loaded in vain.
    boolean loadsSequences = isPlain && hasNarrowSlots && window.hashing.isScrambled;
    if (!isLoaded) {
      if (result.windows.length == 1) {
        result.locateSlots(window, rowCount);
      }
      if (loadsSequences) {
        prefetchSequences(rowCount, result);
      } else {
        prefetchHomeSlots(rowCount, result);
      }
    }
    boolean isRebuilt =
        (isLoaded || loadsSequences)
            ? probeCachedSlots(window, keys, rowCount, isInserting, result)
            : probeInPasses(keys, rowCount, isInserting, result);
    if (isRebuilt) {
      findSlots(keys, rowCount, false, result);
    }
  }

  /** Returns whether an insertion has rebuilt a table, which invalidates the results. */
  private boolean probeInPasses(EncodedKeys keys, int rowCount, boolean isInserting, Slots result) {
    int[] unresolvedRows =
        Bitmaps.toIndexes(
            isSimpleKey
                ? findMismatches(keys.words()[0], rowCount, result)
                : Bitmaps.createFull(rowCount),
            rowCount);
    prefetchNextSlots(unresolvedRows, result);
    return resolveRows(keys, unresolvedRows, isInserting, result);
  }

  private static void setHomeSlots(long[] hashes, int rowCount, Slots result) {
    if (result.windows.length == 1) {
      result.windows[0].hashing.computeHomeSlots(hashes, rowCount, result.slots);
      return;
    }
    for (int row = 0; row < rowCount; row++) {
      WindowTable window = result.getWindow(row);
      result.setSlot(row, window, window.hashing.getHomeSlot(hashes[row]));
    }
  }

  /**
   * Returns whether the slots that the chunk will probe are in the cache, loading them if cheap.
   */
  private static boolean tryLoadSlots(
      WindowTable window, EncodedKeys keys, int rowCount, Slots result) {
    if (window.getWordCount() <= CACHED_WORD_COUNT) {
      return true;
    }
    int lane = Lanes.getLane(keys.hashes()[0]);
    if (!window.hashing.hasRanges() || lane != Lanes.getLane(keys.hashes()[rowCount - 1])) {
      return false;
    }
    if (lane != window.loadedLane) {
      if (window.getWordCount() / Lanes.COUNT > (long) MAX_LANE_WORDS_PER_ROW * rowCount) {
        return false;
      }
      long capacity = window.hashing.getCapacity();
      result.prefetchSink =
          window.array.loadSlots(
              (int) (capacity * lane / Lanes.COUNT), (int) (capacity * (lane + 1) / Lanes.COUNT));
      window.loadedLane = lane;
    }
    return true;
  }

  /** Returns whether an insertion has rebuilt the table, which invalidates the results. */
  private static boolean probeCachedSlots(
      WindowTable window, EncodedKeys keys, int rowCount, boolean isInserting, Slots result) {
    int rebuildCount = window.rebuildCount;
    for (int row = 0; row < rowCount; row++) {
      if (window.rebuildCount == rebuildCount) {
        row = findPresentKeys(window.array, keys.words()[0], row, rowCount, result);
      } else {
        result.slots[row] = window.hashing.getHomeSlot(keys.hashes()[row]);
      }
      if (row < rowCount) {
        resolveRow(window, keys, row, result.slots[row], isInserting, result);
      }
    }
    return window.rebuildCount != rebuildCount;
  }

  /** Resolves rows from {@code from} on, and returns the first that is not a plain hit. */
  private static int findPresentKeys(SlotArray array, long[] keys, int from, int to, Slots result) {
    int stride = array.stride;
    for (int row = from; row < to; row++) {
      int slot = result.slots[row];
      long[] page = array.getPage(slot);
      int offset = array.getOffset(slot) + 1;
      while (page[offset - 1] != keys[row] || (page[offset] & StateLayout.LIVE) == 0) {
        if (page[offset] == 0 || offset + stride >= page.length) {
          return row;
        }
        offset += stride;
        result.slots[row] = ++slot;
      }
      result.words[row] = page;
      result.offsets[row] = offset;
    }
    return to;
  }

  private void prefetchHomeSlots(int rowCount, Slots result) {
    long[][] words = result.words;
    int[] offsets = result.offsets;
    long sum = 0;
    for (int row = 0; row < rowCount; row++) {
      sum += words[row][offsets[row] - keyWordCount] + words[row][offsets[row] + prefetchedWord];
    }
    result.prefetchSink = sum;
  }

  /** Loads the cache line of each row's simple key in its home slot, and the next line. */
  private static void prefetchSequences(int rowCount, Slots result) {
    long sum = 0;
    for (int row = 0; row < rowCount; row++) {
      long[] page = result.words[row];
      int offset = result.offsets[row] - 1;
      sum +=
          page[offset] + page[Math.min(offset + SlotArray.CACHE_LINE_WORD_COUNT, page.length - 1)];
    }
    result.prefetchSink = sum;
  }

  /** Returns the bitmap of the rows whose home slot does not hold their simple key. */
  private static long[] findMismatches(long[] keys, int rowCount, Slots result) {
    long[][] words = result.words;
    int[] offsets = result.offsets;
    long[] mismatches = Bitmaps.createEmpty(rowCount);
    for (int from = 0; from < rowCount; from += Long.SIZE) {
      long bits = 0;
      for (int row = from; row < Math.min(rowCount, from + Long.SIZE); row++) {
        long header = words[row][offsets[row]];
        long difference = (words[row][offsets[row] - 1] ^ keys[row]) | (~header & StateLayout.LIVE);
        bits |= ((difference | -difference) >>> (Long.SIZE - 1)) << row;
      }
      mismatches[from / Long.SIZE] = bits;
    }
    return mismatches;
  }

  /** Loads what the probes of {@code rows} read next, unless their home slot is empty. */
  private void prefetchNextSlots(int[] rows, Slots result) {
    int stride = result.windows[0].format.stride();
    int distance = Math.max(stride, SlotArray.CACHE_LINE_WORD_COUNT);
    long sum = 0;
    for (int row : rows) {
      long[] page = result.words[row];
      int offset = result.offsets[row];
      int step = distance & -(int) (page[offset] & StateLayout.LIVE);
      sum += page[Math.min(offset + step, page.length - 1)];
      sum += page[Math.min(offset + 2 * step, page.length - 1)];
    }
    result.prefetchSink = sum;
  }

  /** Returns whether an insertion has rebuilt a table, which invalidates the other results. */
  private static boolean resolveRows(
      EncodedKeys keys, int[] rows, boolean isInserting, Slots result) {
    boolean isRebuilt = false;
    for (int row : rows) {
      WindowTable window = result.getWindow(row);
      int rebuildCount = window.rebuildCount;
      resolveRow(
          window, keys, row, window.hashing.getHomeSlot(keys.hashes()[row]), isInserting, result);
      isRebuilt |= window.rebuildCount != rebuildCount;
    }
    return isRebuilt;
  }

  /** The words of an absent key are those of an arbitrary slot, so that they can be prefetched. */
  private static void resolveRow(
      WindowTable window,
      EncodedKeys keys,
      int row,
      int firstSlot,
      boolean isInserting,
      Slots result) {
    int slot = window.findSlot(keys, row, firstSlot, isInserting);
    result.setSlot(row, window, Math.max(0, slot));
    result.slots[row] = slot;
  }
}
