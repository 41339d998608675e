package io.sealflow.operators;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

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
 * @param orderedThresholds those that are placed ORDER although the pipeline file makes them
 *     monotone, because an earlier release may have stored other values upstream
 * @param tableGenerations by built-in, a number that is greater for those that were added later; 0
 *     if absent. Only equal ones share a table, so an addition rewrites no other component's files
 */
public record StateHistory(
    Map<String, List<String>> addedAggregates,
    List<String> changedThresholds,
    RecordVersions recordVersions,
    List<String> mixedInputs,
    List<String> foldsWithHeldErrors,
    boolean hasNegativeZeroKeys,
    List<StoredRange> storedRanges,
    List<String> orderedThresholds,
    Map<String, Integer> tableGenerations) {
  public static final StateHistory NONE =
      new StateHistory(
          Map.of(),
          List.of(),
          RecordVersions.NONE,
          List.of(),
          List.of(),
          false,
          List.of(),
          List.of(),
          Map.of());

  /**
   * The inclusive bounds of an integer field in the rows that a component has read or computed.
   *
   * @param port {@code input:} or {@code output:}, followed by its name
   */
  public record StoredRange(String component, String port, String field, long min, long max) {}

  public StateHistory {
    storedRanges = Objects.requireNonNullElse(storedRanges, List.of());
    orderedThresholds = Objects.requireNonNullElse(orderedThresholds, List.of());
    tableGenerations = Objects.requireNonNullElse(tableGenerations, Map.of());
  }

  public int getTableGeneration(String component) {
    return tableGenerations.getOrDefault(component, 0);
  }

  public List<String> getAddedAggregates(String component) {
    return addedAggregates.getOrDefault(component, List.of());
  }

  /** Returns this history with {@code names} among its {@code orderedThresholds}. */
  public StateHistory addOrderedThresholds(List<String> names) {
    return new StateHistory(
        addedAggregates,
        changedThresholds,
        recordVersions,
        mixedInputs,
        foldsWithHeldErrors,
        hasNegativeZeroKeys,
        storedRanges,
        Stream.concat(orderedThresholds.stream(), names.stream()).distinct().sorted().toList(),
        tableGenerations);
  }
}
