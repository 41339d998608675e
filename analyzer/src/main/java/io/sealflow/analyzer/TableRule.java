package io.sealflow.analyzer;

import static java.util.Objects.requireNonNull;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Sink;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which record of a key is the last in the table of a sink.
 *
 * <p>Counterexample: totals by card are in one log for each card. Keyed by merchant, two replicas
 * of the table would read a merchant's records from those logs in different orders.
 */
record TableRule(
    DependencyGraph graph,
    Map<String, ComponentAnalysis> components,
    Map<String, StreamAnalysis> streams) {
  TableAnalysis analyzeTable(Sink sink) {
    String timeField = findTimeField(requireNonNull(streams.get(sink.stream())));
    String logComponent = findLogComponent(sink);
    TableAnalysis.LastRecord lastRecord = TableAnalysis.LastRecord.LOG_ORDER;
    if (logComponent == null) {
      lastRecord =
          timeField == null ? TableAnalysis.LastRecord.ORDER : TableAnalysis.LastRecord.SEALED_TIME;
    }
    return new TableAnalysis(sink.stream(), sink.key(), lastRecord, timeField, logComponent);
  }

  /** A null time is always closed, so no seal tells when its record has arrived. */
  private static @Nullable String findTimeField(StreamAnalysis stream) {
    Schema schema = stream.schema();
    List<SealTerm> terms = stream.terms().stream().filter(SealTerm::isTimed).toList();
    List<String> names = SealTerms.getCommonTimeFields(terms);
    return schema.fields().stream()
        .filter(field -> !field.optional() && names.contains(field.name()))
        .min(
            Comparator.comparingLong((Field field) -> getMaxWindowMillis(field, terms))
                .thenComparing(field -> field.type() != FieldType.TIMESTAMP_MICROS))
        .map(Field::name)
        .orElse(null);
  }

  private static long getMaxWindowMillis(Field field, List<SealTerm> terms) {
    return terms.stream()
        .mapToLong(term -> term.getTimeField(field.name()).window().getGranularityMillis())
        .max()
        .orElseThrow();
  }

  /** Follows the key back through the built-ins that the emitting stage computes itself. */
  private @Nullable String findLogComponent(Sink sink) {
    Set<String> visited = new HashSet<>();
    Set<String> fields = Set.copyOf(sink.key());
    DependencyGraph.Origin origin = graph.findOrigin(sink.stream());
    while (origin != null && visited.add(origin.component().getName())) {
      ComponentAnalysis component = getComponent(origin.component().getName());
      fields = OrderReuseRule.traceFields(fields, origin);
      if (component.coordination() != Coordination.NONE) {
        // A lookup of a stream spreads the records of one key over all its shards.
        return !component.hasUnsealedReader()
                && !component.component().broadcastsRight()
                && fields.containsAll(component.findShardFields(components))
            ? component.getName()
            : null;
      }
      if (!component.isStateless()
          || component.component() instanceof Component.Custom
          || component.component().getInputs().size() > 1) {
        return null;
      }
      origin = graph.findOrigin(component.component().getInputs().getFirst().stream());
    }
    return null;
  }

  private ComponentAnalysis getComponent(String name) {
    return requireNonNull(components.get(name));
  }
}
