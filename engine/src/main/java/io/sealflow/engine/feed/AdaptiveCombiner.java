package io.sealflow.engine.feed;

import io.sealflow.engine.batch.Batches;
import io.sealflow.operators.Combiner;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.Batch;
import org.jspecify.annotations.Nullable;

/**
 * Combines rows while that removes most of them, as with few groups or a hot key. Otherwise it
 * costs more than it saves (journal/combining.md), and only an occasional batch is combined as a
 * probe.
 */
final class AdaptiveCombiner {
  private static final int MIN_ROWS_PER_PARTIAL = 4;
  private static final int BATCHES_BETWEEN_PROBES = 64;

  private final Combiner combiner;
  private final int recordColumnCount;
  private int batchesUntilProbe;

  /** Creates a combiner whose results never have {@code recordColumnCount} columns. */
  AdaptiveCombiner(Combiner combiner, int recordColumnCount) {
    this.combiner = combiner;
    this.recordColumnCount = recordColumnCount;
  }

  /** Returns the partial results, or null if the records should be sent instead. */
  @Nullable Batch tryCombine(Rows records) {
    if (batchesUntilProbe > 0) {
      batchesUntilProbe--;
      return null;
    }
    Batch partials = combineRows(records);
    if (partials != null && partials.rowCount() > records.getRowCount() / MIN_ROWS_PER_PARTIAL) {
      batchesUntilProbe = BATCHES_BETWEEN_PROBES;
    }
    return partials;
  }

  /** Returns the partial results however many they are, or null if there can be none. */
  @Nullable Batch combineRows(Rows records) {
    if (!combiner.canCombine(records)) {
      return null;
    }
    Batch partials = combiner.combine(records);
    return partials.columns().size() == recordColumnCount
        ? Batches.appendColumn(partials, new long[partials.rowCount()])
        : partials;
  }
}
