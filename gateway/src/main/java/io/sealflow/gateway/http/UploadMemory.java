package io.sealflow.gateway.http;

import java.time.Duration;

/**
 * The heap for bodies beyond their first chunk. A buffer grows as its body arrives, so a stalled
 * upload holds about twice what it has sent. Partial buffers could fill a pool and wait for each
 * other, so a second pool admits bodies in turn with their greatest length.
 */
final class UploadMemory {
  private static final Duration POLL_PERIOD = Duration.ofMillis(20);

  /** The right to allocate a buffer of {@code capacity} bytes. */
  record Grant(MemorySemaphore.Reservation reservation, int capacity) {}

  private final MemorySemaphore growingBodies;
  private final MemorySemaphore wholeBodies;

  UploadMemory(long capacityBytes) {
    growingBodies = new MemorySemaphore(capacityBytes / 2, Request.CHUNK_BYTES);
    wholeBodies = new MemorySemaphore(capacityBytes / 2, Request.CHUNK_BYTES);
  }

  /** Waits for a buffer of either {@code capacity} or {@code maxCapacity} bytes. */
  Grant reserveBuffer(int capacity, int maxCapacity) throws InterruptedException {
    MemorySemaphore.Reservation partial = growingBodies.tryReserveBytes(capacity);
    if (partial != null) {
      return new Grant(partial, capacity);
    }
    try (MemorySemaphore.Waiter waiter = wholeBodies.addWaiter()) {
      while (partial == null) {
        MemorySemaphore.Reservation whole = waiter.tryReserveBytes(maxCapacity, POLL_PERIOD);
        if (whole != null) {
          return new Grant(whole, maxCapacity);
        }
        partial = growingBodies.tryReserveBytes(capacity);
      }
    }
    return new Grant(partial, capacity);
  }
}
