package io.sealflow.analyzer;

import io.sealflow.model.Component;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.SortKey;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Orders a {@code latest} join of time-sealed inputs by event time, as an ASOF join is.
 *
 * <p>Counterexample: in arrival order, a payment of 10:30 gets the rate of 11:00 if the file of
 * rates is loaded first, and no rate if it is loaded last.
 */
final class LatestJoinRule {
  private LatestJoinRule() {}

  static boolean isLatestJoin(Component component) {
    return component instanceof Component.Join join && join.kind() == Component.JoinKind.LATEST;
  }

  /** Returns whether {@code component} is such a join, and its file states no order. */
  static boolean needsDefaultOrder(
      Component component, Function<String, List<SealTerm>> streamTerms, RuleVersion rules) {
    Signature signature = component.signature();
    return rules != RuleVersion.V1
        && isLatestJoin(component)
        && signature.orderBy().isEmpty()
        && !signature.forceOrder()
        && signature.inputs().stream()
            .map(input -> streamTerms.apply(input.stream()))
            .allMatch(terms -> isSealedByTime(terms, rules));
  }

  /** A source with {@code seal: []} among the timed ones only delays the first release. */
  private static boolean isSealedByTime(List<SealTerm> terms, RuleVersion rules) {
    return terms.stream().anyMatch(SealTerm::isTimed)
        && terms.stream()
            .allMatch(
                term ->
                    term.isTimed() || (rules.isAtLeast(RuleVersion.V4) && term.isEndOfStream()));
  }

  /**
   * Returns the order by the finest sealed time of the right input, or an empty list unless that is
   * unique and is also a sealed time of the left input. A coarser field that both have would match
   * a right record from later in its window.
   */
  static List<SortKey> findDefaultOrder(
      Signature signature, Function<String, List<SealTerm>> streamTerms) {
    List<SealTerm> terms = getTimedTerms(signature.inputs(), streamTerms);
    List<String> candidates = findCandidates(signature, streamTerms);
    // Copies of one field give the same order.
    boolean isUnique =
        terms.stream()
            .allMatch(
                term ->
                    candidates.stream()
                            .map(name -> term.getTimeField(name).window())
                            .distinct()
                            .count()
                        == 1);
    return isUnique ? List.of(new SortKey(candidates.getFirst(), false)) : List.of();
  }

  private static List<String> findCandidates(
      Signature signature, Function<String, List<SealTerm>> streamTerms) {
    List<SealTerm> rightTerms = getTimedTerms(signature.getWriters(), streamTerms);
    return SealTerms.getCommonTimeFields(getTimedTerms(signature.inputs(), streamTerms)).stream()
        .filter(name -> rightTerms.stream().allMatch(term -> isFinest(term, name)))
        .toList();
  }

  private static List<SealTerm> getTimedTerms(
      List<Signature.Input> inputs, Function<String, List<SealTerm>> streamTerms) {
    return inputs.stream()
        .flatMap(input -> streamTerms.apply(input.stream()).stream())
        .filter(SealTerm::isTimed)
        .toList();
  }

  /**
   * Returns whether the default order chooses among copies of one sealed time that can differ in
   * the records of a source with {@code seal: []}.
   */
  static boolean hasUnequalCopies(
      Signature signature, UniqueKeys keys, Function<String, List<SealTerm>> streamTerms) {
    List<String> copies = findCandidates(signature, streamTerms);
    return signature.inputs().stream()
        .map(Signature.Input::stream)
        .filter(stream -> streamTerms.apply(stream).stream().anyMatch(SealTerm::isEndOfStream))
        .anyMatch(
            stream ->
                !copies.stream()
                    .allMatch(copy -> keys.determinesFields(stream, List.of(copy), copies)));
  }

  /**
   * Returns whether {@code analysis} is a latest join whose default order would sort several right
   * records of a key by their values, because they are sealed without a time or only by a window. A
   * pipeline of earlier rules is deployed, so it has passed the check of its release.
   */
  static boolean lacksOrder(
      ComponentAnalysis analysis,
      UniqueKeys keys,
      Function<String, List<SealTerm>> streamTerms,
      RuleVersion rules) {
    if (!rules.isAtLeast(RuleVersion.V4)
        || !isLatestJoin(analysis.component())
        || analysis.coordination() != Coordination.SEAL
        || !analysis.component().signature().orderBy().isEmpty()
        || !analysis.orderBy().stream()
            .allMatch(key -> isWindow(key.field(), analysis, keys, streamTerms))) {
      return false;
    }
    List<String> fields =
        Stream.concat(analysis.gate().stream(), analysis.orderBy().stream().map(SortKey::field))
            .toList();
    return !keys.determinesRecord(analysis.component().getInputs().getLast().stream(), fields);
  }

  /**
   * Returns whether right records that agree in {@code time} cannot be taken as simultaneous. A
   * source that sends a day declares no size for it, so the left input may have to show that it is
   * a window.
   */
  private static boolean isWindow(
      String time,
      ComponentAnalysis analysis,
      UniqueKeys keys,
      Function<String, List<SealTerm>> streamTerms) {
    Signature.Input right = analysis.component().getInputs().getLast();
    List<SealTerm> rightTerms = streamTerms.apply(right.stream());
    boolean hasUnsealedTime =
        right.schema().fields().stream()
            .filter(field -> field.type().isTimestamp())
            .anyMatch(
                field ->
                    rightTerms.stream().allMatch(term -> term.findTimeField(field.name()) == null));
    return keys.determinesFields(right.stream(), analysis.gate(), List.of(time))
        || hasRounding(time, rightTerms)
        || (hasUnsealedTime
            && hasRounding(
                time, streamTerms.apply(analysis.component().getInputs().getFirst().stream())));
  }

  private static boolean hasRounding(String time, List<SealTerm> terms) {
    return terms.stream()
        .map(term -> term.findTimeField(time))
        .anyMatch(field -> field != null && field.window().getGranularityMillis() > 1);
  }

  private static boolean isFinest(SealTerm term, String name) {
    return term.getTimeField(name).window().getGranularityMillis()
        == term.timeFields().getFirst().window().getGranularityMillis();
  }
}
