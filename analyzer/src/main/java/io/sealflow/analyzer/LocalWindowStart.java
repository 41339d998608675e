package io.sealflow.analyzer;

import io.sealflow.columnar.time.TimeMapping;
import java.time.Instant;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A time that {@code suffix} computes from the start of a local window. Tells what the zone's clock
 * changes do to a fixed duration or a UTC window over such times.
 */
record LocalWindowStart(TimeMapping.ZonedRounding window, TimeMapping suffix) {
  private static final int ANY_FUTURE_YEAR = 2100;
  private static final long MAX_CHECKED_START_COUNT = 10_000;

  /** Returns the last local window of {@code mapping} with the steps after it, if it has one. */
  static Optional<LocalWindowStart> find(TimeMapping mapping) {
    List<TimeMapping.Step> steps = mapping.steps();
    for (int index = steps.size() - 1; index >= 0; index--) {
      if (steps.get(index) instanceof TimeMapping.ZonedRounding window) {
        return Optional.of(
            new LocalWindowStart(window, new TimeMapping(steps.subList(index + 1, steps.size()))));
      }
    }
    return Optional.empty();
  }

  long getSizeMillis() {
    return window.sizeMillis();
  }

  /** Returns whether a UTC window at least as long has replaced the local starts. */
  boolean hasUtcWindow() {
    return suffix.getWindowSizes().anyMatch(sizeMillis -> sizeMillis >= getSizeMillis());
  }

  /** Returns how much later {@code other} is for the same window. */
  long getShiftTo(LocalWindowStart other) {
    return other.suffix.apply(0) - suffix.apply(0);
  }

  /**
   * Returns the transitions since {@code firstTime} after which the windows start at other UTC
   * times than before.
   */
  private Stream<ZoneOffsetTransition> getShiftingTransitions(Instant firstTime) {
    ZoneRules zone = window.zone().getZoneRules();
    return Stream.concat(
            zone.getTransitions().stream(),
            zone.getTransitionRules().stream().map(rule -> rule.createTransition(ANY_FUTURE_YEAR)))
        .filter(transition -> transition.getInstant().isAfter(firstTime))
        .filter(transition -> transition.getDuration().toMillis() % getSizeMillis() != 0);
  }

  /** Returns whether {@code mapping} gives a start another result after a transition. */
  boolean crossesBoundary(TimeMapping mapping, long periodMillis, Instant firstTime) {
    long endMillis = Math.min(periodMillis, MAX_CHECKED_START_COUNT) * getSizeMillis();
    return getShiftingTransitions(firstTime)
        .map(transition -> List.of(transition.getOffsetBefore(), transition.getOffsetAfter()))
        .distinct()
        .anyMatch(
            offsets ->
                LongStream.iterate(0, start -> start < endMillis, start -> start + getSizeMillis())
                    .anyMatch(
                        start ->
                            mapping.apply(start - 1000L * offsets.getFirst().getTotalSeconds())
                                != mapping.apply(
                                    start - 1000L * offsets.getLast().getTotalSeconds())));
  }

  /** Returns whether a transition can move the distance of two starts across {@code bound}. */
  boolean isAmbiguousBound(long boundMillis, Instant firstTime) {
    long count = Math.round((double) boundMillis / getSizeMillis());
    long marginMillis = Math.abs(boundMillis - count * getSizeMillis());
    return count != 0
        && getShiftingTransitions(firstTime)
            .anyMatch(transition -> marginMillis <= transition.getDuration().abs().toMillis());
  }
}
