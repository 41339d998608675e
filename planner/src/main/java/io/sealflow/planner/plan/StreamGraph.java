package io.sealflow.planner.plan;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.Coordination;
import io.sealflow.analyzer.SealTerm;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.Signature;
import io.sealflow.model.expression.Expression;
import io.sealflow.operators.aggregate.RelevantRows;
import io.sealflow.operators.factory.Operators;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the streams into origins, which are stored in logs, and the streams of inline components,
 * which are computed from origins wherever those are read. A component is inline if it is a
 * stateless built-in without coordination. On a cycle of such components, one is not inline.
 *
 * <p>A threshold that ignores some rows reads a further inline filter, which drops them in the
 * feed.
 */
public final class StreamGraph {
  private static final String RELEVANT_SUFFIX = ".$relevant";

  private final Analysis analysis;
  private final Map<String, Component> inlineComponents = new HashMap<>();
  private final Map<String, List<String>> origins = new HashMap<>();

  /** The input of each filter that was added before a threshold. */
  private final Map<String, String> addedFilterInputs = new LinkedHashMap<>();

  public StreamGraph(Analysis analysis) {
    this.analysis = analysis;
    for (ComponentAnalysis component : analysis.components().values()) {
      if (Operators.isStateless(component.component())
          && component.coordination() == Coordination.NONE) {
        inlineComponents.put(component.getName(), component.component());
      }
    }
    Set<String> visited = new HashSet<>();
    analysis.streams().keySet().forEach(stream -> breakCycles(stream, visited, new HashSet<>()));
    analysis.components().values().forEach(this::addRelevanceFilter);
    getStreams().forEach(this::getOrigins);
  }

  /** A component placed {@code order} receives all rows, because their order can be recorded. */
  private void addRelevanceFilter(ComponentAnalysis component) {
    Expression condition =
        component.component() instanceof Component.Threshold threshold
                && component.coordination() != Coordination.ORDER
            ? RelevantRows.findCondition(threshold)
            : null;
    if (condition == null) {
      return;
    }
    Signature reader = component.component().signature();
    Signature.Input input = reader.inputs().getFirst();
    String name = reader.name() + RELEVANT_SUFFIX;
    Signature signature =
        new Signature(
            name,
            reader.position(),
            List.of(input),
            List.of(new Signature.Output("output", name, input.schema())),
            List.of(),
            List.of(),
            null,
            false,
            reader.replicas());
    inlineComponents.put(name, new Component.Filter(signature, condition));
    addedFilterInputs.put(name, input.stream());
  }

  /** Returns the stream whose rows are shipped to {@code input} of {@code component}. */
  String getShippedStream(Signature component, Signature.Input input) {
    String filtered = component.name() + RELEVANT_SUFFIX;
    return addedFilterInputs.containsKey(filtered) ? filtered : input.stream();
  }

  private Stream<String> getStreams() {
    return Stream.concat(analysis.streams().keySet().stream(), addedFilterInputs.keySet().stream());
  }

  public Analysis getAnalysis() {
    return analysis;
  }

  public Schema getSchema(String stream) {
    return analysis.getStream(addedFilterInputs.getOrDefault(stream, stream)).schema();
  }

  /** Returns the stream's seal terms, which are empty if it is not sealed. */
  public List<SealTerm> getTerms(String stream) {
    return analysis.getStream(addedFilterInputs.getOrDefault(stream, stream)).terms();
  }

  /** Returns the inline component that computes {@code stream}, or null for an origin. */
  public @Nullable Component findInline(String stream) {
    return inlineComponents.get(stream);
  }

  /** Returns the origins from which the rows of {@code stream} come. */
  public List<String> getOrigins(String stream) {
    List<String> result = origins.get(stream);
    if (result == null) {
      Component component = findInline(stream);
      result =
          component == null
              ? List.of(stream)
              : component.getInputs().stream()
                  .flatMap(input -> getOrigins(input.stream()).stream())
                  .distinct()
                  .toList();
      origins.put(stream, result);
    }
    return result;
  }

  /** Returns {@code origin} and the inline streams that have rows of it, in topological order. */
  public List<String> getDerivedStreams(String origin) {
    return getStreams().filter(stream -> getOrigins(stream).contains(origin)).toList();
  }

  /** Returns {@code stream}, then each stream of which it is a subset through inline filters. */
  public List<String> getFilterAncestors(String stream) {
    List<String> ancestors = new ArrayList<>(List.of(stream));
    while (findInline(ancestors.getLast()) instanceof Component.Filter filter) {
      ancestors.add(filter.getInputs().getFirst().stream());
    }
    return ancestors;
  }

  /** Returns the names of all components upstream of {@code stream}. */
  Set<String> findUpstreamComponents(String stream) {
    Set<String> components = new LinkedHashSet<>();
    Deque<String> pending = new ArrayDeque<>(List.of(stream));
    while (!pending.isEmpty()) {
      String component = analysis.getStream(pending.remove()).component();
      if (component != null && components.add(component)) {
        List<Signature.Input> inputs = analysis.getComponent(component).component().getInputs();
        inputs.forEach(input -> pending.add(input.stream()));
      }
    }
    return components;
  }

  private void breakCycles(String stream, Set<String> visited, Set<String> path) {
    Component component = findInline(stream);
    if (path.contains(stream)) {
      inlineComponents.remove(stream);
    } else if (component != null && visited.add(stream)) {
      path.add(stream);
      component.getInputs().forEach(input -> breakCycles(input.stream(), visited, path));
      path.remove(stream);
    }
  }
}
