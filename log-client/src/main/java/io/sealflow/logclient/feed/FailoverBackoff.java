package io.sealflow.logclient.feed;

/**
 * The time for which a reader keeps a stream that delivers nothing. It doubles whenever a stream is
 * left before its first chunk, so it comes to exceed the latency of a slow link or server.
 */
final class FailoverBackoff {
  private static final int MIN_TIMEOUT_TICKS = 4;
  private static final int MAX_TIMEOUT_TICKS = 256;

  /** Without a failed stream, the timeout halves after this many ticks and two timeouts. */
  private static final int DECAY_TICKS = 128;

  private int timeoutTicks;
  private int ticksSinceChange;

  int getTimeoutTicks() {
    return timeoutTicks;
  }

  void recordFailedStream() {
    timeoutTicks = Math.min(MAX_TIMEOUT_TICKS, Math.max(MIN_TIMEOUT_TICKS, 2 * timeoutTicks));
    ticksSinceChange = 0;
  }

  void countTick() {
    if (++ticksSinceChange > DECAY_TICKS + 2 * timeoutTicks) {
      timeoutTicks /= 2;
      ticksSinceChange = 0;
    }
  }
}
