package io.sealflow.analyzer;

import io.sealflow.analyzer.PlacementRule.Placement;
import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.JoinInterval;
import io.sealflow.model.Pipeline;
import io.sealflow.model.Release;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.SlidingWindow;
import io.sealflow.model.Source;
import io.sealflow.model.expression.Expressions.Lineage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Derives the seal terms of every stream, in topological order. An output is sealed if it is on no
 * cycle and every emitting path carries both its input's terms and the terms that it waits for.
 *
 * <p>Counterexamples: one unsealed input of a union adds to a closed hour; a map rebooks a refund
 * of hour 15 to hour 10; an answer that waits for hour 15 appears after its own query time has
 * closed; and records of a sealed hour can still circulate in a cycle.
 */
final class SealPropagation {
  /**
   * Why a stream is not sealed.
   *
   * @param origin the first cause
   * @param mergingComponent the last component that had other, sealed inputs
   */
  private record SealLoss(String origin, @Nullable String mergingComponent) {}

  private final ConfluenceRule confluence;
  private final RuleVersion rules;
  private final Map<String, List<SealTerm>> termsByStream = new HashMap<>();
  private final Map<String, SealLoss> losses = new HashMap<>();
  private final Map<String, Placement> placements = new HashMap<>();

  SealPropagation(Pipeline pipeline, DependencyGraph graph, ConfluenceRule confluence) {
    this.confluence = confluence;
    this.rules = pipeline.rules();
    for (Source source : pipeline.sources()) {
      Source.Seal seal = source.seal();
      if (seal == null) {
        losses.put(source.name(), new SealLoss("`" + source.name() + "` has no seal", null));
      } else {
        termsByStream.put(source.name(), List.of(SealTerms.createSourceTerm(source, seal, rules)));
      }
    }
    IntervalTimeChoice times = new IntervalTimeChoice(pipeline, this::getTerms);
    for (String stream : graph.getTopologicalOrder()) {
      DependencyGraph.Origin origin = graph.findOrigin(stream);
      if (origin != null) {
        SealLoss loss =
            graph.isOnCycle(stream)
                ? new SealLoss("`" + stream + "` is on a cycle, which no seal leaves", null)
                : deriveTerms(origin.component(), origin.output());
        List<SealTerm> chosen = graph.isOnCycle(stream) ? List.of() : times.chooseTerms(origin);
        if (!chosen.isEmpty()) {
          termsByStream.put(stream, chosen);
        } else if (loss != null) {
          losses.put(stream, loss);
        }
      }
    }
  }

  List<SealTerm> getTerms(String stream) {
    return termsByStream.getOrDefault(stream, List.of());
  }

  @Nullable String findUnsealedCause(String stream) {
    SealLoss loss = losses.get(stream);
    if (loss == null) {
      return null;
    }
    return loss.mergingComponent() == null
        ? loss.origin()
        : "`" + loss.mergingComponent() + "` loses the seal because " + loss.origin();
  }

  /**
   * Valid once the terms of all inputs are known, which for a confluent component is only at the
   * end.
   */
  Placement getPlacement(Component component) {
    return placements.computeIfAbsent(
        component.getName(),
        _ ->
            new PlacementRule(component, this::getTerms, rules)
                .placeComponent(
                    ConfluenceRule.isConfluent(confluence.getLabelling(component).paths())));
  }

  /** Records the terms of {@code output} and returns null, or returns why it has none. */
  private @Nullable SealLoss deriveTerms(Component component, Signature.Output output) {
    List<SealTerm> carried = new ArrayList<>();
    for (ComponentPath path : component.signature().paths()) {
      if (path.emits()
          && path.to().equals(output.name())
          && !isRepresentedByOtherPath(component, path)) {
        SealLoss loss = carryTerms(component, path, carried);
        if (loss != null) {
          return loss;
        }
      }
    }
    if (carried.isEmpty()) {
      return new SealLoss("no path emits to `" + output.stream() + "`", null);
    }
    termsByStream.put(output.stream(), SealTerms.removeImpliedTerms(carried, rules));
    return null;
  }

  private @Nullable SealLoss carryTerms(
      Component component, ComponentPath path, List<SealTerm> carried) {
    String name = component.getName();
    String inputStream = component.signature().getInput(path.from()).stream();
    List<SealTerm> inputTerms = getTerms(inputStream);
    if (inputTerms.isEmpty()) {
      SealLoss upstream = Objects.requireNonNull(losses.get(inputStream));
      boolean merges =
          component.getInputs().stream().anyMatch(input -> !getTerms(input.stream()).isEmpty());
      return merges ? new SealLoss(upstream.origin(), name) : upstream;
    }
    if (path.isFinal() && getPlacement(component).partitionTerms().isEmpty()) {
      return new SealLoss("the partitions of `" + name + "` never close", null);
    }
    if (component.sliding() != null || component.timing().hasSessions()) {
      return carryWindowTerms(component, carried);
    }
    List<SealTerm> required = new ArrayList<>(inputTerms);
    List<String> commonTimeFields = SealTerms.getCommonTimeFields(inputTerms);
    // Terms with equal windows give equal extensions, so a union of many sources needs only one.
    Map<List<TimeMapping>, SealTerm> termsByWindows = new LinkedHashMap<>();
    inputTerms.forEach(
        term ->
            termsByWindows.putIfAbsent(
                commonTimeFields.stream()
                    .map(field -> Objects.requireNonNull(term.findTimeField(field)).window())
                    .toList(),
                term));
    for (SealTerm awaited : getAwaitedTerms(component, path)) {
      termsByWindows
          .values()
          .forEach(
              related ->
                  required.add(
                      SealTerms.extendTerm(
                          addTimeField(awaited, related, commonTimeFields),
                          related,
                          commonTimeFields,
                          rules)));
    }
    Map<String, Lineage> lineage = SealTerms.getLineage(component, path, rules);
    for (SealTerm term : required) {
      SealTerm result = SealTerms.carryTerm(term, lineage);
      if (result == null) {
        return new SealLoss(
            "`"
                + name
                + "` does not preserve "
                + Phrases.describeRequiredFields(term)
                + " from `"
                + inputStream
                + "`",
            null);
      }
      carried.add(result);
    }
    return null;
  }

  /**
   * A time in {@code by} says nothing about the windows or sessions in which its group is emitted.
   */
  private @Nullable SealLoss carryWindowTerms(Component component, List<SealTerm> carried) {
    SlidingWindow sliding = component.sliding();
    List<SealTerm> terms =
        sliding == null
            ? EventTimeRule.getSessionTerms(
                getPlacement(component).prefixTerms(), component.timing().sessionGapMillis())
            : new TimeRangeRule(component, this::getTerms, rules).getWindowTerms(sliding);
    carried.addAll(terms);
    return terms.isEmpty()
        ? new SealLoss("the windows of `" + component.getName() + "` never end", null)
        : null;
  }

  /** Records that wait for the end of a reference stream keep their time fields. */
  private SealTerm addTimeField(SealTerm awaited, SealTerm related, List<String> names) {
    return rules == RuleVersion.V1 || names.isEmpty()
        ? awaited
        : awaited.convertToTimed(names.getFirst(), related.getTimeField(names.getFirst()).window());
  }

  /** Returns whether the other side of an inner join carries the terms of {@code path}. */
  private boolean isRepresentedByOtherPath(Component component, ComponentPath path) {
    return component.signature().paths().stream()
        .anyMatch(other -> !other.equals(path) && !getPartnerTerms(component, other).isEmpty());
  }

  /**
   * Returns the terms of an inner join's other input, if they can be stated for the records of
   * {@code path}. Every output has the fields of both sides, whichever arrives last.
   */
  private List<SealTerm> getPartnerTerms(Component component, ComponentPath path) {
    if (rules == RuleVersion.V1
        || !(component instanceof Component.Join join)
        || join.kind() != Component.JoinKind.INNER
        || join.signature().ttlMillis() > 0) {
      return List.of();
    }
    int index = join.signature().paths().indexOf(path);
    List<SealTerm> ownTerms = getTerms(join.getInputs().get(index).stream());
    List<SealTerm> partnerTerms = getTerms(join.getInputs().get(1 - index).stream());
    List<String> timeFields = SealTerms.getCommonTimeFields(ownTerms);
    JoinInterval interval = join.interval();
    if (interval != null && index == 0 && timeFields.contains(interval.leftField())) {
      return new TimeRangeRule(join, this::getTerms, rules).getMatchTerms(interval);
    }
    return !timeFields.isEmpty() && partnerTerms.stream().allMatch(SealTerm::isEndOfStream)
        ? partnerTerms
        : List.of();
  }

  private List<SealTerm> getAwaitedTerms(Component component, ComponentPath path) {
    if (ConfluenceRule.isConfluent(confluence.getLabelling(component).paths())) {
      return getPartnerTerms(component, path);
    }
    Placement placement = getPlacement(component);
    return (path.isFinal() || placement.release() == Release.PARTITION)
        ? placement.partitionTerms()
        : placement.prefixTerms();
  }
}
