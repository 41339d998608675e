package io.sealflow.planner.plan;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.LogOrder;
import io.sealflow.analyzer.StreamAnalysis;
import io.sealflow.analyzer.TableAnalysis;
import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.SealTerm;
import io.sealflow.protocol.topology.SinkKey;
import io.sealflow.protocol.topology.SinkOrder;
import java.util.List;

/** Translates the analysis of a sink's table into what the runtime knows of it. */
public final class SinkKeys {
  private SinkKeys() {}

  /** Returns the order of the records of {@code sink}, with or without a key. */
  public static SinkOrder createOrder(Analysis analysis, String sink) {
    TableAnalysis table = analysis.findTable(sink);
    List<List<String>> shardCopies;
    if (table != null && table.lastRecord() == TableAnalysis.LastRecord.ORDER) {
      shardCopies = table.key().stream().map(List::of).toList();
    } else {
      LogOrder logs = LogOrder.find(analysis, sink);
      // A table by sealed time lets the log break ties whenever these fields hold its key.
      boolean hasUnorderedTies =
          logs != null
              && !logs.ordersTies()
              && table != null
              && table.logComponent() == null
              && table.lastRecord() == TableAnalysis.LastRecord.SEALED_TIME;
      shardCopies = logs == null || hasUnorderedTies ? null : logs.shardCopies();
    }
    StreamAnalysis stream = analysis.getStream(sink);
    String timeField = stream.findFinestTimeField();
    return new SinkOrder(
        shardCopies,
        timeField,
        timeField == null ? TimeMapping.IDENTITY : stream.findCommonWindow(timeField));
  }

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
