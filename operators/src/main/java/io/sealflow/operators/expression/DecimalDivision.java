package io.sealflow.operators.expression;

import io.sealflow.api.FieldType;
import io.sealflow.operators.row.ErrorCode;
import io.sealflow.protocol.batch.CanonicalValues;
import io.sealflow.protocol.batch.Decimals;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;

/**
 * The quotient of two exact numbers, as a float64 or rounded once to the scale of {@code type}. A
 * change of scale is a division by 1. Only rows whose scaled operands exceed 64 bits allocate.
 */
record DecimalDivision(ValueEvaluator left, ValueEvaluator right, FieldType type, RoundingMode mode)
    implements ValueEvaluator {
  /** Every integer up to this magnitude is a float64. */
  private static final long MAX_EXACT_FLOAT = 1L << 53;

  /** More digits than the quotient of 128-bit numbers needs for its nearest float64. */
  private static final MathContext FLOAT_CONTEXT = new MathContext(120);

  @Override
  public ValueVector evaluate(Scope scope) {
    ValueVector dividends = left.evaluate(scope);
    ValueVector divisors = right.evaluate(scope);
    VectorBuilder result = new VectorBuilder(type, scope);
    dividends.addHardFailures(result.getFailures());
    divisors.addHardFailures(result.getFailures());
    result.addNulls(dividends.column());
    result.addNulls(divisors.column());
    int shift =
        type.getScale()
            + divisors.column().type().getScale()
            - dividends.column().type().getScale();
    boolean hasLongFactors = shift <= FieldType.DECIMAL_DIGITS;
    long dividendFactor = hasLongFactors ? Decimals.getPowerOfTen(Math.max(0, shift)) : 0;
    long divisorFactor = Decimals.getPowerOfTen(Math.max(0, -shift));
    long limit = type == FieldType.FLOAT64 ? MAX_EXACT_FLOAT : Long.MAX_VALUE;
    long maxDividend = hasLongFactors ? limit / dividendFactor : -1;
    long maxDivisor = limit / divisorFactor;
    for (int row = 0; row < scope.getRowCount(); row++) {
      if (!result.isDefined(row)) {
        continue;
      }
      long dividend = dividends.column().values()[row];
      long divisor = divisors.column().values()[row];
      if (divisor == 0
          || dividend < -maxDividend
          || dividend > maxDividend
          || divisor < -maxDivisor
          || divisor > maxDivisor
          || dividends.getWideValue(row) != null
          || divisors.getWideValue(row) != null) {
        divideExactly(dividends.getExactDecimal(row), divisors.getExactDecimal(row), row, result);
      } else {
        result.getValues()[row] = divideLongs(dividend * dividendFactor, divisor * divisorFactor);
      }
    }
    return result.build();
  }

  private long divideLongs(long dividend, long divisor) {
    if (type == FieldType.FLOAT64) {
      return CanonicalValues.encodeFloat((double) dividend / divisor);
    }
    long quotient = dividend / divisor;
    long remainder = Math.abs(dividend - quotient * divisor);
    int sign = (dividend ^ divisor) < 0 ? -1 : 1;
    boolean isAwayFromZero =
        switch (mode) {
          case HALF_UP -> remainder >= Math.abs(divisor) - remainder;
          case FLOOR -> remainder != 0 && sign < 0;
          case CEILING -> remainder != 0 && sign > 0;
          case DOWN -> false;
          default -> throw new IllegalStateException("no expression rounds by " + mode);
        };
    return isAwayFromZero ? quotient + sign : quotient;
  }

  private void divideExactly(
      BigDecimal dividend, BigDecimal divisor, int row, VectorBuilder result) {
    if (divisor.signum() == 0) {
      result.getFailures().add(row, ErrorCode.DIVISION_BY_ZERO);
    } else if (type == FieldType.FLOAT64) {
      result.setObject(row, dividend.divide(divisor, FLOAT_CONTEXT).doubleValue());
    } else {
      BigInteger quotient = dividend.divide(divisor, type.getScale(), mode).unscaledValue();
      if (type.isDecimal() || quotient.bitLength() < Long.SIZE) {
        result.setExactValue(row, quotient);
      } else {
        result.getFailures().add(row, ErrorCode.OVERFLOW);
      }
    }
  }
}
