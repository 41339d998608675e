package io.sealflow.simulator;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.NodeContext;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** An event loop that reports additional time, which a test sets and which delays nothing. */
public final class ScriptedLoadLoop implements EventLoop {
  private final EventLoop delegate;
  private long addedBusyNanos;
  private long addedClockNanos;

  public ScriptedLoadLoop(EventLoop delegate) {
    this.delegate = delegate;
  }

  public NodeContext replaceLoop(NodeContext context) {
    return new NodeContext(
        context.node(),
        context.incarnation(),
        this,
        context.network(),
        context.disk(),
        context.metrics());
  }

  public void addBusyNanos(long nanos) {
    addedBusyNanos += nanos;
  }

  /** Advances the monotonic clock, which otherwise stands still during a task. */
  public void addClockNanos(long nanos) {
    addedClockNanos += nanos;
  }

  @Override
  public long getBusyNanos() {
    return delegate.getBusyNanos() + addedBusyNanos;
  }

  @Override
  public long getMonotonicNanos() {
    return delegate.getMonotonicNanos() + addedClockNanos;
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
