package io.sealflow.gateway.http;

import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Interrupts the thread that created it once a transfer has made no progress for a timeout. That
 * closes the socket on which the thread blocks, for which the HTTP server offers no other means.
 */
final class TransferDeadline implements AutoCloseable {
  private static final int CHECKS_PER_TIMEOUT = 10;
  private static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(1, Thread.ofVirtual().factory());

  static {
    TIMER.setRemoveOnCancelPolicy(true);
  }

  private final Thread thread = Thread.currentThread();
  private final long timeoutNanos;
  private final BooleanSupplier mayExpire;
  private final Future<?> checks;
  private volatile long lastProgressNanos = System.nanoTime();
  private boolean isClosed;

  TransferDeadline(Duration timeout) {
    this(timeout, () -> true);
  }

  /** Creates a deadline that expires only while {@code mayExpire} holds. */
  TransferDeadline(Duration timeout, BooleanSupplier mayExpire) {
    this.mayExpire = mayExpire;
    timeoutNanos = timeout.toNanos();
    long period = timeoutNanos / CHECKS_PER_TIMEOUT;
    checks =
        TIMER.scheduleWithFixedDelay(this::checkProgress, period, period, TimeUnit.NANOSECONDS);
  }

  void recordProgress() {
    lastProgressNanos = System.nanoTime();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    checks.cancel(false);
    // An interrupt that came just after the transfer must not hit the next wait.
    var _ = Thread.interrupted();
  }

  private synchronized void checkProgress() {
    if (!isClosed
        && System.nanoTime() - lastProgressNanos > timeoutNanos
        && mayExpire.getAsBoolean()) {
      thread.interrupt();
    }
  }
}
