package io.sealflow.operators.aggregate;

import io.sealflow.api.Codec;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.CanonicalOrder;
import io.sealflow.operators.expression.ValueVector;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The least or greatest value, in canonical order. */
interface ExtremeAccumulator extends Accumulator {
  FieldType type();

  boolean isMaximum();

  static ExtremeAccumulator create(
      StateLayout layout, String name, FieldType type, boolean isMaximum) {
    // A string does not use the flag, but the migration derives older layouts from the declared
    // fields.
    StateLayout.Flag hasValue = layout.addFlag(name + HAS_VALUE_SUFFIX);
    return type == FieldType.STRING
        ? new OfStrings(isMaximum, layout.addObject(name, Codec.STRING))
        : new OfNumbers(
            type,
            isMaximum,
            hasValue,
            layout.addWord(name),
            isMaximum ? Long.MIN_VALUE : Long.MAX_VALUE,
            type == FieldType.FLOAT64 ? Long.MAX_VALUE : 0);
  }

  @Override
  default List<Field> getPartialFields() {
    return List.of(Field.of("extreme", type()).withOptional(true));
  }

  @Override
  default List<Column> readPartials(Slots slots) {
    return List.of(readValues(slots, type()).column());
  }

  @Override
  default void mergePartials(Slots slots, List<Column> partials, @Nullable VectorBuilder running) {
    Column extremes = partials.getFirst();
    addRows(slots, extremes, Accumulator.getNonNullRows(extremes, slots.getCount()), running);
  }

  /**
   * Stores an unsigned rank in which the more extreme value is greater. The initial 0 is then the
   * least extreme value, and so is a row outside the mask.
   */
  record OfNumbers(
      FieldType type,
      boolean isMaximum,
      StateLayout.Flag hasValue,
      int word,
      long rankFlip,
      long floatFlip)
      implements ExtremeAccumulator, WordAccumulator {
    @Override
    public void addRow(
        Slots slots, int row, long[] words, int offset, long[] values, long selector) {
      long rank = getRank(values[row]) & selector;
      words[offset + word] =
          Math.max(words[offset + word] ^ Long.MIN_VALUE, rank ^ Long.MIN_VALUE) ^ Long.MIN_VALUE;
      words[offset + hasValue.word()] |= hasValue.mask() & selector;
    }

    @Override
    public void writeValue(
        Slots slots, int row, long[] words, int offset, long[] results, VectorBuilder builder) {
      long ordered = words[offset + word] ^ rankFlip;
      results[row] = ordered ^ ((ordered >> 63) & floatFlip);
      if (!hasValue.isSet(words, offset)) {
        builder.setNull(row);
      }
    }

    @Override
    public ValueVector readValues(Slots slots, FieldType valueType) {
      VectorBuilder extremes = new VectorBuilder(valueType, slots.getCount());
      long[] values = extremes.getValues();
      for (int row = 0; row < slots.getCount(); row++) {
        writeValue(slots, row, slots.getWords(row), slots.getOffset(row), values, extremes);
      }
      return extremes.build();
    }

    /** A row that leaves the extreme as it is needs no undoing. */
    @Override
    public long[] findIrreversibleRows(Slots slots, Column argument, long[] mask) {
      long[] changingRows = mask.clone();
      for (int row : Bitmaps.toIndexes(mask, slots.getCount())) {
        long[] words = slots.getWords(row);
        int offset = slots.getOffset(row);
        if (hasValue.isSet(words, offset)
            && Long.compareUnsigned(getRank(argument.values()[row]), words[offset + word]) <= 0) {
          Bitmaps.clearBit(changingRows, row);
        }
      }
      return changingRows;
    }

    private long getRank(long value) {
      return value ^ ((value >> 63) & floatFlip) ^ rankFlip;
    }
  }

  /** Stores the string as an object. */
  record OfStrings(boolean isMaximum, int object) implements ExtremeAccumulator {
    @Override
    public FieldType type() {
      return FieldType.STRING;
    }

    @Override
    public void addRows(
        Slots slots, Column argument, long[] mask, @Nullable VectorBuilder running) {
      for (int row = 0; row < slots.getCount(); row++) {
        if (Bitmaps.isSet(mask, row) && changesExtreme(slots, argument, row)) {
          slots.setObject(row, object, argument.getString(row));
        }
        if (running != null) {
          running.setObject(row, slots.getObject(row, object));
        }
      }
    }

    @Override
    public long[] findIrreversibleRows(Slots slots, Column argument, long[] mask) {
      long[] changingRows = mask.clone();
      for (int row : Bitmaps.toIndexes(mask, slots.getCount())) {
        if (!changesExtreme(slots, argument, row)) {
          Bitmaps.clearBit(changingRows, row);
        }
      }
      return changingRows;
    }

    private boolean changesExtreme(Slots slots, Column argument, int row) {
      return !(slots.getObject(row, object) instanceof String best)
          || (isMaximum ? 1 : -1) * CanonicalOrder.compareStrings(argument.getString(row), best)
              > 0;
    }
  }
}
