package io.sealflow.operators.state;

import io.sealflow.operators.expression.Bitmaps;

/**
 * Finds the slots of a chunk of keys in passes, so that the processor overlaps their cache misses.
 * A pass that can miss has no branch on what it loads and no store: where speculative store bypass
 * is disabled, a load waits for the addresses of all earlier stores (journal/operator-state.md).
 */
final class ChunkProber {
  private static final int CACHED_WORD_COUNT = 1 << 12;
  private static final int CACHE_LINE_WORD_COUNT = 8;

  private final int keyWordCount;
  private final boolean isSimpleKey;

  /** Relative to the header: the slot's last word, or the last in its second cache line. */
  private final int prefetchedWord;

  ChunkProber(SlotFormat format) {
    keyWordCount = format.keyWordCount();
    isSimpleKey = format.hasSimpleKey();
    prefetchedWord = Math.min(format.stride() - 1, CACHE_LINE_WORD_COUNT) - keyWordCount;
  }

  /** Sets the first {@code rowCount} slots of {@code result}, whose windows are set. */
  void findSlots(EncodedKeys keys, int rowCount, boolean isInserting, Slots result) {
    long wordCount = 0;
    for (WindowTable window : result.windows) {
      wordCount += window.getWordCount();
    }
    boolean isCached = wordCount <= CACHED_WORD_COUNT;
    setHomeSlots(keys.hashes(), rowCount, result);
    if (!isCached) {
      prefetchHomeSlots(rowCount, result);
    }
    int[] unresolvedRows =
        Bitmaps.toIndexes(
            isSimpleKey
                ? findMismatches(keys.words()[0], rowCount, result)
                : Bitmaps.createFull(rowCount),
            rowCount);
    if (!isCached) {
      prefetchNextSlots(unresolvedRows, result);
    }
    if (resolveRows(keys, unresolvedRows, isInserting, result)) {
      findSlots(keys, rowCount, false, result);
    }
  }

  private static void setHomeSlots(long[] hashes, int rowCount, Slots result) {
    if (result.windows.length == 1) {
      WindowTable window = result.windows[0];
      for (int row = 0; row < rowCount; row++) {
        result.slots[row] = window.getHomeSlot(hashes[row]);
      }
      result.locateSlots(window, rowCount);
      return;
    }
    for (int row = 0; row < rowCount; row++) {
      WindowTable window = result.getWindow(row);
      result.setSlot(row, window, window.getHomeSlot(hashes[row]));
    }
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
    int distance = Math.max(stride, CACHE_LINE_WORD_COUNT);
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
      int slot = window.findSlot(keys, row, isInserting);
      isRebuilt |= window.rebuildCount != rebuildCount;
      if (slot < 0) {
        result.slots[row] = slot;
      } else {
        result.setSlot(row, window, slot);
      }
    }
    return isRebuilt;
  }
}
