package io.sealflow.transport;

import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.sealflow.protocol.env.EventLoop;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * An event loop that drives Netty on its own thread. Each iteration reads the sockets, runs the
 * queued tasks and flushes, and then does the same for the due timers, so that periodic work does
 * not delay a reply. A task that queues another cannot starve the sockets.
 */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
  private static final Runnable END_OF_ROUND = () -> {};
  private static final Runnable WAKEUP = () -> {};

  /** The length of a chain of tasks that completes before a flush. */
  private static final int MAX_TASK_ROUND_COUNT = 4;

  /** Sleeping and waking up cost more CPU time than polling for this long. */
  private static final long MIN_SLEEP_NANOS = 30_000;

  /** A selector rounds its timeout up to milliseconds. */
  private static final long WAKEUP_TOLERANCE_NANOS = 1_100_000;

  // Special arguments of ManualIoEventLoop.run.
  private static final long NO_WAIT = -1;
  private static final long NO_TIMEOUT = 0;

  private final ManualIoEventLoop netty;
  private final Consumer<Throwable> onFailure;
  private final long originNanos = System.nanoTime();
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isWakeupRequested = new AtomicBoolean();
  private final NavigableSet<ScheduledTask> timers = new TreeSet<>();
  private final List<Runnable> flushes = new ArrayList<>();
  private long timerCount;
  private long idleNanos;
  private long waitStartNanos;
  private long maxIdleNanos;
  private boolean isWaiting;

  /**
   * Starts a daemon thread.
   *
   * @param onFailure receives, on the loop, each exception that escapes a task or a handler
   */
  public NettyEventLoop(String threadName, Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
    Thread thread = new DefaultThreadFactory(threadName, true).newThread(this::runUntilClosed);
    netty = new ManualIoEventLoop(thread, Sockets.createIoHandlerFactory());
    thread.start();
  }

  /** Returns the Netty view of this loop, for other channels that share its thread. */
  public io.netty.channel.EventLoop getNettyLoop() {
    return netty;
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime() - originNanos;
  }

  /** Includes garbage collections and the time for which the operating system withheld the CPU. */
  @Override
  public long getBusyNanos() {
    return getMonotonicNanos() - idleNanos;
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return new ScheduledTask(task, 0).start(getMonotonicNanos() + delay.toNanos());
  }

  @Override
  public Timer scheduleRepeating(Duration period, Runnable task) {
    ScheduledTask timer = new ScheduledTask(task, period.toNanos());
    return timer.start(timer.getNextMultiple());
  }

  /** Queues {@code task}. It never runs if the loop is closed. */
  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (!netty.inEventLoop() && !isWakeupRequested.getAndSet(true)) {
      try {
        netty.execute(WAKEUP);
      } catch (RejectedExecutionException closed) {
        tasks.clear();
      }
    }
  }

  /** Runs the queued tasks, closes all channels and ends the thread. */
  @Override
  public void close() {
    execute(() -> netty.execute(this::beginShutdown));
    if (!netty.inEventLoop()) {
      netty.terminationFuture().awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
  }

  /** Runs {@code flush} once, at the end of this iteration. */
  void scheduleFlush(Runnable flush) {
    flushes.add(flush);
  }

  /** Ends the idle time of this iteration. Netty waits for input and handles it in one call. */
  void endWait() {
    if (isWaiting) {
      isWaiting = false;
      // The time beyond the timeout was withheld by the operating system.
      idleNanos += Math.min(getMonotonicNanos() - waitStartNanos, maxIdleNanos);
    }
  }

  void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (Throwable failure) {
      onFailure.accept(failure);
    }
  }

  private void beginShutdown() {
    var unused = netty.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  private void runUntilClosed() {
    while (!netty.isTerminated()) {
      isWaiting = true;
      waitStartNanos = getMonotonicNanos();
      long waitNanos = getWaitNanos();
      maxIdleNanos =
          waitNanos == NO_TIMEOUT
              ? Long.MAX_VALUE
              : Math.max(0, waitNanos) + WAKEUP_TOLERANCE_NANOS;
      try {
        netty.run(waitNanos);
      } catch (Throwable failure) {
        onFailure.accept(failure);
      }
      endWait();
      if (!netty.isShuttingDown()) {
        isWakeupRequested.set(false);
        runTasksAndFlush();
        runDueTimers();
        runTasksAndFlush();
      }
    }
  }

  private long getWaitNanos() {
    if (netty.isShuttingDown() || !tasks.isEmpty() || !flushes.isEmpty()) {
      return NO_WAIT;
    }
    if (timers.isEmpty()) {
      return NO_TIMEOUT;
    }
    long delayNanos = timers.first().deadlineNanos - getMonotonicNanos();
    return delayNanos < MIN_SLEEP_NANOS ? NO_WAIT : delayNanos;
  }

  private void runTasksAndFlush() {
    for (int round = 0; round < MAX_TASK_ROUND_COUNT && !tasks.isEmpty(); round++) {
      tasks.add(END_OF_ROUND);
      for (Runnable task = tasks.remove(); !task.equals(END_OF_ROUND); task = tasks.remove()) {
        runGuarded(task);
      }
    }
    for (int index = 0; index < flushes.size(); index++) {
      runGuarded(flushes.get(index));
    }
    flushes.clear();
  }

  private void runDueTimers() {
    long nowNanos = getMonotonicNanos();
    while (!timers.isEmpty() && timers.first().deadlineNanos < nowNanos) {
      ScheduledTask timer = timers.first();
      timers.remove(timer);
      if (timer.periodNanos > 0) {
        timer.start(timer.getNextMultiple());
      }
      runGuarded(timer.task);
    }
  }

  private final class ScheduledTask implements Timer, Comparable<ScheduledTask> {
    private final Runnable task;
    private final long periodNanos;
    private final long sequence = timerCount++;
    private long deadlineNanos;

    ScheduledTask(Runnable task, long periodNanos) {
      this.task = task;
      this.periodNanos = periodNanos;
    }

    long getNextMultiple() {
      return (getMonotonicNanos() / periodNanos + 1) * periodNanos;
    }

    ScheduledTask start(long newDeadlineNanos) {
      deadlineNanos = newDeadlineNanos;
      timers.add(this);
      return this;
    }

    @Override
    public void cancel() {
      timers.remove(this);
    }

    @Override
    public int compareTo(ScheduledTask other) {
      int order = Long.compare(deadlineNanos, other.deadlineNanos);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }
}
