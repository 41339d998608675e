package io.sealflow.protocol.batch;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Stores values as fixed-width, little-endian differences from a base: as many as possible with
 * {@link StripedPacking}, and the rest with {@link SequentialPacking}. Both directions touch up to
 * {@link #PADDING_BYTES} bytes after the packed data.
 */
final class BitPacking {
  static final int PADDING_BYTES = Long.BYTES;

  /** The widest value that one unaligned 64-bit load holds at any bit offset. */
  static final int MAX_PARTIAL_WIDTH = 56;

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

  static int getByteCount(int count, int width) {
    int laneCount = StripedPacking.getLaneCount(count, width);
    return StripedPacking.getByteCount(laneCount, width)
        + SequentialPacking.getByteCount(
            count - StripedPacking.getValueCount(laneCount, width), width);
  }

  static void pack(long[] values, int count, long base, int width, byte[] target, int position) {
    if (width == 0) {
      return;
    }
    int laneCount = StripedPacking.getLaneCount(count, width);
    if (laneCount > 0) {
      StripedPacking.pack(values, laneCount, base, width, target, position);
    }
    int from = StripedPacking.getValueCount(laneCount, width);
    int next = position + StripedPacking.getByteCount(laneCount, width);
    SequentialPacking.pack(values, from, count, base, width, target, next);
  }

  static void unpack(
      byte[] source, int position, long base, int width, long[] target, int offset, int count) {
    if (width == 0) {
      Arrays.fill(target, offset, offset + count, base);
      return;
    }
    int laneCount = StripedPacking.getLaneCount(count, width);
    if (laneCount > 0) {
      StripedPacking.unpack(source, position, base, width, target, offset, laneCount);
    }
    int from = offset + StripedPacking.getValueCount(laneCount, width);
    int next = position + StripedPacking.getByteCount(laneCount, width);
    SequentialPacking.unpack(source, next, base, width, target, from, offset + count);
  }

  static long readLong(byte[] source, int position) {
    return (long) LONGS.get(source, position);
  }

  /** Returns {@code byteCount} bytes, but at most eight, as an unsigned number. */
  static long readBytes(byte[] source, int position, int byteCount) {
    long word = readLong(source, position);
    return byteCount >= Long.BYTES ? word : word & ((1L << (byteCount * Byte.SIZE)) - 1);
  }

  static void writeLong(byte[] target, int position, long value) {
    LONGS.set(target, position, value);
  }
}
