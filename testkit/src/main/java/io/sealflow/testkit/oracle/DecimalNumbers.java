package io.sealflow.testkit.oracle;

import io.sealflow.api.FieldType;
import io.sealflow.model.expression.Expression.ArithmeticOperator;
import io.sealflow.model.expression.ScalarFunction;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** Checked arithmetic on decimals, each a BigDecimal with the scale of its type. */
final class DecimalNumbers {
  private static final int MAX_DIGITS = 18;
  private static final int WIDE_MAGNITUDE_BITS = 127;

  private DecimalNumbers() {}

  /** Returns {@code value}, or throws if a record cannot hold it. */
  static BigDecimal checkDigits(BigDecimal value) {
    if (value.precision() > MAX_DIGITS) {
      throw new ArithmeticException("decimal overflow: " + value);
    }
    return value;
  }

  static @Nullable Object applyOperator(
      ArithmeticOperator operator, @Nullable Object left, @Nullable Object right, FieldType type) {
    if (left == null || right == null) {
      return null;
    }
    BigDecimal first = convertToDecimal(left);
    BigDecimal second = convertToDecimal(right);
    if (type == FieldType.FLOAT64) {
      return first.divide(second, new MathContext(200)).doubleValue();
    }
    return roundTo(
        type,
        switch (operator) {
          case ADD -> first.add(second);
          case SUBTRACT -> first.subtract(second);
          case MULTIPLY -> first.multiply(second);
          case DIVIDE -> first.divide(second, type.getScale(), RoundingMode.HALF_UP);
          case MODULO -> first.remainder(second);
        });
  }

  /** Converts {@code value} to {@code type}; one of them is a decimal. */
  static Object convertValue(Object value, FieldType type) {
    BigDecimal number = convertToDecimal(value);
    return switch (type) {
      case STRING -> number.toPlainString();
      case FLOAT64 -> (Object) number.doubleValue();
      case INT64 -> (Object) number.toBigInteger().longValueExact();
      default ->
          value instanceof String ? checkDigits(roundTo(type, number)) : roundTo(type, number);
    };
  }

  static Object applyFunction(ScalarFunction function, BigDecimal value) {
    return switch (function) {
      case ABS -> value.abs();
      case SIGN -> (Object) (long) value.signum();
      case FLOOR -> value.setScale(0, RoundingMode.FLOOR);
      case CEIL -> value.setScale(0, RoundingMode.CEILING);
      default -> throw new AssertionError(function + " takes no decimal");
    };
  }

  private static BigDecimal roundTo(FieldType type, BigDecimal value) {
    BigDecimal rounded = value.setScale(type.getScale(), RoundingMode.HALF_UP);
    if (rounded.unscaledValue().bitLength() > WIDE_MAGNITUDE_BITS) {
      throw new ArithmeticException("128-bit overflow: " + rounded);
    }
    return rounded;
  }

  private static BigDecimal convertToDecimal(Object value) {
    return value instanceof BigDecimal decimal ? decimal : new BigDecimal(value.toString().strip());
  }
}
