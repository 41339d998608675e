package io.sealflow.planner.plan;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.StreamAnalysis;
import io.sealflow.model.Component;
import io.sealflow.model.Source;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Estimates the rate of each stream as a fraction of the busiest source's. Nothing is assumed about
 * what a filter or a custom component drops, so an error costs idle shards more often than
 * throughput.
 */
final class RateEstimate {
  /** The fraction of a summary, and of a source with at most this fraction of the producers. */
  private static final double LOW_FRACTION = 1.0 / 16;

  /** A window of this size is taken to summarize many records of each key. */
  private static final long MIN_SUMMARY_MILLIS = Duration.ofMinutes(1).toMillis();

  private final Map<String, Double> fractions = new HashMap<>();

  RateEstimate(Analysis analysis) {
    List<Source> sources = analysis.pipeline().sources();
    int maxProducerCount =
        sources.stream().mapToInt(source -> source.producers().names().size()).max().orElse(0);
    for (Source source : sources) {
      int producerCount = source.producers().names().size();
      boolean isMinor = producerCount > 0 && producerCount <= LOW_FRACTION * maxProducerCount;
      fractions.put(source.name(), isMinor ? LOW_FRACTION : 1);
    }
    // Only a cycle needs more than one pass over the topological order.
    for (boolean hasChanged = true; hasChanged; ) {
      hasChanged = false;
      for (StreamAnalysis stream : analysis.streams().values()) {
        if (stream.component() != null) {
          ComponentAnalysis producer = analysis.getComponent(stream.component());
          Double fraction =
              getInputFraction(producer.component())
                  * (summarizesInput(producer) ? LOW_FRACTION : 1);
          hasChanged |= !fraction.equals(fractions.put(stream.name(), fraction));
        }
      }
    }
  }

  double getFraction(String stream) {
    return fractions.getOrDefault(stream, 0.0);
  }

  /** Returns the fraction of the component's busiest input. */
  double getInputFraction(Component component) {
    return component.getInputs().stream()
        .mapToDouble(input -> getFraction(input.stream()))
        .max()
        .orElse(0);
  }

  /**
   * An aggregate does not count: it emits all its groups at the close, and their latency depends on
   * the shards that read them.
   */
  private static boolean summarizesInput(ComponentAnalysis component) {
    return component.component() instanceof Component.Threshold
        && !component.partitionTerms().isEmpty()
        && component.partitionTerms().stream()
            .allMatch(
                term ->
                    term.isTimed()
                        && term.timeFields().getFirst().window().getGranularityMillis()
                            >= MIN_SUMMARY_MILLIS);
  }
}
