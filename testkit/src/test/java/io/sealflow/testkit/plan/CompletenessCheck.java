package io.sealflow.testkit.plan;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.StreamAnalysis;
import io.sealflow.api.Schema;
import io.sealflow.model.SealTerm;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.testkit.oracle.Tuple;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Checks the promise of every stream's seal terms: once the pipeline is drained, no later row is in
 * a part of the stream for which all terms are closed. That needs no component that relies on them.
 */
final class CompletenessCheck {
  private final Analysis analysis;
  private final Map<String, Map<Tuple, Long>> earlierRows = new HashMap<>();
  private Map<String, SealMap> earlierSeals = Map.of();

  CompletenessCheck(Analysis analysis) {
    this.analysis = analysis;
  }

  /** Checks the rows that are new since the last call; the pipeline has processed {@code seals}. */
  void checkNewRows(Function<String, List<Tuple>> streamRows, Map<String, SealMap> seals) {
    for (StreamAnalysis stream : analysis.streams().values()) {
      if (stream.isSealed()) {
        Map<Tuple, Long> counts =
            streamRows.apply(stream.name()).stream()
                .collect(Collectors.groupingBy(row -> row, Collectors.counting()));
        Map<Tuple, Long> earlier = earlierRows.put(stream.name(), counts);
        counts.forEach(
            (row, count) -> {
              if (earlier != null
                  && count > earlier.getOrDefault(row, 0L)
                  && stream.terms().stream()
                      .allMatch(term -> isClosed(term, stream.schema(), row))) {
                throw new AssertionError(
                    "%s got the row %s after %s closed it in %s"
                        .formatted(stream.name(), row, earlierSeals, stream.terms()));
              }
            });
      }
    }
    earlierSeals = seals;
  }

  private boolean isClosed(SealTerm term, Schema schema, Tuple row) {
    Tuple key = row.project(term.getKeyFields().stream().mapToInt(schema::requireIndex).toArray());
    if (key.hasNull()) {
      return true;
    }
    SealMap sealed = earlierSeals.get(term.source());
    long time =
        term.getKeyFields().isEmpty()
            ? sealed.getMinTime()
            : sealed.getTime(SealKey.ofValues(key.toList()));
    return time == SealMap.CLOSED
        || term.timeFields().stream()
            .anyMatch(
                field ->
                    row.get(schema.requireIndex(field.name())) == null
                        || row.getLong(schema.requireIndex(field.name()))
                            < field.closing().apply(time));
  }
}
