package io.sealflow.protocol.seal;

import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Encodes a {@link SealMap}. The distance between interval starts is Rice coded, with one parameter
 * for even and one for odd intervals, because sealed and open intervals alternate. A time costs
 * nothing if it equals the time two intervals earlier. Scattered keys take about 1.35 bytes each.
 */
public final class SealMapCodec {
  /** A longer unary quotient is replaced by the 64 bits of the distance. */
  private static final int MAX_QUOTIENT = 24;

  private SealMapCodec() {}

  public static void encode(SealMap map, WireWriter writer) {
    int count = map.getIntervalCount();
    writer.writeUnsigned(count - 1);
    IntervalCursor cursor = new IntervalCursor(map);
    writer.writeSigned(cursor.getTime());
    if (count == 1) {
      return;
    }
    int[] riceParameters = chooseRiceParameters(map);
    writer.writeByte(riceParameters[0]);
    writer.writeByte(riceParameters[1]);
    BitStream bits = new BitStream(new long[2]);
    WireWriter exceptions = new WireWriter();
    int lastException = 0;
    long[] lastTimes = {cursor.getTime(), 0};
    for (int interval = 1; interval < count; interval++) {
      bits.writeRice(advanceCursor(cursor), riceParameters[interval & 1]);
      byte[] tail = cursor.getStart().tail();
      if (interval == 1 || cursor.getTime() != lastTimes[interval & 1] || tail.length > 0) {
        exceptions.writeUnsigned(interval - lastException);
        exceptions.writeSigned(cursor.getTime());
        exceptions.writeBytes(tail);
        lastException = interval;
      }
      lastTimes[interval & 1] = cursor.getTime();
    }
    exceptions.writeUnsigned(count - lastException);
    writer.writeBytes(BitSet.valueOf(bits.words).toByteArray());
    writer.writeBytes(exceptions.toByteArray());
  }

  public static SealMap decode(WireReader reader) {
    int count = 1 + reader.readBounded((int) Math.min(1 << 26, 8L * reader.getRemaining()));
    long time = reader.readSigned();
    SealMapBuilder builder =
        new SealMapBuilder().addInterval(Long.MIN_VALUE, SealKey.NO_TAIL, time);
    if (count == 1) {
      return builder.build();
    }
    int[] riceParameters = {reader.readBounded(63), reader.readBounded(63)};
    BitStream bits = new BitStream(BitSet.valueOf(reader.readBytes()).toLongArray());
    WireReader exceptions = new WireReader(reader.readBytes());
    int nextException = exceptions.readBounded(count);
    long[] lastTimes = {time, time};
    long lastHead = Long.MIN_VALUE;
    byte[] lastTail = SealKey.NO_TAIL;
    for (int interval = 1; interval < count; interval++) {
      long head = lastHead + 1 + bits.readRice(riceParameters[interval & 1]);
      byte[] tail = SealKey.NO_TAIL;
      if (interval == nextException) {
        lastTimes[interval & 1] = exceptions.readSigned();
        tail = exceptions.readBytes();
        nextException += exceptions.readBounded(count);
      }
      if (head < lastHead || (head == lastHead && Arrays.compareUnsigned(tail, lastTail) <= 0)) {
        throw new WireFormatException("interval " + interval + " of a seal map is out of order");
      }
      builder.addInterval(head, tail, lastTimes[interval & 1]);
      lastHead = head;
      lastTail = tail;
    }
    return SealMapInterner.internMap(builder.build());
  }

  /** Moves to the next interval, and returns the coded distance to its start. */
  private static long advanceCursor(IntervalCursor cursor) {
    long previousHead = cursor.getHead();
    cursor.advance();
    return cursor.getHead() - previousHead - 1;
  }

  /** Returns the binary logarithm of the median distance, for even and for odd intervals. */
  private static int[] chooseRiceParameters(SealMap map) {
    int[][] countsByBitLength = new int[2][Long.SIZE + 1];
    IntervalCursor cursor = new IntervalCursor(map);
    for (int interval = 1; interval < map.getIntervalCount(); interval++) {
      countsByBitLength[interval & 1][
          Long.SIZE - Long.numberOfLeadingZeros(advanceCursor(cursor))]++;
    }
    return Arrays.stream(countsByBitLength).mapToInt(SealMapCodec::findMedian).toArray();
  }

  private static int findMedian(int[] countsByBitLength) {
    int total = Arrays.stream(countsByBitLength).sum();
    int bitLength = 0;
    for (int seen = countsByBitLength[0]; 2 * seen < total; seen += countsByBitLength[bitLength]) {
      bitLength++;
    }
    return Math.min(bitLength, Long.SIZE - 1);
  }

  /** Bits in the order of {@link BitSet}; those beyond the words are 0. */
  private static final class BitStream {
    private long[] words;
    private long position;

    BitStream(long[] words) {
      this.words = words;
    }

    void writeRice(long value, int parameter) {
      long quotient = value >>> parameter;
      boolean escaped = Long.compareUnsigned(quotient, MAX_QUOTIENT) >= 0;
      position += escaped ? MAX_QUOTIENT : quotient;
      writeBits(1, 1);
      writeBits(value, escaped ? Long.SIZE : parameter);
    }

    long readRice(int parameter) {
      int quotient = Long.numberOfTrailingZeros(peekBits());
      if (quotient > MAX_QUOTIENT) {
        throw new WireFormatException("invalid distance at bit " + position + " of a seal map");
      }
      position += quotient + 1;
      boolean escaped = quotient == MAX_QUOTIENT;
      int bitCount = escaped ? Long.SIZE : parameter;
      long value = keepLowBits(peekBits(), bitCount);
      position += bitCount;
      return escaped ? value : (long) quotient << parameter | value;
    }

    private void writeBits(long value, int bitCount) {
      int index = (int) (position / Long.SIZE);
      if (index + 1 >= words.length) {
        words = Arrays.copyOf(words, 2 * (index + 1));
      }
      long bits = keepLowBits(value, bitCount);
      words[index] |= bits << position;
      words[index + 1] |= bits >>> 1 >>> ~position;
      position += bitCount;
    }

    private long peekBits() {
      int index = (int) (position / Long.SIZE);
      long low = index < words.length ? words[index] : 0;
      long high = index + 1 < words.length ? words[index + 1] : 0;
      return low >>> position | high << 1 << ~position;
    }

    private static long keepLowBits(long value, int bitCount) {
      return bitCount == Long.SIZE ? value : value & ((1L << bitCount) - 1);
    }
  }
}
