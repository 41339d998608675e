package io.sealflow.gateway.http;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A share of the heap, for which large requests wait in the order of their arrival. */
final class MemorySemaphore {
  private static final int UNIT_BYTES = 1 << 10;

  private final int unitCount;
  private final long exemptBytes;
  private final Semaphore units;
  private final Queue<Long> waitStartNanos = new ConcurrentLinkedQueue<>();

  /** Requests of up to {@code exemptBytes} never wait, so that large ones cannot block seals. */
  MemorySemaphore(long capacityBytes, long exemptBytes) {
    this.exemptBytes = exemptBytes;
    unitCount = Math.clamp(capacityBytes / UNIT_BYTES, 1, Integer.MAX_VALUE);
    units = new Semaphore(unitCount, true);
  }

  long getCapacityBytes() {
    return (long) unitCount * UNIT_BYTES;
  }

  boolean hasWaitingRequests() {
    return units.hasQueuedThreads();
  }

  /** Waits for {@code byteCount} bytes, or for the whole pool if that is smaller. */
  Reservation reserveBytes(long byteCount) {
    int count = countUnits(byteCount);
    if (count > 0) {
      Long startNanos = System.nanoTime();
      waitStartNanos.add(startNanos);
      units.acquireUninterruptibly(count);
      waitStartNanos.remove(startNanos);
    }
    return new Reservation(count);
  }

  /** As {@link #reserveBytes}, but returns null instead of waiting. */
  @Nullable Reservation tryReserveBytes(long byteCount) {
    int count = countUnits(byteCount);
    return units.tryAcquire(count) ? new Reservation(count) : null;
  }

  /**
   * Queues a request that has another way to proceed. Not to be mixed with {@link #reserveBytes}.
   */
  Waiter addWaiter() {
    return new Waiter();
  }

  /** Returns the smallest request that is not exempt. */
  long getMinCountedBytes() {
    return exemptBytes + 1;
  }

  boolean isExempt(long byteCount) {
    return byteCount <= exemptBytes;
  }

  private int countUnits(long byteCount) {
    return isExempt(byteCount) ? 0 : Math.clamp(byteCount / UNIT_BYTES, 1, unitCount);
  }

  /** A position in the queue, which is kept between attempts. */
  final class Waiter implements AutoCloseable {
    private final Long startNanos = System.nanoTime();

    private Waiter() {
      waitStartNanos.add(startNanos);
    }

    /**
     * Returns null after {@code timeout} if the bytes are not free, or an earlier request waits.
     */
    @Nullable Reservation tryReserveBytes(long byteCount, Duration timeout)
        throws InterruptedException {
      if (!startNanos.equals(waitStartNanos.peek())) {
        Thread.sleep(timeout);
        return null;
      }
      int count = countUnits(byteCount);
      return units.tryAcquire(count, timeout.toNanos(), TimeUnit.NANOSECONDS)
          ? new Reservation(count)
          : null;
    }

    @Override
    public void close() {
      waitStartNanos.remove(startNanos);
    }
  }

  /** Bytes that one thread holds. */
  final class Reservation {
    private int count;

    private Reservation(int count) {
      this.count = count;
    }

    boolean isEmpty() {
      return count == 0;
    }

    /** Returns whether this holds memory for which a request has waited for {@code timeout}. */
    boolean delaysOthers(Duration timeout) {
      Long oldestNanos = waitStartNanos.peek();
      return count > 0
          && oldestNanos != null
          && System.nanoTime() - oldestNanos > timeout.toNanos();
    }

    /** Releases what exceeds {@code byteCount}. */
    void shrinkTo(long byteCount) {
      int remainingCount = Math.min(count, countUnits(byteCount));
      units.release(count - remainingCount);
      count = remainingCount;
    }
  }
}
