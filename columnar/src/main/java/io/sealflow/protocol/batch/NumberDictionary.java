package io.sealflow.protocol.batch;

import java.util.Arrays;

/** Numbers the distinct values of a column in the order of first use, if they are few. */
final class NumberDictionary {
  static final int MAX_SIZE = 64;

  /** A column that starts with more distinct values than this is rejected after as many rows. */
  private static final int MAX_INITIAL_SIZE = 16;

  private static final int ROWS_PER_FURTHER_ENTRY = 8;
  private static final int SLOT_BITS = 8;
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** A hash table with linear probing. */
  private final byte[] indexesPlusOne = new byte[1 << SLOT_BITS];

  private final long[] entries = new long[MAX_SIZE];
  private int size;

  /** Stores each value's index in {@code indexes}; returns false if too many values differ. */
  boolean tryIndexValues(long[] values, int count, long[] indexes) {
    Arrays.fill(indexesPlusOne, (byte) 0);
    size = 0;
    for (int row = 0; row < count; row++) {
      long value = values[row];
      int slot = (int) ((value * MULTIPLIER) >>> -SLOT_BITS);
      int index = indexesPlusOne[slot] - 1;
      while (index >= 0 && entries[index] != value) {
        slot = (slot + 1) % indexesPlusOne.length;
        index = indexesPlusOne[slot] - 1;
      }
      if (index < 0) {
        if (size >= Math.min(MAX_SIZE, MAX_INITIAL_SIZE + row / ROWS_PER_FURTHER_ENTRY)) {
          return false;
        }
        index = size++;
        entries[index] = value;
        indexesPlusOne[slot] = (byte) size;
      }
      indexes[row] = index;
    }
    return true;
  }

  long[] getEntries() {
    return entries;
  }

  int size() {
    return size;
  }
}
