package io.sealflow.analyzer;

import io.sealflow.api.FieldType;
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
            .allMatch(terms -> !terms.isEmpty() && terms.stream().allMatch(SealTerm::isTimed));
  }

  /**
   * Returns the order by the finest sealed time of the right input, or an empty list unless that is
   * unique and is also a sealed time of the left input. A coarser field that both have would match
   * a right record from later in its window.
   */
  static List<SortKey> findDefaultOrder(
      Signature signature, Function<String, List<SealTerm>> streamTerms) {
    List<SealTerm> rightTerms = streamTerms.apply(signature.inputs().getLast().stream());
    List<SealTerm> terms =
        signature.inputs().stream()
            .flatMap(input -> streamTerms.apply(input.stream()).stream())
            .toList();
    List<String> candidates =
        SealTerms.getCommonTimeFields(terms).stream()
            .filter(name -> rightTerms.stream().allMatch(term -> isFinest(term, name)))
            .toList();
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

  /**
   * Returns whether {@code analysis} is a latest join whose default order would sort several right
   * records of a key by their values, because they are sealed without a time or only by a window.
   */
  static boolean lacksOrder(
      ComponentAnalysis analysis,
      DependencyGraph graph,
      Function<String, List<SealTerm>> streamTerms,
      RuleVersion rules) {
    if (!rules.isAtLeast(RuleVersion.V3)
        || !isLatestJoin(analysis.component())
        || analysis.coordination() != Coordination.SEAL
        || !analysis.component().signature().orderBy().isEmpty()
        || !analysis.orderBy().stream()
            .allMatch(key -> isWindow(key.field(), analysis, streamTerms))) {
      return false;
    }
    List<String> fields =
        Stream.concat(analysis.gate().stream(), analysis.orderBy().stream().map(SortKey::field))
            .toList();
    return !new UniqueKeys(graph, streamTerms)
        .determinesRecord(analysis.component().getInputs().getLast(), fields);
  }

  /**
   * Returns whether right records that agree in {@code time} cannot be taken as simultaneous. A
   * source that sends a day declares no size for it, so the left input may have to show that it is
   * a window.
   */
  private static boolean isWindow(
      String time, ComponentAnalysis analysis, Function<String, List<SealTerm>> streamTerms) {
    Signature.Input right = analysis.component().getInputs().getLast();
    List<SealTerm> rightTerms = streamTerms.apply(right.stream());
    boolean hasUnsealedTime =
        right.schema().fields().stream()
            .filter(field -> field.type() == FieldType.TIMESTAMP)
            .anyMatch(
                field ->
                    rightTerms.stream().allMatch(term -> term.findTimeField(field.name()) == null));
    return analysis.gate().contains(time)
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
