package io.sealflow.testkit.oracle;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.StreamAnalysis;
import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.Pipeline;
import io.sealflow.model.Signature;
import io.sealflow.model.SlidingWindow;
import io.sealflow.model.Source;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.expression.NamedExpression;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Follows the sealed timestamp of each source through a pipeline file, without the analyzer's seal
 * terms. A derivation holds, for one route from a source to a stream, how each time field is
 * computed from that timestamp.
 */
public final class SealedTimes {
  private final Analysis analysis;
  private final Pipeline pipeline;
  private final Map<String, Set<Map<String, TimeMapping>>> derivations = new HashMap<>();

  /** Takes from {@code analysis} only by which time the pairs of an interval join are sealed. */
  public SealedTimes(Analysis analysis) {
    this.analysis = analysis;
    pipeline = analysis.pipeline();
    for (Source source : pipeline.sources()) {
      Map<String, TimeMapping> fields = new HashMap<>();
      Source.Seal seal = source.seal();
      Source.SealTime time = seal == null ? null : seal.time();
      if (time != null) {
        fields.put(time.timestampField(), TimeMapping.IDENTITY);
      }
      addComputedFields(source.derived(), fields, fields);
      derivations.put(source.name(), Set.of(fields));
    }
  }

  /** Returns a derivation for each route; it is empty if no sealed time arrives on that route. */
  public Set<Map<String, TimeMapping>> getDerivations(String stream) {
    // The initial value ends the recursion on a cycle, which no seal leaves.
    Set<Map<String, TimeMapping>> known = derivations.putIfAbsent(stream, Set.of(Map.of()));
    if (known != null) {
      return known;
    }
    Set<Map<String, TimeMapping>> left = derivePairs(stream, false);
    Set<Map<String, TimeMapping>> result = left.isEmpty() ? deriveStream(stream) : left;
    if (isSealedByRightTime(stream)) {
      result = derivePairs(stream, true);
    }
    derivations.put(stream, result);
    return result;
  }

  /**
   * Returns whether {@code stream} holds pairs of an interval join that are sealed by their right
   * time.
   */
  public boolean isSealedByRightTime(String stream) {
    Set<Map<String, TimeMapping>> routes = derivePairs(stream, false);
    return !routes.isEmpty()
        && !analysis.getStream(stream).terms().stream()
            .filter(term -> !term.awaitsEndOfStream())
            .flatMap(term -> term.timeFields().stream())
            .allMatch(field -> routes.stream().anyMatch(route -> route.containsKey(field.name())));
  }

  /**
   * Returns the derivations from one input of an inner interval join, or none unless only filters,
   * maps and lookups lie between that join and {@code stream}.
   */
  private Set<Map<String, TimeMapping>> derivePairs(String stream, boolean followsRight) {
    StreamAnalysis properties = analysis.getStream(stream);
    String producer = properties.component();
    Set<Map<String, TimeMapping>> result = new HashSet<>();
    if (producer == null || properties.onCycle()) {
      return result;
    }
    Component component = pipeline.getComponent(producer);
    String first = component.getInputs().getFirst().stream();
    ComponentPath path = component.signature().paths().getFirst();
    if (component instanceof Component.Filter
        || component instanceof Component.Mapping
        || component instanceof Component.Lookup) {
      derivePairs(first, followsRight)
          .forEach(input -> result.add(deriveOutput(component, path, input)));
    } else if (component instanceof Component.Join join
        && join.interval() != null
        && join.kind() == Component.JoinKind.INNER) {
      for (var input : getDerivations(followsRight ? join.getInputs().getLast().stream() : first)) {
        result.add(followsRight ? deriveRightFields(join, input) : deriveOutput(join, path, input));
      }
    }
    return result;
  }

  private static Map<String, TimeMapping> deriveRightFields(
      Component.Join join, Map<String, TimeMapping> input) {
    Map<String, TimeMapping> output = new HashMap<>(input);
    output.keySet().retainAll(join.on());
    join.getRightCopies()
        .forEach((copy, original) -> output.compute(copy, (_, _) -> input.get(original)));
    return output;
  }

  private Set<Map<String, TimeMapping>> deriveStream(String stream) {
    Set<Map<String, TimeMapping>> result = new HashSet<>();
    for (Component component : pipeline.components()) {
      for (Signature.Output output : component.getOutputs()) {
        for (ComponentPath path : component.signature().paths()) {
          if (output.stream().equals(stream) && path.emits() && path.to().equals(output.name())) {
            getDerivations(component.signature().getInput(path.from()).stream())
                .forEach(input -> result.add(deriveOutput(component, path, input)));
          }
        }
      }
    }
    return result;
  }

  private static Map<String, TimeMapping> deriveOutput(
      Component component, ComponentPath path, Map<String, TimeMapping> input) {
    SlidingWindow sliding = component.sliding();
    if (sliding != null) {
      TimeMapping start =
          input
              .getOrDefault(sliding.timeField(), TimeMapping.IDENTITY)
              .retainShifts()
              .appendWindow(sliding.everyMillis());
      return Map.of(
          SlidingWindow.START_FIELD,
          start,
          SlidingWindow.END_FIELD,
          start.appendShift(sliding.sizeMillis()));
    }
    if (component.timing().hasSessions()) {
      TimeMapping time =
          input.getOrDefault(
              component.signature().orderBy().getFirst().field(), TimeMapping.IDENTITY);
      return Map.of(
          SlidingWindow.END_FIELD, time.appendShift(component.timing().sessionGapMillis()));
    }
    if (component.interval() != null && path.from().equals("right")) {
      // An interval join is sealed by the times of its left input.
      return Map.of();
    }
    Map<String, TimeMapping> output = new HashMap<>();
    path.preserves()
        .forEach((copy, original) -> output.compute(copy, (_, _) -> input.get(original)));
    List<NamedExpression> computed =
        switch (component) {
          case Component.Mapping mapping -> mapping.fields();
          case Component.Threshold threshold -> threshold.select();
          case Component.Aggregate aggregate -> aggregate.compute();
          default -> List.of();
        };
    addComputedFields(computed, input, output);
    return output;
  }

  private static void addComputedFields(
      List<NamedExpression> fields,
      Map<String, TimeMapping> input,
      Map<String, TimeMapping> output) {
    for (NamedExpression field : fields) {
      Expressions.Lineage lineage = Expressions.findLineage(field.expression());
      TimeMapping original = lineage == null ? null : input.get(lineage.field());
      if (lineage != null && original != null) {
        output.put(field.name(), original.append(lineage.mapping()));
      }
    }
  }
}
