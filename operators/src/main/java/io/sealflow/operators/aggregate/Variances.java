package io.sealflow.operators.aggregate;

import java.math.BigInteger;

/** Computes a variance from exact sums, so that no subtraction cancels. */
final class Variances {
  /** The exponent of the last bit of the least float64. */
  private static final int MIN_UNIT_EXPONENT = Double.MIN_EXPONENT - (Double.PRECISION - 1);

  private Variances() {}

  /**
   * Returns what divides the sum of squared deviations. The variance is null unless it is positive.
   */
  static long getDivisor(long count, boolean isSample) {
    return isSample ? count - 1 : count;
  }

  /**
   * Returns the nearest float64 to {@code dividend / divisor * 2^exponent}, which is not negative.
   */
  static double roundQuotient(BigInteger dividend, BigInteger divisor, int exponent) {
    if (dividend.signum() == 0) {
      return 0;
    }
    // The quotient gets 55 or 56 bits, of which the last also stands for the remainder.
    int shift = Double.PRECISION + 2 + divisor.bitLength() - dividend.bitLength();
    BigInteger[] division =
        shift > 0
            ? dividend.shiftLeft(shift).divideAndRemainder(divisor)
            : dividend.divideAndRemainder(divisor.shiftLeft(-shift));
    long quotient = division[0].longValueExact() | division[1].signum();
    int droppedCount =
        Math.clamp(
            MIN_UNIT_EXPONENT - (exponent - shift),
            division[0].bitLength() - Double.PRECISION,
            Long.SIZE - 2);
    long belowHalf = (1L << (droppedCount - 1)) - 1;
    long rounded = (quotient + belowHalf + ((quotient >>> droppedCount) & 1)) >>> droppedCount;
    return Math.scalb((double) rounded, exponent - shift + droppedCount);
  }
}
