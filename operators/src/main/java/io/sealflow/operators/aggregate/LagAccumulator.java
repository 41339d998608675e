package io.sealflow.operators.aggregate;

import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.state.Slots;
import io.sealflow.protocol.batch.Column;
import org.jspecify.annotations.Nullable;

/**
 * The argument of the last record that passed the filter. Unlike for other aggregates, the mask
 * includes the rows whose argument is null.
 */
record LagAccumulator(StoredValue last) implements OrderedAccumulator {
  @Override
  public void addRows(Slots slots, Column argument, long[] mask, @Nullable VectorBuilder running) {
    for (int row = 0; row < slots.getCount(); row++) {
      if (running != null) {
        last.writeValue(slots, row, running);
      }
      if (Bitmaps.isSet(mask, row)) {
        last.storeValue(slots, row, argument);
      }
    }
  }
}
