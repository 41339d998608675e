package io.sealflow.analyzer;

import io.sealflow.model.AggregateTiming;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SealTerm;
import io.sealflow.model.SealTerm.TimeField;
import io.sealflow.model.Signature;
import io.sealflow.model.SlidingWindow;
import io.sealflow.model.SortKey;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Derives the order and the waits of a built-in with {@code ttl}, {@code every}, {@code rolling},
 * {@code session} or {@code stream}. Its results depend on the distance in time to earlier records,
 * so it needs them in time order, which release by prefix gives. An agreed arrival order would not
 * do.
 *
 * <p>Counterexample: with a {@code ttl} of 10 minutes, a {@code distinct} emits a key of 10:00,
 * 10:08 and 10:16 once. A replica that gets 10:16 second emits it twice.
 */
final class EventTimeRule {
  private EventTimeRule() {}

  /**
   * Returns the order of a component that has no {@code order_by}, or none if no sealed time
   * qualifies.
   */
  static List<SortKey> findDefaultOrder(
      Signature signature, Function<String, List<SealTerm>> streamTerms, RuleVersion rules) {
    if (signature.inputs().stream()
        .anyMatch(
            input -> streamTerms.apply(input.stream()).stream().noneMatch(SealTerm::isTimed))) {
      return List.of();
    }
    return signature.inputs().size() == 1
        ? CanonicalOrderRule.getDefaultOrder(signature, streamTerms, rules)
        : LatestJoinRule.findDefaultOrder(signature, streamTerms);
  }

  /** Returns the term for which a result waits, if {@code term} releases its record. */
  static SealTerm awaitPeriod(SealTerm term, AggregateTiming timing) {
    return timing.isPeriodic()
        ? mapTimeFields(
            term,
            field ->
                new TimeField(
                    field.name(),
                    field.window(),
                    field.closing().appendWindow(timing.everyMillis())))
        : term;
  }

  /**
   * Returns the terms of the sessions of records that {@code prefixTerms} release. A session that
   * is still open ends after the sealed time, but may have started at any time.
   */
  static List<SealTerm> getSessionTerms(List<SealTerm> prefixTerms, long gapMillis) {
    return prefixTerms.stream()
        .map(
            term ->
                mapTimeFields(
                    term,
                    field ->
                        new TimeField(
                            SlidingWindow.END_FIELD,
                            field.window().appendShift(gapMillis),
                            field.closing())))
        .toList();
  }

  private static SealTerm mapTimeFields(SealTerm term, UnaryOperator<TimeField> function) {
    return new SealTerm(
        term.source(), term.keyCopies(), term.timeFields().stream().map(function).toList());
  }
}
