package io.sealflow.operators.aggregate;

import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.state.Slots;
import io.sealflow.protocol.batch.Column;
import org.jspecify.annotations.Nullable;

/** An accumulator that can be part of a {@link FusedLoop}. */
interface WordAccumulator extends Accumulator, RowUpdate {
  @Override
  default void addRows(Slots slots, Column argument, long[] mask, @Nullable VectorBuilder running) {
    for (int row = 0; row < slots.getCount(); row++) {
      long[] words = slots.getWords(row);
      addRow(
          slots, row, words, slots.getOffset(row), argument.values(), -Bitmaps.getBit(mask, row));
      if (running != null) {
        writeValue(slots, row, words, slots.getOffset(row), running.getValues(), running);
      }
    }
  }
}
