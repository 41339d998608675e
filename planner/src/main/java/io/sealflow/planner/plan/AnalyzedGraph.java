package io.sealflow.planner.plan;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.Coordination;
import io.sealflow.analyzer.TieBreakers;
import io.sealflow.analyzer.WindowOrderRule;
import io.sealflow.model.Component;
import io.sealflow.model.Pipeline;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.operators.RecordVersions;
import io.sealflow.operators.aggregate.RelevantRows;
import io.sealflow.operators.factory.Operators;
import io.sealflow.plan.AddedFilter;
import io.sealflow.plan.StreamGraph;
import io.sealflow.plan.Task;
import io.sealflow.plan.WindowStart;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses the inline components, and relates the resulting streams and tasks to the analysis. A
 * component is inline if it is a stateless built-in without coordination. On a cycle of such
 * components, one is not inline.
 */
final class AnalyzedGraph {
  private static final String RELEVANT_SUFFIX = ".$relevant";
  private static final String COMPLETE_SUFFIX = ".$complete";

  private final Analysis analysis;
  private final Map<String, Component> inlineComponents = new LinkedHashMap<>();
  private final Map<String, AddedFilter> addedFilters = new LinkedHashMap<>();
  private final Map<Port, String> shippedStreams = new HashMap<>();
  private final StreamGraph streams;
  private final TieBreakers tieBreakers;

  private record Port(String component, String input) {}

  AnalyzedGraph(Analysis analysis, List<WindowStart> windowStarts, RecordVersions recordVersions) {
    this.analysis = analysis;
    tieBreakers = new TieBreakers(analysis);
    for (ComponentAnalysis component : analysis.components().values()) {
      if (Operators.isStateless(component.component())
          && component.coordination() == Coordination.NONE) {
        inlineComponents.put(component.getName(), component.component());
      }
    }
    Set<String> visited = new HashSet<>();
    analysis.streams().keySet().forEach(stream -> breakCycles(stream, visited, new HashSet<>()));
    windowStarts.forEach(start -> addWindowFilters(start.component()));
    analysis
        .components()
        .values()
        .forEach(component -> addRelevanceFilter(component, recordVersions));
    streams =
        new StreamGraph(
            analysis.pipeline(),
            new StreamGraph.Definition(
                List.copyOf(analysis.streams().keySet()),
                List.copyOf(inlineComponents.keySet()),
                List.copyOf(addedFilters.values()),
                windowStarts),
            recordVersions);
  }

  private void addWindowFilters(String component) {
    for (Signature.Input input : getPipeline().getComponent(component).getInputs()) {
      String name = component + "." + input.name() + COMPLETE_SUFFIX;
      addFilter(input, new AddedFilter.CompleteWindows(name, input.stream(), component));
    }
  }

  /** A component placed {@code order} receives all rows, because their order can be recorded. */
  private void addRelevanceFilter(ComponentAnalysis component, RecordVersions versions) {
    if (component.component() instanceof Component.Threshold threshold
        && component.coordination() != Coordination.ORDER
        && RelevantRows.findCondition(
                versions
                    .getDefinitions(threshold)
                    .mapValues(Component.Threshold.class::cast)
                    .values())
            != null) {
      String name = threshold.getName();
      Signature.Input input = threshold.getInputs().getFirst();
      addFilter(
          input,
          new AddedFilter.Relevance(name + RELEVANT_SUFFIX, getShippedStream(name, input), name));
    }
  }

  private void addFilter(Signature.Input input, AddedFilter filter) {
    addedFilters.put(filter.name(), filter);
    shippedStreams.put(new Port(filter.component(), input.name()), filter.name());
  }

  /** Returns the stream whose rows are shipped to {@code input} of {@code component}. */
  String getShippedStream(String component, Signature.Input input) {
    return shippedStreams.getOrDefault(new Port(component, input.name()), input.stream());
  }

  StreamGraph getStreams() {
    return streams;
  }

  Pipeline getPipeline() {
    return analysis.pipeline();
  }

  ComponentAnalysis getAnalysis(Task task) {
    return analysis.getComponent(task.getName());
  }

  /** Returns {@link Task#windowFields}. */
  List<String> findWindowFields(ComponentAnalysis component) {
    return new WindowOrderRule(component, analysis.streams(), getPipeline().rules())
        .findLeadingFields();
  }

  /** Returns the stream's seal terms, which are empty if it is not sealed. */
  List<SealTerm> getTerms(String stream) {
    return analysis.getStream(getUnfilteredStream(stream)).terms();
  }

  /** Returns the stream of the pipeline from which added filters compute {@code stream}. */
  String getUnfilteredStream(String stream) {
    AddedFilter filter = addedFilters.get(stream);
    return filter == null ? stream : getUnfilteredStream(filter.input());
  }

  private void breakCycles(String stream, Set<String> visited, Set<String> path) {
    Component component = inlineComponents.get(stream);
    if (path.contains(stream)) {
      inlineComponents.remove(stream);
    } else if (component != null && visited.add(stream)) {
      path.add(stream);
      component.getInputs().forEach(input -> breakCycles(input.stream(), visited, path));
      path.remove(stream);
    }
  }

  TieBreakers getTieBreakers() {
    return tieBreakers;
  }
}
