package io.sealflow.protocol.seal;

import io.sealflow.protocol.bytes.WireFormatException;
import io.sealflow.protocol.bytes.WireReader;
import io.sealflow.protocol.bytes.WireWriter;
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
    writer.writeSigned(map.getIntervalTime(0));
    if (count == 1) {
      return;
    }
    int[] riceParameters = {chooseRiceParameter(map, 0), chooseRiceParameter(map, 1)};
    writer.writeByte(riceParameters[0]);
    writer.writeByte(riceParameters[1]);
    BitStream bits = new BitStream(new BitSet());
    WireWriter exceptions = new WireWriter();
    int lastException = 0;
    for (int interval = 1; interval < count; interval++) {
      bits.writeRice(getCodedDistance(map, interval), riceParameters[interval & 1]);
      if (interval == 1
          || map.getIntervalTime(interval) != map.getIntervalTime(interval - 2)
          || map.getTail(interval).length > 0) {
        exceptions.writeUnsigned(interval - lastException);
        exceptions.writeSigned(map.getIntervalTime(interval));
        exceptions.writeBytes(map.getTail(interval));
        lastException = interval;
      }
    }
    exceptions.writeUnsigned(count - lastException);
    writer.writeBytes(bits.bits.toByteArray());
    writer.writeBytes(exceptions.toByteArray());
  }

  public static SealMap decode(WireReader reader) {
    int count = 1 + reader.readBounded((int) Math.min(1 << 26, 8L * reader.getRemaining()));
    long time = reader.readSigned();
    SealMap.Builder builder = new SealMap.Builder(time, count);
    if (count == 1) {
      return builder.build();
    }
    int[] riceParameters = {reader.readBounded(63), reader.readBounded(63)};
    BitStream bits = new BitStream(BitSet.valueOf(reader.readBytes()));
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
    return builder.build();
  }

  private static long getCodedDistance(SealMap map, int interval) {
    return map.getHead(interval) - map.getHead(interval - 1) - 1;
  }

  /** Returns the binary logarithm of the median distance of the intervals of one parity. */
  private static int chooseRiceParameter(SealMap map, int parity) {
    int[] countsByBitLength = new int[Long.SIZE + 1];
    int total = 0;
    for (int interval = 2 - parity; interval < map.getIntervalCount(); interval += 2) {
      countsByBitLength[Long.SIZE - Long.numberOfLeadingZeros(getCodedDistance(map, interval))]++;
      total++;
    }
    int bitLength = 0;
    for (int seen = countsByBitLength[0]; 2 * seen < total; seen += countsByBitLength[bitLength]) {
      bitLength++;
    }
    return Math.min(bitLength, Long.SIZE - 1);
  }

  private static final class BitStream {
    private final BitSet bits;
    private int position;

    BitStream(BitSet bits) {
      this.bits = bits;
    }

    void writeRice(long value, int parameter) {
      long quotient = value >>> parameter;
      boolean escaped = Long.compareUnsigned(quotient, MAX_QUOTIENT) >= 0;
      position += escaped ? MAX_QUOTIENT : (int) quotient;
      bits.set(position++);
      for (int bit = 0; bit < (escaped ? Long.SIZE : parameter); bit++) {
        bits.set(position++, ((value >>> bit) & 1) != 0);
      }
    }

    long readRice(int parameter) {
      int quotient = bits.nextSetBit(position) - position;
      if (quotient < 0 || quotient > MAX_QUOTIENT) {
        throw new WireFormatException("invalid distance at bit " + position + " of a seal map");
      }
      position += quotient + 1;
      boolean escaped = quotient == MAX_QUOTIENT;
      long value = escaped ? 0 : (long) quotient << parameter;
      for (int bit = 0; bit < (escaped ? Long.SIZE : parameter); bit++) {
        value |= bits.get(position++) ? 1L << bit : 0;
      }
      return value;
    }
  }
}
