package io.sealflow.protocol.env;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The thread, clock and random source of a set of state machines. Only {@link #execute} and {@link
 * #getMonotonicNanos} may be called from another thread. An exception that escapes a task stops a
 * node.
 */
public interface EventLoop extends Executor {
  /** A scheduled task. */
  interface Timer {
    void cancel();
  }

  long getMonotonicNanos();

  /** Returns the total time for which the loop has not been waiting for work; 0 if unknown. */
  default long getBusyNanos() {
    return 0;
  }

  long getWallClockMillis();

  RandomGenerator getRandom();

  Timer schedule(Duration delay, Runnable task);

  /**
   * Runs {@code task} at every multiple of {@code period}, skipping missed runs. Tasks whose
   * periods divide each other therefore run together, and their messages share a frame.
   */
  Timer scheduleRepeating(Duration period, Runnable task);

  /**
   * Runs {@code task} after the messages that have already been read, and before the next flush.
   */
  @Override
  void execute(Runnable task);
}
