package io.sealflow.operators.expression;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Builds a bitmap from one byte for each row, so that the comparisons form one long vector loop.
 */
final class RowFlags {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;

  /** Moves the low bit of each byte into the highest byte. */
  private static final long GATHERING_FACTOR = 0x0102040810204080L;

  private static final int BLOCK_WORD_COUNT = 64;
  private static final ThreadLocal<byte[]> FLAGS =
      ThreadLocal.withInitial(() -> new byte[BLOCK_WORD_COUNT * Long.SIZE]);

  private RowFlags() {}

  /** Sets the first {@code wordCount} of {@code bits}; see {@link Bitmaps#findRowsOutside}. */
  static void findRowsOutside(long[] values, long min, long range, long[] bits, int wordCount) {
    byte[] flags = FLAGS.get();
    for (int first = 0; first < wordCount; first += BLOCK_WORD_COUNT) {
      int count = Math.min(BLOCK_WORD_COUNT, wordCount - first);
      flagRows(values, first * Long.SIZE, count * Long.SIZE, min, range, flags);
      packFlags(flags, bits, first, count);
    }
  }

  private static void flagRows(
      long[] values, int from, int count, long min, long range, byte[] flags) {
    for (int index = 0; index < count; index++) {
      flags[index] = (byte) Bitmaps.getExcessMask(values[from + index] - min, range);
    }
  }

  private static void packFlags(byte[] flags, long[] bits, int firstWord, int wordCount) {
    for (int word = 0; word < wordCount; word++) {
      long result = 0;
      for (int bit = 0; bit < Long.SIZE; bit += Byte.SIZE) {
        long group = (long) WORDS.get(flags, word * Long.SIZE + bit) & LOW_BITS;
        result |= ((group * GATHERING_FACTOR) >>> (Long.SIZE - Byte.SIZE)) << bit;
      }
      bits[firstWord + word] = result;
    }
  }
}
