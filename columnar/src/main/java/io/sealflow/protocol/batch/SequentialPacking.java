package io.sealflow.protocol.batch;

/**
 * Packs values one after the other, from the lowest bit of each byte. The loops are scalar, and
 * handle four or two values with each load or store if they fit.
 */
final class SequentialPacking {
  private SequentialPacking() {}

  static void pack(
      long[] values, int from, int to, long base, int width, byte[] target, int position) {
    int groupedCount = getGroupedCount(to - from, width);
    if (4 * width <= BitPacking.MAX_PARTIAL_WIDTH) {
      packQuads(values, from, from + groupedCount, base, width, target, position);
    } else {
      packPairs(values, from, from + groupedCount, base, width, target, position);
    }
    int next = position + getByteCount(groupedCount, width);
    if (width < Long.SIZE) {
      packSingles(values, from + groupedCount, to, base, width, target, next);
    } else {
      for (int index = from; index < to; index++, next += Long.BYTES) {
        BitPacking.writeLong(target, next, values[index] - base);
      }
    }
  }

  static void unpack(
      byte[] source, int position, long base, int width, long[] target, int from, int to) {
    int groupedCount = getGroupedCount(to - from, width);
    if (4 * width <= BitPacking.MAX_PARTIAL_WIDTH) {
      unpackQuads(source, position, base, width, target, from, from + groupedCount);
    } else {
      unpackPairs(source, position, base, width, target, from, from + groupedCount);
    }
    int next = position + getByteCount(groupedCount, width);
    unpackSingles(source, next, base, width, target, from + groupedCount, to);
  }

  /** Returns the greatest of {@code count} packed differences, or 0 if there is none. */
  static long findMaxDifference(byte[] source, int position, int width, int count) {
    long mask = -1L >>> -width;
    long max = 0;
    for (int index = 0, bit = 0; index < count; index++, bit += width) {
      long difference = readBits(source, position, bit) & mask;
      if (difference > max) {
        max = difference;
      }
    }
    return max;
  }

  static int getByteCount(int valueCount, int width) {
    return (int) (((long) valueCount * width + 7) >>> 3);
  }

  /** A multiple of eight values ends at a byte boundary. */
  private static int getGroupedCount(int count, int width) {
    return 2 * width <= BitPacking.MAX_PARTIAL_WIDTH ? count & -Byte.SIZE : 0;
  }

  private static void packSingles(
      long[] values, int from, int to, long base, int width, byte[] target, int position) {
    long pending = 0;
    int pendingBits = 0;
    int next = position;
    for (int index = from; index < to; index++) {
      pending |= (values[index] - base) << pendingBits;
      pendingBits += width;
      BitPacking.writeLong(target, next, pending);
      next += pendingBits >>> 3;
      pending >>>= pendingBits & ~7;
      pendingBits &= 7;
    }
  }

  private static void packPairs(
      long[] values, int from, int to, long base, int width, byte[] target, int position) {
    long pairBase = base + (base << width);
    long pending = 0;
    int pendingBits = 0;
    int next = position;
    for (int index = from; index < to; index += 2) {
      pending |= (values[index] + (values[index + 1] << width) - pairBase) << pendingBits;
      pendingBits += 2 * width;
      BitPacking.writeLong(target, next, pending);
      next += pendingBits >>> 3;
      pending >>>= pendingBits & ~7;
      pendingBits &= 7;
    }
  }

  private static void packQuads(
      long[] values, int from, int to, long base, int width, byte[] target, int position) {
    long pairBase = base + (base << width);
    long quadBase = pairBase + (pairBase << (2 * width));
    long pending = 0;
    int pendingBits = 0;
    int next = position;
    for (int index = from; index < to; index += 4) {
      long quad = values[index + 2] + (values[index + 3] << width);
      quad = values[index] + ((values[index + 1] + (quad << width)) << width);
      pending |= (quad - quadBase) << pendingBits;
      pendingBits += 4 * width;
      BitPacking.writeLong(target, next, pending);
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
    return BitPacking.readLong(source, position + (bit >>> 3)) >>> (bit & 7);
  }
}
