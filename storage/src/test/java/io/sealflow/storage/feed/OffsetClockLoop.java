package io.sealflow.storage.feed;

import io.sealflow.protocol.env.EventLoop;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** A loop whose monotonic clock is ahead by {@code offsetNanos}, so that a task can take time. */
record OffsetClockLoop(EventLoop delegate, LongSupplier offsetNanos) implements EventLoop {
  @Override
  public long getMonotonicNanos() {
    return delegate.getMonotonicNanos() + offsetNanos.getAsLong();
  }

  @Override
  public long getWallClockMillis() {
    return delegate.getWallClockMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return delegate.getRandom();
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return delegate.schedule(delay, task);
  }

  @Override
  public Timer scheduleRepeating(Duration period, Runnable task) {
    return delegate.scheduleRepeating(period, task);
  }

  @Override
  public void execute(Runnable task) {
    delegate.execute(task);
  }
}
