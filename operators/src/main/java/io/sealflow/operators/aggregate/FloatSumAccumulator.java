package io.sealflow.operators.aggregate;

import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.row.ErrorCode;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Column;
import org.jspecify.annotations.Nullable;

/**
 * A float64 sum from 0.0, in row order. It is not commutative, so it has no partial state.
 *
 * @param hasOverflowed set once an addition of finite values is infinite, after which every read
 *     fails; null under the rules before V3, which emit that infinity
 */
record FloatSumAccumulator(
    StateLayout.Flag hasValue, int word, StateLayout.@Nullable Flag hasOverflowed)
    implements OrderedAccumulator {
  @Override
  public void addRows(Slots slots, Column argument, long[] mask, @Nullable VectorBuilder running) {
    for (int row = 0; row < slots.getCount(); row++) {
      long[] words = slots.getWords(row);
      int offset = slots.getOffset(row);
      if (Bitmaps.isSet(mask, row)) {
        hasValue.setIfClear(words, offset);
        addValue(words, offset, Double.longBitsToDouble(argument.values()[row]));
      }
      if (running != null && hasValue.isSet(words, offset)) {
        running.getValues()[row] = words[offset + word];
        if (hasOverflowed != null && hasOverflowed.isSet(words, offset)) {
          running.getFailures().add(row, ErrorCode.OVERFLOW);
        }
      } else if (running != null) {
        running.setNull(row);
      }
    }
  }

  private void addValue(long[] words, int offset, double value) {
    double previous = Double.longBitsToDouble(words[offset + word]);
    double sum = previous + value;
    words[offset + word] = Double.doubleToLongBits(sum);
    if (hasOverflowed != null
        && Double.isInfinite(sum)
        && Double.isFinite(previous)
        && Double.isFinite(value)) {
      hasOverflowed.setIfClear(words, offset);
    }
  }

  /** Adds the sum of the one partition of {@code source} to that of {@code slots}. */
  void addSums(Slots slots, Slots source) {
    long[] sums = new long[source.getCount()];
    source.gatherWord(word, sums);
    addRows(slots, Column.of(FieldType.FLOAT64, sums), source.findRowsWith(hasValue), null);
    if (hasOverflowed != null) {
      hasOverflowed.mergeFlag(slots, source);
    }
  }
}
