package io.sealflow.operators.expression;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.Timestamps;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A most-significant-digit radix sort of row indexes. Keys with small ranges are packed into one
 * long, digits adapt to the range of each bucket, and later keys are read only for rows that tie.
 * An instance reuses its work arrays, which keeps them in the CPU cache. Callers share that of
 * their thread, so the arrays do not multiply with the buffers of a node.
 */
public final class RadixSorter {
  private static final int INSERTION_SORT_LIMIT = 16;
  private static final int MAX_DIGIT_BITS = 17;

  /** A larger sort gets arrays of its own. */
  private static final int MAX_SHARED_ROW_COUNT = 1 << 16;

  private static final ThreadLocal<RadixSorter> SHARED = ThreadLocal.withInitial(RadixSorter::new);

  private Batch batch = Batch.of(0);
  private List<RowOrder.Key> orderKeys = List.of();
  private long[] @Nullable [] dictionaryRanks = new long[0][];
  private int[] rows = {};
  private long[] keys = {};
  private int[] spareRows = {};
  private long[] spareKeys = {};
  private int[] bucketOffsets = {};
  private boolean hasTies;

  RadixSorter() {}

  /** Sorts {@code rowsToSort}, indexes into {@code source}; returns whether any two rows tie. */
  public static boolean sortRows(Batch source, int[] rowsToSort, RowOrder order) {
    RadixSorter sorter =
        rowsToSort.length > MAX_SHARED_ROW_COUNT ? new RadixSorter() : SHARED.get();
    return sorter.sort(source, rowsToSort, order);
  }

  /** As {@link #sortRows}, which it may run within. */
  boolean sort(Batch source, int[] rowsToSort, RowOrder order) {
    batch = source;
    rows = rowsToSort;
    orderKeys = order.keys();
    dictionaryRanks = new long[orderKeys.size()][];
    hasTies = false;
    if (keys.length < rows.length) {
      int capacity = rows.length + rows.length / 4;
      keys = new long[capacity];
      spareKeys = new long[capacity];
      spareRows = new int[capacity];
      bucketOffsets = new int[1 << getDigitBits(capacity)];
    }
    sortByKey(0, rows.length, 0);
    batch = Batch.of(0);
    dictionaryRanks = new long[0][];
    return hasTies;
  }

  /** Two to four buckets for each row leave little for the insertion sort. */
  private static int getDigitBits(int rowCount) {
    return Math.min(MAX_DIGIT_BITS, getBitCount(rowCount) + 1);
  }

  private static int getBitCount(long unsignedValue) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsignedValue);
  }

  private void sortByKey(int from, int to, int keyIndex) {
    if (to - from < 2) {
      return;
    }
    if (keyIndex == orderKeys.size()) {
      hasTies = true;
      return;
    }
    Column column = getColumn(keyIndex);
    if (column.isConstant()) {
      sortByKey(from, to, keyIndex + 1);
    } else if (column.nulls() == null) {
      sortValues(from, to, keyIndex);
    } else if (orderKeys.get(keyIndex).descending()) {
      int firstNull = moveToFront(column, false, from, to);
      sortValues(from, firstNull, keyIndex);
      sortByKey(firstNull, to, keyIndex + 1);
    } else {
      int firstValue = moveToFront(column, true, from, to);
      sortByKey(from, firstValue, keyIndex + 1);
      sortValues(firstValue, to, keyIndex);
    }
  }

  private Column getColumn(int keyIndex) {
    return batch.getColumn(orderKeys.get(keyIndex).column());
  }

  /** Moves the rows whose null flag equals {@code isNull} to the front; returns their end. */
  private int moveToFront(Column column, boolean isNull, int from, int to) {
    int end = from;
    for (int index = from; index < to; index++) {
      int row = rows[index];
      if (column.isNull(row) == isNull) {
        rows[index] = rows[end];
        rows[end++] = row;
      }
    }
    return end;
  }

  /** Sorts rows whose key {@code keyIndex} is not null. */
  private void sortValues(int from, int to, int keyIndex) {
    loadKeys(keyIndex, keys, from, to);
    int nextKey = keyIndex + 1;
    boolean isSorted = false;
    if (to - from > INSERTION_SORT_LIMIT) {
      long maxKey = tryScaleKeys(from, to, subtractMinimum(keys, from, to));
      while (getBitCount(maxKey) < getDigitBits(to - from)
          && nextKey < orderKeys.size()
          && getColumn(nextKey).nulls() == null) {
        loadKeys(nextKey, spareKeys, from, to);
        int nextBits = getBitCount(subtractMinimum(spareKeys, from, to));
        if (getBitCount(maxKey) + nextBits >= Long.SIZE) {
          break;
        }
        for (int index = from; index < to; index++) {
          keys[index] = (keys[index] << nextBits) | spareKeys[index];
        }
        maxKey = ((maxKey + 1) << nextBits) - 1;
        nextKey++;
      }
      isSorted = distribute(from, to, 0, maxKey);
    }
    if (!isSorted) {
      sortByInsertion(from, to);
    }
    sortTies(from, to, nextKey);
  }

  /**
   * Returns the greatest key, after dividing all by 1000 if that is exact. Whole milliseconds in a
   * column of microseconds would otherwise seem too distinct to be packed with the next key.
   */
  private long tryScaleKeys(int from, int to, long maxKey) {
    if (maxKey <= 0
        || maxKey % Timestamps.MICROS_PER_MILLI != 0
        || !Timestamps.tryDivideToMillis(keys, spareKeys, from, to)) {
      return maxKey;
    }
    System.arraycopy(spareKeys, from, keys, from, to - from);
    return maxKey / Timestamps.MICROS_PER_MILLI;
  }

  /** Loads values whose unsigned order is the order of the key. */
  private void loadKeys(int keyIndex, long[] target, int from, int to) {
    Column column = getColumn(keyIndex);
    long[] values = column.values();
    int[] indexes = rows;
    long flippedBits = orderKeys.get(keyIndex).descending() ? Long.MAX_VALUE : Long.MIN_VALUE;
    if (column.type() == FieldType.STRING) {
      long[] ranks = getRanks(column.dictionary(), keyIndex);
      for (int index = from; index < to; index++) {
        target[index] = ranks[(int) values[indexes[index]]] ^ flippedBits;
      }
    } else if (orderKeys.get(keyIndex).isRounded()) {
      for (int index = from; index < to; index++) {
        target[index] = column.getMillis(indexes[index]) ^ flippedBits;
      }
    } else if (column.type() == FieldType.FLOAT64) {
      for (int index = from; index < to; index++) {
        target[index] = CanonicalOrder.toOrderedBits(values[indexes[index]]) ^ flippedBits;
      }
    } else {
      for (int index = from; index < to; index++) {
        target[index] = values[indexes[index]] ^ flippedBits;
      }
    }
  }

  private long[] getRanks(String[] dictionary, int keyIndex) {
    long[] ranks = dictionaryRanks[keyIndex];
    if (ranks == null) {
      ranks = StringRanks.computeRanks(dictionary);
      dictionaryRanks[keyIndex] = ranks;
    }
    return ranks;
  }

  /** Makes the least unsigned value 0, and returns the greatest. */
  private static long subtractMinimum(long[] values, int from, int to) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int index = from; index < to; index++) {
      min = Math.min(min, values[index] ^ Long.MIN_VALUE);
      max = Math.max(max, values[index] ^ Long.MIN_VALUE);
    }
    long unsignedMin = min ^ Long.MIN_VALUE;
    for (int index = from; index < to; index++) {
      values[index] -= unsignedMin;
    }
    return max - min;
  }

  /**
   * Orders the keys, which are from {@code base} to {@code base + range}, up to short unsorted
   * runs; returns true if there is none.
   */
  private boolean distribute(int from, int to, long base, long range) {
    if (range == 0) {
      return true;
    }
    int shift = Math.max(0, getBitCount(range) - getDigitBits(to - from));
    int largestCount = scatter(from, to, base, shift, (int) (range >>> shift) + 1);
    for (int start = from; shift > 0 && largestCount > INSERTION_SORT_LIMIT && start < to; ) {
      long digit = (keys[start] - base) >>> shift;
      long min = Long.MAX_VALUE;
      long max = 0;
      int end = start;
      for (; end < to && (keys[end] - base) >>> shift == digit; end++) {
        min = Math.min(min, keys[end] - base - (digit << shift));
        max = Math.max(max, keys[end] - base - (digit << shift));
      }
      if (end - start > INSERTION_SORT_LIMIT) {
        distribute(start, end, base + (digit << shift) + min, max - min);
      }
      start = end;
    }
    return shift == 0;
  }

  /** Does a counting sort by one digit; returns the size of the largest bucket. */
  private int scatter(int from, int to, long base, int shift, int bucketCount) {
    int[] offsets = bucketOffsets;
    System.arraycopy(keys, from, spareKeys, from, to - from);
    System.arraycopy(rows, from, spareRows, from, to - from);
    Arrays.fill(offsets, 0, bucketCount, 0);
    for (int index = from; index < to; index++) {
      offsets[(int) ((spareKeys[index] - base) >>> shift)]++;
    }
    int offset = from;
    int largestCount = 0;
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      int count = offsets[bucket];
      offsets[bucket] = offset;
      offset += count;
      largestCount = Math.max(largestCount, count);
    }
    for (int index = from; index < to; index++) {
      long key = spareKeys[index];
      int target = offsets[(int) ((key - base) >>> shift)]++;
      keys[target] = key;
      rows[target] = spareRows[index];
    }
    return largestCount;
  }

  private void sortByInsertion(int from, int to) {
    for (int index = from + 1; index < to; index++) {
      long key = keys[index];
      if (Long.compareUnsigned(keys[index - 1], key) > 0) {
        int row = rows[index];
        int target = index;
        do {
          keys[target] = keys[target - 1];
          rows[target] = rows[target - 1];
          target--;
        } while (target > from && Long.compareUnsigned(keys[target - 1], key) > 0);
        keys[target] = key;
        rows[target] = row;
      }
    }
  }

  private void sortTies(int from, int to, int nextKey) {
    for (int start = from; start < to - 1; start++) {
      if (keys[start] == keys[start + 1]) {
        if (nextKey == orderKeys.size()) {
          hasTies = true;
          return;
        }
        int end = start + 2;
        while (end < to && keys[end] == keys[start]) {
          end++;
        }
        sortByKey(start, end, nextKey);
        start = end - 1;
      }
    }
  }
}
