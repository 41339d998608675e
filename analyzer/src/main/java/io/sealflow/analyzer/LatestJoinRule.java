package io.sealflow.analyzer;

import io.sealflow.model.Component;
import io.sealflow.model.Release;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.SortKey;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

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
   * Returns whether {@code analysis} is a latest join that would sort several right records of a
   * key by their values, because they are sealed without a time.
   */
  static boolean lacksOrder(ComponentAnalysis analysis, DependencyGraph graph, RuleVersion rules) {
    if (!rules.isAtLeast(RuleVersion.V3)
        || !isLatestJoin(analysis.component())
        || analysis.release() != Release.PARTITION
        || !analysis.orderBy().isEmpty()) {
      return false;
    }
    return !determinesRecord(analysis.component().getInputs().getLast(), analysis.gate(), graph);
  }

  /**
   * Returns true only if the records of the sealed {@code input} that agree in {@code fields} are
   * equal.
   */
  private static boolean determinesRecord(
      Signature.Input input, List<String> fields, DependencyGraph graph) {
    Signature.Input current = input;
    List<String> key = fields;
    while (!key.containsAll(current.schema().getNames())) {
      DependencyGraph.Origin origin = graph.findOrigin(current.stream());
      Component producer = origin == null ? null : origin.component();
      if (!(producer instanceof Component.Filter
          || producer instanceof Component.Mapping
          || producer instanceof Component.Lookup)) {
        return producer != null
            && emitsOncePerGroup(producer)
            && key.containsAll(producer.signature().getEffectiveGate());
      }
      Map<String, String> originals = producer.signature().paths().getFirst().preserves();
      key = key.stream().map(originals::get).filter(Objects::nonNull).toList();
      current = producer.getInputs().getFirst();
    }
    return true;
  }

  private static boolean emitsOncePerGroup(Component component) {
    return switch (component) {
      case Component.Aggregate aggregate -> !aggregate.running() && aggregate.sliding() == null;
      case Component.Top top -> top.limit() == 1;
      case Component.Threshold _, Component.Deduplicate _ -> true;
      default -> false;
    };
  }

  private static boolean isFinest(SealTerm term, String name) {
    return term.getTimeField(name).window().getGranularityMillis()
        == term.timeFields().getFirst().window().getGranularityMillis();
  }
}
