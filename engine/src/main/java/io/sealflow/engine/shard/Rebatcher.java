package io.sealflow.engine.shard;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchSizes;
import io.sealflow.protocol.batch.Column;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes rows on in batches whose boundaries depend only on the rows' values and on flushes. */
final class Rebatcher {
  private static final int BATCH_ROW_COUNT = 4096;

  private final int maxRowCount;
  private final Consumer<Batch> target;
  private @Nullable BatchBuilder pending;
  private long pendingBytes;

  /** Whether the last batch was full, as the next one then probably becomes. */
  private boolean isStreaming;

  Rebatcher(Consumer<Batch> target) {
    this(0, target);
  }

  /** Creates a rebatcher whose batches have at most {@code rowLimit} rows, unless that is 0. */
  Rebatcher(int rowLimit, Consumer<Batch> target) {
    maxRowCount = rowLimit == 0 ? BATCH_ROW_COUNT : Math.min(BATCH_ROW_COUNT, rowLimit);
    this.target = target;
  }

  void add(Batch batch) {
    for (int from = 0; from < batch.rowCount(); ) {
      if (pending == null) {
        pending = new BatchBuilder(batch.columns().stream().map(Column::type).toList());
        pending.reserveRows(isStreaming ? maxRowCount : 0);
      }
      int limit = Math.min(batch.rowCount(), from + maxRowCount - pending.getRowCount());
      int to = BatchSizes.findEnd(batch, from, limit, BatchSizes.MAX_BYTES - pendingBytes);
      pending.addRange(batch, from, to);
      pendingBytes += BatchSizes.getBytes(batch, from, to);
      from = to;
      if (pending.getRowCount() == maxRowCount || pendingBytes >= BatchSizes.MAX_BYTES) {
        flush();
      }
    }
  }

  void flush() {
    if (pending != null) {
      Batch batch = pending.build();
      pending = null;
      pendingBytes = 0;
      isStreaming = batch.rowCount() == maxRowCount;
      target.accept(batch);
    }
  }
}
