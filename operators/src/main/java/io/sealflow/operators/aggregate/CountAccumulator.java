package io.sealflow.operators.aggregate;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.ValueVector;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.state.Slots;
import io.sealflow.protocol.batch.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts rows. */
record CountAccumulator(int word) implements WordAccumulator {
  @Override
  public void addRow(Slots slots, int row, long[] words, int offset, long[] values, long selector) {
    words[offset + word] -= selector;
  }

  @Override
  public void writeValue(
      Slots slots, int row, long[] words, int offset, long[] results, VectorBuilder builder) {
    results[row] = words[offset + word];
  }

  @Override
  public long[] findIrreversibleRows(Slots slots, Column argument, long[] mask) {
    return Bitmaps.createEmpty(slots.getCount());
  }

  @Override
  public void retractRows(Slots slots, Column argument, long[] mask) {
    for (int row : Bitmaps.toIndexes(mask, slots.getCount())) {
      slots.getWords(row)[slots.getOffset(row) + word]--;
    }
  }

  @Override
  public ValueVector readValues(Slots slots, FieldType type) {
    VectorBuilder counts = new VectorBuilder(type, slots.getCount());
    slots.gatherWord(word, counts.getValues());
    return counts.build();
  }

  @Override
  public List<Field> getPartialFields() {
    return List.of(Field.of("count", FieldType.INT64));
  }

  @Override
  public List<Column> readPartials(Slots slots) {
    return List.of(readValues(slots, FieldType.INT64).column());
  }

  @Override
  public void mergePartials(Slots slots, List<Column> partials, @Nullable VectorBuilder running) {
    long[] partialCounts = partials.getFirst().values();
    for (int row = 0; row < slots.getCount(); row++) {
      long count = slots.getWords(row)[slots.getOffset(row) + word] += partialCounts[row];
      if (running != null) {
        running.getValues()[row] = count;
      }
    }
  }

  @Override
  public boolean isInvertible() {
    return true;
  }

  @Override
  public List<Column> negatePartials(List<Column> partials, int rowCount) {
    return Accumulator.negateLastColumn(partials, rowCount);
  }
}
