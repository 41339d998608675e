package io.sealflow.protocol.batch;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Stores values as fixed-width, little-endian differences from a base. Both directions touch up to
 * {@link #PADDING_BYTES} bytes after the packed data.
 */
final class BitPacking {
  static final int PADDING_BYTES = Long.BYTES;

  /** The widest value that one unaligned 64-bit load holds at any bit offset. */
  private static final int MAX_PARTIAL_WIDTH = 56;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private BitPacking() {}

  /** Returns the width in bits for differences up to the unsigned {@code range}. */
  static int getWidth(long range) {
    int width = Long.SIZE - Long.numberOfLeadingZeros(range);
    return width > MAX_PARTIAL_WIDTH ? Long.SIZE : width;
  }

  static boolean isValidWidth(int width) {
    return width <= MAX_PARTIAL_WIDTH || width == Long.SIZE;
  }

  static int getByteCount(int valueCount, int width) {
    return (int) (((long) valueCount * width + 7) >>> 3);
  }

  static long readLong(byte[] source, int position) {
    return (long) LONGS.get(source, position);
  }

  /** Packs four or two values with each store if they fit, which shortens the dependency chain. */
  static void pack(long[] values, int count, long base, int width, byte[] target, int position) {
    if (width == Long.SIZE) {
      for (int index = 0; index < count; index++) {
        LONGS.set(target, position + index * Long.BYTES, values[index] - base);
      }
    } else if (width > 0) {
      // A multiple of eight values ends at a byte boundary.
      int groupedCount = 2 * width <= MAX_PARTIAL_WIDTH ? count & -Byte.SIZE : 0;
      if (4 * width <= MAX_PARTIAL_WIDTH) {
        packQuads(values, groupedCount, base, width, target, position);
      } else {
        packPairs(values, groupedCount, base, width, target, position);
      }
      int next = position + getByteCount(groupedCount, width);
      packSingles(values, groupedCount, count, base, width, target, next);
    }
  }

  static void unpack(
      byte[] source, int position, long base, int width, long[] target, int offset, int count) {
    if (width == 0) {
      Arrays.fill(target, offset, offset + count, base);
      return;
    }
    int groupedCount = 2 * width <= MAX_PARTIAL_WIDTH ? count & -Byte.SIZE : 0;
    if (4 * width <= MAX_PARTIAL_WIDTH) {
      unpackQuads(source, position, base, width, target, offset, offset + groupedCount);
    } else {
      unpackPairs(source, position, base, width, target, offset, offset + groupedCount);
    }
    int next = position + getByteCount(groupedCount, width);
    unpackSingles(source, next, base, width, target, offset + groupedCount, offset + count);
  }

  private static void packSingles(
      long[] values, int from, int to, long base, int width, byte[] target, int position) {
    long pending = 0;
    int pendingBits = 0;
    int next = position;
    for (int index = from; index < to; index++) {
      pending |= (values[index] - base) << pendingBits;
      pendingBits += width;
      LONGS.set(target, next, pending);
      next += pendingBits >>> 3;
      pending >>>= pendingBits & ~7;
      pendingBits &= 7;
    }
  }

  private static void packPairs(
      long[] values, int count, long base, int width, byte[] target, int position) {
    long pairBase = base + (base << width);
    long pending = 0;
    int pendingBits = 0;
    int next = position;
    for (int index = 0; index < count; index += 2) {
      pending |= (values[index] + (values[index + 1] << width) - pairBase) << pendingBits;
      pendingBits += 2 * width;
      LONGS.set(target, next, pending);
      next += pendingBits >>> 3;
      pending >>>= pendingBits & ~7;
      pendingBits &= 7;
    }
  }

  private static void packQuads(
      long[] values, int count, long base, int width, byte[] target, int position) {
    long pairBase = base + (base << width);
    long quadBase = pairBase + (pairBase << (2 * width));
    long pending = 0;
    int pendingBits = 0;
    int next = position;
    for (int index = 0; index < count; index += 4) {
      long quad = values[index + 2] + (values[index + 3] << width);
      quad = values[index] + ((values[index + 1] + (quad << width)) << width);
      pending |= (quad - quadBase) << pendingBits;
      pendingBits += 4 * width;
      LONGS.set(target, next, pending);
      next += pendingBits >>> 3;
      pending >>>= pendingBits & ~7;
      pendingBits &= 7;
    }
  }

  private static void unpackSingles(
      byte[] source, int position, long base, int width, long[] target, int from, int to) {
    long mask = -1L >>> -width;
    int bit = 0;
    for (int index = from; index < to; index++, bit += width) {
      target[index] = base + (readBits(source, position, bit) & mask);
    }
  }

  private static void unpackPairs(
      byte[] source, int position, long base, int width, long[] target, int from, int to) {
    long mask = -1L >>> -width;
    int bit = 0;
    for (int index = from; index < to; index += 2, bit += 2 * width) {
      long word = readBits(source, position, bit);
      target[index] = base + (word & mask);
      target[index + 1] = base + ((word >>> width) & mask);
    }
  }

  private static void unpackQuads(
      byte[] source, int position, long base, int width, long[] target, int from, int to) {
    long mask = -1L >>> -width;
    int bit = 0;
    for (int index = from; index < to; index += 4, bit += 4 * width) {
      long word = readBits(source, position, bit);
      target[index] = base + (word & mask);
      word >>>= width;
      target[index + 1] = base + (word & mask);
      word >>>= width;
      target[index + 2] = base + (word & mask);
      target[index + 3] = base + ((word >>> width) & mask);
    }
  }

  private static long readBits(byte[] source, int position, int bit) {
    return readLong(source, position + (bit >>> 3)) >>> (bit & 7);
  }
}
