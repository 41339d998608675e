package io.sealflow.protocol.memory;

/**
 * Admits the allocations that no {@link MemoryPool} bounds, because their size is that of one key's
 * state. It measures the heap, so it refuses only what could end the process.
 */
public final class HeapSpace {
  /** The margins of the pools cover smaller allocations. */
  public static final long MIN_CHECKED_BYTES = 4 << 20;

  /**
   * This fraction of the heap stays free for other threads, and for the division in generations.
   */
  private static final int MARGIN_DIVISOR = 8;

  private HeapSpace() {}

  /** Returns whether {@code byteCount} bytes are free without a collection. */
  public static boolean hasFreeBytes(long byteCount) {
    return byteCount < MIN_CHECKED_BYTES || byteCount <= getFreeBytes();
  }

  /**
   * Collects garbage unless {@code byteCount} bytes are free.
   *
   * @param purpose what the state needs them for, such as "to grow"
   * @throws HeapShortageException if they are still not free
   */
  public static void requireFreeBytes(long byteCount, String purpose) {
    if (hasFreeBytes(byteCount)) {
      return;
    }
    System.gc();
    if (!hasFreeBytes(byteCount)) {
      throw new HeapShortageException(
          "state that cannot be divided needs at least %d MiB of free heap %s, and %d MiB are available. The state and the input are kept; raise the setting memory and restart the workers"
              .formatted(byteCount >> 20, purpose, getFreeBytes() >> 20));
    }
  }

  private static long getFreeBytes() {
    Runtime runtime = Runtime.getRuntime();
    long usedBytes = runtime.totalMemory() - runtime.freeMemory();
    return Math.max(0, runtime.maxMemory() - runtime.maxMemory() / MARGIN_DIVISOR - usedBytes);
  }
}
