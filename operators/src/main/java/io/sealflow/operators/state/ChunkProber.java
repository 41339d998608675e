package io.sealflow.operators.state;

/**
 * Finds the slots of a chunk of keys in passes, so that the processor overlaps their cache misses.
 * A pass that can miss has no branch on what it loads, and no store whose address depends on it
 * (journal/operator-state.md). The first passes take the first entry with the key's tag, which is
 * right for about 95% of the keys that are present.
 */
final class ChunkProber {
  private static final int CACHE_LINE_WORD_COUNT = 8;

  private final SlotStore store;

  /** The slot's last word, or the one in its second cache line. */
  private final int prefetchedWord;

  /** For each row, 0 if its candidate has its key. */
  private long[] differences = {};

  /** Consumes the loads that only fetch state into the cache, so that the compiler keeps them. */
  long prefetchSink;

  ChunkProber(SlotStore store) {
    this.store = store;
    prefetchedWord = Math.min(store.stride - 1, CACHE_LINE_WORD_COUNT);
  }

  /**
   * Sets the first {@code rowCount} of {@code slots}.
   *
   * @param windows the window of each row, or one for all
   */
  void findSlots(
      WindowTable[] windows, EncodedKeys keys, int rowCount, boolean isInserting, int[] slots) {
    if (differences.length < rowCount) {
      differences = new long[rowCount];
    }
    long[] hashes = keys.hashes();
    if (windows.length > 1) {
      for (int row = 0; row < rowCount; row++) {
        slots[row] = findCandidate(windows[row].getIndex(hashes[row]), hashes[row]);
      }
    } else if (windows[0].indexes.length == 1 || isOneLane(hashes, rowCount)) {
      findCandidates(windows[0].getIndex(hashes[0]), hashes, rowCount, slots);
    } else {
      findCandidates(windows[0].indexes, hashes, rowCount, slots);
    }
    compareKeys(keys, rowCount, slots);
    for (int row = findMismatch(0, rowCount);
        row < rowCount;
        row = findMismatch(row + 1, rowCount)) {
      slots[row] = windows[windows.length > 1 ? row : 0].findSlot(keys, row, isInserting);
    }
  }

  private static boolean isOneLane(long[] hashes, int rowCount) {
    long first = hashes[0];
    long difference = 0;
    for (int row = 0; row < rowCount; row++) {
      difference |= hashes[row] ^ first;
    }
    return Lanes.getLane(difference) == 0;
  }

  private static int findCandidate(KeyIndex index, long hash) {
    int bucket = KeyIndex.getHomeBucket(hash, index.tags.length);
    long matches = KeyIndex.matchTag(index.tags[bucket], KeyIndex.getTag(hash));
    return index.slots[KeyIndex.getEntry(bucket, matches)]
        & (int) ((matches | -matches) >> (Long.SIZE - 1));
  }

  private void findCandidates(KeyIndex index, long[] hashes, int rowCount, int[] slots) {
    long[] tags = index.tags;
    int[] entries = index.slots;
    long[] matches = differences;
    for (int row = 0; row < rowCount; row++) {
      slots[row] = KeyIndex.getHomeBucket(hashes[row], tags.length);
    }
    int sum = 0;
    for (int row = 0; row < rowCount; row++) {
      matches[row] = tags[slots[row]];
      sum += entries[slots[row] * KeyIndex.BUCKET_SIZE + KeyIndex.BUCKET_SIZE / 2 - 1];
    }
    prefetchSink = sum;
    for (int row = 0; row < rowCount; row++) {
      matches[row] = KeyIndex.matchTag(matches[row], KeyIndex.getTag(hashes[row]));
    }
    for (int row = 0; row < rowCount; row++) {
      long bits = matches[row];
      slots[row] =
          entries[KeyIndex.getEntry(slots[row], bits)] & (int) ((bits | -bits) >> (Long.SIZE - 1));
    }
  }

  private static void findCandidates(KeyIndex[] indexes, long[] hashes, int rowCount, int[] slots) {
    for (int row = 0; row < rowCount; row++) {
      slots[row] = findCandidate(indexes[Lanes.getLane(hashes[row])], hashes[row]);
    }
  }

  private void compareKeys(EncodedKeys keys, int rowCount, int[] slots) {
    compareFirstWords(keys.words()[0], rowCount, slots);
    for (int word = 1; word < keys.words().length; word++) {
      long[] words = keys.words()[word];
      for (int row = 0; row < rowCount; row++) {
        differences[row] |=
            store.getPage(slots[row])[store.getOffset(slots[row]) + word] ^ words[row];
      }
    }
    if (keys.strings().length > 0) {
      prefetchKeyStrings(rowCount, slots);
    }
    for (int row = 0; keys.strings().length > 0 && row < rowCount; row++) {
      differences[row] |= store.hasKeyStrings(slots[row], keys, row) ? 0 : 1;
    }
  }

  /** A stored key is three dependent loads away: its reference, its String, and its characters. */
  private void prefetchKeyStrings(int rowCount, int[] slots) {
    int sum = 0;
    for (int object = store.format.firstKeyObject();
        object < store.format.objectCount();
        object++) {
      for (int row = 0; row < rowCount; row++) {
        sum += store.getObject(slots[row], object) == null ? 0 : 1;
      }
      for (int row = 0; row < rowCount; row++) {
        sum += store.getObject(slots[row], object) instanceof String text ? text.length() : 0;
      }
    }
    prefetchSink = sum;
  }

  private void compareFirstWords(long[] words, int rowCount, int[] slots) {
    long[][] pages = store.pages;
    long[] result = differences;
    int pageShift = store.pageShift;
    int slotMask = store.slotMask;
    int stride = store.stride;
    int secondWord = prefetchedWord;
    long sum = 0;
    for (int row = 0; row < rowCount; row++) {
      int slot = slots[row];
      long[] page = pages[slot >>> pageShift];
      int offset = (slot & slotMask) * stride;
      result[row] = (page[offset] ^ words[row]) | ((slot - 1) >>> (Integer.SIZE - 1));
      sum += page[offset + secondWord];
    }
    prefetchSink = sum;
  }

  private int findMismatch(int from, int to) {
    int row = from;
    while (row < to && differences[row] == 0) {
      row++;
    }
    return row;
  }
}
