package io.sealflow.operators.state;

import java.util.Arrays;

/**
 * Maps hashes to the slots of one table, and decides when and to what capacity it is rebuilt.
 *
 * <p>With {@link Lanes}, each lane has an equal range of the slots, and keys arrive one lane after
 * another. The table therefore grows when any range is full; otherwise the first lane's keys would
 * form one cluster, at a quadratic cost.
 */
final class SlotHashing {
  private static final int MAX_COLLISIONS_PER_KEY = 4;

  /** A smaller table fits the cache, and has too few keys in a lane to estimate the others. */
  private static final int MIN_CAPACITY_FOR_RANGES = 1 << 13;

  private static final int[] NO_LANES = {};

  /** Set with lanes, or when the keys have a stride that the plain hash maps to clusters. */
  boolean isScrambled;

  /** The slots that are live or tombstones, by lane. */
  private final int[] laneUsedCounts;

  private int usedCount;
  private int capacity;
  private boolean hasRanges;

  /** The leading bits of a hash that do not select its slot. */
  private int skippedBitCount;

  /** The slots that insertions have skipped since the last rebuild. */
  private long collisionCount;

  SlotHashing(boolean hasLanes) {
    isScrambled = hasLanes;
    laneUsedCounts = hasLanes ? new int[Lanes.COUNT] : NO_LANES;
  }

  /** Starts again with an empty table. */
  void reset(int newCapacity) {
    boolean hasLanes = laneUsedCounts.length > 0;
    capacity = newCapacity;
    hasRanges = hasLanes && capacity >= MIN_CAPACITY_FOR_RANGES;
    skippedBitCount = hasLanes && !hasRanges ? Lanes.BIT_COUNT : 0;
    usedCount = 0;
    collisionCount = 0;
    Arrays.fill(laneUsedCounts, 0);
  }

  int getCapacity() {
    return capacity;
  }

  int getUsedCount() {
    return usedCount;
  }

  /** Returns whether each lane has a range of the slots. */
  boolean hasRanges() {
    return hasRanges;
  }

  int getHomeSlot(long hash) {
    return scaleHash(
        isScrambled ? EncodedKeys.scrambleHash(hash) << skippedBitCount : hash, capacity);
  }

  /** As {@link #getHomeSlot}, in loops that the compiler vectorizes. */
  void computeHomeSlots(long[] hashes, int count, int[] slots) {
    long slotCount = capacity;
    int shift = skippedBitCount;
    if (isScrambled) {
      for (int row = 0; row < count; row++) {
        slots[row] = scaleHash(EncodedKeys.scrambleHash(hashes[row]) << shift, slotCount);
      }
    } else {
      for (int row = 0; row < count; row++) {
        slots[row] = scaleHash(hashes[row], slotCount);
      }
    }
  }

  private static int scaleHash(long hash, long slotCount) {
    return (int) (((hash >>> Integer.SIZE) * slotCount) >>> Integer.SIZE);
  }

  void countKey(long hash) {
    usedCount++;
    if (laneUsedCounts.length > 0) {
      laneUsedCounts[Lanes.getLane(hash)]++;
    }
  }

  /** Counts a key that takes {@code slot}, or returns false if the table must be rebuilt first. */
  boolean tryAddKey(long hash, int slot) {
    if (!isScrambled) {
      int distance = slot - getHomeSlot(hash);
      collisionCount += distance < 0 ? distance + capacity : distance;
      if (collisionCount > MAX_COLLISIONS_PER_KEY * (usedCount + 256L)) {
        isScrambled = true;
        return false;
      }
    }
    if (4L * (usedCount + 1) > 3L * capacity
        || (hasRanges && 10L * Lanes.COUNT * laneUsedCounts[Lanes.getLane(hash)] > 7L * capacity)) {
      return false;
    }
    countKey(hash);
    return true;
  }

  /** Returns a capacity of which {@code liveCount} keys fill half, and less in each lane. */
  long chooseCapacity(int liveCount) {
    long newCapacity = 2L * liveCount + 3;
    if (laneUsedCounts.length == 0 || newCapacity < MIN_CAPACITY_FOR_RANGES) {
      return newCapacity;
    }
    double maxLaneShare = (double) Arrays.stream(laneUsedCounts).max().orElseThrow() / usedCount;
    return Math.max(newCapacity, (long) (2.3 * Lanes.COUNT * maxLaneShare * liveCount));
  }
}
