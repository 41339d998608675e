package io.sealflow.storage.feed;

import java.util.concurrent.TimeUnit;

/**
 * Classifies a stream by its recent progress, which is sampled whenever its group gets new entries.
 * Time is the sum of the server's ticks, so a pause of the server does not count.
 */
final class StreamProgress {
  /** The backlog age at which a stream lags, and the interval at which it is classified again. */
  private static final long INTERVAL_MILLIS = 1_000;

  /** A stream that has been current waits for no other for this long, or as long as it was. */
  private static final long MAX_EXEMPTION_MILLIS = 10_000;

  // Multiples of the rate at which the logs grow.
  private static final double MIN_ADVANCING_RATE = 0.25;
  private static final double MIN_CATCH_UP_RATE = 1.5;

  /**
   * While the logs do not grow, waiting may take this multiple of the evaluations that it saves.
   */
  private static final int MAX_WAIT_FACTOR = 32;

  /** More than the time until a reader that has taken a chunk polls again. */
  private static final long MAX_POLL_DELAY_MILLIS = 200;

  private long unservedMillis;
  private long backlogAgeMillis;
  private long exemptionMillis;
  private boolean isAdvancing = true;
  private boolean isCatchingUp = true;
  private long unclassifiedMillis;

  // Sums that are halved after each interval.
  private long elapsedMillis;
  private long blockedMillis;
  private long newEntryCount;
  private long sentEntryCount;
  private long evaluationNanos;

  StreamProgress copy() {
    StreamProgress copy = new StreamProgress();
    copy.backlogAgeMillis = backlogAgeMillis;
    copy.exemptionMillis = exemptionMillis;
    copy.isAdvancing = isAdvancing;
    copy.isCatchingUp = isCatchingUp;
    return copy;
  }

  /** Returns whether the stream has not reached the end of its logs for a whole interval. */
  boolean isLagging() {
    return backlogAgeMillis >= INTERVAL_MILLIS;
  }

  /** Returns whether the stream may wait for others. After a short delay it may not. */
  boolean mayWait() {
    return isLagging() && exemptionMillis == 0;
  }

  boolean wasServedRecently() {
    return unservedMillis < MAX_POLL_DELAY_MILLIS;
  }

  /** Returns whether the reader is so fast that waiting for it is worth the saved evaluations. */
  boolean isAdvancing() {
    return isAdvancing;
  }

  /** Returns whether the stream is advancing, and its backlog is shrinking fast enough. */
  boolean isCatchingUp() {
    return isAdvancing && isCatchingUp;
  }

  void recordSpan(long entryCount, long nanos) {
    unservedMillis = entryCount > 0 ? 0 : unservedMillis;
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
    if (hasBacklog || entryCount > 0) {
      exemptionMillis =
          Math.clamp(
              exemptionMillis + (hasBacklog ? -periodMillis : periodMillis),
              0,
              MAX_EXEMPTION_MILLIS);
    }
    unservedMillis += periodMillis;
    elapsedMillis += periodMillis;
    blockedMillis += isBlocked ? periodMillis : 0;
    newEntryCount += entryCount;
    unclassifiedMillis += periodMillis;
    if (unclassifiedMillis >= INTERVAL_MILLIS) {
      classifyStream();
    }
  }

  private void classifyStream() {
    boolean isBottleneck = blockedMillis > elapsedMillis / 4;
    isAdvancing =
        !isBottleneck
            || (newEntryCount > 0 && hasRate(MIN_ADVANCING_RATE))
            || MAX_WAIT_FACTOR * evaluationNanos >= TimeUnit.MILLISECONDS.toNanos(blockedMillis);
    isCatchingUp = !isBottleneck || hasRate(MIN_CATCH_UP_RATE);
    unclassifiedMillis = 0;
    elapsedMillis /= 2;
    blockedMillis /= 2;
    newEntryCount /= 2;
    sentEntryCount /= 2;
    evaluationNanos /= 2;
  }

  private boolean hasRate(double minRate) {
    return (double) sentEntryCount >= minRate * (double) newEntryCount;
  }
}
