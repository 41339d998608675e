package io.sealflow.operators.expression;

import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.WideVectors;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Row sets with one bit per row. Bits at and beyond the row count are undefined. */
public final class Bitmaps {
  /** A vector loop cannot shift each element by its own distance, but it can load this. */
  private static final long[] BITS = LongStream.range(0, Long.SIZE).map(bit -> 1L << bit).toArray();

  private Bitmaps() {}

  public static long[] createEmpty(int rowCount) {
    return new long[(rowCount + 63) >>> 6];
  }

  public static long[] createFull(int rowCount) {
    long[] bits = createEmpty(rowCount);
    Arrays.fill(bits, -1L);
    return bits;
  }

  /** Returns 1 if {@code row} is in the set, and 0 otherwise. */
  public static long getBit(long[] bits, int row) {
    return (bits[row >>> 6] >>> row) & 1;
  }

  public static boolean isSet(long[] bits, int row) {
    return getBit(bits, row) != 0;
  }

  public static void clearBit(long[] bits, int row) {
    bits[row >>> 6] &= ~(1L << row);
  }

  /** Returns the rows whose flag is true; null means no row. */
  public static long[] fromFlags(boolean @Nullable [] flags, int rowCount) {
    long[] bits = createEmpty(rowCount);
    if (flags == null) {
      return bits;
    }
    for (int word = 0; word < bits.length; word++) {
      long result = 0;
      int end = Math.min(rowCount, (word + 1) << 6);
      for (int row = word << 6; row < end; row++) {
        result |= (flags[row] ? 1L : 0L) << row;
      }
      bits[word] = result;
    }
    return bits;
  }

  /** Returns the rows whose value is below {@code min} or above {@code max}, which is not less. */
  public static long[] findRowsOutside(long[] values, long min, long max, int rowCount) {
    return findRowsOutside(values, min, max, rowCount, WideVectors.ARE_AVAILABLE);
  }

  static long[] findRowsOutside(
      long[] values, long min, long max, int rowCount, boolean usesFlags) {
    long[] bits = createEmpty(rowCount);
    long range = max - min;
    int fullWordCount = rowCount >>> 6;
    if (usesFlags) {
      RowFlags.findRowsOutside(values, min, range, bits, fullWordCount);
    }
    for (int word = 0; !usesFlags && word < fullWordCount; word++) {
      long result = 0;
      for (int bit = 0; bit < Long.SIZE; bit++) {
        result |= getExcessMask(values[(word << 6) + bit] - min, range) & BITS[bit];
      }
      bits[word] = result;
    }
    for (int row = fullWordCount << 6; row < rowCount; row++) {
      bits[fullWordCount] |= getExcessMask(values[row] - min, range) & (1L << row);
    }
    return bits;
  }

  /** Returns the rows whose value has one of {@code valueBits}. */
  public static long[] findRowsWithBits(long[] values, long valueBits, int rowCount) {
    long[] bits = createEmpty(rowCount);
    int fullWordCount = rowCount >>> 6;
    for (int word = 0; word < fullWordCount; word++) {
      long result = 0;
      for (int bit = 0; bit < Long.SIZE; bit++) {
        result |= getExcessMask(values[(word << 6) + bit] & valueBits, 0) & BITS[bit];
      }
      bits[word] = result;
    }
    for (int row = fullWordCount << 6; row < rowCount; row++) {
      bits[fullWordCount] |= getExcessMask(values[row] & valueBits, 0) & (1L << row);
    }
    return bits;
  }

  /** Returns -1 if {@code value > limit}, unsigned, and otherwise 0 (Hacker's Delight, 2-12). */
  static long getExcessMask(long value, long limit) {
    return ((~limit & value) | ((~limit | value) & (limit - value))) >> 63;
  }

  /** Replaces {@code bits} with its complement, and returns it. */
  static long[] invert(long[] bits) {
    for (int word = 0; word < bits.length; word++) {
      bits[word] = ~bits[word];
    }
    return bits;
  }

  public static int countRows(long[] bits, int rowCount) {
    int count = 0;
    for (int word = 0; word < bits.length; word++) {
      count += Long.bitCount(getDefinedBits(bits, word, rowCount));
    }
    return count;
  }

  /** Returns the rows in the set, ascending. */
  public static int[] toIndexes(long[] bits, int rowCount) {
    return toIndexes(bits, rowCount, ArrayArena.HEAP);
  }

  /** Returns the rows in the set, ascending, in the first {@link #countRows} elements. */
  public static int[] toIndexes(long[] bits, int rowCount, ArrayArena arena) {
    int[] indexes = arena.allocateInts(countRows(bits, rowCount));
    int position = 0;
    for (int word = 0; word < bits.length; word++) {
      long rest = getDefinedBits(bits, word, rowCount);
      int end = position + Long.bitCount(rest);
      // Groups of eight mispredict fewer branches. The next word overwrites the surplus indexes.
      for (; position < end && position + 8 <= indexes.length; position += 8) {
        for (int index = 0; index < 8; index++, rest &= rest - 1) {
          indexes[position + index] = (word << 6) + Long.numberOfTrailingZeros(rest);
        }
      }
      for (; rest != 0; rest &= rest - 1) {
        indexes[position++] = (word << 6) + Long.numberOfTrailingZeros(rest);
      }
      position = end;
    }
    return indexes;
  }

  public static long[] intersect(long[] left, long[] right) {
    long[] bits = new long[left.length];
    for (int word = 0; word < bits.length; word++) {
      bits[word] = left[word] & right[word];
    }
    return bits;
  }

  public static long[] unite(long[] left, long[] right) {
    long[] bits = new long[left.length];
    for (int word = 0; word < bits.length; word++) {
      bits[word] = left[word] | right[word];
    }
    return bits;
  }

  public static long[] subtract(long[] left, long[] right) {
    long[] bits = new long[left.length];
    for (int word = 0; word < bits.length; word++) {
      bits[word] = left[word] & ~right[word];
    }
    return bits;
  }

  /** Returns the word at {@code word} without the bits at and beyond {@code rowCount}. */
  public static long getDefinedBits(long[] bits, int word, int rowCount) {
    return word == rowCount >>> 6 ? bits[word] & ((1L << rowCount) - 1) : bits[word];
  }
}
