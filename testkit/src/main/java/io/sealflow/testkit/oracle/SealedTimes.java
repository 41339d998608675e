package io.sealflow.testkit.oracle;

import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.Pipeline;
import io.sealflow.model.Signature;
import io.sealflow.model.SlidingWindow;
import io.sealflow.model.Source;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.protocol.time.TimeMapping;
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
  private final Pipeline pipeline;
  private final Map<String, Set<Map<String, TimeMapping>>> derivations = new HashMap<>();

  public SealedTimes(Pipeline pipeline) {
    this.pipeline = pipeline;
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
    derivations.put(stream, result);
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
