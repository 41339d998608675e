package io.sealflow.operators.aggregate;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.ValueVector;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Column;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An exact sum: {@code low + carry * 2^64}, where {@code low} is signed. The carry changes only
 * when the low word overflows, and the sum fits an int64 exactly if the carry is 0. Any other carry
 * is an object, so that it takes no room in the slots.
 *
 * @param hasValue null if every row has a value, so that the sum of a partition is never null
 */
record IntegerSumAccumulator(
    StateLayout.@Nullable Flag hasValue, StateLayout.Flag hasCarry, int lowWord, int carryObject)
    implements WordAccumulator {
  IntegerSumAccumulator(StateLayout layout, String name, boolean isEveryRowIncluded) {
    this(
        isEveryRowIncluded ? null : layout.addFlag(name + HAS_VALUE_SUFFIX),
        layout.addFlag(name + " has a carry"),
        layout.addWord(name),
        layout.addObject(name + " carry", StateLayout.LONG_CODEC));
  }

  @Override
  public void addRow(Slots slots, int row, long[] words, int offset, long[] values, long selector) {
    if (hasValue != null) {
      words[offset + hasValue.word()] |= hasValue.mask() & selector;
    }
    addValue(slots, row, words, offset, values[row] & selector);
  }

  @Override
  public void writeValue(
      Slots slots, int row, long[] words, int offset, long[] results, VectorBuilder builder) {
    results[row] = words[offset + lowWord];
    if (hasCarry.isSet(words, offset) || isNull(words, offset)) {
      writeUnusualValue(slots, row, builder);
    }
  }

  /** A retraction does not make the sum null again. */
  @Override
  public long[] findIrreversibleRows(Slots slots, Column argument, long[] mask) {
    long[] firstValues = Bitmaps.createEmpty(slots.getCount());
    for (int row = 0; hasValue != null && row < slots.getCount(); row++) {
      if (isNull(slots.getWords(row), slots.getOffset(row))) {
        firstValues[row >>> 6] |= Bitmaps.getBit(mask, row) << row;
      }
    }
    return firstValues;
  }

  @Override
  public void retractRows(Slots slots, Column argument, long[] mask) {
    for (int row : Bitmaps.toIndexes(mask, slots.getCount())) {
      // Long.MIN_VALUE cannot be negated, so this adds ~value + 1.
      addValue(slots, row, ~argument.values()[row]);
      addValue(slots, row, 1);
    }
  }

  @Override
  public ValueVector readValues(Slots slots, FieldType type) {
    VectorBuilder sums = new VectorBuilder(type, slots.getCount());
    slots.gatherWord(lowWord, sums.getValues());
    long[] unusualRows = slots.findRowsWith(hasCarry);
    if (hasValue != null) {
      unusualRows =
          Bitmaps.unite(
              unusualRows,
              Bitmaps.subtract(Bitmaps.createFull(slots.getCount()), slots.findRowsWith(hasValue)));
    }
    for (int row : Bitmaps.toIndexes(unusualRows, slots.getCount())) {
      writeUnusualValue(slots, row, sums);
    }
    return sums.build();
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
      lows.getValues()[row] = slots.getWords(row)[slots.getOffset(row) + lowWord];
      carries[row] = getCarry(slots, row);
      if (isNull(slots.getWords(row), slots.getOffset(row))) {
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
      if (hasValue != null && !lows.isNull(row)) {
        hasValue.setIfClear(slots.getWords(row), slots.getOffset(row));
      }
      if (carries[row] != 0) {
        addCarry(slots, row, carries[row]);
      }
      long low = addValue(slots, row, lows.values()[row]);
      if (running != null) {
        running.getValues()[row] = low;
        writeUnusualValue(slots, row, running);
      }
    }
  }

  /** A subtraction does not make the sum null again. */
  @Override
  public boolean isInvertible() {
    return hasValue == null;
  }

  @Override
  public List<Column> negatePartials(List<Column> partials, int rowCount) {
    long[] lows = new long[rowCount];
    long[] carries = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      lows[row] = -partials.get(0).values()[row];
      // The negation of Long.MIN_VALUE is that value plus 2^64.
      carries[row] = (lows[row] == Long.MIN_VALUE ? 1 : 0) - partials.get(1).values()[row];
    }
    return List.of(Column.of(FieldType.INT64, lows), Column.of(FieldType.INT64, carries));
  }

  /** Returns the new low word. */
  private long addValue(Slots slots, int row, long value) {
    return addValue(slots, row, slots.getWords(row), slots.getOffset(row), value);
  }

  private long addValue(Slots slots, int row, long[] words, int offset, long value) {
    int index = offset + lowWord;
    long low = words[index];
    long sum = low + value;
    words[index] = sum;
    if (((low ^ sum) & (value ^ sum)) < 0) {
      addCarry(slots, row, Long.signum(value));
    }
    return sum;
  }

  private long getCarry(Slots slots, int row) {
    return hasCarry.isSet(slots.getWords(row), slots.getOffset(row))
        ? (Long) Objects.requireNonNull(slots.getObject(row, carryObject))
        : 0;
  }

  private void addCarry(Slots slots, int row, long increment) {
    slots.setObject(row, carryObject, getCarry(slots, row) + increment);
    hasCarry.setIfClear(slots.getWords(row), slots.getOffset(row));
  }

  private boolean isNull(long[] words, int offset) {
    return hasValue != null && !hasValue.isSet(words, offset);
  }

  /** Replaces the low word in {@code running} if the sum has a carry or is null. */
  private void writeUnusualValue(Slots slots, int row, VectorBuilder running) {
    long carry = getCarry(slots, row);
    if (carry != 0) {
      BigInteger low = BigInteger.valueOf(running.getValues()[row]);
      running.setExactValue(row, BigInteger.valueOf(carry).shiftLeft(Long.SIZE).add(low));
    } else if (isNull(slots.getWords(row), slots.getOffset(row))) {
      running.setNull(row);
    }
  }
}
