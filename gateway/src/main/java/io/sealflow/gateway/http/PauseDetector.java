package io.sealflow.gateway.http;

import java.time.Duration;

/** Notices that this process has not run, while requests may have waited in its sockets. */
final class PauseDetector {
  static final Duration POLL_PERIOD = Duration.ofMillis(100);
  private static final Duration MIN_PAUSE = Duration.ofMillis(500);

  private long lastPollNanos = System.nanoTime();
  private long pauseEndNanos = lastPollNanos;
  private boolean hasPaused;

  /** Must be called every {@link #POLL_PERIOD}. */
  synchronized void pollClock() {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastPollNanos > MIN_PAUSE.toNanos()) {
      hasPaused = true;
      pauseEndNanos = nowNanos;
    }
    lastPollNanos = nowNanos;
  }

  synchronized boolean mayHaveDelayed(Request request) {
    pollClock();
    return hasPaused && !request.isSentAfter(pauseEndNanos);
  }
}
