package io.sealflow.logclient.writer;

import java.time.Duration;

/**
 * Estimates a connection's round-trip time with empty queues. That is the least one so far, unless
 * a greater one has been too steady for a queue, as after a change of the route.
 */
final class BaseDelay {
  private static final int STEADY_ROUND_COUNT = 12;

  /** A delay is steady while it varies by less than this part of its excess over the estimate. */
  private static final int STEADY_DIVISOR = 16;

  /** Bounds the queue that a wrong estimate permits. */
  private static final long MAX_INCREASE_NANOS = Duration.ofMillis(600).toNanos();

  private long minNanos = Long.MAX_VALUE;
  private long estimateNanos = Long.MAX_VALUE;
  private long roundMinNanos = Long.MAX_VALUE;
  private long steadyMinNanos = Long.MAX_VALUE;
  private long steadyMaxNanos;
  private int steadyRoundCount;

  long getNanos() {
    return estimateNanos;
  }

  void addSample(long delayNanos) {
    minNanos = Math.min(minNanos, delayNanos);
    estimateNanos = Math.min(estimateNanos, delayNanos);
    roundMinNanos = Math.min(roundMinNanos, delayNanos);
  }

  /** Ends a round, which has at least one sample. */
  void endRound() {
    steadyMinNanos = Math.min(steadyMinNanos, roundMinNanos);
    steadyMaxNanos = Math.max(steadyMaxNanos, roundMinNanos);
    if (steadyMaxNanos - steadyMinNanos >= (steadyMinNanos - estimateNanos) / STEADY_DIVISOR) {
      steadyMinNanos = roundMinNanos;
      steadyMaxNanos = roundMinNanos;
      steadyRoundCount = 0;
    } else if (++steadyRoundCount == STEADY_ROUND_COUNT) {
      estimateNanos = Math.min(steadyMinNanos, minNanos + MAX_INCREASE_NANOS);
    }
    roundMinNanos = Long.MAX_VALUE;
  }
}
