package io.sealflow.operators.aggregate;

import io.sealflow.api.Codec;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.CanonicalOrder;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The least or greatest value, in canonical order. */
final class ExtremeAccumulator implements Accumulator {
  private final FieldType type;
  private final boolean isMaximum;
  private final StateLayout.Flag hasValue;

  /** The index of an object for strings, and of a word otherwise. */
  private final int index;

  ExtremeAccumulator(StateLayout layout, String name, FieldType type, boolean isMaximum) {
    this.type = type;
    this.isMaximum = isMaximum;
    hasValue = layout.addFlag(name + HAS_VALUE_SUFFIX);
    index = type == FieldType.STRING ? layout.addObject(name, Codec.STRING) : layout.addWord(name);
  }

  @Override
  public void addRows(Slots slots, Column argument, long[] mask, @Nullable VectorBuilder running) {
    if (type == FieldType.STRING) {
      addStrings(slots, argument, mask, running);
    } else {
      addNumbers(slots, argument.values(), mask, running);
    }
  }

  /** A row that leaves the extreme as it is needs no undoing. */
  @Override
  public long[] findIrreversibleRows(Slots slots, Column argument, long[] mask) {
    Column extremes = readValues(slots, type).column();
    long[] changingRows = mask.clone();
    for (int row : Bitmaps.toIndexes(mask, slots.getCount())) {
      if (!extremes.isNull(row)) {
        int order =
            type == FieldType.STRING
                ? CanonicalOrder.compareStrings(argument.getString(row), extremes.getString(row))
                : CanonicalOrder.compareValues(
                    type, argument.values()[row], extremes.values()[row]);
        if (isMaximum ? order <= 0 : order >= 0) {
          Bitmaps.clearBit(changingRows, row);
        }
      }
    }
    return changingRows;
  }

  @Override
  public List<Field> getPartialFields() {
    return List.of(Field.of("extreme", type).withOptional(true));
  }

  @Override
  public List<Column> readPartials(Slots slots) {
    return List.of(readValues(slots, type).column());
  }

  @Override
  public void mergePartials(Slots slots, List<Column> partials, @Nullable VectorBuilder running) {
    Column extremes = partials.getFirst();
    addRows(slots, extremes, Accumulator.getNonNullRows(extremes, slots.getCount()), running);
  }

  /**
   * Stores an unsigned rank in which the more extreme value is greater. The initial 0 is then the
   * least extreme value, and so is a row outside the mask, which makes the loop branch-free.
   */
  private void addNumbers(
      Slots slots, long[] values, long[] mask, @Nullable VectorBuilder running) {
    long rankFlip = isMaximum ? Long.MIN_VALUE : Long.MAX_VALUE;
    long floatFlip = type == FieldType.FLOAT64 ? Long.MAX_VALUE : 0;
    for (int row = 0; row < slots.getCount(); row++) {
      long selector = -Bitmaps.getBit(mask, row);
      long[] words = slots.getWords(row);
      int offset = slots.getOffset(row);
      long rank = (values[row] ^ ((values[row] >> 63) & floatFlip) ^ rankFlip) & selector;
      long best =
          Math.max(words[offset + index] ^ Long.MIN_VALUE, rank ^ Long.MIN_VALUE) ^ Long.MIN_VALUE;
      words[offset + index] = best;
      words[offset + hasValue.word()] |= hasValue.mask() & selector;
      if (running != null && hasValue.isSet(words, offset)) {
        long ordered = best ^ rankFlip;
        running.getValues()[row] = ordered ^ ((ordered >> 63) & floatFlip);
      } else if (running != null) {
        running.setNull(row);
      }
    }
  }

  private void addStrings(
      Slots slots, Column argument, long[] mask, @Nullable VectorBuilder running) {
    int sign = isMaximum ? 1 : -1;
    for (int row = 0; row < slots.getCount(); row++) {
      String best = (String) slots.getObject(row, index);
      if (Bitmaps.isSet(mask, row)
          && (best == null
              || sign * CanonicalOrder.compareStrings(argument.getString(row), best) > 0)) {
        best = argument.getString(row);
        slots.setObject(row, index, best);
      }
      if (running != null) {
        running.setObject(row, best);
      }
    }
  }
}
