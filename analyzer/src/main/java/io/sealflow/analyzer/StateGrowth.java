package io.sealflow.analyzer;

import io.sealflow.model.Component;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.expression.AggregateFunction;
import io.sealflow.model.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Decides whether seals free the state of a component, and whether it grows if they do not. */
public record StateGrowth(ComponentAnalysis component, Map<String, StreamAnalysis> streams) {
  /** Returns why the state is never freed, or nothing if it is or if there is none. */
  public Optional<String> findRetentionCause() {
    if (component.isStateless()
        || isFreedByInterval()
        || component.component().getIdleTimeoutMillis() > 0) {
      return Optional.empty();
    }
    if (component.component().interval() != null && component.partitionTerms().isEmpty()) {
      return Optional.of("the time of its `interval` is not sealed in both inputs");
    }
    if (component.partitionTerms().isEmpty()) {
      return Optional.of(
          "no seal closes "
              + (component.gate().isEmpty()
                  ? "its single partition"
                  : "a " + Phrases.formatKey(component.gate())));
    }
    return component.component().getInputs().stream()
        .filter(input -> !component.writers().contains(input.name()))
        .map(this::getStream)
        .filter(
            stream ->
                !stream.isSealed()
                    || stream.terms().stream()
                        .anyMatch(term -> term.restrictTo(component.gate()) == null))
        .findFirst()
        .map(reader -> "`" + reader.name() + "` can read a closed partition at any time");
  }

  /**
   * Returns whether the state is never freed, and an endless input keeps adding to it. A lookup is
   * meant to keep one record of each key.
   */
  public boolean growsForever() {
    return findRetentionCause().isPresent()
        && !isBoundedByFiniteInput()
        && !component.component().broadcastsRight()
        && (!component.gate().isEmpty() || hasGrowingPartitions());
  }

  /** Each side that a join stores is freed by the progress of the other. */
  private boolean isFreedByInterval() {
    return component.component() instanceof Component.Join join
        && join.interval() != null
        && component
            .progressTerms()
            .subList(0, join.kind() == Component.JoinKind.INNER ? 2 : 1)
            .stream()
            .noneMatch(List::isEmpty);
  }

  /** State stops growing when its writers end, or when either side of an inner join does. */
  private boolean isBoundedByFiniteInput() {
    List<List<SealTerm>> candidates = new ArrayList<>(List.of(component.partitionTerms()));
    if (component.component().interval() != null) {
      candidates.add(component.prefixTerms());
    }
    candidates.addAll(component.progressTerms());
    return candidates.stream()
        .anyMatch(
            terms -> !terms.isEmpty() && terms.stream().allMatch(SealTerm::awaitsEndOfStream));
  }

  private boolean hasGrowingPartitions() {
    return switch (component.component()) {
      case Component.Join join ->
          join.kind() == Component.JoinKind.INNER || join.kind() == Component.JoinKind.LEFT;
      case Component.Aggregate aggregate ->
          aggregate.compute().stream()
              .flatMap(named -> Expressions.getAggregates(named.expression()).stream())
              .anyMatch(each -> each.function() == AggregateFunction.COUNT_DISTINCT);
      default -> false;
    };
  }

  private StreamAnalysis getStream(Signature.Input input) {
    return Objects.requireNonNull(streams.get(input.stream()));
  }
}
