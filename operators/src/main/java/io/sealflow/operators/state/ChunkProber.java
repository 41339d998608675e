package io.sealflow.operators.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the slots of a chunk of keys in passes, so that the processor overlaps their cache misses.
 * A pass that can miss has no branch on what it loads, and no store whose address depends on it
 * (journal/operator-state.md). The first passes take the first entry with the key's tag, which is
 * right for about 95% of the keys that are present.
 */
final class ChunkProber {
  private static final int CACHE_LINE_WORD_COUNT = 8;

  private static final int MAX_LOADED_WORDS_PER_ROW = 24;
  private static final int MAX_LOADED_WORD_COUNT = 1 << 18;

  private final SlotStore store;
  private final int keyWordCount;

  /**
   * The slot's last word, or one in its second cache line. Of a wide slot, a row uses only a few
   * lines besides the header.
   */
  private final int prefetchedWord;

  /** For each row, 0 if its candidate has its key. */
  private long[] differences = {};

  /**
   * The buckets or the page of each row during a probe; null after it, so that freed arrays can be
   * collected.
   */
  private long[][] rowArrays = {};

  private int[] mismatchedRows = {};
  private @Nullable KeyIndex currentLane;
  private int laneRowCount;
  private boolean areSlotsLoaded;

  /** Consumes the loads that only fetch state into the cache, so that the compiler keeps them. */
  long prefetchSink;

  ChunkProber(SlotStore store) {
    this.store = store;
    keyWordCount = store.format.keyWordCount();
    prefetchedWord =
        store.stride > 2 * CACHE_LINE_WORD_COUNT
            ? keyWordCount
            : Math.min(store.stride - 1, CACHE_LINE_WORD_COUNT);
  }

  /**
   * Sets the first {@code rowCount} of {@code slots}, and the {@code offsets} of their headers.
   *
   * @param windows the window of each row, or one for all
   */
  void findSlots(
      WindowTable[] windows,
      EncodedKeys keys,
      int rowCount,
      boolean isInserting,
      int[] slots,
      int[] offsets) {
    if (differences.length < rowCount) {
      differences = new long[rowCount];
      rowArrays = new long[rowCount][];
      mismatchedRows = new int[rowCount];
    }
    boolean isCompared = false;
    if (windows.length > 1) {
      keys.computeHashes(rowCount);
      findCandidates(windows, keys.hashes(), rowCount, slots);
    } else {
      isCompared = findCandidates(windows[0], keys, rowCount, slots);
    }
    locateSlots(slots, rowCount, offsets);
    if (!isCompared) {
      compareKeys(keys, rowCount, slots, offsets);
    }
    if (hasMismatch(rowCount)) {
      resolveMismatches(windows, keys, rowCount, isInserting, slots, offsets);
    }
  }

  /** Searches, and perhaps inserts, the keys whose candidate was wrong or absent. */
  private void resolveMismatches(
      WindowTable[] windows,
      EncodedKeys keys,
      int rowCount,
      boolean isInserting,
      int[] slots,
      int[] offsets) {
    int[] rows = mismatchedRows;
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      rows[count] = row;
      count += (int) ((differences[row] | -differences[row]) >>> (Long.SIZE - 1));
    }
    if (windows.length == 1 && windows[0].denseKeys.isEnabled()) {
      prefetchBuckets(windows[0], keys, count);
    }
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      slots[row] = windows[windows.length > 1 ? row : 0].findSlot(keys, row, isInserting);
      offsets[row] = store.getOffset(slots[row]) + keyWordCount;
    }
  }

  /**
   * Loads the buckets of the mismatched rows, which a lookup in the array of dense keys has not
   * read.
   */
  private void prefetchBuckets(WindowTable window, EncodedKeys keys, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      int row = mismatchedRows[index];
      long hash = keys.computeHash(row);
      KeyIndex lane = window.getIndex(hash);
      int bucket = KeyIndex.getHomeBucket(hash, lane.bucketCount);
      sum += lane.buckets[bucket] + lane.buckets[bucket + KeyIndex.BUCKET_WORD_COUNT - 1];
    }
    prefetchSink = sum;
  }

  /** Returns true if it has also set {@link #differences}, and the slots are in the cache. */
  private boolean findCandidates(WindowTable window, EncodedKeys keys, int rowCount, int[] slots) {
    if (keys.words().length == 1 && keys.strings().length == 0) {
      window.resizeDenseKeys();
    }
    boolean isDense = window.denseKeys.isEnabled();
    KeyIndex index = window.getIndex(keys.computeHash(0));
    boolean isLane =
        window.indexes.length > 1
            && rowCount > 2
            && index.equals(window.getIndex(keys.computeHash(rowCount - 1)))
            && index.equals(window.getIndex(keys.computeHash(rowCount / 2)));
    if (isLane) {
      loadLane(index, rowCount, !isDense);
    }
    if (isDense) {
      window.denseKeys.findCandidates(keys.words()[0], rowCount, slots);
      boolean isCached = window.indexes.length == 1 || (isLane && areSlotsLoaded);
      if (isCached) {
        window.denseKeys.findMismatches(keys.words()[0], rowCount, slots, differences);
      }
      return isCached;
    }
    keys.computeHashes(rowCount);
    if (window.indexes.length == 1 || isOneLane(keys.hashes(), rowCount)) {
      findCandidates(index, keys.hashes(), rowCount, slots);
    } else {
      findCandidates(new WindowTable[] {window}, keys.hashes(), rowCount, slots);
    }
    return false;
  }

  /**
   * At the start of a lane, loads its index and its slots sequentially, if that is cheaper than the
   * misses of its rows. It expects as many rows as the lane before had.
   */
  private void loadLane(KeyIndex index, int rowCount, boolean isIndexUsed) {
    if (index.equals(currentLane)) {
      laneRowCount += rowCount;
      return;
    }
    long maxWordCount =
        Math.min(
            MAX_LOADED_WORD_COUNT,
            (long) MAX_LOADED_WORDS_PER_ROW * Math.max(laneRowCount, rowCount));
    currentLane = index;
    laneRowCount = rowCount;
    if (isIndexUsed && index.buckets.length <= maxWordCount) {
      loadWords(index.buckets);
    }
    areSlotsLoaded = ((long) index.pages.size() << store.pageShift) * store.stride <= maxWordCount;
    if (areSlotsLoaded) {
      index.pages.forEach(page -> prefetchSink = store.loadPage(page, CACHE_LINE_WORD_COUNT));
    }
  }

  private void loadWords(long[] words) {
    long sum = 0;
    for (int offset = 0; offset < words.length; offset += CACHE_LINE_WORD_COUNT) {
      sum += words[offset];
    }
    prefetchSink = sum;
  }

  private static boolean isOneLane(long[] hashes, int rowCount) {
    long first = hashes[0];
    long difference = 0;
    for (int row = 0; row < rowCount; row++) {
      difference |= hashes[row] ^ first;
    }
    return Lanes.getLane(difference) == 0;
  }

  private void findCandidates(KeyIndex index, long[] hashes, int rowCount, int[] slots) {
    long[] buckets = index.buckets;
    long bucketCount = index.bucketCount;
    long[] matches = differences;
    for (int row = 0; row < rowCount; row++) {
      slots[row] = KeyIndex.getHomeBucket(hashes[row], bucketCount);
    }
    long sum = 0;
    for (int row = 0; row < rowCount; row++) {
      matches[row] = buckets[slots[row]];
      sum += buckets[slots[row] + KeyIndex.BUCKET_WORD_COUNT - 1];
    }
    prefetchSink = sum;
    for (int row = 0; row < rowCount; row++) {
      matches[row] = KeyIndex.matchTag(matches[row], KeyIndex.getTag(hashes[row]));
    }
    for (int row = 0; row < rowCount; row++) {
      slots[row] = KeyIndex.getSlot(buckets, slots[row], matches[row]);
    }
  }

  private void findCandidates(WindowTable[] windows, long[] hashes, int rowCount, int[] slots) {
    long[] tags = differences;
    long[][] rowBuckets = rowArrays;
    int windowMask = windows.length > 1 ? -1 : 0;
    for (int row = 0; row < rowCount; row++) {
      KeyIndex index = windows[row & windowMask].getIndex(hashes[row]);
      rowBuckets[row] = index.buckets;
      slots[row] = KeyIndex.getHomeBucket(hashes[row], index.bucketCount);
    }
    long sum = 0;
    for (int row = 0; row < rowCount; row++) {
      long[] buckets = rowBuckets[row];
      tags[row] = buckets[slots[row]];
      sum += buckets[slots[row] + KeyIndex.BUCKET_WORD_COUNT - 1];
    }
    prefetchSink = sum;
    for (int row = 0; row < rowCount; row++) {
      long matches = KeyIndex.matchTag(tags[row], KeyIndex.getTag(hashes[row]));
      slots[row] = KeyIndex.getSlot(rowBuckets[row], slots[row], matches);
    }
  }

  private void locateSlots(int[] slots, int rowCount, int[] offsets) {
    int[] pageStarts = store.pageStarts;
    int pageShift = store.pageShift;
    int slotMask = store.slotMask;
    int stride = store.stride;
    int header = keyWordCount;
    for (int row = 0; row < rowCount; row++) {
      offsets[row] =
          pageStarts[slots[row] >>> pageShift] + (slots[row] & slotMask) * stride + header;
    }
  }

  private void compareKeys(EncodedKeys keys, int rowCount, int[] slots, int[] offsets) {
    compareFirstWords(keys.words()[0], rowCount, slots, offsets);
    for (int word = 1; word < keys.words().length; word++) {
      long[] words = keys.words()[word];
      for (int row = 0; row < rowCount; row++) {
        differences[row] |=
            store.getPage(slots[row])[offsets[row] - keyWordCount + word] ^ words[row];
      }
    }
    if (keys.strings().length > 0) {
      prefetchKeyStrings(rowCount, slots);
    }
    for (int row = 0; keys.strings().length > 0 && row < rowCount; row++) {
      differences[row] =
          differences[row] == 0 && store.hasKeyStrings(slots[row], keys, row) ? 0 : 1;
    }
  }

  private void prefetchKeyStrings(int rowCount, int[] slots) {
    int sum = 0;
    for (int field = 0; field < store.format.keyStringCount(); field++) {
      for (int row = 0; row < rowCount; row++) {
        sum += store.keyStrings.loadString(slots[row], field);
      }
    }
    prefetchSink = sum;
  }

  /** The fewer instructions the loop that misses has, the more of its misses overlap. */
  private void compareFirstWords(long[] words, int rowCount, int[] slots, int[] offsets) {
    long[][] pages = store.pages;
    long[][] slotPages = rowArrays;
    long[] result = differences;
    int pageShift = store.pageShift;
    int firstWord = -keyWordCount;
    int secondWord = prefetchedWord - keyWordCount;
    for (int row = 0; row < rowCount; row++) {
      slotPages[row] = pages[slots[row] >>> pageShift];
    }
    long sum = 0;
    for (int row = 0; row < rowCount; row++) {
      long[] page = slotPages[row];
      result[row] = page[offsets[row] + firstWord];
      sum += page[offsets[row] + secondWord];
    }
    prefetchSink = sum;
    Arrays.fill(slotPages, 0, rowCount, null);
    for (int row = 0; row < rowCount; row++) {
      result[row] = (result[row] ^ words[row]) | ((slots[row] - 1) >>> (Integer.SIZE - 1));
    }
  }

  private boolean hasMismatch(int rowCount) {
    long[] values = differences;
    long any = 0;
    for (int row = 0; row < rowCount; row++) {
      any |= values[row];
    }
    return any != 0;
  }
}
