package io.sealflow.operators.aggregate;

import io.sealflow.api.Codec;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigInteger;

/**
 * A sum of float64 values without rounding: {@code mantissa * 2^exponent}, and the counts of the
 * values that are not finite.
 */
record ExactFloatSum(
    BigInteger mantissa, int exponent, long positiveInfinityCount, long negativeInfinityCount) {
  static final ExactFloatSum ZERO = new ExactFloatSum(BigInteger.ZERO, 0, 0, 0);

  static final Codec<ExactFloatSum> CODEC =
      new Codec<>() {
        @Override
        public void write(ExactFloatSum sum, DataOutput output) throws IOException {
          byte[] bytes = sum.mantissa.toByteArray();
          output.writeShort(bytes.length);
          output.write(bytes);
          output.writeShort(sum.exponent);
          output.writeLong(sum.positiveInfinityCount);
          output.writeLong(sum.negativeInfinityCount);
        }

        @Override
        public ExactFloatSum read(DataInput input) throws IOException {
          byte[] bytes = new byte[input.readShort()];
          input.readFully(bytes);
          return new ExactFloatSum(
              new BigInteger(bytes), input.readShort(), input.readLong(), input.readLong());
        }
      };

  /**
   * Adds {@code value} for a {@code sign} of 1, and undoes that for -1. NaN counts as both
   * infinities.
   */
  ExactFloatSum addValue(double value, int sign) {
    if (!Double.isFinite(value)) {
      return new ExactFloatSum(
          mantissa,
          exponent,
          positiveInfinityCount + (value < 0 ? 0 : sign),
          negativeInfinityCount + (value > 0 ? 0 : sign));
    }
    int valueExponent =
        Math.max(Math.getExponent(value), Double.MIN_EXPONENT) - (Double.PRECISION - 1);
    return addTerm(
        BigInteger.valueOf(sign * (long) Math.scalb(value, -valueExponent)), valueExponent);
  }

  /** As {@link #addValue}, for all values of {@code other}. */
  ExactFloatSum addSum(ExactFloatSum other, int sign) {
    return new ExactFloatSum(
            mantissa,
            exponent,
            positiveInfinityCount + sign * other.positiveInfinityCount,
            negativeInfinityCount + sign * other.negativeInfinityCount)
        .addTerm(sign < 0 ? other.mantissa.negate() : other.mantissa, other.exponent);
  }

  /** Returns the sum with {@code addend * 2^addendExponent}. */
  ExactFloatSum addTerm(BigInteger addend, int addendExponent) {
    int common = Math.min(exponent, addendExponent);
    BigInteger sum =
        mantissa.shiftLeft(exponent - common).add(addend.shiftLeft(addendExponent - common));
    int zeroCount = sum.signum() == 0 ? -common : sum.getLowestSetBit();
    return new ExactFloatSum(
        sum.shiftRight(zeroCount),
        common + zeroCount,
        positiveInfinityCount,
        negativeInfinityCount);
  }

  /** Returns the square of the sum of the finite values. */
  ExactFloatSum computeSquare() {
    return new ExactFloatSum(mantissa.multiply(mantissa), 2 * exponent, 0, 0);
  }

  boolean hasOnlyFiniteValues() {
    return positiveInfinityCount == 0 && negativeInfinityCount == 0;
  }

  double roundToDouble() {
    if (!hasOnlyFiniteValues()) {
      return (positiveInfinityCount > 0 ? Double.POSITIVE_INFINITY : 0)
          + (negativeInfinityCount > 0 ? Double.NEGATIVE_INFINITY : 0);
    }
    // The mantissa is odd, so its lowest remaining bit must stand for all that are dropped.
    int droppedCount = Math.max(0, mantissa.bitLength() - Long.SIZE);
    BigInteger leading = mantissa.abs().shiftRight(droppedCount).setBit(0);
    return mantissa.signum() * Math.scalb(leading.doubleValue(), exponent + droppedCount);
  }
}
