package io.sealflow.operators.aggregate;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Column;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An exact sum: {@code low + carry * 2^64}, where {@code low} is signed. The carry changes only
 * when the low word overflows, and the sum fits an int64 exactly if the carry is 0.
 */
final class IntegerSumAccumulator implements Accumulator {
  private final StateLayout.Flag hasValue;
  private final int lowWord;
  private final int carryWord;

  /** Whether every row has a value, so that the sum is never null after a row. */
  private final boolean isEveryRowIncluded;

  IntegerSumAccumulator(StateLayout layout, boolean isEveryRowIncluded) {
    this.isEveryRowIncluded = isEveryRowIncluded;
    hasValue = layout.addFlag();
    lowWord = layout.addWord();
    carryWord = layout.addWord();
  }

  @Override
  public void addRows(Slots slots, Column argument, long[] mask, @Nullable VectorBuilder running) {
    long[] values = argument.values();
    for (int row = 0; row < slots.getCount(); row++) {
      long selector = -Bitmaps.getBit(mask, row);
      long[] words = slots.getWords(row);
      int offset = slots.getOffset(row);
      words[offset + hasValue.word()] |= hasValue.mask() & selector;
      addValue(words, offset, values[row] & selector);
      if (running != null) {
        writeValue(words, offset, row, running);
      }
    }
  }

  /** A retraction does not make the sum null again. */
  @Override
  public long[] findIrreversibleRows(Slots slots, Column argument, long[] mask) {
    long[] firstValues = Bitmaps.createEmpty(slots.getCount());
    for (int row = 0; !isEveryRowIncluded && row < slots.getCount(); row++) {
      if (!hasValue.isSet(slots.getWords(row), slots.getOffset(row))) {
        firstValues[row >>> 6] |= Bitmaps.getBit(mask, row) << row;
      }
    }
    return firstValues;
  }

  @Override
  public void retractRows(Slots slots, Column argument, long[] mask) {
    for (int row : Bitmaps.toIndexes(mask, slots.getCount())) {
      // Long.MIN_VALUE cannot be negated, so this adds ~value + 1.
      addValue(slots.getWords(row), slots.getOffset(row), ~argument.values()[row]);
      addValue(slots.getWords(row), slots.getOffset(row), 1);
    }
  }

  @Override
  public List<Field> getPartialFields() {
    return List.of(
        Field.of("low", FieldType.INT64).withOptional(true), Field.of("carry", FieldType.INT64));
  }

  @Override
  public List<Column> readPartials(Slots slots) {
    VectorBuilder lows = new VectorBuilder(FieldType.INT64, slots.getCount());
    long[] carries = new long[slots.getCount()];
    for (int row = 0; row < carries.length; row++) {
      long[] words = slots.getWords(row);
      int offset = slots.getOffset(row);
      lows.getValues()[row] = words[offset + lowWord];
      carries[row] = words[offset + carryWord];
      if (!hasValue.isSet(words, offset)) {
        lows.setNull(row);
      }
    }
    return List.of(lows.build().column(), Column.of(FieldType.INT64, carries));
  }

  @Override
  public void mergePartials(Slots slots, List<Column> partials, @Nullable VectorBuilder running) {
    Column lows = partials.get(0);
    long[] carries = partials.get(1).values();
    for (int row = 0; row < slots.getCount(); row++) {
      long[] words = slots.getWords(row);
      int offset = slots.getOffset(row);
      words[offset + hasValue.word()] |= lows.isNull(row) ? 0 : hasValue.mask();
      words[offset + carryWord] += carries[row];
      addValue(words, offset, lows.values()[row]);
      if (running != null) {
        writeValue(words, offset, row, running);
      }
    }
  }

  private void addValue(long[] words, int offset, long value) {
    long low = words[offset + lowWord];
    long sum = low + value;
    words[offset + lowWord] = sum;
    if (((low ^ sum) & (value ^ sum)) < 0) {
      words[offset + carryWord] += Long.signum(value);
    }
  }

  private void writeValue(long[] words, int offset, int row, VectorBuilder running) {
    long low = words[offset + lowWord];
    long carry = words[offset + carryWord];
    running.getValues()[row] = low;
    if (carry != 0) {
      running.setExactValue(
          row, BigInteger.valueOf(carry).shiftLeft(Long.SIZE).add(BigInteger.valueOf(low)));
    } else if (!hasValue.isSet(words, offset)) {
      running.setNull(row);
    }
  }
}
