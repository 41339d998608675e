package io.sealflow.logclient.writer;

import java.util.LongSummaryStatistics;

/**
 * Estimates the part of a connection's mean delay that is due to jitter. Only scatter to both sides
 * and in two consecutive periods counts, so a spike, a drained queue or the onset of an overload
 * does not.
 */
final class Jitter {
  private LongSummaryStatistics delays = new LongSummaryStatistics();
  private long previousScatterNanos;
  private long estimateNanos;

  long getNanos() {
    return estimateNanos;
  }

  void addSample(long delayNanos) {
    delays.accept(delayNanos);
  }

  void endPeriod() {
    if (delays.getCount() > 0) {
      long meanNanos = (long) delays.getAverage();
      long scatterNanos = Math.min(meanNanos - delays.getMin(), delays.getMax() - meanNanos);
      // An oscillating queue scatters too, and would amplify itself if all of that counted.
      estimateNanos = Math.min(scatterNanos, previousScatterNanos) / 2;
      previousScatterNanos = scatterNanos;
      delays = new LongSummaryStatistics();
    }
  }
}
