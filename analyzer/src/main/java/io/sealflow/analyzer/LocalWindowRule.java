package io.sealflow.analyzer;

import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.Diagnostic;
import io.sealflow.model.Durations;
import io.sealflow.model.JoinInterval;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SlidingWindow;
import java.time.Instant;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Refuses a fixed duration over the starts of local windows if a change of the zone's offset alters
 * the number of windows that it spans.
 *
 * <p>Counterexample: London's days start at 00:00 UTC in winter and at 23:00 in summer, so seven
 * UTC days hold eight of them in March. New York's start at 05:00 or 04:00, so they always hold
 * seven.
 */
record LocalWindowRule(
    ComponentAnalysis component, Map<String, StreamAnalysis> streams, RuleVersion rules) {
  /** Almost every zone has changed its offset at some time, such as from local mean time. */
  private static final Instant FIRST_CHECKED_TIME = Instant.parse("1990-01-01T00:00:00Z");

  private static final int ANY_FUTURE_YEAR = 2100;
  private static final long MAX_CHECKED_START_COUNT = 10_000;

  /** A field that {@code suffix} computes from the start of a local window. */
  private record LocalField(String name, TimeMapping.ZonedRounding window, TimeMapping suffix) {
    /** Returns the transitions after which the windows start at other UTC times than before. */
    Stream<ZoneOffsetTransition> getShiftingTransitions() {
      ZoneRules zone = window.zone().getZoneRules();
      return Stream.concat(
              zone.getTransitions().stream(),
              zone.getTransitionRules().stream()
                  .map(rule -> rule.createTransition(ANY_FUTURE_YEAR)))
          .filter(transition -> transition.getInstant().isAfter(FIRST_CHECKED_TIME))
          .filter(transition -> transition.getDuration().toMillis() % window.sizeMillis() != 0);
    }

    /** Returns whether {@code mapping} gives a start another result after a transition. */
    boolean crossesBoundary(TimeMapping mapping, long periodMillis) {
      long endMillis = Math.min(periodMillis, MAX_CHECKED_START_COUNT) * window.sizeMillis();
      return getShiftingTransitions()
          .map(transition -> List.of(transition.getOffsetBefore(), transition.getOffsetAfter()))
          .distinct()
          .anyMatch(
              offsets ->
                  LongStream.iterate(
                          0, start -> start < endMillis, start -> start + window.sizeMillis())
                      .anyMatch(
                          start ->
                              mapping.apply(start - 1000L * offsets.getFirst().getTotalSeconds())
                                  != mapping.apply(
                                      start - 1000L * offsets.getLast().getTotalSeconds())));
    }

    /** Returns whether a transition can move the distance of two starts across {@code bound}. */
    boolean isAmbiguousBound(long boundMillis) {
      long count = Math.round((double) boundMillis / window.sizeMillis());
      long marginMillis = Math.abs(boundMillis - count * window.sizeMillis());
      return count != 0
          && getShiftingTransitions()
              .anyMatch(transition -> marginMillis <= transition.getDuration().abs().toMillis());
    }

    String describe() {
      return "`%s`, a local window of %s in the time zone %s"
          .formatted(name, Durations.formatMillis(window.sizeMillis()), window.zone());
    }

    String describeCrossing() {
      return ", whose starts move across a UTC window boundary when the clocks change, so one window would hold a local window too many or too few; use the middle of the local window, `%s + %d`, with a step of whole local windows"
          .formatted(name, window.sizeMillis() / 2);
    }
  }

  Optional<Diagnostic> findError() {
    if (!rules.isAtLeast(RuleVersion.V4)) {
      return Optional.empty();
    }
    return checkSlidingWindow()
        .or(this::checkGate)
        .or(this::checkInterval)
        .map(
            predicate ->
                new Diagnostic(
                    Diagnostic.Severity.ERROR,
                    "UNEVEN_WINDOW",
                    component.getName(),
                    component.component().signature().position(),
                    "`" + component.getName() + "` " + predicate));
  }

  private Optional<String> checkSlidingWindow() {
    SlidingWindow sliding = component.component().sliding();
    if (sliding == null) {
      return Optional.empty();
    }
    long everyMillis = sliding.everyMillis();
    return findLocalField(0, sliding.timeField())
        .filter(field -> sliding.sizeMillis() >= field.window.sizeMillis())
        .filter(field -> field.crossesBoundary(field.suffix.appendWindow(everyMillis), everyMillis))
        .map(field -> "slides over " + field.describe() + field.describeCrossing());
  }

  private Optional<String> checkGate() {
    return component.gate().stream()
        .flatMap(name -> findLocalField(0, name).stream())
        .filter(
            field ->
                field.suffix.steps().stream()
                    .anyMatch(
                        step ->
                            step instanceof TimeMapping.Rounding(long sizeMillis, _)
                                && sizeMillis >= field.window.sizeMillis()
                                && field.crossesBoundary(field.suffix, sizeMillis)))
        .findFirst()
        .map(
            field ->
                "groups by `%s`, a UTC window over local windows of the time zone %s, which would hold one of them too many or too few when the clocks change; pass that zone to the outer `window` too"
                    .formatted(field.name, field.window.zone()));
  }

  private Optional<String> checkInterval() {
    JoinInterval interval = component.component().interval();
    if (interval == null) {
      return Optional.empty();
    }
    LocalField left = findLocalField(0, interval.leftField()).orElse(null);
    LocalField right = findLocalField(1, interval.rightField()).orElse(null);
    if (left == null || right == null || !left.window.equals(right.window)) {
      return Optional.empty();
    }
    long shiftMillis = right.suffix.apply(0) - left.suffix.apply(0);
    return left.isAmbiguousBound(interval.fromMillis() - shiftMillis)
            || left.isAmbiguousBound(interval.toMillis() - shiftMillis)
        ? Optional.of(
            "joins within whole multiples of %s, whose length changes with the clocks, so some pairs would be missed; widen `from` and `to` by %s"
                .formatted(left.describe(), Durations.formatMillis(left.window.sizeMillis() / 2)))
        : Optional.empty();
  }

  private Optional<LocalField> findLocalField(int input, String name) {
    String stream = component.component().getInputs().get(input).stream();
    List<TimeMapping.Step> steps =
        Objects.requireNonNull(streams.get(stream)).terms().stream()
            .flatMap(term -> term.timeFields().stream())
            .filter(field -> field.name().equals(name))
            .map(field -> field.window().steps())
            .filter(each -> each.stream().anyMatch(TimeMapping.ZonedRounding.class::isInstance))
            .findFirst()
            .orElse(List.of());
    for (int index = steps.size() - 1; index >= 0; index--) {
      if (steps.get(index) instanceof TimeMapping.ZonedRounding window) {
        TimeMapping suffix = new TimeMapping(steps.subList(index + 1, steps.size()));
        return Optional.of(new LocalField(name, window, suffix));
      }
    }
    return Optional.empty();
  }
}
