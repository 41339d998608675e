package io.sealflow.planner.change;

import io.sealflow.analyzer.range.ComponentVariant;
import io.sealflow.analyzer.range.Range;
import io.sealflow.model.AggregateTiming;
import io.sealflow.model.Component;
import io.sealflow.model.LookupTable;
import io.sealflow.operators.EarlierDefinition;
import io.sealflow.operators.RecordVersions;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The earlier definitions that a plan keeps for waiting records, as input of the range analysis.
 */
final class ComponentVariants {
  private final PlannedVersion version;
  private final RecordVersions recordVersions;
  private final Predicate<String> hasWindowStart;

  /** By component, and then by {@link EarlierDefinition#endVersion}. */
  private final Map<String, NavigableMap<Long, ComponentVariant>> variants = new HashMap<>();

  /** {@code hasWindowStart} selects the components that ignore the windows before their start. */
  ComponentVariants(
      PlannedVersion version, RecordVersions recordVersions, Predicate<String> hasWindowStart) {
    this.version = version;
    this.recordVersions = recordVersions;
    this.hasWindowStart = hasWindowStart;
    for (Component component : version.analysis().pipeline().components()) {
      for (EarlierDefinition earlier : recordVersions.getEarlierDefinitions(component.getName())) {
        Component applied = earlier.applyTo(component);
        variants
            .computeIfAbsent(component.getName(), _ -> new TreeMap<>())
            .put(
                earlier.endVersion(),
                new ComponentVariant(
                    applied,
                    earlier.inputConditions(),
                    applied instanceof Component.Lookup lookup && earlier.table() != null
                        ? computeTableRanges(lookup)
                        : Map.of()));
      }
    }
  }

  List<ComponentVariant> getVariants(String name) {
    return getVariants(name, 0);
  }

  private List<ComponentVariant> getVariants(String name, long minVersion) {
    NavigableMap<Long, ComponentVariant> all = variants.get(name);
    return all == null ? List.of() : List.copyOf(all.tailMap(minVersion, false).values());
  }

  /** Returns, by component name, the variants whose results {@code reader} can get. */
  Function<String, List<ComponentVariant>> selectVariants(String reader) {
    Set<String> builtIns = findBuiltInsWithIgnoredRows(reader);
    long startVersion = recordVersions.getMinVersion(version.getComponent(reader), 0);
    return name -> getVariants(name, builtIns.contains(name) ? startVersion : 0);
  }

  /**
   * Returns the built-ins whose results for records from before the start of the threshold {@code
   * reader} reach it only in the windows that it ignores, because no component stores them.
   */
  private Set<String> findBuiltInsWithIgnoredRows(String reader) {
    Set<String> upstream = version.findUpstream(reader, _ -> true);
    if (!(version.getComponent(reader) instanceof Component.Threshold threshold)
        || !hasWindowStart.test(reader)
        || upstream.stream().filter(version::hasComponent).anyMatch(this::canEmitInLaterWindow)) {
      return Set.of();
    }
    Set<String> builtIns = version.findBuiltIns(threshold.getInputs().getFirst().stream());
    upstream.stream()
        .filter(version::hasState)
        .forEach(name -> builtIns.removeAll(version.findUpstream(name, _ -> true)));
    return builtIns;
  }

  /** Returns whether a record can cause output, with its version, for a later time than its own. */
  private boolean canEmitInLaterWindow(String name) {
    return switch (version.getComponent(name)) {
      case Component.Custom _ -> true;
      case Component.Join join -> join.kind() != Component.JoinKind.LATEST;
      case Component.Aggregate aggregate ->
          aggregate.sliding() != null || !aggregate.timing().equals(AggregateTiming.NONE);
      default -> false;
    };
  }

  private static Map<String, Range> computeTableRanges(Component.Lookup lookup) {
    LookupTable table = lookup.table();
    Map<String, Range> ranges = new HashMap<>();
    for (int column = 0; column < table.schema().size(); column++) {
      var values = new LongSummaryStatistics();
      for (int row = 0; row < table.rowCount(); row++) {
        Object value = table.columns().get(column).getObject(row);
        if (value instanceof Long number) {
          values.accept(number);
        } else if (value instanceof BigDecimal decimal) {
          values.accept(decimal.unscaledValue().longValueExact());
        }
      }
      ranges.put(
          table.schema().getField(column).name(),
          values.getCount() == 0 ? Range.EMPTY : Range.of(values.getMin(), values.getMax()));
    }
    lookup.on().forEach(ranges::remove);
    return ranges;
  }
}
