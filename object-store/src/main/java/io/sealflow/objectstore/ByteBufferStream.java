package io.sealflow.objectstore;

import java.io.InputStream;
import java.nio.ByteBuffer;

/** Consumes a buffer, which may be a file mapping, without copying it to the heap as a whole. */
final class ByteBufferStream extends InputStream {
  private final ByteBuffer bytes;
  private final Runnable onRead;

  ByteBufferStream(ByteBuffer bytes, Runnable onRead) {
    this.bytes = bytes;
    this.onRead = onRead;
  }

  @Override
  public int read() {
    return bytes.hasRemaining() ? Byte.toUnsignedInt(bytes.get()) : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    int count = Math.min(length, bytes.remaining());
    bytes.get(target, offset, count);
    onRead.run();
    return count == 0 && length > 0 ? -1 : count;
  }
}
