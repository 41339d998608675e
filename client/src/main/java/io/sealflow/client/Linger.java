package io.sealflow.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides how long calls wait for others, so that they share messages. A wait that gathers no
 * second call shows a caller that awaits each outcome; its next calls then leave at once, for as
 * long as each finds the previous one acknowledged.
 */
final class Linger {
  private static final long MIN_LINGER_NANOS = Duration.ofMillis(8).toNanos();

  /** A caller that sends batches has already chosen how long its events wait. */
  private static final long MIN_BATCH_LINGER_NANOS = Duration.ofNanos(1_500_000).toNanos();

  private static final long MAX_LINGER_NANOS = Duration.ofMillis(100).toNanos();

  /** After this many calls without a wait, one waits again, to detect a steady load. */
  private static final int MAX_IMMEDIATE_CALL_COUNT = 255;

  private @Nullable Long lastFlushNanos;
  private int immediateCallCount;
  private boolean isWaiting;

  /** A moving mean. Slow replicas get fewer and larger messages, which cost them less. */
  private long meanCommitNanos;

  /**
   * Returns the delay of the next flush; 0 or less for none.
   *
   * @param isAcknowledged whether the calls of the previous flush have their outcomes
   * @param hasBatch whether a batch waits, and not only single events
   */
  long planFlush(long nowNanos, boolean isAcknowledged, boolean hasBatch) {
    immediateCallCount = isAcknowledged ? Math.max(0, immediateCallCount - 1) : 0;
    long minNanos = hasBatch ? MIN_BATCH_LINGER_NANOS : MIN_LINGER_NANOS;
    long lingerNanos = Math.min(MAX_LINGER_NANOS, Math.max(minNanos, meanCommitNanos / 2));
    long delayNanos =
        lastFlushNanos == null || immediateCallCount > 0
            ? 0
            : lastFlushNanos + lingerNanos - nowNanos;
    isWaiting = delayNanos > 0;
    return delayNanos;
  }

  /** Returns whether the replicas are so slow that even periodic batches should wait. */
  boolean areCommitsSlow() {
    return meanCommitNanos / 2 > MIN_LINGER_NANOS;
  }

  void recordFlush(long nowNanos, boolean isSingleCall) {
    lastFlushNanos = nowNanos;
    if (!isSingleCall) {
      immediateCallCount = 0;
    } else if (isWaiting) {
      immediateCallCount = MAX_IMMEDIATE_CALL_COUNT + 1;
    }
  }

  void recordCommit(long commitNanos, int sessionCount) {
    meanCommitNanos +=
        (Math.min(2 * MAX_LINGER_NANOS, commitNanos) - meanCommitNanos)
            / (8L * Math.max(1, sessionCount));
  }
}
