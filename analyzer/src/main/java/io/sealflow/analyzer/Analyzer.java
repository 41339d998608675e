package io.sealflow.analyzer;

import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.Diagnostic;
import io.sealflow.model.Pipeline;
import io.sealflow.model.Release;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.Signature;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Derives the properties of streams, places coordination, and validates the resulting plan. */
public final class Analyzer {
  private final Pipeline pipeline;
  private final RuleVersion rules;
  private final DependencyGraph graph;
  private final ConfluenceRule confluence;
  private final SealPropagation seals;

  private Analyzer(Pipeline pipeline) {
    this.pipeline = pipeline;
    this.rules = pipeline.rules();
    this.graph = new DependencyGraph(pipeline);
    this.confluence = new ConfluenceRule(pipeline, graph);
    this.seals = new SealPropagation(pipeline, graph, confluence);
  }

  /**
   * Returns the plan of {@code pipeline}. It must not be deployed if it {@link Analysis#hasErrors}.
   */
  public static Analysis analyze(Pipeline pipeline) {
    Analysis analysis = new Analyzer(pipeline).createAnalysis();
    PlanChecker.checkPlan(analysis);
    return analysis;
  }

  private Analysis createAnalysis() {
    LabelRule labels = new LabelRule(graph, confluence, seals);
    Map<String, Schema> schemas = pipeline.getStreamSchemas();
    Map<String, StreamAnalysis> streams = new LinkedHashMap<>();
    for (String name : graph.getTopologicalOrder()) {
      DependencyGraph.Origin origin = graph.findOrigin(name);
      streams.put(
          name,
          new StreamAnalysis(
              name,
              Objects.requireNonNull(schemas.get(name)),
              origin == null ? null : origin.component().getName(),
              seals.getTerms(name),
              seals.findUnsealedCause(name),
              graph.isOnCycle(name),
              labels.getLabel(name),
              labels.getEnforcedLabel(name)));
    }
    Map<String, ComponentAnalysis> components = new LinkedHashMap<>();
    List<Diagnostic> diagnostics = new ArrayList<>();
    LocalWindowFields localFields = new LocalWindowFields(pipeline, graph, streams);
    UniqueKeys keys = new UniqueKeys(pipeline, graph, seals);
    for (Component component : pipeline.components()) {
      ComponentAnalysis result = analyzeComponent(component);
      components.put(component.getName(), result);
      diagnostics.addAll(new DiagnosticRules(result, streams, keys, rules).findDiagnostics());
      LocalWindowRule.findDiagnostic(result, localFields, pipeline).ifPresent(diagnostics::add);
    }
    return new Analysis(
        pipeline,
        Collections.unmodifiableMap(components),
        Collections.unmodifiableMap(streams),
        graph.getCycles(),
        pipeline.sinks().stream()
            .filter(sink -> !sink.key().isEmpty())
            .map(new TableRule(components, streams, pipeline)::analyzeTable)
            .toList(),
        List.copyOf(diagnostics));
  }

  private ComponentAnalysis analyzeComponent(Component component) {
    Signature signature = component.signature();
    ConfluenceRule.Labelling labelling = confluence.getLabelling(component);
    PlacementRule.Placement placement = seals.getPlacement(component);
    boolean byPartition = placement.release() == Release.PARTITION;
    return new ComponentAnalysis(
        component,
        labelling.paths(),
        labelling.thresholdViolation(),
        placement.coordination(),
        placement.release(),
        signature.getEffectiveGate(),
        signature.getWriters().stream().map(Signature.Input::name).toList(),
        placement.partitionTerms(),
        placement.prefixTerms(),
        new PlacementRule(component, seals::getTerms, rules).getReaderTerms(placement),
        new TimeRangeRule(component, seals::getTerms, rules).getProgressTerms(placement),
        placement.orderBy(),
        CanonicalOrderRule.getTieOrder(component, rules),
        byPartition && CanonicalOrderRule.canFoldOnArrival(labelling.paths(), rules),
        TimerRule.getTimerRules(component, placement, seals::getTerms, rules),
        placement.coordination() == Coordination.ORDER
            ? new OrderReuseRule(graph, seals).findReusedOrder(component)
            : null,
        signature.outputs().stream().anyMatch(output -> graph.isOnCycle(output.stream())));
  }
}
