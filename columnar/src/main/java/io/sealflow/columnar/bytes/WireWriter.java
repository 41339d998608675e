package io.sealflow.columnar.bytes;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growing, reusable output buffer. */
public final class WireWriter {
  /** The first feature level, at which every format stays that does not store its level. */
  public static final int BASE_REVISION = 4;

  private static final int MAX_VARINT_BYTES = 10;

  private byte[] buffer;
  private int size;
  private int revision = BASE_REVISION;
  private boolean hasRevision;

  public WireWriter() {
    this(128);
  }

  public WireWriter(int capacity) {
    buffer = new byte[capacity];
  }

  /** Returns the revision of the record layouts to write. */
  public int getRevision() {
    return revision;
  }

  /** Returns whether {@link #setRevision} has been called. */
  public boolean hasRevision() {
    return hasRevision;
  }

  public WireWriter setRevision(int newRevision) {
    revision = newRevision;
    hasRevision = true;
    return this;
  }

  public void writeByte(int value) {
    ensureCapacity(1);
    buffer[size++] = (byte) value;
  }

  /** Writes {@code value} as an unsigned LEB128 number. */
  public void writeUnsigned(long value) {
    ensureCapacity(MAX_VARINT_BYTES);
    long remaining = value;
    while ((remaining & ~0x7fL) != 0) {
      buffer[size++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    buffer[size++] = (byte) remaining;
  }

  /** Writes {@code value} in zigzag encoding, so that a small magnitude takes few bytes. */
  public void writeSigned(long value) {
    writeUnsigned((value << 1) ^ (value >> 63));
  }

  /** Writes the length of {@code bytes}, then the bytes. */
  public void writeBytes(byte[] bytes) {
    writeUnsigned(bytes.length);
    int position = reserve(bytes.length);
    System.arraycopy(bytes, 0, buffer, position, bytes.length);
  }

  /** Writes {@code length} bytes without their count. */
  public void writeRaw(byte[] bytes, int offset, int length) {
    int position = reserve(length);
    System.arraycopy(bytes, offset, getBuffer(), position, length);
  }

  public void writeString(String text) {
    if (text.isEmpty()) {
      writeByte(0);
    } else {
      writeBytes(text.getBytes(StandardCharsets.UTF_8));
    }
  }

  /**
   * Appends {@code count} bytes for the caller to fill in {@link #getBuffer}, and returns their
   * position. The buffer has room for eight more bytes after them.
   */
  public int reserve(int count) {
    ensureCapacity(count + Long.BYTES);
    size += count;
    return size - count;
  }

  /** Returns the array whose first {@link #size} bytes are the output, until the next write. */
  public byte[] getBuffer() {
    return buffer;
  }

  public int size() {
    return size;
  }

  /** Discards all output. */
  public void reset() {
    size = 0;
  }

  /** Discards the output from {@code newSize} on. */
  public void truncate(int newSize) {
    size = Math.min(size, newSize);
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  private void ensureCapacity(int additionalBytes) {
    if (buffer.length - size < additionalBytes) {
      buffer =
          Arrays.copyOf(buffer, Math.max(Math.addExact(size, additionalBytes), buffer.length * 2));
    }
  }
}
