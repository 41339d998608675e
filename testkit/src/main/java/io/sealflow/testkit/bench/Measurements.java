package io.sealflow.testkit.bench;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * What clients measured during the measured interval, in a form that can be merged.
 *
 * @param acknowledgedEvents card events whose acknowledgement arrived in the interval
 * @param histograms compressed HdrHistograms of microseconds
 * @param ackStallMicros by second since the start of the load, the longest time for which a
 *     producer waited without any acknowledgement
 * @param outputStallMicros by second, the greatest latency that {@link Latency#startsAtSeal}
 * @param holdStallMicros by second, the greatest {@link Latency#CROSSING_TO_HOLD}
 */
public record Measurements(
    long acknowledgedEvents,
    Map<Latency, byte[]> histograms,
    NavigableMap<Long, Long> ackStallMicros,
    NavigableMap<Long, Long> outputStallMicros,
    NavigableMap<Long, Long> holdStallMicros) {

  static Measurements mergeAll(List<Measurements> parts) {
    Map<Latency, byte[]> histograms = new TreeMap<>();
    for (Latency latency : Latency.values()) {
      Histogram sum = createHistogram();
      parts.forEach(part -> sum.add(part.decodeHistogram(latency)));
      histograms.put(latency, encodeHistogram(sum));
    }
    return new Measurements(
        parts.stream().mapToLong(Measurements::acknowledgedEvents).sum(),
        histograms,
        mergeMaxima(parts.stream().map(Measurements::ackStallMicros)),
        mergeMaxima(parts.stream().map(Measurements::outputStallMicros)),
        mergeMaxima(parts.stream().map(Measurements::holdStallMicros)));
  }

  static Histogram createHistogram() {
    return new Histogram(TimeUnit.DAYS.toMicros(1), 3);
  }

  static byte[] encodeHistogram(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(buffer);
    return Arrays.copyOf(buffer.array(), length);
  }

  Histogram decodeHistogram(Latency latency) {
    try {
      return Histogram.decodeFromCompressedByteBuffer(
          ByteBuffer.wrap(requireNonNull(histograms.get(latency))), 0);
    } catch (DataFormatException exception) {
      throw new IllegalArgumentException("the histogram " + latency + " is malformed", exception);
    }
  }

  private static NavigableMap<Long, Long> mergeMaxima(Stream<NavigableMap<Long, Long>> timelines) {
    NavigableMap<Long, Long> maxima = new TreeMap<>();
    timelines.forEach(
        timeline -> timeline.forEach((second, micros) -> maxima.merge(second, micros, Math::max)));
    return maxima;
  }
}
