package io.sealflow.testkit.workload;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * Everything that determines the events and marks of a run.
 *
 * @param rate card events per second of clock time
 * @param producerCount the producers of card events
 * @param hotMerchantShare the share of merchant 1, or 0 for the plain Zipf distribution
 * @param timeScale how many times as fast as the clock event time runs
 * @param sealIntervalMillis the clock time between a producer's marks
 * @param warmUpMillis the time before the measured interval; the rate rises during its first half
 * @param durationMillis the measured interval
 */
public record WorkloadSettings(
    WorkloadKind kind,
    long seed,
    long rate,
    int producerCount,
    int merchantCount,
    int cardCount,
    double hotMerchantShare,
    long timeScale,
    long startEventMillis,
    long sealIntervalMillis,
    long warmUpMillis,
    long durationMillis) {

  private static final int MIN_PIVARA_MERCHANT_COUNT = 1_000;
  private static final long MAX_TIME_SCALE = 100_000;
  private static final long MAX_EVENT_SPAN_MILLIS = Duration.ofDays(36_500).toMillis();

  public WorkloadSettings {
    requireAtLeast("rate", rate, 1);
    requireAtLeast("producers", producerCount, 1);
    requireAtLeast("merchants", merchantCount, kind.isPivara() ? MIN_PIVARA_MERCHANT_COUNT : 1);
    requireAtLeast("cards", cardCount, 1);
    requireAtLeast("time scale", timeScale, 1);
    requireAtLeast("seal interval in milliseconds", sealIntervalMillis, 1);
    requireAtLeast("warm-up in milliseconds", warmUpMillis, 0);
    requireAtLeast("duration in milliseconds", durationMillis, 1);
    if (!(hotMerchantShare >= 0 && hotMerchantShare < 1)) {
      throw new IllegalArgumentException(
          "hot merchant share must be at least 0 and less than 1, but is " + hotMerchantShare);
    }
    if (timeScale > MAX_TIME_SCALE
        || warmUpMillis + durationMillis > MAX_EVENT_SPAN_MILLIS / timeScale) {
      throw new IllegalArgumentException(
          "time scale " + timeScale + " is above 100,000, or the run spans over 100 years");
    }
  }

  /** Returns the default event time at the start of a run. */
  public static long getDefaultStartMillis(WorkloadKind kind) {
    return Instant.parse(kind.isPivara() ? "2026-01-01T23:54:00Z" : "2020-01-01T00:00:00Z")
        .toEpochMilli();
  }

  @JsonIgnore
  public long getWarmUpNanos() {
    return TimeUnit.MILLISECONDS.toNanos(warmUpMillis);
  }

  /** Returns the end of the load, at which every producer seals everything. */
  @JsonIgnore
  public long getEndNanos() {
    return TimeUnit.MILLISECONDS.toNanos(warmUpMillis + durationMillis);
  }

  public EventClock createClock() {
    return new EventClock(startEventMillis, timeScale);
  }

  private static void requireAtLeast(String name, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          name + " must be at least " + minimum + ", but is " + value);
    }
  }
}
