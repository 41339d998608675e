package io.sealflow.operators.state;

import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some partitions of one window of a snapshot. The positions in {@code words} and {@code objects}
 * are those of the stored {@link StateField}s.
 *
 * @param keys the columns of {@link PartitionTable#getFields}
 * @param words a column for each word
 * @param objects for each object the value of each row, or null if all are null
 */
public record StateBlock(Batch keys, Batch words, List<@Nullable Object @Nullable []> objects) {
  /** Returns {@code rows}, or all rows if that is null. */
  StateBlock selectRows(int @Nullable [] rows, ArrayArena arena) {
    if (rows == null || rows.length == keys.rowCount()) {
      return this;
    }
    List<@Nullable Object @Nullable []> selected = new ArrayList<>();
    for (@Nullable Object @Nullable [] values : objects) {
      selected.add(
          values == null ? null : Arrays.stream(rows).mapToObj(row -> values[row]).toArray());
    }
    return new StateBlock(
        Rows.of(keys, arena).filter(rows).toBatch(),
        Rows.of(words, arena).filter(rows).toBatch(),
        selected);
  }
}
