package io.sealflow.testkit.oracle;

import static java.util.Objects.requireNonNull;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.TableAnalysis;
import io.sealflow.api.Schema;

/** The last record of a key in the table of a sink, by the definition in the manual. */
public final class TableOracle {
  private final int[] keyIndexes;
  private final int timeIndex;
  private final boolean selectsByTime;
  private final boolean hasLogOrder;

  public TableOracle(Analysis analysis, String sink) {
    TableAnalysis table = requireNonNull(analysis.findTable(sink));
    Schema schema = analysis.getStream(sink).schema();
    keyIndexes = table.key().stream().mapToInt(schema::requireIndex).toArray();
    String timeField = table.timeField();
    timeIndex = timeField == null ? -1 : schema.requireIndex(timeField);
    selectsByTime = table.lastRecord() == TableAnalysis.LastRecord.SEALED_TIME;
    hasLogOrder = table.logComponent() != null;
  }

  public Tuple getKey(Tuple record) {
    return record.project(keyIndexes);
  }

  public boolean hasSealedTime() {
    return timeIndex >= 0;
  }

  /** Returns the sealed time of {@code record}, rounded down to milliseconds. */
  public long getTimeMillis(Tuple record) {
    return record.getLong(timeIndex);
  }

  /** Returns the last of two records of a key, which a consumer has read in this order. */
  public Tuple selectLast(Tuple earlier, Tuple later) {
    if (!selectsByTime) {
      return later;
    }
    int order = CanonicalOrder.compareValues(earlier.get(timeIndex), later.get(timeIndex));
    if (order == 0 && !hasLogOrder) {
      order = CanonicalOrder.compareFields(earlier.toList(), later.toList());
    }
    return order > 0 ? earlier : later;
  }
}
