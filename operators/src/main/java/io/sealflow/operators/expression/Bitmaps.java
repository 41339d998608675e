package io.sealflow.operators.expression;

import io.sealflow.protocol.batch.ArrayArena;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Row sets with one bit per row. Bits at and beyond the row count are undefined. */
public final class Bitmaps {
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
      for (long rest = getDefinedBits(bits, word, rowCount); rest != 0; rest &= rest - 1) {
        indexes[position++] = (word << 6) + Long.numberOfTrailingZeros(rest);
      }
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
