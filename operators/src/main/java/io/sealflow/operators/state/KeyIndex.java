package io.sealflow.operators.state;

/**
 * Maps the keys of one lane to their slots. A bucket has eight entries, and one word with a byte of
 * each entry's hash, so that a lookup finds its candidate without a branch. A full bucket overflows
 * into the next one.
 */
final class KeyIndex {
  static final int BUCKET_SIZE = Long.BYTES;
  private static final int MAX_ENTRIES_PER_BUCKET = 6;
  private static final long EMPTY_TAG = 0;
  private static final long REMOVED_TAG = 1;
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final int TAG_SHIFT = 18;

  long[] tags = new long[1];
  int[] slots = new int[BUCKET_SIZE];

  /** The slot after the last one that this lane took from its newest page. */
  int nextSlot = SlotStore.NO_SLOT;

  /** The head of the list of removed slots, which are linked through their first word. */
  int freeSlot = SlotStore.NO_SLOT;

  /** The entries that are not empty. */
  private int usedCount;

  private int liveCount;

  /** Returns the first bucket of {@code hash}, from the bits that follow those of the lane. */
  static int getHomeBucket(long hash, int bucketCount) {
    return (int) ((((hash << Lanes.BIT_COUNT) >>> Integer.SIZE) * bucketCount) >>> Integer.SIZE);
  }

  static long getTag(long hash) {
    // Adding the borrow avoids the two reserved tags without a branch.
    long tag = (hash >>> TAG_SHIFT) & 0xFF;
    return tag + (((tag - 2) >>> (Long.SIZE - 2)) & 2);
  }

  /** Sets the high bit of each byte that equals {@code tag}. Only the lowest set bit is certain. */
  static long matchTag(long bucketTags, long tag) {
    long difference = bucketTags ^ (tag * LOW_BITS);
    return (difference - LOW_BITS) & ~difference & HIGH_BITS;
  }

  /**
   * Returns the index in {@link #slots} of the lowest of {@code matches}, or of any entry if there
   * is none.
   */
  static int getEntry(int bucket, long matches) {
    return bucket * BUCKET_SIZE + ((Long.numberOfTrailingZeros(matches) >>> 3) & (BUCKET_SIZE - 1));
  }

  /** Returns the slot of the key at {@code row}, or {@link SlotStore#NO_SLOT}. */
  int findSlot(SlotStore store, EncodedKeys keys, int row) {
    long hash = keys.hashes()[row];
    for (int bucket = getHomeBucket(hash, tags.length); ; bucket = getNextBucket(bucket)) {
      for (long matches = matchTag(tags[bucket], getTag(hash));
          matches != 0;
          matches &= matches - 1) {
        int slot = slots[getEntry(bucket, matches)];
        if (slot != SlotStore.NO_SLOT && store.hasKey(slot, keys, row)) {
          return slot;
        }
      }
      if (matchTag(tags[bucket], EMPTY_TAG) != 0) {
        return SlotStore.NO_SLOT;
      }
    }
  }

  /** Adds {@code slot}, whose key has {@code hash} and is absent. */
  void addSlot(SlotStore store, long hash, int slot) {
    if (usedCount == MAX_ENTRIES_PER_BUCKET * tags.length) {
      rebuild(store);
    }
    addEntry(hash, slot);
  }

  void removeSlot(long hash, int slot) {
    for (int bucket = getHomeBucket(hash, tags.length); ; bucket = getNextBucket(bucket)) {
      for (long matches = matchTag(tags[bucket], getTag(hash));
          matches != 0;
          matches &= matches - 1) {
        int entry = getEntry(bucket, matches);
        if (slots[entry] == slot) {
          // No key has overflowed from a bucket that has an empty entry.
          boolean isEmptied = matchTag(tags[bucket], EMPTY_TAG) != 0;
          setEntry(entry, isEmptied ? EMPTY_TAG : REMOVED_TAG, SlotStore.NO_SLOT);
          usedCount -= isEmptied ? 1 : 0;
          liveCount--;
          return;
        }
      }
    }
  }

  private void addEntry(long hash, int slot) {
    for (int bucket = getHomeBucket(hash, tags.length); ; bucket = getNextBucket(bucket)) {
      long unused = matchTag(tags[bucket] & ~LOW_BITS, EMPTY_TAG);
      if (unused != 0) {
        int entry = getEntry(bucket, unused);
        usedCount += 1 - (int) ((tags[bucket] >>> (entry * Byte.SIZE)) & REMOVED_TAG);
        liveCount++;
        setEntry(entry, getTag(hash), slot);
        return;
      }
    }
  }

  /** A shift of a long takes its distance modulo 64, which selects the entry's byte. */
  private void setEntry(int entry, long tag, int slot) {
    int bucket = entry / BUCKET_SIZE;
    int shift = entry * Byte.SIZE;
    tags[bucket] = (tags[bucket] & ~(0xFFL << shift)) | (tag << shift);
    slots[entry] = slot;
  }

  private int getNextBucket(int bucket) {
    return bucket + 1 == tags.length ? 0 : bucket + 1;
  }

  /**
   * Makes room for as many keys again. The keys are read in a loop of their own, which overlaps
   * their cache misses.
   */
  private void rebuild(SlotStore store) {
    int[] liveSlots = new int[liveCount + 1];
    int count = 0;
    for (int slot : slots) {
      liveSlots[count] = slot;
      count += -slot >>> (Integer.SIZE - 1);
    }
    long[] hashes = new long[count];
    for (int index = 0; index < count; index++) {
      hashes[index] = store.computeHash(liveSlots[index]);
    }
    tags = new long[2 * count / MAX_ENTRIES_PER_BUCKET + 1];
    slots = new int[BUCKET_SIZE * tags.length];
    usedCount = 0;
    liveCount = 0;
    for (int index = 0; index < count; index++) {
      addEntry(hashes[index], liveSlots[index]);
    }
  }
}
