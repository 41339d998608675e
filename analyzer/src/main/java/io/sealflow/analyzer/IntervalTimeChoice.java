package io.sealflow.analyzer;

import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.JoinInterval;
import io.sealflow.model.Pipeline;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SealTerm;
import io.sealflow.model.SlidingWindow;
import io.sealflow.model.expression.Expressions.Lineage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the time by which the pairs of an inner interval join are sealed. The interval bounds
 * each time by the other, but neither is a window of the other, so one term cannot have both. Each
 * filter, map and lookup behind the join chooses again.
 */
final class IntervalTimeChoice {
  /** The terms of one stream for each of the two times; none if the stream has lost that time. */
  private record Candidates(List<SealTerm> left, List<SealTerm> right) {}

  private final Pipeline pipeline;
  private final Function<String, List<SealTerm>> streamTerms;
  private final Map<String, Candidates> candidatesByStream = new HashMap<>();

  IntervalTimeChoice(Pipeline pipeline, Function<String, List<SealTerm>> streamTerms) {
    this.pipeline = pipeline;
    this.streamTerms = streamTerms;
  }

  /**
   * Returns the terms of {@code origin}, or none if it has no choice. Must be called in topological
   * order, once the terms that its input gives it are known.
   */
  List<SealTerm> chooseTerms(DependencyGraph.Origin origin) {
    String stream = origin.output().stream();
    Candidates candidates = findCandidates(origin.component(), stream);
    if (candidates == null) {
      return List.of();
    }
    candidatesByStream.put(stream, candidates);
    return candidates.left.isEmpty() || needsRightTime(stream, candidates)
        ? candidates.right
        : candidates.left;
  }

  private @Nullable Candidates findCandidates(Component component, String stream) {
    RuleVersion rules = pipeline.rules();
    JoinInterval interval = component.interval();
    if (rules.isAtLeast(RuleVersion.V4)
        && interval != null
        && component instanceof Component.Join join
        && join.kind() == Component.JoinKind.INNER) {
      List<SealTerm> terms =
          new TimeRangeRule(join, streamTerms, rules).getRightPairTerms(interval);
      return new Candidates(
          streamTerms.apply(stream), carryTerms(terms, FieldLineage.getRightLineage(join)));
    }
    Candidates input = candidatesByStream.get(component.getInputs().getFirst().stream());
    if (input == null || !choosesAgain(component)) {
      return null;
    }
    Map<String, Lineage> lineage =
        SealTerms.getLineage(component, component.signature().paths().getFirst(), rules);
    return new Candidates(carryTerms(input.left, lineage), carryTerms(input.right, lineage));
  }

  private static boolean choosesAgain(Component component) {
    return component instanceof Component.Filter
        || component instanceof Component.Mapping
        || component instanceof Component.Lookup;
  }

  private List<SealTerm> carryTerms(List<SealTerm> terms, Map<String, Lineage> lineage) {
    List<SealTerm> carried = new ArrayList<>();
    for (SealTerm term : terms) {
      SealTerm result = SealTerms.carryTerm(term, lineage);
      if (result == null) {
        return List.of();
      }
      carried.add(result);
    }
    return SealTerms.removeImpliedTerms(carried, pipeline.rules());
  }

  /**
   * Returns whether a reader has final results only by the right time. Any other reader may pass
   * the left time on to a component that needs it.
   */
  private boolean needsRightTime(String stream, Candidates candidates) {
    return pipeline.components().stream()
        .filter(
            reader -> reader.getInputs().stream().anyMatch(input -> input.stream().equals(stream)))
        .filter(reader -> reader.signature().paths().stream().anyMatch(ComponentPath::isFinal))
        .anyMatch(
            reader ->
                closesPartitions(candidates.right, reader)
                    && !closesPartitions(candidates.left, reader));
  }

  private static boolean closesPartitions(List<SealTerm> terms, Component reader) {
    SlidingWindow sliding = reader.sliding();
    List<String> fields =
        sliding == null ? reader.signature().getEffectiveGate() : List.of(sliding.timeField());
    return !terms.isEmpty() && terms.stream().allMatch(term -> term.restrictTo(fields) != null);
  }
}
