package io.sealflow.operators.aggregate;

import io.sealflow.api.Codec;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.row.ErrorCode;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Objects;

/** The variance of float64 values. Its sums are exact, so unlike a float64 sum it commutes. */
final class FloatVarianceAccumulator extends ObjectAccumulator<FloatVarianceAccumulator.Moments>
    implements InvertibleAccumulator {
  record Moments(long count, ExactFloatSum sum, ExactFloatSum squares) {}

  private static final Moments EMPTY = new Moments(0, ExactFloatSum.ZERO, ExactFloatSum.ZERO);
  private static final Codec<Moments> CODEC =
      new Codec<>() {
        @Override
        public void write(Moments moments, DataOutput output) throws IOException {
          output.writeLong(moments.count);
          ExactFloatSum.CODEC.write(moments.sum, output);
          ExactFloatSum.CODEC.write(moments.squares, output);
        }

        @Override
        public Moments read(DataInput input) throws IOException {
          return new Moments(
              input.readLong(), ExactFloatSum.CODEC.read(input), ExactFloatSum.CODEC.read(input));
        }
      };

  private final boolean isSample;

  FloatVarianceAccumulator(StateLayout layout, String name, boolean isSample) {
    super(layout, name, CODEC);
    this.isSample = isSample;
  }

  @Override
  public void addValue(Slots slots, int row, long value, int sign) {
    ExactFloatSum exact = ExactFloatSum.ZERO.addValue(Double.longBitsToDouble(value), 1);
    mergeState(slots, row, new Moments(1, exact, exact.computeSquare()), sign);
  }

  @Override
  void mergeState(Slots slots, int row, Moments source, int sign) {
    Moments target = Objects.requireNonNullElse(getState(slots, row), EMPTY);
    long count = target.count + sign * source.count;
    setState(
        slots,
        row,
        count == 0
            ? null
            : new Moments(
                count,
                target.sum.addSum(source.sum, sign),
                target.squares.addSum(source.squares, sign)));
  }

  @Override
  public void writeValue(Slots slots, int row, VectorBuilder results) {
    Moments moments = Objects.requireNonNullElse(getState(slots, row), EMPTY);
    long divisor = Variances.getDivisor(moments.count, isSample);
    if (divisor <= 0 || !moments.sum.hasOnlyFiniteValues()) {
      results.setObject(row, divisor <= 0 ? null : Double.NaN);
      return;
    }
    BigInteger count = BigInteger.valueOf(moments.count);
    ExactFloatSum dividend =
        ExactFloatSum.ZERO
            .addTerm(moments.squares.mantissa().multiply(count), moments.squares.exponent())
            .addSum(moments.sum.computeSquare(), -1);
    double variance =
        Variances.roundQuotient(
            dividend.mantissa(), count.multiply(BigInteger.valueOf(divisor)), dividend.exponent());
    results.getValues()[row] = Double.doubleToLongBits(variance);
    if (Double.isInfinite(variance)) {
      results.getFailures().add(row, ErrorCode.OVERFLOW);
    }
  }
}
