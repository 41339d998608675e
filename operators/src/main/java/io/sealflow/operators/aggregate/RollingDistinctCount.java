package io.sealflow.operators.aggregate;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.RowList;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.operators.time.RowQueue;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.Column;
import java.util.Arrays;
import java.util.List;

/**
 * The number of distinct values in a rolling window. A table counts the occurrences of each value,
 * and is updated in batches.
 */
final class RollingDistinctCount extends QueuedAggregate {
  private final PartitionTable occurrences;
  private final int occurrenceWord;
  private final int countWord;

  // The pending updates: a queue's row, the row of the chunk, and 1 or -1.
  private final BatchBuilder updatedValues;
  private final int[] updatedRows = new int[Slots.CHUNK_ROW_COUNT];
  private final int[] increments = new int[Slots.CHUNK_ROW_COUNT];

  /** By how much each row of the chunk changes the result of its partition. */
  private final long[] changes = new long[Slots.CHUNK_ROW_COUNT];

  RollingDistinctCount(OperatorContext context, StateLayout layout, String name, FieldType type) {
    super(context, layout, name, type);
    countWord = layout.addWord(name);
    StateLayout valueLayout = new StateLayout();
    occurrenceWord = valueLayout.addWord("occurrences");
    occurrences =
        context.createTable("values of " + name, valueLayout, null, Field.of("$value", type));
    updatedValues = new BatchBuilder(List.of(FieldType.INT64, type));
  }

  @Override
  public void addRows(
      Chunk chunk, Batch arguments, long[] mask, VectorBuilder results, long[] counts) {
    Arrays.fill(changes, 0);
    super.addRows(chunk, arguments, mask, results, counts);
    applyUpdates(chunk.partitions());
    Slots slots = chunk.partitions().slots();
    for (int row = 0; row < chunk.getRowCount(); row++) {
      results.getValues()[row] =
          slots.getWords(row)[slots.getOffset(row) + countWord] += changes[row];
    }
  }

  @Override
  void addValue(RowQueue.Partitions partitions, int row, Batch entries) {
    updatedValues.getColumn(0).addLong(0);
    updatedValues.getColumn(VALUE_COLUMN).addRange(entries.getColumn(VALUE_COLUMN), row, row + 1);
    updatedValues.endRow();
    endUpdate(partitions, row, 1);
  }

  @Override
  void removeValue(RowQueue.Partitions partitions, int row, RowList list, int index) {
    list.copyRow(index, updatedValues);
    endUpdate(partitions, row, -1);
  }

  /** The results follow from {@link #changes}, once all updates are applied. */
  @Override
  void writeValue(RowQueue.Partitions partitions, int row, long queueSize, VectorBuilder results) {}

  private void endUpdate(RowQueue.Partitions partitions, int row, int increment) {
    int count = updatedValues.getRowCount();
    updatedRows[count - 1] = row;
    increments[count - 1] = increment;
    if (count == Slots.CHUNK_ROW_COUNT) {
      applyUpdates(partitions);
      // One record can end a window of any length.
      occurrences.evictExcess();
    }
  }

  private void applyUpdates(RowQueue.Partitions partitions) {
    int count = updatedValues.getRowCount();
    if (count == 0) {
      return;
    }
    Column values = updatedValues.build().getColumn(VALUE_COLUMN);
    Batch groups = partitions.keys().toBatch().gather(updatedRows, 0, count);
    Slots slots = occurrences.findOrInsert(Rows.of(groups).appendColumn(() -> values).toBatch());
    for (int index = 0; index < count; index++) {
      long before = slots.getWords(index)[slots.getOffset(index) + occurrenceWord];
      long after = before + increments[index];
      slots.getWords(index)[slots.getOffset(index) + occurrenceWord] = after;
      changes[updatedRows[index]] += Long.signum(after) - Long.signum(before);
    }
    for (int index = 0; index < count; index++) {
      if (slots.getWords(index)[slots.getOffset(index) + occurrenceWord] == 0) {
        slots.removePartition(index);
      }
    }
  }
}
