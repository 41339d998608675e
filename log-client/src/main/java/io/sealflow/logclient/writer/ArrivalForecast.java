package io.sealflow.logclient.writer;

import java.util.ArrayDeque;

/**
 * Decides when a group of arrivals is complete, so that one flush or fsync serves all of them. A
 * group stays open only while a periodic sender is due, and never for more than a fraction of any
 * member's period. A sender that awaits each outcome is therefore hardly delayed, and a single one
 * not at all (journal/group-commit.md).
 */
public final class ArrivalForecast {
  /** A sender with a longer period is not predicted. */
  public static final long MAX_PERIOD_NANOS = 25_000_000;

  /** An arrival waits for at most this share of its sender's period. */
  private static final int MAX_DELAY_PERCENT = 40;

  /** A group ends if no sender is due within this share of the oldest one's period. */
  private static final int MAX_GAP_PERCENT = 15;

  private static final int MIN_PERIODIC_SCORE = 4;
  private static final int MAX_SCORE = 8;

  /** The arrival history of one sender. */
  public static final class Sender {
    private long lastNanos = Long.MIN_VALUE / 2;
    private long periodNanos = 2 * MAX_PERIOD_NANOS;

    /** Rises with each arrival that is on time, and falls twice as fast with any other. */
    private int score;

    /** Returns false for an arrival that belongs to the previous one, as a mark to its events. */
    private boolean recordArrival(long nowNanos) {
      long gapNanos = Math.min(nowNanos - lastNanos, 2 * MAX_PERIOD_NANOS);
      if (score > 0 && gapNanos < periodNanos / 4) {
        return false;
      }
      boolean isOnTime =
          periodNanos <= MAX_PERIOD_NANOS && Math.abs(gapNanos - periodNanos) < periodNanos / 2;
      score = isOnTime ? Math.min(MAX_SCORE, score + 1) : Math.max(0, score - 2);
      periodNanos = score == 0 ? gapNanos : periodNanos + (gapNanos - periodNanos) / 8;
      lastNanos = nowNanos;
      return true;
    }

    /** Returns whether the last arrivals had a steady period of at least {@code minNanos}. */
    public boolean isPeriodic(long minNanos) {
      return score >= MIN_PERIODIC_SCORE && periodNanos >= minNanos;
    }
  }

  /** Obsolete once {@code sender} has arrived again. */
  private record Arrival(Sender sender, long nanos) {}

  private final long maxDelayNanos;
  private final ArrayDeque<Arrival> periodicArrivals = new ArrayDeque<>();
  private long deadlineNanos = Long.MAX_VALUE;

  public ArrivalForecast(long maxDelayNanos) {
    this.maxDelayNanos = maxDelayNanos;
  }

  /** Adds an arrival of {@code sender} to the open group. */
  public void addArrival(Sender sender, long nowNanos) {
    if (sender.recordArrival(nowNanos) && sender.isPeriodic(0)) {
      periodicArrivals.add(new Arrival(sender, nowNanos));
    }
    limitDelay(sender, nowNanos);
  }

  /**
   * Returns whether a request of {@code sender} may wait for the next periodic sender's group: one
   * is expected, and {@code sender} has been silent for longer than any such period.
   */
  public boolean tryDeferRequest(Sender sender, boolean isArrival, long nowNanos) {
    if (nowNanos - sender.lastNanos <= MAX_PERIOD_NANOS || !hasPeriodicSender(nowNanos)) {
      return false;
    }
    if (isArrival) {
      sender.recordArrival(nowNanos);
    }
    return true;
  }

  /** Adds a request that does not follow the period of {@code sender}, such as a heartbeat. */
  public void limitDelay(Sender sender, long nowNanos) {
    long delayNanos = Math.min(maxDelayNanos, sender.periodNanos * MAX_DELAY_PERCENT / 100);
    deadlineNanos = Math.min(deadlineNanos, nowNanos + delayNanos);
  }

  /** Returns for how long the open group may still wait, or 0 if no further arrival is due. */
  public long getDelayNanos(long nowNanos) {
    if (!hasPeriodicSender(nowNanos)) {
      return 0;
    }
    Sender oldest = periodicArrivals.element().sender;
    long horizonNanos =
        Math.min(deadlineNanos, nowNanos + oldest.periodNanos * MAX_GAP_PERCENT / 100);
    return oldest.lastNanos + oldest.periodNanos <= horizonNanos
        ? Math.max(0, Math.min(deadlineNanos - nowNanos, maxDelayNanos))
        : 0;
  }

  /** Returns whether any periodic sender is expected to arrive again. */
  public boolean hasPeriodicSender(long nowNanos) {
    while (!periodicArrivals.isEmpty()) {
      Arrival oldest = periodicArrivals.element();
      Sender sender = oldest.sender;
      if (oldest.nanos == sender.lastNanos
          && nowNanos - oldest.nanos < sender.periodNanos * (100 + MAX_DELAY_PERCENT) / 100) {
        return true;
      }
      periodicArrivals.remove();
    }
    return false;
  }

  public void closeGroup() {
    deadlineNanos = Long.MAX_VALUE;
  }
}
