package io.sealflow.operators.aggregate;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Column;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The variance of int64 or decimal values. The count, the sum and the sum of squares are exact in
 * one, two and three words, each with its low word first.
 */
final class IntegerVarianceAccumulator implements InvertibleAccumulator {
  private static final int SUM = 1;
  private static final int SQUARES = 3;
  private static final int WORD_COUNT = 6;

  /** Every integer below this is a float64. */
  private static final long MAX_EXACT_FLOAT = 1L << Double.PRECISION;

  private final int firstWord;
  private final boolean isSample;
  private final BigInteger squaredUnit;
  private final double floatSquaredUnit;

  IntegerVarianceAccumulator(StateLayout layout, String name, int scale, boolean isSample) {
    firstWord = layout.addWords(name, WORD_COUNT);
    this.isSample = isSample;
    squaredUnit = BigInteger.TEN.pow(2 * scale);
    floatSquaredUnit = squaredUnit.doubleValue();
  }

  @Override
  public void addValue(Slots slots, int row, long value, int sign) {
    long[] words = slots.getWords(row);
    int start = slots.getOffset(row) + firstWord;
    words[start] += sign;
    addWord(words, start + SUM, start + SQUARES, value, sign);
    addWord(words, start + SUM + 1, start + SQUARES, value >> 63, sign);
    addWord(words, start + SQUARES, start + WORD_COUNT, value * value, sign);
    addWord(words, start + SQUARES + 1, start + WORD_COUNT, Math.multiplyHigh(value, value), sign);
  }

  /**
   * Adds or subtracts the unsigned {@code value} at {@code index}, and carries before {@code end}.
   */
  private static void addWord(long[] words, int index, int end, long value, long sign) {
    long addend = value;
    for (int next = index; next < end && addend != 0; next++) {
      long before = words[next];
      words[next] = before + sign * addend;
      addend = Long.compareUnsigned(sign > 0 ? words[next] : before, addend) < 0 ? 1 : 0;
    }
  }

  @Override
  public void writeValue(Slots slots, int row, VectorBuilder results) {
    long[] words = slots.getWords(row);
    int start = slots.getOffset(row) + firstWord;
    long divisor = Variances.getDivisor(words[start], isSample);
    if (divisor <= 0) {
      results.setNull(row);
    } else {
      results.getValues()[row] = Double.doubleToLongBits(computeVariance(words, start, divisor));
    }
  }

  private double computeVariance(long[] words, int start, long divisor) {
    long count = words[start];
    long squares = words[start + SQUARES];
    double floatDivisor = floatSquaredUnit * count * divisor;
    // The squared sum is at most the count times the sum of squares, so it fits if that does.
    if ((words[start + SQUARES + 1]
            | words[start + SQUARES + 2]
            | Math.unsignedMultiplyHigh(count, squares))
        == 0) {
      long dividend = count * squares - words[start + SUM] * words[start + SUM];
      if (dividend >= 0 && dividend < MAX_EXACT_FLOAT && floatDivisor < MAX_EXACT_FLOAT) {
        return dividend / floatDivisor;
      }
    }
    BigInteger exactCount = BigInteger.valueOf(count);
    return Variances.roundQuotient(
        readInteger(words, start + SQUARES, start + WORD_COUNT)
            .multiply(exactCount)
            .subtract(readInteger(words, start + SUM, start + SQUARES).pow(2)),
        squaredUnit.multiply(exactCount).multiply(BigInteger.valueOf(divisor)),
        0);
  }

  private static BigInteger readInteger(long[] words, int start, int end) {
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * (end - start));
    for (int index = end - 1; index >= start; index--) {
      bytes.putLong(words[index]);
    }
    return new BigInteger(bytes.array());
  }

  /** The words, and a sign. */
  @Override
  public List<Field> getPartialFields() {
    return Collections.nCopies(WORD_COUNT + 1, Field.of("moment", FieldType.INT64));
  }

  @Override
  public List<Column> readPartials(Slots slots) {
    long[][] columns = new long[WORD_COUNT + 1][slots.getCount()];
    for (int word = 0; word < WORD_COUNT; word++) {
      slots.gatherWord(firstWord + word, columns[word]);
    }
    Arrays.fill(columns[WORD_COUNT], 1);
    return Arrays.stream(columns).map(values -> Column.of(FieldType.INT64, values)).toList();
  }

  @Override
  public void mergePartials(Slots slots, List<Column> partials, @Nullable VectorBuilder running) {
    long[] signs = partials.getLast().values();
    for (int row = 0; row < slots.getCount(); row++) {
      int start = slots.getOffset(row) + firstWord;
      for (int word = 0; word < WORD_COUNT; word++) {
        int end = word < SUM ? SUM : word < SQUARES ? SQUARES : WORD_COUNT;
        addWord(
            slots.getWords(row),
            start + word,
            start + end,
            partials.get(word).values()[row],
            signs[row]);
      }
      if (running != null) {
        writeValue(slots, row, running);
      }
    }
  }

  @Override
  public List<Column> negatePartials(List<Column> partials, int rowCount) {
    return Accumulator.negateLastColumn(partials, rowCount);
  }
}
