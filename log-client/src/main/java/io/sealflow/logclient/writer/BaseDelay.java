package io.sealflow.logclient.writer;

import java.time.Duration;

/**
 * Estimates a connection's round-trip time with empty queues. That is the least one so far, unless
 * a greater one has been too steady for a queue or has persisted at the minimum window, as after a
 * change of the route.
 */
final class BaseDelay {
  private static final int STEADY_ROUND_COUNT = 12;

  /** The number of consecutive rounds at the minimum window whose least delay is the path's own. */
  private static final int MIN_WINDOW_ROUND_COUNT = 12;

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
  private long minWindowDelayNanos;
  private int minWindowRoundCount;

  long getNanos() {
    return estimateNanos;
  }

  void addSample(long delayNanos) {
    minNanos = Math.min(minNanos, delayNanos);
    estimateNanos = Math.min(estimateNanos, delayNanos);
    roundMinNanos = Math.min(roundMinNanos, delayNanos);
  }

  /** Ends a round, which has at least one sample. */
  void endRound(boolean isWindowMinimal) {
    steadyMinNanos = Math.min(steadyMinNanos, roundMinNanos);
    steadyMaxNanos = Math.max(steadyMaxNanos, roundMinNanos);
    if (steadyMaxNanos - steadyMinNanos >= (steadyMinNanos - estimateNanos) / STEADY_DIVISOR) {
      steadyMinNanos = roundMinNanos;
      steadyMaxNanos = roundMinNanos;
      steadyRoundCount = 0;
    } else if (++steadyRoundCount == STEADY_ROUND_COUNT) {
      setEstimate(steadyMinNanos);
    }
    minWindowDelayNanos =
        minWindowRoundCount == 0 ? roundMinNanos : Math.min(minWindowDelayNanos, roundMinNanos);
    minWindowRoundCount = isWindowMinimal ? minWindowRoundCount + 1 : 0;
    if (minWindowRoundCount == MIN_WINDOW_ROUND_COUNT) {
      setEstimate(minWindowDelayNanos);
      minWindowRoundCount = 0;
    }
    roundMinNanos = Long.MAX_VALUE;
  }

  private void setEstimate(long delayNanos) {
    estimateNanos = Math.min(delayNanos, minNanos + MAX_INCREASE_NANOS);
  }
}
