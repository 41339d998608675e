package io.sealflow.analyzer;

import io.sealflow.analyzer.range.StreamRanges;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.PathLabel;
import io.sealflow.model.Pipeline;
import io.sealflow.model.RuleVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides the final labels of each component's paths. */
final class ConfluenceRule {
  /**
   * The labelled paths of a component.
   *
   * @param thresholdViolation for a threshold that is not monotone, the cause
   */
  record Labelling(List<ComponentPath> paths, @Nullable String thresholdViolation) {}

  private final Map<String, Labelling> labellings = new HashMap<>();
  private final Pipeline pipeline;
  private final DependencyGraph graph;
  private @Nullable StreamRanges ranges;
  private @Nullable NonNegativeFields nonNegativeFields;

  ConfluenceRule(Pipeline pipeline, DependencyGraph graph) {
    this.pipeline = pipeline;
    this.graph = graph;
  }

  static boolean isConfluent(List<ComponentPath> paths) {
    for (ComponentPath path : paths) {
      if (path.label().isOrderSensitive()) {
        return false;
      }
    }
    return true;
  }

  Labelling getLabelling(Component component) {
    if (!(component instanceof Component.Threshold threshold)) {
      return new Labelling(component.signature().paths(), null);
    }
    return labellings.computeIfAbsent(component.getName(), _ -> labelThreshold(threshold));
  }

  private Labelling labelThreshold(Component.Threshold threshold) {
    List<ComponentPath> paths = threshold.signature().paths();
    return findViolation(threshold)
        .map(violation -> new Labelling(paths, violation))
        .orElseGet(() -> new Labelling(List.of(paths.getFirst().withLabel(PathLabel.CW)), null));
  }

  private Optional<String> findViolation(Component.Threshold threshold) {
    String stream = threshold.getInputs().getFirst().stream();
    return pipeline.rules() == RuleVersion.V1
        ? new LegacyThresholdRule(threshold, () -> getNonNegativeFields().getFields(stream))
            .findViolation()
        : new MonotoneThresholdRule(threshold, getRanges().getRanges(stream)).findViolation();
  }

  private StreamRanges getRanges() {
    if (ranges == null) {
      ranges = RangeRule.deriveRanges(pipeline, graph, Map.of(), _ -> List.of());
    }
    return ranges;
  }

  private NonNegativeFields getNonNegativeFields() {
    if (nonNegativeFields == null) {
      nonNegativeFields = new NonNegativeFields(pipeline, graph);
    }
    return nonNegativeFields;
  }
}
