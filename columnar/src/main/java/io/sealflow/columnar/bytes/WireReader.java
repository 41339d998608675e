package io.sealflow.columnar.bytes;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads the output of a {@link WireWriter}; throws {@link WireFormatException} on bad input. */
public final class WireReader {
  private final byte[] buffer;
  private final int limit;
  private int position;
  private int revision = WireWriter.BASE_REVISION;

  public WireReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public WireReader(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    position = offset;
    limit = offset + length;
  }

  public int readByte() {
    if (position >= limit) {
      throw createEndException(1);
    }
    return buffer[position++] & 0xff;
  }

  public long readUnsigned() {
    // Most numbers take one byte, and this part is small enough to be inlined everywhere.
    if (position < limit && buffer[position] >= 0) {
      return buffer[position++];
    }
    return readMultiByteNumber();
  }

  private long readMultiByteNumber() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new WireFormatException("the number before position " + position + " exceeds 64 bits");
  }

  public long readSigned() {
    long encoded = readUnsigned();
    return (encoded >>> 1) ^ -(encoded & 1);
  }

  /** Reads an unsigned number that must not exceed {@code max}. */
  public int readBounded(int max) {
    long value = readUnsigned();
    if (value < 0 || value > max) {
      throw createLimitException(value, max);
    }
    return (int) value;
  }

  /** Reads the count of the following elements, each of which takes at least one byte. */
  public int readCount() {
    return readBounded(getRemaining());
  }

  public byte[] readBytes() {
    int length = readCount();
    int start = skip(length);
    return Arrays.copyOfRange(buffer, start, start + length);
  }

  public String readString() {
    int length = readCount();
    return length == 0 ? "" : new String(buffer, skip(length), length, StandardCharsets.UTF_8);
  }

  /** Passes {@code count} bytes and returns the position of the first. */
  public int skip(int count) {
    if (count > limit - position) {
      throw createEndException(count);
    }
    position += count;
    return position - count;
  }

  /** Returns the revision of the record layouts in the buffer. */
  public int getRevision() {
    return revision;
  }

  public void setRevision(int revision) {
    this.revision = revision;
  }

  public int getPosition() {
    return position;
  }

  public int getRemaining() {
    return limit - position;
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  private WireFormatException createLimitException(long value, int max) {
    return new WireFormatException(
        "the value " + value + " before position " + position + " exceeds its limit " + max);
  }

  private WireFormatException createEndException(int count) {
    return new WireFormatException(
        count + " bytes are expected at position " + position + ", but the end is at " + limit);
  }
}
