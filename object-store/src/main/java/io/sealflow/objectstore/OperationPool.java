package io.sealflow.objectstore;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;

/**
 * Runs blocking operations on threads that exit while idle, and fails and interrupts one that makes
 * no progress. A limit on the total duration would fail every transfer on a slow link.
 */
final class OperationPool implements AutoCloseable {
  /** One S3 connection transfers about 80 MB/s, so these can fill a link of 10 Gbit/s. */
  static final int THREAD_COUNT = 16;

  private static final int CHECKS_PER_TIMEOUT = 20;

  private final class Operation<T> extends FutureTask<T> {
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private volatile long progressNanos = clockNanos.getAsLong();
    private volatile boolean isStarted;

    Operation(Callable<T> task) {
      super(task);
    }

    @Override
    public void run() {
      recordProgress();
      isStarted = true;
      currentOperation.set(this);
      super.run();
      currentOperation.remove();
    }

    @Override
    protected void done() {
      operations.remove(this);
      switch (state()) {
        case SUCCESS -> result.complete(resultNow());
        case FAILED -> result.completeExceptionally(exceptionNow());
        case CANCELLED, RUNNING ->
            result.completeExceptionally(
                new TimeoutException("no progress for %d s".formatted(idleTimeout.toSeconds())));
      }
    }

    void recordProgress() {
      progressNanos = clockNanos.getAsLong();
      lastProgressNanos = progressNanos;
    }

    /** A queued operation progresses with those that occupy the threads. */
    void cancelIfIdle(long nowNanos) {
      long idleNanos = nowNanos - progressNanos;
      if ((isStarted ? idleNanos : Math.min(idleNanos, nowNanos - lastProgressNanos))
          > idleTimeout.toNanos()) {
        cancel(true);
        threads.remove(this);
      }
    }
  }

  private final Duration idleTimeout;
  private final LongSupplier clockNanos;
  private final ThreadPoolExecutor threads;
  private final ScheduledExecutorService watchdog =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("object-store-watchdog").factory());
  private final Set<Operation<?>> operations = ConcurrentHashMap.newKeySet();

  @SuppressWarnings("ThreadLocalUsage")
  private final ThreadLocal<Operation<?>> currentOperation = new ThreadLocal<>();

  private volatile long lastProgressNanos;

  OperationPool(ThreadFactory threadFactory, Duration idleTimeout, LongSupplier clockNanos) {
    this.idleTimeout = idleTimeout;
    this.clockNanos = clockNanos;
    lastProgressNanos = clockNanos.getAsLong();
    threads =
        new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            threadFactory);
    threads.allowCoreThreadTimeOut(true);
    long periodNanos = idleTimeout.toNanos() / CHECKS_PER_TIMEOUT;
    var unused =
        watchdog.scheduleWithFixedDelay(
            this::cancelIdleOperations, periodNanos, periodNanos, TimeUnit.NANOSECONDS);
  }

  /** The result fails with what {@code task} throws, or with a {@link TimeoutException}. */
  <T> CompletableFuture<T> submitTask(Callable<T> task) {
    Operation<T> operation = new Operation<>(task);
    operations.add(operation);
    threads.execute(operation);
    return operation.result;
  }

  /** Restarts the timeout of the task that the calling thread runs. */
  void recordProgress() {
    currentOperation.get().recordProgress();
  }

  void cancelIdleOperations() {
    long nowNanos = clockNanos.getAsLong();
    operations.forEach(operation -> operation.cancelIfIdle(nowNanos));
  }

  @Override
  public void close() {
    watchdog.shutdownNow();
    threads.shutdownNow();
  }
}
