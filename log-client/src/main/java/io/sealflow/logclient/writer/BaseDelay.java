package io.sealflow.logclient.writer;

import java.time.Duration;

/**
 * Estimates a connection's mean round-trip time with empty queues. Under load, a longer path cannot
 * be told from a longer queue, so a measurement suspends the connection's entries until its queue
 * has drained (journal/send-window.md).
 */
final class BaseDelay {
  /**
   * Measurements start at the multiples of this period on the wall clock. Connections with a common
   * bottleneck thus drain it together, and none takes the others' queue for its path.
   */
  private static final long PERIOD_MILLIS = 10_000;

  /** A measurement idles the path for a round trip, so a long and stable path gets fewer. */
  private static final int LONG_PATH_PERIOD_COUNT = 4;

  private static final long LONG_PATH_NANOS = Duration.ofMillis(500).toNanos();

  /** A delay this close to the least one hardly limits a window, and causes no measurement. */
  private static final long MIN_EXCESS_NANOS = Duration.ofMillis(25).toNanos();

  /** No connection resumes before those with later ticks have probed the empty queue. */
  private static final long SAMPLING_NANOS = Duration.ofMillis(100).toNanos();

  private enum Phase {
    SENDING,
    /** Lasts until a probe that was sent in it has been answered. */
    DRAINING,
    SAMPLING
  }

  private final Jitter jitter = new Jitter();
  private Phase phase = Phase.SENDING;
  private long phaseStartNanos;
  private long periodIndex;
  private boolean isSampleAwaited;

  /** The least delay of the connection. */
  private long minNanos = Long.MAX_VALUE;

  /** The least delay since the latest measurement began, and that before it. */
  private long recentMinNanos = Long.MAX_VALUE;

  private long previousMinNanos;

  long getNanos() {
    return recentMinNanos + jitter.getNanos();
  }

  /** Returns by how much the latest measurement has raised the least delay. */
  long getRiseNanos() {
    return recentMinNanos - previousMinNanos;
  }

  /** Returns whether the connection may send probes only. */
  boolean isMeasuring() {
    return phase != Phase.SENDING;
  }

  /**
   * Starts or ends a measurement if that is due.
   *
   * @param hasWaited whether a writer has recently waited for the window
   * @param queueingNanos the recent delay beyond the estimate
   */
  void handleTick(boolean hasWaited, long queueingNanos, long wallClockMillis, long nowNanos) {
    if (phase == Phase.SAMPLING && nowNanos - phaseStartNanos >= SAMPLING_NANOS) {
      phase = Phase.SENDING;
    }
    if (wallClockMillis / PERIOD_MILLIS == periodIndex) {
      return;
    }
    periodIndex = wallClockMillis / PERIOD_MILLIS;
    jitter.endPeriod();
    if (phase == Phase.SENDING && hasWaited && isMeasurementDue(queueingNanos)) {
      phase = Phase.DRAINING;
      phaseStartNanos = nowNanos;
      previousMinNanos = recentMinNanos;
    }
  }

  /** Returns whether this is a measurement's first probe that was sent behind no entry. */
  boolean addProbe(long sentNanos, long delayNanos, long nowNanos) {
    minNanos = Math.min(minNanos, delayNanos);
    recentMinNanos = Math.min(recentMinNanos, delayNanos);
    if (phase == Phase.DRAINING && sentNanos >= phaseStartNanos) {
      phase = Phase.SAMPLING;
      phaseStartNanos = nowNanos;
      recentMinNanos = delayNanos;
      isSampleAwaited = true;
      return false;
    }
    boolean isFirstSample = isSampleAwaited && sentNanos >= phaseStartNanos;
    isSampleAwaited &= !isFirstSample;
    return isFirstSample;
  }

  /** Adds the delay of a probe that no measurement has affected. */
  void addJitterSample(long delayNanos) {
    jitter.addSample(delayNanos);
  }

  private boolean isMeasurementDue(long queueingNanos) {
    boolean isLongAndStable =
        recentMinNanos > LONG_PATH_NANOS
            && queueingNanos < LONG_PATH_NANOS
            && Math.abs(getRiseNanos()) < MIN_EXCESS_NANOS + jitter.getNanos();
    return getNanos() - minNanos + queueingNanos >= MIN_EXCESS_NANOS
        && (!isLongAndStable || periodIndex % LONG_PATH_PERIOD_COUNT == 0);
  }
}
