package io.sealflow.operators.aggregate;

import io.sealflow.api.Codec;
import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.CanonicalOrder;
import io.sealflow.operators.expression.ValueVector;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Column;
import java.util.Objects;

/**
 * One value of any type, or null, in the state of a partition.
 *
 * @param index that of a word, or for a string of an object
 */
record StoredValue(FieldType type, StateLayout.Flag hasValue, int index) {
  StoredValue(StateLayout layout, String name, FieldType type) {
    this(
        type,
        layout.addFlag(name + Accumulator.HAS_VALUE_SUFFIX),
        type == FieldType.STRING ? layout.addObject(name, Codec.STRING) : layout.addWord(name));
  }

  boolean isNull(Slots slots, int row) {
    return !hasValue.isSet(slots.getWords(row), slots.getOffset(row));
  }

  void writeValue(Slots slots, int row, VectorBuilder results) {
    if (isNull(slots, row)) {
      results.setNull(row);
    } else if (type == FieldType.STRING) {
      results.setObject(row, slots.getObject(row, index));
    } else {
      results.getValues()[row] = slots.getWords(row)[slots.getOffset(row) + index];
    }
  }

  ValueVector readValues(Slots slots) {
    VectorBuilder values = new VectorBuilder(type, slots.getCount());
    for (int row = 0; row < slots.getCount(); row++) {
      writeValue(slots, row, values);
    }
    return values.build();
  }

  void storeValue(Slots slots, int row, Column values) {
    long[] words = slots.getWords(row);
    int offset = slots.getOffset(row);
    words[offset + hasValue.word()] &= ~hasValue.mask();
    words[offset + hasValue.word()] |= values.isNull(row) ? 0 : hasValue.mask();
    if (type == FieldType.STRING) {
      slots.setObject(row, index, values.getObject(row));
    } else {
      words[offset + index] = values.values()[row];
    }
  }

  /** Compares the stored value with {@code row} of {@code values}. Neither may be null. */
  int compareValue(Slots slots, int row, Column values) {
    return type == FieldType.STRING
        ? CanonicalOrder.compareStrings(
            (String) Objects.requireNonNull(slots.getObject(row, index)), values.getString(row))
        : CanonicalOrder.compareValues(
            type, slots.getWords(row)[slots.getOffset(row) + index], values.values()[row]);
  }
}
