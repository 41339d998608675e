package io.sealflow.testkit.oracle;

import io.sealflow.model.expression.Expression.ArithmeticOperator;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** Checked arithmetic on Long, Double and, for integer sums, BigInteger. */
final class Numbers {
  private static final int WIDE_MAGNITUDE_BITS = 127;

  private Numbers() {}

  static @Nullable Object applyOperator(
      ArithmeticOperator operator, @Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return null;
    }
    if (left instanceof Double number) {
      return applyFloatOperator(operator, number, (Double) right);
    }
    BigInteger first = convertToWide(left);
    BigInteger second = convertToWide(right);
    BigInteger result =
        switch (operator) {
          case ADD -> first.add(second);
          case SUBTRACT -> first.subtract(second);
          case MULTIPLY -> first.multiply(second);
          case DIVIDE -> first.divide(second);
          case MODULO -> first.remainder(second);
        };
    if (result.bitLength() > WIDE_MAGNITUDE_BITS) {
      throw new ArithmeticException("128-bit overflow: " + result);
    }
    return left instanceof Long && right instanceof Long
        ? (Object) result.longValueExact()
        : result;
  }

  static @Nullable Object negateNumber(@Nullable Object value) {
    if (value instanceof BigDecimal decimal) {
      return decimal.negate();
    }
    return value instanceof Double number
        ? (Object) (-number)
        : applyOperator(ArithmeticOperator.SUBTRACT, 0L, value);
  }

  /** Compares as SQL does: -0.0 equals 0.0, and NaN is the greatest value. */
  static int compareNumbers(Number left, Number right) {
    if (left instanceof BigDecimal decimal) {
      return decimal.compareTo((BigDecimal) right);
    }
    if (left instanceof Double) {
      // Adding 0.0 converts -0.0 to 0.0.
      return Double.compare(left.doubleValue() + 0.0, right.doubleValue() + 0.0);
    }
    return convertToWide(left).compareTo(convertToWide(right));
  }

  static long convertToLong(Object value) {
    return switch (value) {
      case Boolean flag -> flag ? 1 : 0;
      case Double number -> new BigDecimal(number).toBigInteger().longValueExact();
      default -> Times.getMillis(value);
    };
  }

  static BigInteger convertToWide(Object value) {
    return value instanceof BigInteger wide ? wide : BigInteger.valueOf((Long) value);
  }

  private static double applyFloatOperator(ArithmeticOperator operator, double left, double right) {
    boolean isDivision =
        operator == ArithmeticOperator.DIVIDE || operator == ArithmeticOperator.MODULO;
    if (isDivision && right == 0) {
      throw new ArithmeticException("division of " + left + " by zero");
    }
    double result =
        switch (operator) {
          case ADD -> left + right;
          case SUBTRACT -> left - right;
          case MULTIPLY -> left * right;
          case DIVIDE -> left / right;
          case MODULO -> left % right;
        };
    if (Double.isInfinite(result) && Double.isFinite(left) && Double.isFinite(right)) {
      throw new ArithmeticException("float64 overflow in " + left + " " + operator + " " + right);
    }
    return result;
  }
}
