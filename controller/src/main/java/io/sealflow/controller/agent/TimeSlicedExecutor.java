package io.sealflow.controller.agent;

import io.sealflow.protocol.env.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Runs tasks in order, at once unless others wait, and yields the event loop after each slice of
 * their running time. Raft's heartbeats pass through that loop, so a burst must not occupy it.
 */
public final class TimeSlicedExecutor implements Executor {
  private static final long SLICE_NANOS = Duration.ofMillis(10).toNanos();

  private final EventLoop loop;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long usedNanos;
  private boolean isDraining;

  public TimeSlicedExecutor(EventLoop loop) {
    this.loop = loop;
  }

  /** Event loop only. */
  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (!isDraining) {
      runTasks();
    }
  }

  private void runTasks() {
    isDraining = true;
    while (!tasks.isEmpty()) {
      if (usedNanos >= SLICE_NANOS) {
        usedNanos = 0;
        loop.schedule(Duration.ZERO, this::runTasks);
        return;
      }
      long startNanos = loop.getMonotonicNanos();
      tasks.remove().run();
      usedNanos += loop.getMonotonicNanos() - startNanos;
    }
    isDraining = false;
  }
}
