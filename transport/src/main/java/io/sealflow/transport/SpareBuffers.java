package io.sealflow.transport;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The large buffers that the connections of one event loop reuse. An idle connection keeps none, so
 * their sum does not grow with the number of connections.
 */
final class SpareBuffers<T> {
  /** A connection may keep a buffer of this size. */
  static final int MAX_KEPT_BYTES = 4 << 10;

  static final int CAPACITY_BYTES = 4 << 20;

  private final Deque<T> buffers = new ArrayDeque<>();
  private final ToIntFunction<T> getSizeBytes;
  private long totalBytes;

  SpareBuffers(ToIntFunction<T> getSizeBytes) {
    this.getSizeBytes = getSizeBytes;
  }

  /** Returns the most recently added buffer, or null. */
  @Nullable T takeBuffer() {
    T buffer = buffers.pollLast();
    totalBytes -= buffer == null ? 0 : getSizeBytes.applyAsInt(buffer);
    return buffer;
  }

  /** Discards {@code buffer} if it does not fit. */
  void addBuffer(T buffer) {
    int sizeBytes = getSizeBytes.applyAsInt(buffer);
    if (totalBytes + sizeBytes <= CAPACITY_BYTES) {
      buffers.addLast(buffer);
      totalBytes += sizeBytes;
    }
  }
}
