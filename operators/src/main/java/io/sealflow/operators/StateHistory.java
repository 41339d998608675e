package io.sealflow.operators;

import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The changes that replacements have made to components whose state they kept.
 *
 * @param addedAggregates by component, the names of the aggregates that lack earlier records
 * @param changedThresholds the confluent thresholds whose state was built under another {@code
 *     when}
 * @param mixedInputs the thresholds whose waiting rows, or rows stored upstream, may come from
 *     other upstream definitions
 * @param foldsWithHeldErrors the folds that cannot fail, but may hold errors of an earlier
 *     definition
 * @param hasNegativeZeroKeys whether the state that this version inherits may have the key -0.0
 * @param storedRanges the ranges of stored rows that exceed those of the present definitions
 */
public record StateHistory(
    Map<String, List<String>> addedAggregates,
    List<String> changedThresholds,
    RecordVersions recordVersions,
    List<String> mixedInputs,
    List<String> foldsWithHeldErrors,
    boolean hasNegativeZeroKeys,
    List<StoredRange> storedRanges) {
  public static final StateHistory NONE =
      new StateHistory(
          Map.of(), List.of(), RecordVersions.NONE, List.of(), List.of(), false, List.of());

  /**
   * The inclusive bounds of an integer field in the rows that a component has read or computed.
   *
   * @param port {@code input:} or {@code output:}, followed by its name
   */
  public record StoredRange(String component, String port, String field, long min, long max) {}

  public StateHistory {
    storedRanges = Objects.requireNonNullElse(storedRanges, List.of());
  }

  public List<String> getAddedAggregates(String component) {
    return addedAggregates.getOrDefault(component, List.of());
  }
}
