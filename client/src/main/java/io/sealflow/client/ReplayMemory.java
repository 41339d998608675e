package io.sealflow.client;

/**
 * The memory of one client for retries that wait for the rest of their checksum range. They must
 * not fill their producer's buffer, because that would block the sends that complete the range.
 */
final class ReplayMemory {
  private long availableBytes = Runtime.getRuntime().maxMemory() / 4;

  /** Returns false, and reserves nothing, if less than {@code byteCount} is available. */
  synchronized boolean reserveBytes(long byteCount) {
    if (byteCount > availableBytes) {
      return false;
    }
    availableBytes -= byteCount;
    return true;
  }

  synchronized void releaseBytes(long byteCount) {
    availableBytes += byteCount;
  }
}
