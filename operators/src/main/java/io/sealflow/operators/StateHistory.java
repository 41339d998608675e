package io.sealflow.operators;

import java.util.List;
import java.util.Map;

/**
 * The changes that replacements have made to components whose state they kept.
 *
 * @param addedAggregates by component, the names of the aggregates that lack earlier records
 * @param changedThresholds the confluent thresholds whose state was built under another {@code
 *     when}
 */
public record StateHistory(
    Map<String, List<String>> addedAggregates, List<String> changedThresholds) {
  public static final StateHistory NONE = new StateHistory(Map.of(), List.of());

  public List<String> getAddedAggregates(String component) {
    return addedAggregates.getOrDefault(component, List.of());
  }
}
