package io.sealflow.storage.replica;

import io.sealflow.protocol.log.LogEntry;
import java.time.Duration;

/** Measures the saved events per second of one log, over consecutive periods. */
final class EventRate {
  private static final long PERIOD_NANOS = Duration.ofSeconds(2).toNanos();

  private long startNanos;
  private long count;
  private double perSecond;

  EventRate(long nowNanos) {
    startNanos = nowNanos;
  }

  void addEvents(LogEntry.Events events, long nowNanos) {
    endPeriodIfDue(nowNanos);
    count += events.lastSequence() - events.firstSequence() + 1 - events.refusedSequences().length;
    long[] skipped = events.skippedRanges();
    for (int index = 0; index + 1 < skipped.length; index += 2) {
      count -=
          skipped[index] < events.firstSequence() ? 0 : skipped[index + 1] - skipped[index] + 1;
    }
  }

  /** Returns the rate of the last complete period. */
  double getPerSecond(long nowNanos) {
    endPeriodIfDue(nowNanos);
    return perSecond;
  }

  private void endPeriodIfDue(long nowNanos) {
    long elapsedNanos = nowNanos - startNanos;
    if (elapsedNanos >= PERIOD_NANOS) {
      // An event after the first period would have ended it, so a second one was idle.
      perSecond = elapsedNanos >= 2 * PERIOD_NANOS ? 0 : count * 1e9 / elapsedNanos;
      startNanos = nowNanos;
      count = 0;
    }
  }
}
