package io.sealflow.operators.aggregate;

import io.sealflow.api.Codec;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The argument of the last record that passed the filter. Unlike for other aggregates, the mask
 * includes the rows whose argument is null.
 *
 * @param index that of a word, or for a string of an object
 */
record LagAccumulator(FieldType type, StateLayout.Flag hasValue, int index) implements Accumulator {
  LagAccumulator(StateLayout layout, String name, FieldType type) {
    this(
        type,
        layout.addFlag(name + HAS_VALUE_SUFFIX),
        type == FieldType.STRING ? layout.addObject(name, Codec.STRING) : layout.addWord(name));
  }

  @Override
  public void addRows(Slots slots, Column argument, long[] mask, @Nullable VectorBuilder running) {
    for (int row = 0; row < slots.getCount(); row++) {
      if (running != null) {
        writeValue(slots, row, running);
      }
      if (Bitmaps.isSet(mask, row)) {
        storeValue(slots, row, argument);
      }
    }
  }

  void writeValue(Slots slots, int row, VectorBuilder results) {
    if (!hasValue.isSet(slots.getWords(row), slots.getOffset(row))) {
      results.setNull(row);
    } else if (type == FieldType.STRING) {
      results.setObject(row, slots.getObject(row, index));
    } else {
      results.getValues()[row] = slots.getWords(row)[slots.getOffset(row) + index];
    }
  }

  void storeValue(Slots slots, int row, Column argument) {
    long[] words = slots.getWords(row);
    int offset = slots.getOffset(row);
    words[offset + hasValue.word()] &= ~hasValue.mask();
    words[offset + hasValue.word()] |= argument.isNull(row) ? 0 : hasValue.mask();
    if (type == FieldType.STRING) {
      slots.setObject(row, index, argument.getObject(row));
    } else {
      words[offset + index] = argument.values()[row];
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
