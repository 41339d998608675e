package io.sealflow.analyzer.advice;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.Analyzer;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.Coordination;
import io.sealflow.model.Diagnostic;
import io.sealflow.model.load.InvalidPipelineException;
import io.sealflow.model.load.PipelineDocument;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Searches, breadth first, for the smallest changes that avoid each {@code order}. A proposal
 * counts only if the changed pipeline loads, frees the component, and has no new error and no new
 * order.
 */
public final class Advisor {
  private static final int MAX_CHANGES = 3;
  private static final int MAX_PROPOSALS = 3;
  private static final int PARALLEL_SEARCH_COUNT = 8;
  private static final int MAX_ATTEMPTS_PER_COMPONENT = 24;

  /** Bounds the search of a large pipeline to a few seconds: attempts times components. */
  private static final int MAX_ANALYZED_COMPONENTS = 100_000;

  private record Variant(PipelineDocument document, Analysis analysis, List<String> changes) {}

  private final Variant original;
  private final Map<List<String>, Optional<Variant>> variants = new ConcurrentHashMap<>();

  private Advisor(PipelineDocument document, Analysis analysis) {
    this.original = new Variant(document, analysis, List.of());
  }

  /**
   * Returns advice for each component placed ORDER. {@code analysis} is that of {@code document}.
   */
  public static Map<String, Advice> findAdvice(PipelineDocument document, Analysis analysis) {
    Advisor advisor = new Advisor(document, analysis);
    List<String> ordered =
        analysis.components().values().stream()
            .filter(component -> component.coordination() == Coordination.ORDER)
            .map(ComponentAnalysis::getName)
            .toList();
    Map<String, Advice> advice = new ConcurrentHashMap<>();
    // The limit is checked between batches, so that the result does not depend on the threads'
    // timing.
    for (int start = 0; start < ordered.size(); start += PARALLEL_SEARCH_COUNT) {
      boolean withinLimit =
          (long) advisor.variants.size() * analysis.components().size() < MAX_ANALYZED_COMPONENTS;
      ordered
          .subList(start, Math.min(start + PARALLEL_SEARCH_COUNT, ordered.size()))
          .parallelStream()
          .forEach(
              name ->
                  advice.put(
                      name,
                      new Advice(
                          withinLimit ? advisor.findProposals(name) : List.of(), withinLimit)));
    }
    return advice;
  }

  private List<Advice.Proposal> findProposals(String name) {
    List<Advice.Proposal> proposals = new ArrayList<>();
    Set<Set<String>> attempted = new HashSet<>();
    Deque<Variant> pending = new ArrayDeque<>(List.of(original));
    while (!pending.isEmpty() && proposals.size() < MAX_PROPOSALS) {
      Variant parent = pending.poll();
      if (!proposals.isEmpty() && parent.changes().size() > proposals.getFirst().changes().size()) {
        break;
      }
      for (Change change : proposeChanges(parent.analysis(), name)) {
        List<String> changes =
            ComponentChanges.appendAll(parent.changes(), List.of(change.description()));
        boolean redundant =
            changes.size() == parent.changes().size()
                || proposals.stream().anyMatch(found -> changes.containsAll(found.changes()));
        if (redundant
            || attempted.size() >= MAX_ATTEMPTS_PER_COMPONENT
            || !attempted.add(Set.copyOf(changes))) {
          continue;
        }
        variants
            .computeIfAbsent(changes, _ -> applyChange(parent, change, changes))
            .ifPresent(
                variant -> {
                  if (variant.analysis().getComponent(name).coordination() != Coordination.ORDER) {
                    confirmProposal(variant, name).ifPresent(proposals::add);
                  } else if (changes.size() < MAX_CHANGES) {
                    pending.add(variant);
                  }
                });
      }
    }
    return proposals.stream().limit(MAX_PROPOSALS).toList();
  }

  private static List<Change> proposeChanges(Analysis analysis, String name) {
    ComponentAnalysis target = analysis.getComponent(name);
    if (target.component().signature().forceOrder()) {
      return List.of(
          Change.setComponentKey(
              "remove `force_order` from `" + name + "`", name, "force_order", null));
    }
    List<Change> changes = new ArrayList<>(new ComponentChanges(analysis, target).proposeChanges());
    changes.addAll(new UpstreamChanges(analysis, target).proposeChanges());
    return changes;
  }

  private static Optional<Variant> applyChange(
      Variant parent, Change change, List<String> changes) {
    PipelineDocument document = change.edit().apply(parent.document());
    try {
      return Optional.of(new Variant(document, Analyzer.analyze(document.resolve()), changes));
    } catch (InvalidPipelineException _) {
      // For example, the change removes a field that a later component reads.
      return Optional.empty();
    }
  }

  private Optional<Advice.Proposal> confirmProposal(Variant variant, String name) {
    Set<List<String>> toleratedErrors = getErrors(original.analysis());
    toleratedErrors.removeIf(error -> error.getLast().equals(name));
    List<String> freed = new ArrayList<>();
    for (ComponentAnalysis before : original.analysis().components().values()) {
      boolean wasOrdered = before.coordination() == Coordination.ORDER;
      boolean isOrdered =
          variant.analysis().getComponent(before.getName()).coordination() == Coordination.ORDER;
      if (isOrdered && !wasOrdered) {
        return Optional.empty();
      } else if (wasOrdered && !isOrdered) {
        freed.add(before.getName());
      }
    }
    ComponentAnalysis changed = variant.analysis().getComponent(name);
    return toleratedErrors.containsAll(getErrors(variant.analysis()))
        ? Optional.of(
            new Advice.Proposal(
                variant.changes(), changed.coordination(), changed.orderBy(), freed))
        : Optional.empty();
  }

  private static Set<List<String>> getErrors(Analysis analysis) {
    return analysis.diagnostics().stream()
        .filter(Diagnostic::isError)
        .map(error -> List.of(error.code(), String.valueOf(error.component())))
        .collect(Collectors.toCollection(HashSet::new));
  }
}
