package io.sealflow.analyzer;

import io.sealflow.analyzer.range.Range;
import io.sealflow.analyzer.range.StreamRanges;
import io.sealflow.model.Component;
import io.sealflow.model.Pipeline;
import java.util.Map;

/** Derives the value ranges of streams, which may also have rows of earlier definitions. */
public final class RangeRule {
  private RangeRule() {}

  /** Returns the least ranges that include {@code earlierRanges}, which is by stream and field. */
  public static StreamRanges deriveRanges(
      Pipeline pipeline, Map<String, Map<String, Range>> earlierRanges) {
    return deriveRanges(pipeline, new DependencyGraph(pipeline), earlierRanges);
  }

  static StreamRanges deriveRanges(
      Pipeline pipeline, DependencyGraph graph, Map<String, Map<String, Range>> earlierRanges) {
    StreamRanges ranges = new StreamRanges(pipeline);
    earlierRanges.forEach(ranges::includeRanges);
    graph.iterateToFixedPoint(origin -> ranges.updateOutput(origin.component(), origin.output()));
    return ranges;
  }

  /** Returns whether {@code threshold} is monotone for input within {@code ranges}. */
  public static boolean isMonotone(Component.Threshold threshold, StreamRanges ranges) {
    String stream = threshold.getInputs().getFirst().stream();
    return new MonotoneThresholdRule(threshold, ranges.getRanges(stream)).findViolation().isEmpty();
  }
}
