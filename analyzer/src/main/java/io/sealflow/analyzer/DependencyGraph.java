package io.sealflow.analyzer;

import io.sealflow.model.Component;
import io.sealflow.model.Pipeline;
import io.sealflow.model.Signature;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jgrapht.Graph;
import org.jgrapht.alg.connectivity.KosarajuStrongConnectivityInspector;
import org.jgrapht.graph.DefaultDirectedGraph;
import org.jgrapht.traverse.TopologicalOrderIterator;
import org.jspecify.annotations.Nullable;

/**
 * The graph of streams, in which cycles are found. A confluent component links the ends of each
 * path. Any other links every input to every output, because a wait for one input delays them all.
 */
final class DependencyGraph {
  /** An output and the component that has it. */
  record Origin(Component component, Signature.Output output) {}

  private final Graph<String, Object> graph = createGraph();
  private final Map<String, Origin> origins = new HashMap<>();
  private final Map<String, List<String>> dependents = new HashMap<>();
  private final List<String> order = new ArrayList<>();
  private final List<List<String>> cycles = new ArrayList<>();
  private final Set<String> cyclicStreams = new HashSet<>();

  DependencyGraph(Pipeline pipeline) {
    pipeline.getStreamSchemas().keySet().forEach(graph::addVertex);
    for (Component component : pipeline.components()) {
      Signature signature = component.signature();
      boolean confluent = ConfluenceRule.isConfluent(signature.paths());
      for (Signature.Output output : signature.outputs()) {
        origins.put(output.stream(), new Origin(component, output));
        for (Signature.Input input : signature.inputs()) {
          dependents.computeIfAbsent(input.stream(), _ -> new ArrayList<>()).add(output.stream());
          if (!confluent
              || signature.paths().stream()
                  .anyMatch(
                      path ->
                          path.from().equals(input.name()) && path.to().equals(output.name()))) {
            graph.addEdge(input.stream(), output.stream());
          }
        }
      }
    }
    sortStreams();
  }

  private static <V> Graph<V, Object> createGraph() {
    return new DefaultDirectedGraph<>(null, Object::new, false);
  }

  private void sortStreams() {
    Map<String, Integer> groupIndexes = new HashMap<>();
    List<Set<String>> connectedSets =
        new KosarajuStrongConnectivityInspector<>(graph).stronglyConnectedSets();
    for (int index = 0; index < connectedSets.size(); index++) {
      for (String stream : connectedSets.get(index)) {
        groupIndexes.put(stream, index);
      }
    }
    Map<Integer, List<String>> groups = new LinkedHashMap<>();
    graph
        .vertexSet()
        .forEach(
            stream ->
                groups
                    .computeIfAbsent(groupIndexes.get(stream), _ -> new ArrayList<>())
                    .add(stream));
    Graph<Integer, Object> condensation = createGraph();
    groups.keySet().forEach(condensation::addVertex);
    for (Object edge : graph.edgeSet()) {
      Integer from = groupIndexes.get(graph.getEdgeSource(edge));
      Integer to = groupIndexes.get(graph.getEdgeTarget(edge));
      if (Objects.equals(from, to)) {
        cyclicStreams.add(graph.getEdgeSource(edge));
      } else {
        condensation.addEdge(from, to);
      }
    }
    new TopologicalOrderIterator<>(condensation)
        .forEachRemaining(
            index -> {
              List<String> group = Objects.requireNonNull(groups.get(index));
              order.addAll(group);
              if (isOnCycle(group.getFirst())) {
                cycles.add(List.copyOf(group));
              }
            });
  }

  /** Returns all streams, each after the streams that it is linked from, cycles aside. */
  List<String> getTopologicalOrder() {
    return order;
  }

  List<List<String>> getCycles() {
    return List.copyOf(cycles);
  }

  boolean isOnCycle(String stream) {
    return cyclicStreams.contains(stream);
  }

  /** Returns where {@code stream} comes from, or null for a source. */
  @Nullable Origin findOrigin(String stream) {
    return origins.get(stream);
  }

  /**
   * Computes a fixed point: calls {@code update} for every output, and after it reports a change,
   * again for all outputs of the components that read that output.
   */
  void iterateToFixedPoint(Predicate<Origin> update) {
    SequencedSet<String> pending = new LinkedHashSet<>(order);
    while (!pending.isEmpty()) {
      String stream = pending.removeFirst();
      Origin origin = origins.get(stream);
      if (origin != null && update.test(origin)) {
        pending.addAll(dependents.getOrDefault(stream, List.of()));
      }
    }
  }
}
