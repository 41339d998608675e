package io.sealflow.gateway.http;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * A fair semaphore that refuses its waiters while its holders are stalled. A waiting request
 * occupies memory and one of the gateway's permits, even if its client has disconnected.
 */
final class FailFastSemaphore {
  static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  /** Closing it releases the permit. */
  interface Permit extends AutoCloseable {
    @Override
    void close();
  }

  private final ArrayDeque<Thread> waiters = new ArrayDeque<>();
  private final int permitCount;
  private final String refusalMessage;
  private int holderCount;

  /** When a permit was last released within the timeout, or acquired without another holder. */
  private long lastProgressNanos;

  FailFastSemaphore(int permitCount, String refusalMessage) {
    this.permitCount = permitCount;
    this.refusalMessage = refusalMessage;
  }

  /** Throws an {@link HttpFailure} with status 503 if all permits are held without progress. */
  synchronized Permit acquirePermit() {
    Thread thread = Thread.currentThread();
    waiters.add(thread);
    try {
      while (holderCount == permitCount || !thread.equals(waiters.getFirst())) {
        long remainingNanos = lastProgressNanos + STALL_TIMEOUT_NANOS - System.nanoTime();
        if (remainingNanos <= 0 && holderCount == permitCount) {
          throw new HttpFailure(503, "UNAVAILABLE", refusalMessage);
        }
        TimeUnit.NANOSECONDS.timedWait(
            this, remainingNanos > 0 ? remainingNanos : STALL_TIMEOUT_NANOS);
      }
    } catch (InterruptedException exception) {
      thread.interrupt();
      throw new IllegalStateException(exception);
    } finally {
      waiters.remove(thread);
      notifyAll();
    }
    long startNanos = System.nanoTime();
    if (holderCount++ == 0) {
      lastProgressNanos = startNanos;
    }
    return () -> releasePermit(startNanos);
  }

  private synchronized void releasePermit(long startNanos) {
    long nowNanos = System.nanoTime();
    if (nowNanos - startNanos < STALL_TIMEOUT_NANOS) {
      lastProgressNanos = nowNanos;
    }
    holderCount--;
    notifyAll();
  }
}
