package io.sealflow.analyzer;

import static java.util.Objects.requireNonNull;

import io.sealflow.model.Component;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.Signature;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The order of a stream whose records one sealed or ordered component writes to computed logs.
 *
 * @param shardCopies for each field that determines the component's shard, the stream's copies
 * @param orderingCopies null if the order is independent of how the seals fall into steps.
 *     Otherwise it is only among records that agree in one of these fields
 * @param ordersTies whether the log's order can decide between records of one sealed time
 */
public record LogOrder(
    String component,
    List<List<String>> shardCopies,
    @Nullable List<String> orderingCopies,
    boolean ordersTies) {
  /** Returns null if {@code stream} has no such component. */
  public static @Nullable LogOrder find(Analysis analysis, String stream) {
    return find(analysis.components(), analysis.streams(), analysis.pipeline().rules(), stream);
  }

  /** Follows the fields back through the built-ins that the emitting stage computes itself. */
  static @Nullable LogOrder find(
      Map<String, ComponentAnalysis> components,
      Map<String, StreamAnalysis> streams,
      RuleVersion rules,
      String name) {
    StreamAnalysis stream = requireNonNull(streams.get(name));
    Map<String, String> originals = new LinkedHashMap<>();
    stream.schema().getNames().forEach(field -> originals.put(field, field));
    Set<String> visited = new HashSet<>();
    while (stream.component() != null && visited.add(stream.component())) {
      ComponentAnalysis component = requireNonNull(components.get(stream.component()));
      Signature signature = component.component().signature();
      Signature.Output output = getOutput(signature, stream.name());
      originals.replaceAll(
          (_, field) ->
              Objects.requireNonNullElse(signature.findPreservedField(output, field), ""));
      if (component.coordination() != Coordination.NONE) {
        // A lookup of a stream spreads the records of one key over all its shards.
        if (component.hasUnsealedReader() || component.component().broadcastsRight()) {
          return null;
        }
        WindowOrderRule windows = new WindowOrderRule(component, streams, rules);
        List<String> ordering = windows.findOrderingFields(output);
        return new LogOrder(
            component.getName(),
            component.findShardFields(components).stream()
                .map(field -> findCopies(originals, List.of(field)))
                .toList(),
            ordering == null ? null : findCopies(originals, ordering),
            windows.hasOrderedReads(output));
      }
      if (!component.isStateless()
          || component.component() instanceof Component.Custom
          || signature.inputs().size() > 1) {
        return null;
      }
      stream = requireNonNull(streams.get(signature.inputs().getFirst().stream()));
    }
    return null;
  }

  private static Signature.Output getOutput(Signature signature, String stream) {
    return signature.outputs().stream()
        .filter(output -> output.stream().equals(stream))
        .findFirst()
        .orElseThrow();
  }

  private static List<String> findCopies(Map<String, String> originals, List<String> fields) {
    return originals.keySet().stream()
        .filter(name -> fields.contains(originals.get(name)))
        .toList();
  }

  /** Returns whether one log holds all records of each value of {@code key}. */
  public boolean holdsKey(List<String> key) {
    return shardCopies.stream().noneMatch(copies -> Collections.disjoint(copies, key));
  }

  /** Returns whether the last record of a value of {@code key} can depend on the seal steps. */
  public boolean dependsOnSteps(List<String> key) {
    return orderingCopies != null && Collections.disjoint(orderingCopies, key);
  }
}
