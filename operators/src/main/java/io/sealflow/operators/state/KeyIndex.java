package io.sealflow.operators.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Maps the keys of one lane to their slots. A bucket has one word with a byte of the hash of each
 * of its eight entries, so that a lookup finds its candidate without a branch, and then four words
 * with their slots. A full bucket overflows into the next one.
 */
final class KeyIndex {
  static final int BUCKET_WORD_COUNT = 5;
  private static final int MAX_ENTRIES_PER_BUCKET = 6;
  private static final long EMPTY_TAG = 0;
  private static final long REMOVED_TAG = 1;
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final int TAG_SHIFT = 18;
  private static final int EXPECTED_GROWTH_FACTOR = 16;

  long[] buckets = new long[BUCKET_WORD_COUNT];
  int bucketCount = 1;

  /** The pages from which this lane has taken slots. */
  final List<Integer> pages = new ArrayList<>();

  /** The slot after the last one that this lane took from its newest page. */
  int nextSlot = SlotStore.NO_SLOT;

  /** The head of the list of removed slots, which are linked through their first word. */
  int freeSlot = SlotStore.NO_SLOT;

  /** Those of them that an eviction has removed. */
  int evictedCount;

  /** The entries that are not empty. */
  private int usedCount;

  private int liveCount;
  private int expectedCapacity;

  /** Returns an empty index that takes half as many again as {@code keyCount} without a rebuild. */
  static KeyIndex createFor(int keyCount) {
    KeyIndex index = new KeyIndex();
    index.bucketCount = (keyCount + keyCount / 2) / MAX_ENTRIES_PER_BUCKET + 1;
    index.buckets = new long[BUCKET_WORD_COUNT * index.bucketCount];
    return index;
  }

  /**
   * Returns a small index that grows in large steps until it has room for {@code keyCount} keys.
   */
  static KeyIndex createExpecting(int keyCount) {
    KeyIndex index = new KeyIndex();
    index.expectedCapacity = keyCount + keyCount / 4;
    return index;
  }

  /**
   * Returns the offset of the first bucket of {@code hash}, from the bits that follow those of the
   * lane.
   */
  static int getHomeBucket(long hash, long bucketCount) {
    return (int) ((((hash << Lanes.BIT_COUNT) >>> Integer.SIZE) * bucketCount) >>> Integer.SIZE)
        * BUCKET_WORD_COUNT;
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
   * Returns the slot of the lowest of {@code matches}, or {@link SlotStore#NO_SLOT} if there is
   * none.
   */
  static int getSlot(long[] buckets, int bucket, long matches) {
    int entry = getEntry(matches);
    return (int)
        ((buckets[bucket + 1 + entry / 2] >>> (entry * Integer.SIZE))
            & ((matches | -matches) >> (Long.SIZE - 1)));
  }

  private static int getEntry(long matches) {
    return (Long.numberOfTrailingZeros(matches) >>> 3) & (Long.BYTES - 1);
  }

  /** Reads both ends of the first bucket of {@code hash}, and returns a meaningless sum. */
  long loadHomeBucket(long hash) {
    int bucket = getHomeBucket(hash, bucketCount);
    return buckets[bucket] + buckets[bucket + BUCKET_WORD_COUNT - 1];
  }

  /** Returns the slot of the key at {@code row}, or {@link SlotStore#NO_SLOT}. */
  int findSlot(SlotStore store, EncodedKeys keys, int row, long hash) {
    for (int bucket = getHomeBucket(hash, bucketCount); ; bucket = getNextBucket(bucket)) {
      for (long matches = matchTag(buckets[bucket], getTag(hash));
          matches != 0;
          matches &= matches - 1) {
        int slot = getSlot(buckets, bucket, matches);
        if (slot != SlotStore.NO_SLOT && store.hasKey(slot, keys, row)) {
          return slot;
        }
      }
      if (matchTag(buckets[bucket], EMPTY_TAG) != 0) {
        return SlotStore.NO_SLOT;
      }
    }
  }

  /**
   * Adds {@code slot}, whose key has {@code hash} and is absent. Returns whether that has replaced
   * the buckets.
   */
  boolean addSlot(SlotStore store, long hash, int slot) {
    boolean isFull = usedCount == MAX_ENTRIES_PER_BUCKET * bucketCount;
    if (isFull) {
      rebuild(store);
    }
    addEntry(hash, slot);
    return isFull;
  }

  void removeSlot(long hash, int slot) {
    for (int bucket = getHomeBucket(hash, bucketCount); ; bucket = getNextBucket(bucket)) {
      for (long matches = matchTag(buckets[bucket], getTag(hash));
          matches != 0;
          matches &= matches - 1) {
        if (getSlot(buckets, bucket, matches) == slot) {
          // No key has overflowed from a bucket that has an empty entry.
          boolean isEmptied = matchTag(buckets[bucket], EMPTY_TAG) != 0;
          setEntry(
              bucket, getEntry(matches), isEmptied ? EMPTY_TAG : REMOVED_TAG, SlotStore.NO_SLOT);
          usedCount -= isEmptied ? 1 : 0;
          liveCount--;
          return;
        }
      }
    }
  }

  private void addEntry(long hash, int slot) {
    for (int bucket = getHomeBucket(hash, bucketCount); ; bucket = getNextBucket(bucket)) {
      long unused = matchTag(buckets[bucket] & ~LOW_BITS, EMPTY_TAG);
      if (unused != 0) {
        int entry = getEntry(unused);
        usedCount += 1 - (int) ((buckets[bucket] >>> (entry * Byte.SIZE)) & REMOVED_TAG);
        liveCount++;
        setEntry(bucket, entry, getTag(hash), slot);
        return;
      }
    }
  }

  /** A shift of a long takes its distance modulo 64, which selects the half of the slot's word. */
  private void setEntry(int bucket, int entry, long tag, long slot) {
    int tagShift = entry * Byte.SIZE;
    int slotShift = entry * Integer.SIZE;
    int word = bucket + 1 + entry / 2;
    buckets[bucket] = (buckets[bucket] & ~(0xFFL << tagShift)) | (tag << tagShift);
    buckets[word] = (buckets[word] & ~(0xFFFFFFFFL << slotShift)) | (slot << slotShift);
  }

  private int getNextBucket(int bucket) {
    return bucket + BUCKET_WORD_COUNT == buckets.length ? 0 : bucket + BUCKET_WORD_COUNT;
  }

  /**
   * Returns at least twice {@code keyCount}, on a series of steps that ends at the expected
   * capacity.
   */
  private int chooseCapacity(int keyCount) {
    int capacity = expectedCapacity;
    while (capacity / EXPECTED_GROWTH_FACTOR > 2 * keyCount) {
      capacity /= EXPECTED_GROWTH_FACTOR;
    }
    return Math.max(2 * keyCount, capacity);
  }

  /** Returns the slots of all keys. */
  int[] getSlots() {
    int[] liveSlots = new int[liveCount + 1];
    int count = 0;
    for (int bucket = 0; bucket < buckets.length; bucket += BUCKET_WORD_COUNT) {
      for (int entry = 0; entry < Long.BYTES; entry++) {
        liveSlots[count] = (int) (buckets[bucket + 1 + entry / 2] >>> (entry * Integer.SIZE));
        count += -liveSlots[count] >>> (Integer.SIZE - 1);
      }
    }
    return Arrays.copyOf(liveSlots, count);
  }

  private void rebuild(SlotStore store) {
    int[] liveSlots = getSlots();
    int count = liveSlots.length;
    long[] hashes = store.computeHashes(liveSlots);
    bucketCount = chooseCapacity(count) / MAX_ENTRIES_PER_BUCKET + 1;
    // The outgrown array would otherwise be garbage in the old generation.
    store.recycleArray(buckets);
    buckets = new long[BUCKET_WORD_COUNT * bucketCount];
    usedCount = 0;
    liveCount = 0;
    for (int index = 0; index < count; index++) {
      addEntry(hashes[index], liveSlots[index]);
    }
  }
}
