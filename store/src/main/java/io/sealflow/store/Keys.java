package io.sealflow.store;

import io.sealflow.protocol.engine.Hashes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Operations on keys, which are ordered as sequences of unsigned bytes. */
public final class Keys {
  /** The least key. */
  static final byte[] FIRST = {};

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private Keys() {}

  /** Returns the least key after all that start with {@code prefix}, or null if there is none. */
  public static byte @Nullable [] getPrefixEnd(byte[] prefix) {
    for (int index = prefix.length - 1; index >= 0; index--) {
      if (prefix[index] != -1) {
        byte[] end = Arrays.copyOf(prefix, index + 1);
        end[index]++;
        return end;
      }
    }
    return null;
  }

  /** Returns the least key after {@code key}. */
  public static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** Returns whether {@code key} precedes {@code end}, which is null if there is no bound. */
  static boolean isBefore(byte[] key, byte @Nullable [] end) {
    return end == null || Arrays.compareUnsigned(key, end) < 0;
  }

  /**
   * Returns the eight bytes at {@code offset}, with zeros in place of those from {@code end} on.
   */
  static long readWord(byte[] bytes, int offset, int end) {
    int count = end - offset;
    if (count <= 0) {
      return 0;
    }
    if (offset + Long.BYTES <= bytes.length) {
      long word = (long) WORDS.get(bytes, offset);
      return count >= Long.BYTES ? word : word & ~(-1L >>> (count * Byte.SIZE));
    }
    long word = 0;
    for (int index = 0; index < count; index++) {
      word |= (bytes[offset + index] & 0xFFL) << (Long.SIZE - Byte.SIZE * (index + 1));
    }
    return word;
  }

  /** Returns about the difference of two unsigned numbers of two words each. */
  static double computeDistance(long fromHigh, long fromLow, long toHigh, long toLow) {
    double high = 2.0 * ((toHigh >>> 1) - (fromHigh >>> 1)) + ((toHigh & 1) - (fromHigh & 1));
    return high * 0x1p64 + 2.0 * ((toLow >>> 1) - (fromLow >>> 1));
  }

  /**
   * Returns the last of {@code count} indexes that {@code isAtOrBefore} holds for, or else 0. It
   * takes few tests if that is near {@code hint}.
   */
  static int searchFrom(int hint, int count, IntPredicate isAtOrBefore) {
    int low = 0;
    int high = count - 1;
    for (int step = 1, probe = hint; low < high; step = Math.min(2 * step, count)) {
      probe = probe > low && probe <= high ? probe : step == 1 ? low + 1 : (low + high + 1) >>> 1;
      if (isAtOrBefore.test(probe)) {
        low = probe;
        probe += step;
      } else {
        high = probe - 1;
        probe -= step;
      }
    }
    return low;
  }

  /** Returns the hash for Bloom filters, which is part of the file format. */
  static long computeHash(byte[] bytes, int start, int end) {
    long hash = end - (long) start;
    for (int offset = start; offset < end; offset += Long.BYTES) {
      hash = Hashes.combine(hash, readWord(bytes, offset, end));
    }
    return hash;
  }
}
