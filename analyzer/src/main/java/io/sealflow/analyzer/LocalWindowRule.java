package io.sealflow.analyzer;

import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.AggregateTiming;
import io.sealflow.model.Diagnostic;
import io.sealflow.model.Durations;
import io.sealflow.model.JoinInterval;
import io.sealflow.model.Pipeline;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SlidingWindow;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Refuses a fixed duration over the starts of local windows if a change of the zone's offset alters
 * the number of windows that it spans.
 *
 * <p>Counterexample: London's days start at 00:00 UTC in winter and at 23:00 in summer, so seven
 * UTC days hold eight of them in March. New York's start at 05:00 or 04:00, so they always hold
 * seven.
 *
 * @param firstTime only transitions after this time count
 */
record LocalWindowRule(
    ComponentAnalysis component, LocalWindowFields fields, RuleVersion rules, Instant firstTime) {
  /** Almost every zone has changed its offset at some time, such as from local mean time. */
  private static final Instant FIRST_CHECKED_TIME = Instant.parse("1990-01-01T00:00:00Z");

  /** A constant and not the clock, because every node must analyze a stored bundle alike. */
  private static final Instant FIRST_CHECKED_TIME_IF_EXEMPT = Instant.parse("2026-01-01T00:00:00Z");

  /** An exempt component gets only a warning if the zone has had a fixed offset in recent times. */
  static Optional<Diagnostic> findDiagnostic(
      ComponentAnalysis component, LocalWindowFields fields, Pipeline pipeline) {
    Optional<String> problem =
        new LocalWindowRule(component, fields, pipeline.rules(), FIRST_CHECKED_TIME).findProblem();
    boolean isExempt =
        pipeline.transitionExemptComponents().contains(component.getName())
            && new LocalWindowRule(
                    component, fields, pipeline.rules(), FIRST_CHECKED_TIME_IF_EXEMPT)
                .findProblem()
                .isEmpty();
    return problem.map(
        predicate ->
            new Diagnostic(
                isExempt ? Diagnostic.Severity.WARNING : Diagnostic.Severity.ERROR,
                "UNEVEN_WINDOW",
                component.getName(),
                component.component().signature().position(),
                (isExempt ? "for events before " + FIRST_CHECKED_TIME_IF_EXEMPT + ", " : "")
                    + "`"
                    + component.getName()
                    + "` "
                    + predicate));
  }

  private Optional<String> findProblem() {
    if (!rules.isAtLeast(RuleVersion.V4)) {
      return Optional.empty();
    }
    Optional<String> error = checkSlidingWindow().or(this::checkGate).or(this::checkInterval);
    if (rules.isAtLeast(RuleVersion.V5)) {
      error = error.or(this::checkShiftedGate).or(this::checkTimeouts).or(this::checkPeriod);
    }
    return error;
  }

  private Optional<String> checkSlidingWindow() {
    SlidingWindow sliding = component.component().sliding();
    if (sliding == null) {
      return Optional.empty();
    }
    return findStarts(0, sliding.timeField()).stream()
        .filter(start -> sliding.sizeMillis() >= start.getSizeMillis())
        .filter(start -> crossesPeriod(start, sliding.everyMillis()))
        .findFirst()
        .map(start -> "slides over " + describeCrossing(sliding.timeField(), start));
  }

  private Optional<String> checkPeriod() {
    long everyMillis = component.component().timing().everyMillis();
    if (everyMillis == 0 || component.orderBy().isEmpty()) {
      return Optional.empty();
    }
    String time = component.orderBy().getFirst().field();
    return findStarts(0, time).stream()
        .filter(
            start ->
                everyMillis >= start.getSizeMillis()
                    || start.isAmbiguousBound(everyMillis, firstTime))
        .filter(start -> crossesPeriod(start, everyMillis))
        .findFirst()
        .map(start -> "has periods over " + describeCrossing(time, start));
  }

  private boolean crossesPeriod(LocalWindowStart start, long periodMillis) {
    return start.crossesBoundary(
        start.suffix().appendWindow(periodMillis), periodMillis, firstTime);
  }

  private Optional<String> checkGate() {
    for (String name : component.gate()) {
      for (LocalWindowStart start :
          rules.isAtLeast(RuleVersion.V5) ? findAllStarts(name) : findStarts(0, name)) {
        if (start.suffix().steps().stream()
            .anyMatch(
                step ->
                    step instanceof TimeMapping.Rounding(long sizeMillis, _)
                        && sizeMillis >= start.getSizeMillis()
                        && start.crossesBoundary(start.suffix(), sizeMillis, firstTime))) {
          return Optional.of(
              "groups by `%s`, a UTC window over local windows of the time zone %s, which would hold one of them too many or too few when the clocks change; pass that zone to the outer `window` too"
                  .formatted(name, start.window().zone()));
        }
      }
    }
    return Optional.empty();
  }

  private Optional<String> checkInterval() {
    JoinInterval interval = component.component().interval();
    if (interval == null) {
      return Optional.empty();
    }
    return findUnevenStart(
            findStarts(0, interval.leftField()),
            findStarts(1, interval.rightField()),
            interval.fromMillis(),
            interval.toMillis())
        .map(
            start ->
                "joins within whole multiples of %s, whose length changes with the clocks, so some pairs would be missed; widen `from` and `to` by %s"
                    .formatted(describeField(interval.leftField(), start), describeHalf(start)));
  }

  /** Equal values of a gate field are an interval of 0, whether a join or a union merges them. */
  private Optional<String> checkShiftedGate() {
    return component.gate().stream()
        .flatMap(
            name ->
                findUnevenStart(findAllStarts(name), findAllStarts(name), 0).stream()
                    .map(
                        start ->
                            "compares %s, with a shifted copy, which misses a window when the clocks change; shift to the middle of the other window and round that, as in `window(%s + %d, '%s', '%s')`"
                                .formatted(
                                    describeField(name, start),
                                    name,
                                    start.getSizeMillis() * 3 / 2,
                                    Durations.formatMillis(start.getSizeMillis()),
                                    start.window().zone())))
        .findFirst();
  }

  private Optional<String> checkTimeouts() {
    AggregateTiming timing = component.component().timing();
    return checkTimeout("size", timing.rollingMillis())
        .or(() -> checkTimeout("gap", timing.sessionGapMillis()))
        .or(() -> checkTimeout("ttl", component.component().signature().ttlMillis()));
  }

  private Optional<String> checkTimeout(String setting, long millis) {
    if (millis == 0 || component.orderBy().isEmpty()) {
      return Optional.empty();
    }
    String time = component.orderBy().getFirst().field();
    int lastInput = component.component().getInputs().size() - 1;
    return findUnevenStart(findStarts(lastInput, time), findStarts(0, time), millis)
        .map(
            start ->
                "has a `%s` of whole multiples of %s, whose length changes with the clocks, so it would span one too many or too few; shorten `%s` by %s"
                    .formatted(setting, describeField(time, start), setting, describeHalf(start)));
  }

  /**
   * Returns one of {@code origins} whose distance to one of {@code targets} a clock change can move
   * across one of {@code boundsMillis}. Every fixed duration between two times is checked here.
   */
  private Optional<LocalWindowStart> findUnevenStart(
      List<LocalWindowStart> origins, List<LocalWindowStart> targets, long... boundsMillis) {
    for (LocalWindowStart origin : origins) {
      for (LocalWindowStart target : targets) {
        boolean isUtc =
            rules.isAtLeast(RuleVersion.V5) && origin.hasUtcWindow() && target.hasUtcWindow();
        if (origin.window().equals(target.window())
            && !isUtc
            && LongStream.of(boundsMillis)
                .anyMatch(
                    bound ->
                        origin.isAmbiguousBound(bound - origin.getShiftTo(target), firstTime))) {
          return Optional.of(origin);
        }
      }
    }
    return Optional.empty();
  }

  private List<LocalWindowStart> findStarts(int input, String name) {
    return fields.findStarts(component.component().getInputs().get(input).stream(), name);
  }

  private List<LocalWindowStart> findAllStarts(String name) {
    return component.component().getInputs().stream()
        .flatMap(input -> fields.findStarts(input.stream(), name).stream())
        .distinct()
        .toList();
  }

  private static String describeField(String name, LocalWindowStart start) {
    return "`%s`, a local window of %s in the time zone %s"
        .formatted(name, Durations.formatMillis(start.getSizeMillis()), start.window().zone());
  }

  private static String describeHalf(LocalWindowStart start) {
    return Durations.formatMillis(start.getSizeMillis() / 2);
  }

  private static String describeCrossing(String name, LocalWindowStart start) {
    return describeField(name, start)
        + ", whose starts move across a UTC window boundary when the clocks change, so one window would hold a local window too many or too few; use the middle of the local window, `%s + %d`, with a step of whole local windows"
            .formatted(name, start.getSizeMillis() / 2);
  }
}
