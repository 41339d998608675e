package io.sealflow.controller.activity;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Detects a steadily growing delay of one stage. It compares the minimums of three consecutive
 * intervals, because each close of a window raises the delay for a while.
 */
final class DelayTrend {
  /** With a sample every 5 s, these span from one minute to a quarter of an hour. */
  private static final List<Integer> INTERVAL_SAMPLE_COUNTS = List.of(4, 8, 16, 32, 64);

  private static final int INTERVAL_COUNT = 3;
  private static final long MIN_GROWTH_MILLIS = 500;

  /** A stage may defer steps for a second, and one without steps learns its input's end later. */
  private static final long MIN_DELAY_MILLIS = 2000;

  /** The latest first. */
  private final List<Long> delays = new ArrayList<>();

  private boolean hasGrown;

  void addSample(long delayMillis) {
    delays.addFirst(delayMillis);
    if (delays.size() > INTERVAL_COUNT * INTERVAL_SAMPLE_COUNTS.getLast()) {
      delays.removeLast();
    }
    hasGrown =
        hasGrown
            ? delayMillis >= MIN_DELAY_MILLIS
            : INTERVAL_SAMPLE_COUNTS.stream().anyMatch(this::isGrowing);
  }

  /** Returns whether the delay has grown steadily, and the stage has not caught up since. */
  boolean hasGrown() {
    return hasGrown;
  }

  private boolean isGrowing(int sampleCount) {
    return delays.size() >= INTERVAL_COUNT * sampleCount
        && getMinimum(0, sampleCount) >= MIN_DELAY_MILLIS
        && IntStream.range(1, INTERVAL_COUNT)
            .allMatch(
                index ->
                    getMinimum(index - 1, sampleCount) - getMinimum(index, sampleCount)
                        >= MIN_GROWTH_MILLIS);
  }

  private long getMinimum(int intervalIndex, int sampleCount) {
    int start = intervalIndex * sampleCount;
    return Collections.min(delays.subList(start, start + sampleCount));
  }
}
