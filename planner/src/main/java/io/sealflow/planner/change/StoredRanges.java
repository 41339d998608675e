package io.sealflow.planner.change;

import io.sealflow.analyzer.RangeRule;
import io.sealflow.analyzer.range.ExpressionRanges;
import io.sealflow.analyzer.range.Range;
import io.sealflow.analyzer.range.StreamRanges;
import io.sealflow.model.Component;
import io.sealflow.model.RuleVersion;
import io.sealflow.operators.StateHistory.StoredRange;
import io.sealflow.plan.StreamGraph;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Bounds all values that can reach the components of {@code version}: any stored or new row may
 * pass any of the definitions of each later component.
 *
 * @param ranges those of the stored rows, where they may exceed the ranges of the present
 *     definitions
 */
record StoredRanges(PlannedVersion version, ComponentVariants variants, List<StoredRange> ranges) {
  /**
   * Returns the ranges of {@code running}; {@code isReplacement} if it has replaced another
   * version.
   */
  static StoredRanges readRanges(PlannedVersion running, boolean isReplacement) {
    StreamGraph graph = running.plan().graph();
    return new StoredRanges(
        running,
        new ComponentVariants(
            running, graph.getRecordVersions(), name -> graph.findWindowStart(name) != null),
        isReplacement && !graph.getPipeline().rules().isAtLeast(RuleVersion.V3)
            ? createUnboundedRanges(running)
            : running.plan().catalog().getHistory().storedRanges());
  }

  /** The replacements of earlier releases recorded no ranges, so their state may hold any value. */
  private static List<StoredRange> createUnboundedRanges(PlannedVersion version) {
    StreamRanges present = derivePresentRanges(version);
    List<StoredRange> ranges = new ArrayList<>();
    for (String name : findStatefulNames(version)) {
      for (var port : getPortStreams(version.getComponent(name)).entrySet()) {
        for (String field : present.getRanges(port.getValue()).fields().keySet()) {
          ranges.add(new StoredRange(name, port.getKey(), field, Long.MIN_VALUE, Long.MAX_VALUE));
        }
      }
    }
    return ranges;
  }

  /** Returns the ranges after a switch in which {@code restoredNames} keep their state. */
  StoredRanges inheritRanges(
      PlannedVersion after, ComponentVariants nextVariants, List<String> restoredNames) {
    // With equal files, the definitions differ only by the rules of a release.
    List<StoredRange> inherited =
        new StoredRanges(version.hasEqualTextAndJars(after) ? after : version, variants, ranges)
            .findExceedingRanges(after, restoredNames);
    // Includes all that the new version can store, so that an identical replacement changes none.
    return new StoredRanges(
        after,
        nextVariants,
        new StoredRanges(after, nextVariants, inherited)
            .findExceedingRanges(after, findStatefulNames(after)));
  }

  /**
   * Returns whether {@code name} is an unordered threshold of which some {@code when} is not
   * monotone for these ranges.
   *
   * @param hasWaitingRows whether it has stored rows that its aggregates do not hold yet
   */
  boolean breaksMonotonicity(String name, boolean hasWaitingRows) {
    if (!WaitingRecordStreams.isUnordered(version, name)
        || !(version.getComponent(name) instanceof Component.Threshold threshold)) {
      return false;
    }
    String stream = threshold.getInputs().getFirst().stream();
    ExpressionRanges input =
        deriveRanges(name, hasWaitingRows)
            .getRanges(stream)
            .withAggregatedFields(deriveRanges(name, true).getRanges(stream));
    return RangeRule.isMonotone(threshold, derivePresentRanges(version).getRanges(stream))
        && !(RangeRule.isMonotone(threshold, input)
            && variants.getVariants(name).stream()
                .allMatch(
                    each -> RangeRule.isMonotone((Component.Threshold) each.component(), input)));
  }

  /**
   * Returns whether {@code name} is an unordered threshold that may get the unrecorded values of a
   * replacement under release b34eadf1. Release 25aab069 let such a threshold run on.
   */
  boolean wasNeverProven(String name) {
    return !version.analysis().pipeline().rules().isAtLeast(RuleVersion.V4)
        && ranges.stream().anyMatch(each -> Range.of(each.min(), each.max()).equals(Range.INT64))
        && breaksMonotonicity(name, false);
  }

  private static List<String> findStatefulNames(PlannedVersion version) {
    return version.analysis().components().keySet().stream()
        .filter(version::hasState)
        .sorted()
        .toList();
  }

  private static StreamRanges derivePresentRanges(PlannedVersion version) {
    return RangeRule.deriveRanges(version.analysis().pipeline(), Map.of(), _ -> List.of());
  }

  private List<StoredRange> findExceedingRanges(PlannedVersion next, List<String> names) {
    StreamRanges nextRanges = derivePresentRanges(next);
    List<StoredRange> exceeding = new ArrayList<>();
    for (String name : names) {
      StreamRanges stored = deriveRanges(name, true);
      Map<String, String> nextStreams = getPortStreams(next.getComponent(name));
      for (var port : getPortStreams(version.getComponent(name)).entrySet()) {
        String nextStream = nextStreams.get(port.getKey());
        Map<String, Range> limits =
            nextStream == null ? Map.of() : nextRanges.getRanges(nextStream).fields();
        new TreeMap<>(stored.getRanges(port.getValue()).fields())
            .forEach(
                (field, range) -> {
                  if (!limits.getOrDefault(field, range).contains(range)) {
                    exceeding.add(
                        new StoredRange(
                            name,
                            port.getKey(),
                            field,
                            range.min().longValueExact(),
                            range.max().longValueExact()));
                  }
                });
      }
    }
    return exceeding;
  }

  /** Returns the ranges of the streams of {@code name}, including the rows stored upstream. */
  private StreamRanges deriveRanges(String name, boolean includesOwnState) {
    Set<String> components = version.findUpstream(name, _ -> true);
    if (includesOwnState) {
      components.add(name);
    }
    Map<String, Map<String, Range>> rangesByStream = new HashMap<>();
    for (StoredRange range : ranges) {
      if (components.contains(range.component())) {
        String stream = getPortStreams(version.getComponent(range.component())).get(range.port());
        if (stream != null) {
          rangesByStream
              .computeIfAbsent(stream, _ -> new HashMap<>())
              .merge(range.field(), Range.of(range.min(), range.max()), Range::span);
        }
      }
    }
    return RangeRule.deriveRanges(
        version.analysis().pipeline(), rangesByStream, variants.selectVariants(name));
  }

  /** Returns the streams of {@code component} by {@link StoredRange#port}. */
  private static Map<String, String> getPortStreams(Component component) {
    Map<String, String> streams = new TreeMap<>();
    component.getInputs().forEach(input -> streams.put("input:" + input.name(), input.stream()));
    component
        .getOutputs()
        .forEach(output -> streams.put("output:" + output.name(), output.stream()));
    return streams;
  }
}
