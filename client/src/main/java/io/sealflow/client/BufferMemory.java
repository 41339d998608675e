package io.sealflow.client;

/** The memory of one client for the unacknowledged events of all its producers. */
final class BufferMemory {
  private final long capacityBytes;
  private long reservedBytes;

  BufferMemory() {
    this(Runtime.getRuntime().maxMemory() / 4);
  }

  BufferMemory(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /**
   * Returns false, and reserves nothing, if the memory is full. The request that fills it may
   * exceed it, so that none is too large.
   *
   * @param isBufferEmpty whether the producer holds no memory. Half of it is only for those, so
   *     that stalled producers do not block the others.
   */
  synchronized boolean reserveBytes(long byteCount, boolean isBufferEmpty) {
    if (reservedBytes >= (isBufferEmpty ? capacityBytes : capacityBytes / 2)) {
      return false;
    }
    reservedBytes += byteCount;
    return true;
  }

  synchronized void releaseBytes(long byteCount) {
    reservedBytes -= byteCount;
  }
}
