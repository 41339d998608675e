package io.sealflow.analyzer;

import io.sealflow.analyzer.range.ComponentVariant;
import io.sealflow.analyzer.range.ExpressionRanges;
import io.sealflow.analyzer.range.Range;
import io.sealflow.analyzer.range.StreamRanges;
import io.sealflow.model.Component;
import io.sealflow.model.Pipeline;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Derives the value ranges of streams, which may also have rows of earlier definitions. */
public final class RangeRule {
  private RangeRule() {}

  /**
   * Returns the least ranges that include {@code earlierRanges}, which is by stream and field. A
   * row may pass each component under its own definition or under any of {@code findVariants},
   * which gets the component's name.
   */
  public static StreamRanges deriveRanges(
      Pipeline pipeline,
      Map<String, Map<String, Range>> earlierRanges,
      Function<String, List<ComponentVariant>> findVariants) {
    return deriveRanges(pipeline, new DependencyGraph(pipeline), earlierRanges, findVariants);
  }

  static StreamRanges deriveRanges(
      Pipeline pipeline,
      DependencyGraph graph,
      Map<String, Map<String, Range>> earlierRanges,
      Function<String, List<ComponentVariant>> findVariants) {
    StreamRanges ranges = new StreamRanges(pipeline);
    earlierRanges.forEach(ranges::includeRanges);
    graph.iterateToFixedPoint(
        origin ->
            ranges.updateOutput(
                origin.component(),
                origin.output(),
                findVariants.apply(origin.component().getName())));
    return ranges;
  }

  /** Returns whether {@code threshold} is monotone for input within {@code ranges}. */
  public static boolean isMonotone(Component.Threshold threshold, ExpressionRanges ranges) {
    return new MonotoneThresholdRule(threshold, ranges).findViolation().isEmpty();
  }
}
