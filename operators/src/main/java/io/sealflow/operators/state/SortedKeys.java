package io.sealflow.operators.state;

import io.sealflow.operators.expression.CanonicalOrder;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchSizes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects distinct keys of a table without windows, and returns them in canonical order. They stay
 * in the heap unless they are many and the table exceeds its cache.
 */
public final class SortedKeys {
  private final PartitionTable table;
  private final List<Batch> batches = new ArrayList<>();
  private long byteCount;
  private @Nullable KeySorter sorter;

  public SortedKeys(PartitionTable table) {
    this.table = table;
  }

  public void addKeys(Batch keys, int[] rows) {
    if (rows.length == 0) {
      return;
    }
    batches.add(BatchSizes.trimDictionaries(keys.gather(rows, 0, rows.length)));
    byteCount += BatchSizes.getBytes(batches.getLast(), 0, rows.length);
    if (sorter == null
        && table.hasFiles()
        && byteCount > table.getStoredPartitions().cache.getBatchBytes()) {
      sorter = new KeySorter(table.getStoredPartitions());
    }
    if (sorter != null) {
      long partitionBytes = table.getStoredPartitions().getMaxLoadedBytes();
      for (Batch batch : batches) {
        for (int row = 0; row < batch.rowCount(); row++) {
          sorter.addKey(batch, row, partitionBytes);
        }
      }
      batches.clear();
    }
  }

  /** Returns work that passes a chunk to {@code visitor} in each call, and then returns true. */
  public BooleanSupplier visitKeys(Consumer<Batch> visitor) {
    KeySorter stored = sorter;
    if (stored != null) {
      return () -> stored.visitNextKeys(visitor);
    }
    if (batches.isEmpty()) {
      return () -> true;
    }
    Batch keys = BatchBuilder.concatenate(batches);
    batches.clear();
    int[] order = CanonicalOrder.sortRows(keys);
    return new BooleanSupplier() {
      private int position;

      @Override
      public boolean getAsBoolean() {
        int from = position;
        position = Math.min(order.length, from + Slots.CHUNK_ROW_COUNT);
        visitor.accept(keys.gather(order, from, position));
        return position == order.length;
      }
    };
  }
}
