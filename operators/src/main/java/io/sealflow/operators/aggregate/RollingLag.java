package io.sealflow.operators.aggregate;

import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Batch;

/** The argument of the last record that passed the filter, if that is in the window. */
record RollingLag(StoredValue values, int timeWord) implements RollingAggregate {
  RollingLag(StateLayout layout, String name, FieldType type) {
    this(new StoredValue(layout, name, type), layout.addWord(name + " time"));
  }

  @Override
  public void addRows(
      Chunk chunk, Batch arguments, long[] mask, VectorBuilder results, long[] counts) {
    Slots slots = chunk.partitions().slots();
    for (int row = 0; row < chunk.getRowCount(); row++) {
      long[] words = slots.getWords(row);
      int index = slots.getOffset(row) + timeWord;
      if (chunk.excludesTime(words[index], row)) {
        results.setNull(row);
      } else {
        values.writeValue(slots, row, results);
      }
      if (Bitmaps.isSet(mask, row)) {
        values.storeValue(slots, row, arguments.getColumn(QueuedAggregate.VALUE_COLUMN));
        words[index] = chunk.times().values()[row];
      }
    }
  }
}
