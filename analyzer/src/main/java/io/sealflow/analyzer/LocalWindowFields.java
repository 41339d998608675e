package io.sealflow.analyzer;

import static java.util.Objects.requireNonNull;

import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.Pipeline;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.Signature;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.expression.NamedExpression;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Finds the fields of each stream that hold the start of a local window, sealed or not. */
final class LocalWindowFields {
  /** A chain of unions of shifted copies could otherwise double the forms of a field each time. */
  private static final int MAX_FORM_COUNT = 16;

  private final RuleVersion rules;
  private final Map<String, StreamAnalysis> streams;
  private final Map<String, Map<String, List<LocalWindowStart>>> fieldsByStream = new HashMap<>();

  /** {@code streams} must be in topological order. */
  LocalWindowFields(Pipeline pipeline, DependencyGraph graph, Map<String, StreamAnalysis> streams) {
    this.streams = streams;
    rules = pipeline.rules();
    if (!rules.isAtLeast(RuleVersion.V5) || pipeline.zones().isEmpty()) {
      return;
    }
    for (String stream : streams.keySet()) {
      DependencyGraph.Origin origin = graph.findOrigin(stream);
      if (origin == null) {
        addResults(stream, pipeline.getSource(stream).derived(), stream);
      } else {
        addOutput(origin.component(), origin.output());
      }
    }
  }

  /** Returns each form that {@code field} can have. Before V5, only one of a sealed time counts. */
  List<LocalWindowStart> findStarts(String stream, String field) {
    Stream<LocalWindowStart> sealed =
        requireNonNull(streams.get(stream)).terms().stream()
            .flatMap(term -> Stream.ofNullable(term.findTimeField(field)))
            .flatMap(time -> LocalWindowStart.find(time.window()).stream());
    return Stream.concat(
            sealed,
            fieldsByStream.getOrDefault(stream, Map.of()).getOrDefault(field, List.of()).stream())
        .distinct()
        .limit(rules.isAtLeast(RuleVersion.V5) ? MAX_FORM_COUNT : 1)
        .toList();
  }

  private void addOutput(Component component, Signature.Output output) {
    String stream = output.stream();
    for (ComponentPath path : component.signature().paths()) {
      if (path.emits() && path.to().equals(output.name())) {
        addCopies(stream, path.preserves(), component.signature().getInput(path.from()).stream());
      }
    }
    String input = component.getInputs().getLast().stream();
    switch (component) {
      case Component.Join join -> addCopies(stream, join.getRightCopies(), input);
      case Component.Mapping mapping -> addResults(stream, mapping.fields(), input);
      case Component.Threshold threshold -> addResults(stream, threshold.select(), input);
      case Component.Aggregate aggregate -> addResults(stream, aggregate.compute(), input);
      default -> {}
    }
  }

  private void addCopies(String stream, Map<String, String> originals, String input) {
    originals.forEach((copy, original) -> addStarts(stream, copy, findStarts(input, original)));
  }

  private void addResults(String stream, List<NamedExpression> results, String input) {
    results.forEach(
        result -> addStarts(stream, result.name(), traceStarts(result.expression(), input)));
  }

  private void addStarts(String stream, String field, List<LocalWindowStart> starts) {
    if (!starts.isEmpty()) {
      fieldsByStream
          .computeIfAbsent(stream, _ -> new HashMap<>())
          .merge(
              field,
              starts,
              (known, added) -> Stream.concat(known.stream(), added.stream()).toList());
    }
  }

  private List<LocalWindowStart> traceStarts(Expression expression, String input) {
    if (!expression.type().isTimestamp()) {
      return List.of();
    } else if (expression instanceof Expression.FieldReference reference) {
      return findStarts(input, reference.field().name());
    }
    TimeMapping.Step step = Expressions.findStep(expression);
    if (step instanceof TimeMapping.ZonedRounding window) {
      return List.of(new LocalWindowStart(window, TimeMapping.IDENTITY));
    } else if (step != null) {
      return traceStarts(expression.getOperands().getFirst(), input).stream()
          .map(start -> new LocalWindowStart(start.window(), start.suffix().append(step)))
          .toList();
    }
    List<Expression> results =
        switch (expression) {
          case Expression.Aggregate _ -> expression.getOperands().subList(0, 1);
          case Expression.Coalesce _, Expression.Case _, Expression.Cast _ ->
              expression.getOperands();
          default -> List.of();
        };
    return results.stream().flatMap(result -> traceStarts(result, input).stream()).toList();
  }
}
