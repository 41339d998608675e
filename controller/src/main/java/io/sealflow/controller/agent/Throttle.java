package io.sealflow.controller.agent;

import io.sealflow.protocol.env.EventLoop;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Runs a task on request: at once when idle, and otherwise at most once in each interval. */
public final class Throttle {
  private final EventLoop loop;
  private final LongSupplier intervalNanos;
  private final Runnable task;
  private long nextRunNanos;
  private boolean isScheduled;
  private EventLoop.@Nullable Timer timer;

  public Throttle(EventLoop loop, Duration interval, Runnable task) {
    this(loop, interval::toNanos, task);
  }

  public Throttle(EventLoop loop, LongSupplier intervalNanos, Runnable task) {
    this.loop = loop;
    this.task = task;
    this.intervalNanos = intervalNanos;
    nextRunNanos = loop.getMonotonicNanos();
  }

  public void requestRun() {
    if (isScheduled) {
      return;
    }
    isScheduled = true;
    long delayNanos = nextRunNanos - loop.getMonotonicNanos();
    if (delayNanos <= 0) {
      loop.execute(this::runTask);
    } else {
      timer = loop.schedule(Duration.ofNanos(delayNanos), this::runTask);
    }
  }

  /** As {@link #requestRun}, but at once if the interval ends within {@code toleranceNanos}. */
  public void requestEarlyRun(long toleranceNanos) {
    long nowNanos = loop.getMonotonicNanos();
    if (nextRunNanos - nowNanos <= toleranceNanos) {
      nextRunNanos = nowNanos;
      if (timer != null) {
        timer.cancel();
        timer = null;
        isScheduled = false;
      }
    }
    requestRun();
  }

  /** Called by a task that found nothing to do, to allow the next run after a fifth of the time. */
  public void shortenInterval() {
    nextRunNanos = loop.getMonotonicNanos() + intervalNanos.getAsLong() / 5;
  }

  private void runTask() {
    isScheduled = false;
    timer = null;
    nextRunNanos = loop.getMonotonicNanos() + intervalNanos.getAsLong();
    task.run();
  }
}
