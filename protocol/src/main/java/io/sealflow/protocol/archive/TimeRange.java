package io.sealflow.protocol.archive;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The event times {@code minMillis} to {@code maxMillis}. A list of them covers events more closely
 * than their maximum does, which one future-dated event can raise by years.
 */
public record TimeRange(long minMillis, long maxMillis) {
  private static final int MAX_RANGE_COUNT = 8;

  /** Returns a stored cover, in which an empty list stands for all times up to the maximum. */
  public static List<TimeRange> expandCover(List<TimeRange> stored, long maxMillis) {
    return stored.isEmpty() && maxMillis != Long.MIN_VALUE
        ? List.of(new TimeRange(Long.MIN_VALUE, maxMillis))
        : stored;
  }

  /**
   * Returns a stored cover of {@code ranges}: a few disjoint ones in order, which keep the widest
   * gaps.
   */
  public static List<TimeRange> mergeRanges(Stream<TimeRange> ranges) {
    List<TimeRange> merged = new ArrayList<>();
    for (TimeRange range : ranges.sorted(Comparator.comparingLong(TimeRange::minMillis)).toList()) {
      boolean overlaps =
          !merged.isEmpty() && range.minMillis <= merged.get(merged.size() - 1).maxMillis;
      merged.add(overlaps ? merged.remove(merged.size() - 1).extendTo(range) : range);
    }
    while (merged.size() > MAX_RANGE_COUNT) {
      int index =
          IntStream.range(1, merged.size())
              .boxed()
              .min(
                  Comparator.comparingDouble(
                      each ->
                          (double) merged.get(each).minMillis
                              - (double) merged.get(each - 1).maxMillis))
              .orElseThrow();
      merged.set(index - 1, merged.get(index - 1).extendTo(merged.remove(index)));
    }
    return merged.size() == 1 && merged.get(0).minMillis == Long.MIN_VALUE
        ? List.of()
        : List.copyOf(merged);
  }

  private TimeRange extendTo(TimeRange later) {
    return new TimeRange(minMillis, Math.max(maxMillis, later.maxMillis));
  }
}
