package io.sealflow.storage.feed;

import java.util.concurrent.TimeUnit;

/**
 * Classifies a stream by its recent progress, which is sampled whenever its group gets new entries.
 * Time is the sum of the server's ticks, so a pause of the server does not count.
 */
final class StreamProgress {
  /** The backlog age at which a stream lags, and the interval at which it is classified again. */
  private static final long INTERVAL_MILLIS = 1_000;

  /** Waiting must leave the others at least this multiple of the rate at which the logs grow. */
  private static final double MIN_CATCH_UP_FACTOR = 1.5;

  /** Waiting may take at most this multiple of the time of the evaluations that it saves. */
  private static final int MAX_WAIT_FACTOR = 16;

  private long backlogAgeMillis;
  private boolean isAwaited = true;
  private boolean isQueued;

  // Sums over the current interval.
  private long elapsedMillis;
  private long blockedMillis;
  private long newEntryCount;
  private long sentEntryCount;
  private long evaluationNanos;

  StreamProgress copy() {
    StreamProgress copy = new StreamProgress();
    copy.backlogAgeMillis = backlogAgeMillis;
    copy.isAwaited = isAwaited;
    return copy;
  }

  /** Returns whether the stream has not reached the end of its logs for a whole interval. */
  boolean isLagging() {
    return backlogAgeMillis >= INTERVAL_MILLIS;
  }

  /** Returns whether the last period left entries that the reader could have taken. */
  boolean isQueued() {
    return isQueued;
  }

  /** Returns whether lagging streams should wait for this one's reader, to share an evaluation. */
  boolean isAwaited() {
    return isAwaited;
  }

  void recordSpan(long entryCount, long nanos) {
    sentEntryCount += entryCount;
    evaluationNanos += nanos;
  }

  /**
   * Records the state of the stream at the end of a period of {@code periodMillis}.
   *
   * @param hasBacklog whether entries of earlier periods remain
   * @param isBlocked whether the reader's credit or ranges allow none of those
   * @param entryCount the entries that were committed in the period
   */
  void recordPeriod(long periodMillis, boolean hasBacklog, boolean isBlocked, long entryCount) {
    backlogAgeMillis = hasBacklog ? backlogAgeMillis + periodMillis : 0;
    isQueued = hasBacklog && !isBlocked;
    elapsedMillis += periodMillis;
    blockedMillis += isBlocked ? periodMillis : 0;
    newEntryCount += entryCount;
    if (elapsedMillis >= INTERVAL_MILLIS) {
      boolean isBottleneck = blockedMillis > elapsedMillis / 4;
      isAwaited = !isBottleneck || isFastEnough();
      elapsedMillis = 0;
      blockedMillis = 0;
      newEntryCount = 0;
      sentEntryCount = 0;
      evaluationNanos = 0;
    }
  }

  private boolean isFastEnough() {
    return (double) sentEntryCount >= MIN_CATCH_UP_FACTOR * (double) newEntryCount
        && MAX_WAIT_FACTOR * evaluationNanos >= TimeUnit.MILLISECONDS.toNanos(blockedMillis);
  }
}
