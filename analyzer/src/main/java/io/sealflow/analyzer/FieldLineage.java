package io.sealflow.analyzer;

import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.Pipeline;
import io.sealflow.model.SlidingWindow;
import io.sealflow.model.Source;
import io.sealflow.model.expression.Expressions.Lineage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Traces two timestamps of a stream, sealed or not, to a field from which both are computed. */
final class FieldLineage {
  /** Asks for {@code target} as a function of {@code known}, in the records of {@code stream}. */
  private record Query(String stream, Lineage known, Lineage target) {
    /** Restates this query for {@code input}, or returns null if a field has no origin there. */
    @Nullable Query traceTo(String input, Function<String, @Nullable Lineage> origins) {
      Lineage knownOrigin = origins.apply(known.field());
      Lineage targetOrigin = origins.apply(target.field());
      return knownOrigin == null || targetOrigin == null
          ? null
          : new Query(input, knownOrigin.append(known), targetOrigin.append(target));
    }
  }

  private final Pipeline pipeline;
  private final DependencyGraph graph;
  private final Map<Query, Optional<TimeMapping>> results = new HashMap<>();

  FieldLineage(Pipeline pipeline, DependencyGraph graph) {
    this.pipeline = pipeline;
    this.graph = graph;
  }

  /**
   * Returns true only if {@code target} is the same copy, shift or window of {@code known} in all
   * records of {@code stream}.
   */
  boolean determinesTime(String stream, String known, String target) {
    return findMapping(new Query(stream, Lineage.createCopy(known), Lineage.createCopy(target)))
        .isPresent();
  }

  /** Maps each output field of {@code join} that is a right field, or null with all, to it. */
  static Map<String, Lineage> getRightLineage(Component.Join join) {
    Map<String, Lineage> lineage = new HashMap<>();
    join.getRightCopies().forEach((copy, field) -> lineage.put(copy, Lineage.createCopy(field)));
    if (join.kind() == Component.JoinKind.INNER) {
      Schema right = join.getInputs().getLast().schema();
      for (String field : join.on()) {
        FieldType rightType = right.getField(right.requireIndex(field)).type();
        if (!join.signature().hasMixedPrecisions(field)) {
          lineage.put(field, Lineage.createCopy(field));
        } else if (rightType == FieldType.TIMESTAMP_MICROS) {
          lineage.put(
              field,
              Lineage.createCopy(field).append(new TimeMapping.Rounding(1, false), rightType));
        }
      }
    }
    return lineage;
  }

  private Optional<TimeMapping> findMapping(@Nullable Query query) {
    if (query == null || graph.isOnCycle(query.stream())) {
      return Optional.empty();
    }
    Optional<TimeMapping> result = results.get(query);
    if (result == null) {
      result = hasOneField(query) ? compareMappings(query) : traceQuery(query);
      results.put(query, result);
    }
    return result;
  }

  private static boolean hasOneField(Query query) {
    return query.known().field().equals(query.target().field());
  }

  private static Optional<TimeMapping> compareMappings(@Nullable Query query) {
    if (query == null || !hasOneField(query)) {
      return Optional.empty();
    }
    TimeMapping known = query.known().mapping();
    TimeMapping target = query.target().mapping();
    return TimeMappingOrder.determinesWindow(known, target)
            && (!query.known().dropsMicros() || query.target().dropsMicros())
        ? Optional.of(known.retainShifts().invert().append(target))
        : Optional.empty();
  }

  private Optional<TimeMapping> traceQuery(Query query) {
    String stream = query.stream();
    DependencyGraph.Origin origin = graph.findOrigin(stream);
    if (origin == null) {
      Source source = pipeline.getSource(stream);
      return compareMappings(
          query.traceTo(stream, field -> Source.traceField(field, source.derived())));
    }
    Component component = origin.component();
    if (component instanceof Component.Join join) {
      Optional<TimeMapping> left = tracePath(query, join, join.signature().paths().getFirst());
      return left.isPresent()
          ? left
          : findMapping(
              query.traceTo(join.getInputs().getLast().stream(), getRightLineage(join)::get));
    }
    SlidingWindow sliding = component.sliding();
    Query windowQuery = sliding == null ? null : query.traceTo(stream, getBounds(sliding)::get);
    if (windowQuery != null) {
      return compareMappings(windowQuery);
    }
    Set<Optional<TimeMapping>> mappings = new HashSet<>();
    for (ComponentPath path : component.signature().paths()) {
      if (path.emits() && path.to().equals(origin.output().name())) {
        mappings.add(tracePath(query, component, path));
      }
    }
    return mappings.size() == 1 ? mappings.iterator().next() : Optional.empty();
  }

  private Optional<TimeMapping> tracePath(Query query, Component component, ComponentPath path) {
    return findMapping(
        query.traceTo(
            component.signature().getInput(path.from()).stream(),
            SealTerms.getLineage(component, path, pipeline.rules())::get));
  }

  private static Map<String, Lineage> getBounds(SlidingWindow sliding) {
    String start = SlidingWindow.START_FIELD;
    return Map.of(
        start,
        Lineage.createCopy(start),
        SlidingWindow.END_FIELD,
        Lineage.createCopy(start)
            .append(new TimeMapping.Shift(sliding.sizeMillis()), FieldType.TIMESTAMP));
  }
}
