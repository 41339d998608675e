package io.sealflow.operators.state;

import io.sealflow.operators.guard.CodecGuard;
import io.sealflow.protocol.memory.HeapSpace;
import java.io.ByteArrayOutputStream;

/** Receives the encoding of an object for a run, as long as the heap can hold its copies. */
final class EncodingBuffer extends ByteArrayOutputStream {
  /** Besides this buffer: the slot's value, the batch, and the writer's buffer as it doubles. */
  static final int COPY_COUNT = 4;

  private long checkedBytes;

  @Override
  public synchronized void write(int value) {
    reserveBytes(1);
    super.write(value);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    reserveBytes(length);
    super.write(bytes, offset, length);
  }

  private void reserveBytes(int addedBytes) {
    long byteCount = (long) count + addedBytes;
    if (byteCount - checkedBytes >= CodecGuard.BLOCK_BYTES) {
      CodecGuard.transferBlock(
          Math.toIntExact(byteCount - checkedBytes),
          () -> {
            HeapSpace.requireFreeBytes(COPY_COUNT * byteCount, "to move to disk");
            return true;
          });
      checkedBytes = byteCount;
    }
  }
}
