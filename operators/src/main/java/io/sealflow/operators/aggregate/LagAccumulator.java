package io.sealflow.operators.aggregate;

import io.sealflow.api.Field;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.state.Slots;
import io.sealflow.protocol.batch.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The argument of the last record that passed the filter. Unlike for other aggregates, the mask
 * includes the rows whose argument is null.
 */
record LagAccumulator(StoredValue last) implements Accumulator {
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

  @Override
  public List<Field> getPartialFields() {
    throw createUnsupportedException();
  }

  @Override
  public List<Column> readPartials(Slots slots) {
    throw createUnsupportedException();
  }

  @Override
  public void mergePartials(Slots slots, List<Column> partials, @Nullable VectorBuilder running) {
    throw createUnsupportedException();
  }

  private static UnsupportedOperationException createUnsupportedException() {
    return new UnsupportedOperationException("lag cannot be combined");
  }
}
