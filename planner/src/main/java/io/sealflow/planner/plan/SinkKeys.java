package io.sealflow.planner.plan;

import io.sealflow.analyzer.TableAnalysis;
import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.SealTerm;
import io.sealflow.protocol.topology.SinkKey;
import java.util.List;

/** Translates the analysis of a sink's table into what the runtime knows of it. */
final class SinkKeys {
  private SinkKeys() {}

  static SinkKey createKey(TableAnalysis table, List<SealTerm> terms) {
    String timeField = table.timeField();
    return new SinkKey(
        table.key(),
        timeField,
        table.lastRecord() == TableAnalysis.LastRecord.SEALED_TIME,
        timeField == null
            ? List.of()
            : terms.stream()
                .map(term -> createSeal(term, table.key(), timeField))
                .distinct()
                .toList());
  }

  /** An untimed term completes nothing until its key is sealed, and then all times. */
  private static SinkKey.Seal createSeal(SealTerm term, List<String> key, String timeField) {
    List<String> keyFields =
        term.keyCopies().stream()
            .flatMap(copies -> copies.stream().filter(key::contains).limit(1))
            .toList();
    return new SinkKey.Seal(
        term.source(),
        keyFields.size() == term.keyCopies().size() ? keyFields : List.of(),
        term.isTimed() ? term.getTimeField(timeField).closing() : TimeMapping.END_OF_STREAM);
  }
}
