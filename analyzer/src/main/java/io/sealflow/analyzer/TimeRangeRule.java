package io.sealflow.analyzer;

import io.sealflow.api.Schema;
import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.Component;
import io.sealflow.model.JoinInterval;
import io.sealflow.model.Release;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SealTerm;
import io.sealflow.model.SealTerm.TimeField;
import io.sealflow.model.SlidingWindow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Derives what sliding aggregates and interval joins wait for. Their records interact only within a
 * bounded distance in time, so the sealed time completes their results and frees their state,
 * although their gate has no window. Each term here has one time field, and its key if the gate has
 * that.
 *
 * <p>Counterexample: a decline of 10:00 that is reported as unanswered when the approvals are
 * sealed before 10:10 misses an approval of exactly 10:10 on the replicas that have not received it
 * yet.
 */
record TimeRangeRule(
    Component component, Function<String, List<SealTerm>> streamTerms, RuleVersion rules) {
  private static final int LEFT = 0;
  private static final int RIGHT = 1;

  /**
   * Returns the terms that close the panes of a sliding aggregate, or none if its time is not
   * sealed.
   */
  List<SealTerm> getPaneTerms(SlidingWindow sliding) {
    return mapFields(
        getTimeTerms(0, sliding.timeField()),
        field ->
            List.of(
                new TimeField(
                    field.name(),
                    field.window(),
                    field.closing().appendWindow(sliding.everyMillis()))));
  }

  /** Returns the terms of a sliding aggregate's output. A window is emitted with its last pane. */
  List<SealTerm> getWindowTerms(SlidingWindow sliding) {
    return mapFields(
        getPaneTerms(sliding),
        field -> {
          // A window may start at any pane, also if the time field is itself a coarser window.
          TimeMapping lastStart = field.window().retainShifts().appendWindow(sliding.everyMillis());
          TimeMapping firstOpenEnd = field.closing().appendShift(sliding.everyMillis());
          return List.of(
              new TimeField(
                  SlidingWindow.START_FIELD,
                  lastStart,
                  firstOpenEnd.appendShift(-sliding.sizeMillis())),
              new TimeField(
                  SlidingWindow.END_FIELD,
                  lastStart.appendShift(sliding.sizeMillis()),
                  firstOpenEnd));
        });
  }

  /**
   * Returns the terms of the right input that close a left record once all its matches have
   * arrived, or none if the right time is not sealed.
   */
  List<SealTerm> getMatchTerms(JoinInterval interval) {
    TimeMapping leftWindow =
        getTimeTerms(LEFT, interval.leftField()).stream()
            .findFirst()
            .map(term -> term.getTimeField(interval.leftField()).window())
            .orElse(TimeMapping.IDENTITY);
    return mapFields(
        getTimeTerms(RIGHT, interval.rightField()),
        field ->
            List.of(
                new TimeField(
                    interval.leftField(),
                    leftWindow,
                    field.closing().appendShift(-interval.toMillis()))));
  }

  /**
   * Returns the terms that close the pairs of an inner join by the fields of their right record, or
   * none unless both times are sealed.
   */
  List<SealTerm> getRightPairTerms(JoinInterval interval) {
    List<SealTerm> ownTerms = getTerms(RIGHT);
    List<String> names = SealTerms.getCommonTimeFields(ownTerms);
    List<SealTerm> leftTerms = getTimeTerms(LEFT, interval.leftField());
    String time = interval.rightField();
    if (leftTerms.isEmpty() || !names.contains(time)) {
      return List.of();
    }
    List<SealTerm> terms = new ArrayList<>(ownTerms);
    for (SealTerm own : ownTerms) {
      TimeMapping window = own.getTimeField(time).window();
      mapFields(
              leftTerms,
              field ->
                  List.of(
                      new TimeField(
                          time, window, field.closing().appendShift(interval.fromMillis()))))
          .forEach(match -> terms.add(SealTerms.extendTerm(match, own, names, rules)));
    }
    return terms;
  }

  /**
   * Returns the terms for which a left record waits to learn that it has no further match. Its own
   * terms, if any, make the step that releases it the same on every replica.
   */
  List<SealTerm> getLeftWaitTerms(JoinInterval interval) {
    return SealTerms.removeImpliedTerms(
        Stream.concat(
                getMatchTerms(interval).stream(), getTimeTerms(LEFT, interval.leftField()).stream())
            .toList(),
        rules);
  }

  /** Returns {@link ComponentAnalysis#progressTerms}. */
  List<List<SealTerm>> getProgressTerms(PlacementRule.Placement placement) {
    JoinInterval interval = component.interval();
    boolean isInnerJoin =
        component instanceof Component.Join join && join.kind() == Component.JoinKind.INNER;
    return IntStream.range(0, component.getInputs().size())
        .<List<SealTerm>>mapToObj(
            input -> {
              if (component.sliding() != null) {
                return placement.partitionTerms();
              }
              if (interval == null) {
                // Once a reference stream has ended, the other side of its join need not be stored.
                List<SealTerm> terms = getTerms(input);
                return isInnerJoin
                        && rules != RuleVersion.V1
                        && component.signature().ttlMillis() == 0
                        && terms.stream().allMatch(SealTerm::awaitsEndOfStream)
                    ? terms
                    : List.of();
              }
              List<SealTerm> terms = getTimeTerms(input, interval.getTimeField(input));
              if (isInnerJoin || terms.isEmpty()) {
                return terms;
              }
              // A left record is processed only after its wait, which a partition's end does not
              // bound.
              if (input == RIGHT || placement.release() == Release.PARTITION) {
                return List.of();
              }
              return placement.release() == Release.PREFIX ? placement.prefixTerms() : terms;
            })
        .toList();
  }

  /**
   * Returns the terms of {@code input} restricted to {@code field}, or none unless it covers all.
   */
  private List<SealTerm> getTimeTerms(int input, String field) {
    Schema schema = component.getInputs().get(input).schema();
    boolean isOptional = schema.getField(schema.requireIndex(field)).optional();
    List<SealTerm> terms =
        getTerms(input).stream()
            .map(term -> isOptional ? term : term.convertToTimed(field, TimeMapping.IDENTITY))
            .toList();
    return terms.stream().allMatch(term -> term.findTimeField(field) != null)
        ? SealTerms.removeImpliedTerms(
            terms.stream()
                .map(
                    term ->
                        SealTerms.restrictToTime(
                            term, field, component.signature().getEffectiveGate(), rules))
                .toList(),
            rules)
        : List.of();
  }

  private List<SealTerm> getTerms(int input) {
    return streamTerms.apply(component.getInputs().get(input).stream());
  }

  private static List<SealTerm> mapFields(
      List<SealTerm> terms, Function<TimeField, List<TimeField>> function) {
    return terms.stream()
        .map(
            term ->
                new SealTerm(
                    term.source(), term.keyCopies(), function.apply(term.timeFields().getFirst())))
        .distinct()
        .toList();
  }
}
