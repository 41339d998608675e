package io.sealflow.logclient.writer;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The latest intervals in which the sender's event loop ran no timer and read no reply, as during a
 * slow callback or a garbage collection. They delay probes, and no smaller window shortens them.
 */
final class LoopPauses {
  private static final int MAX_PAUSE_COUNT = 8;

  private record Pause(long startNanos, long endNanos) {}

  private final long minPauseNanos;
  private final Deque<Pause> pauses = new ArrayDeque<>();
  private long lastActivityNanos;

  /** A responsive loop calls {@link #recordActivity} once in each {@code tickPeriod}. */
  LoopPauses(Duration tickPeriod, long nowNanos) {
    minPauseNanos = 2 * tickPeriod.toNanos();
    lastActivityNanos = nowNanos;
  }

  void recordActivity(long nowNanos) {
    if (nowNanos - lastActivityNanos > minPauseNanos) {
      if (pauses.size() == MAX_PAUSE_COUNT) {
        pauses.removeFirst();
      }
      pauses.addLast(new Pause(lastActivityNanos, nowNanos));
    }
    lastActivityNanos = nowNanos;
  }

  /** Returns for how long the loop has been paused since {@code startNanos}. */
  long sumNanosSince(long startNanos) {
    long sumNanos = 0;
    for (Pause pause : pauses) {
      sumNanos += Math.max(0, pause.endNanos() - Math.max(startNanos, pause.startNanos()));
    }
    return sumNanos;
  }
}
