package io.sealflow.testkit.bench;

import static java.util.Objects.requireNonNull;

import io.sealflow.testkit.workload.WorkloadSettings;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Collects {@link Measurements}, and ignores what was scheduled during the warm-up. Thread-safe.
 */
final class Recorder {
  private static final long NANOS_PER_MICRO = 1_000;

  private final WorkloadSettings settings;
  private final Map<Latency, Histogram> histograms = new EnumMap<>(Latency.class);
  private final NavigableMap<Long, Long> ackStallMicros = new TreeMap<>();
  private final NavigableMap<Long, Long> outputStallMicros = new TreeMap<>();
  private final NavigableMap<Long, Long> holdStallMicros = new TreeMap<>();
  private final Map<Latency, Long> latestScheduledNanos = new EnumMap<>(Latency.class);
  private long acknowledgedEvents;

  Recorder(WorkloadSettings settings) {
    this.settings = settings;
    for (Latency latency : Latency.values()) {
      histograms.put(latency, Measurements.createHistogram());
    }
  }

  synchronized void recordLatency(Latency latency, long scheduledNanos, long nanos, long count) {
    if (scheduledNanos >= settings.getWarmUpNanos()) {
      long micros = Math.max(0, nanos - scheduledNanos) / NANOS_PER_MICRO;
      requireNonNull(histograms.get(latency)).recordValueWithCount(micros, count);
      latestScheduledNanos.merge(latency, scheduledNanos, Math::max);
      // The final seal closes all windows at once, which is no stall.
      if (latency.startsAtSeal() && scheduledNanos < settings.getEndNanos()) {
        outputStallMicros.merge(TimeUnit.NANOSECONDS.toSeconds(nanos), micros, Math::max);
      } else if (latency == Latency.CROSSING_TO_HOLD) {
        holdStallMicros.merge(TimeUnit.NANOSECONDS.toSeconds(nanos), micros, Math::max);
      }
    }
  }

  /** Records an acknowledgement for which a producer has waited since {@code waitStartNanos}. */
  synchronized void recordAcknowledgement(long waitStartNanos, long nanos, int eventCount) {
    if (nanos >= settings.getWarmUpNanos()) {
      acknowledgedEvents += nanos < settings.getEndNanos() ? eventCount : 0;
      ackStallMicros.merge(
          TimeUnit.NANOSECONDS.toSeconds(nanos),
          (nanos - waitStartNanos) / NANOS_PER_MICRO,
          Math::max);
    }
  }

  /**
   * Returns whether both an acknowledgement and an output that were due after {@code nanos} have
   * arrived.
   */
  synchronized boolean hasCaughtUp(long nanos) {
    return Stream.of(Latency.ACK, Latency.SEAL_TO_DELIVERY)
        .allMatch(latency -> latestScheduledNanos.getOrDefault(latency, Long.MIN_VALUE) >= nanos);
  }

  synchronized Measurements getMeasurements() {
    Map<Latency, byte[]> encoded = new TreeMap<>();
    histograms.forEach(
        (latency, histogram) -> encoded.put(latency, Measurements.encodeHistogram(histogram)));
    return new Measurements(
        acknowledgedEvents,
        encoded,
        new TreeMap<>(ackStallMicros),
        new TreeMap<>(outputStallMicros),
        new TreeMap<>(holdStallMicros));
  }
}
