package io.sealflow.operators.expression;

import io.sealflow.api.FieldType;
import io.sealflow.model.expression.Expression.ArithmeticOperator;
import io.sealflow.operators.row.ErrorCode;
import java.math.BigInteger;

/**
 * Binary arithmetic. Integer loops only accumulate whether any row overflowed; such rows are then
 * recomputed exactly.
 *
 * @param isWide whether an operand derives from an integer sum, so that 128 bits are allowed
 */
record ArithmeticEvaluator(
    ArithmeticOperator operator,
    ValueEvaluator left,
    ValueEvaluator right,
    FieldType type,
    boolean isWide)
    implements ValueEvaluator {
  @Override
  public ValueVector evaluate(Scope scope) {
    ValueVector leftVector = left.evaluate(scope);
    ValueVector rightVector = right.evaluate(scope);
    VectorBuilder result = new VectorBuilder(type, scope);
    leftVector.addHardFailures(result.getFailures());
    rightVector.addHardFailures(result.getFailures());
    long[] leftValues = leftVector.column().values();
    long[] rightValues = rightVector.column().values();
    boolean isExact =
        type == FieldType.FLOAT64
            || computeIntegers(leftValues, rightValues, result.getValues(), scope.getRowCount());
    result.addNulls(leftVector.column());
    result.addNulls(rightVector.column());
    if (type == FieldType.FLOAT64) {
      computeFloats(leftValues, rightValues, result);
    } else if (!isExact || leftVector.wideValues() != null || rightVector.wideValues() != null) {
      recomputeExactly(leftVector, rightVector, result);
    }
    return result.build();
  }

  /** Returns false if any row may have overflowed or divided by zero. */
  private boolean computeIntegers(long[] left, long[] right, long[] result, int rowCount) {
    return switch (operator) {
      case ADD -> addIntegers(left, right, result, rowCount);
      case SUBTRACT -> subtractIntegers(left, right, result, rowCount);
      case MULTIPLY -> multiplyIntegers(left, right, result, rowCount);
      case DIVIDE, MODULO -> divideIntegers(left, right, result, rowCount);
    };
  }

  private static boolean addIntegers(long[] left, long[] right, long[] result, int rowCount) {
    long overflow = 0;
    for (int row = 0; row < rowCount; row++) {
      long sum = left[row] + right[row];
      overflow |= (left[row] ^ sum) & (right[row] ^ sum);
      result[row] = sum;
    }
    return overflow >= 0;
  }

  private static boolean subtractIntegers(long[] left, long[] right, long[] result, int rowCount) {
    long overflow = 0;
    for (int row = 0; row < rowCount; row++) {
      long difference = left[row] - right[row];
      overflow |= (left[row] ^ right[row]) & (left[row] ^ difference);
      result[row] = difference;
    }
    return overflow >= 0;
  }

  private static boolean multiplyIntegers(long[] left, long[] right, long[] result, int rowCount) {
    long overflow = 0;
    for (int row = 0; row < rowCount; row++) {
      long product = left[row] * right[row];
      overflow |= Math.multiplyHigh(left[row], right[row]) ^ (product >> 63);
      result[row] = product;
    }
    return overflow == 0;
  }

  private boolean divideIntegers(long[] left, long[] right, long[] result, int rowCount) {
    boolean isExact = true;
    boolean isModulo = operator == ArithmeticOperator.MODULO;
    for (int row = 0; row < rowCount; row++) {
      long divisor = right[row];
      if (divisor == 0 || left[row] == Long.MIN_VALUE) {
        isExact = false;
      } else {
        result[row] = isModulo ? left[row] % divisor : left[row] / divisor;
      }
    }
    return isExact;
  }

  private void recomputeExactly(ValueVector left, ValueVector right, VectorBuilder result) {
    for (int row = 0; row < result.getRowCount(); row++) {
      if (!result.isDefined(row)) {
        continue;
      }
      BigInteger rightValue = right.getExactValue(row);
      if (isDivision() && rightValue.signum() == 0) {
        result.getFailures().add(row, ErrorCode.DIVISION_BY_ZERO);
        continue;
      }
      BigInteger leftValue = left.getExactValue(row);
      BigInteger value =
          switch (operator) {
            case ADD -> leftValue.add(rightValue);
            case SUBTRACT -> leftValue.subtract(rightValue);
            case MULTIPLY -> leftValue.multiply(rightValue);
            case DIVIDE -> leftValue.divide(rightValue);
            case MODULO -> leftValue.remainder(rightValue);
          };
      if (isWide || value.bitLength() < Long.SIZE) {
        result.setExactValue(row, value);
      } else {
        result.getFailures().add(row, ErrorCode.OVERFLOW);
      }
    }
  }

  private void computeFloats(long[] left, long[] right, VectorBuilder result) {
    long[] values = result.getValues();
    for (int row = 0; row < result.getRowCount(); row++) {
      if (!result.isDefined(row)) {
        continue;
      }
      double leftValue = Double.longBitsToDouble(left[row]);
      double rightValue = Double.longBitsToDouble(right[row]);
      double value =
          switch (operator) {
            case ADD -> leftValue + rightValue;
            case SUBTRACT -> leftValue - rightValue;
            case MULTIPLY -> leftValue * rightValue;
            case DIVIDE -> leftValue / rightValue;
            case MODULO -> leftValue % rightValue;
          };
      values[row] = Double.doubleToLongBits(value);
      if (rightValue == 0 && isDivision()) {
        result.getFailures().add(row, ErrorCode.DIVISION_BY_ZERO);
      } else if (Double.isInfinite(value)
          && Double.isFinite(leftValue)
          && Double.isFinite(rightValue)) {
        result.getFailures().add(row, ErrorCode.OVERFLOW);
      }
    }
  }

  private boolean isDivision() {
    return operator == ArithmeticOperator.DIVIDE || operator == ArithmeticOperator.MODULO;
  }
}
