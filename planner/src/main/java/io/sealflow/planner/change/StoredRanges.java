package io.sealflow.planner.change;

import io.sealflow.analyzer.RangeRule;
import io.sealflow.analyzer.range.Range;
import io.sealflow.analyzer.range.StreamRanges;
import io.sealflow.model.Component;
import io.sealflow.operators.StateHistory.StoredRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The value ranges of the rows that the components of {@code version} have stored, where they may
 * exceed the ranges of its definitions.
 */
record StoredRanges(PlannedVersion version, List<StoredRange> ranges) {
  static StoredRanges readRanges(PlannedVersion running) {
    return new StoredRanges(running, running.plan().catalog().getHistory().storedRanges());
  }

  /** Returns the ranges after a switch in which {@code restoredNames} keep their state. */
  static StoredRanges inheritRanges(
      PlannedVersion before, PlannedVersion after, List<String> restoredNames) {
    // With an equal file, the definitions differ only by the rules of a release.
    boolean hasEqualFile = before.bundle().pipelineText().equals(after.bundle().pipelineText());
    List<StoredRange> inherited =
        new StoredRanges(hasEqualFile ? after : before, readRanges(before).ranges)
            .findExceedingRanges(after, restoredNames);
    // Includes the ranges of the new definitions, so that an identical replacement changes none.
    return new StoredRanges(
        after, new StoredRanges(after, inherited).findExceedingRanges(after, restoredNames));
  }

  /** Returns whether {@code name} is an unordered threshold that stored rows make non-monotone. */
  boolean breaksMonotonicity(String name) {
    return !ranges.isEmpty()
        && DelayedStreams.isUnordered(version, name)
        && version.getComponent(name) instanceof Component.Threshold threshold
        && RangeRule.isMonotone(threshold, deriveRanges(Set.of()))
        && !RangeRule.isMonotone(threshold, deriveRanges(version.findUpstream(name, _ -> true)));
  }

  private List<StoredRange> findExceedingRanges(PlannedVersion next, List<String> names) {
    StreamRanges nextRanges = RangeRule.deriveRanges(next.analysis().pipeline(), Map.of());
    List<StoredRange> exceeding = new ArrayList<>();
    for (String name : names) {
      Set<String> components = version.findUpstream(name, _ -> true);
      components.add(name);
      StreamRanges stored = deriveRanges(components);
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

  /** Returns the ranges of all streams, including the rows that {@code components} have stored. */
  private StreamRanges deriveRanges(Set<String> components) {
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
    return RangeRule.deriveRanges(version.analysis().pipeline(), rangesByStream);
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
