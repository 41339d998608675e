package io.sealflow.analyzer.range;

import io.sealflow.api.FieldType;
import io.sealflow.model.expression.Expression;

/**
 * Recognizes float64 arithmetic on integers and constants that gives no NaN, infinity or failure.
 */
public final class FiniteFloats {
  private static final double MAX_INTEGER_MAGNITUDE = 0x1p127;

  private FiniteFloats() {}

  public static boolean isAlwaysFinite(Expression expression) {
    return expression.type() == FieldType.FLOAT64 && Double.isFinite(getMaxMagnitude(expression));
  }

  /** Returns the value of a numeric constant, or NaN for any other expression. */
  static double getConstant(Expression expression) {
    return switch (expression) {
      case Expression.Literal(_, Number value) -> value.doubleValue();
      case Expression.Negate negate -> -getConstant(negate.operand());
      default -> Double.NaN;
    };
  }

  /** Rounding is monotone, so the bound is computed in the arithmetic of the expression. */
  private static double getMaxMagnitude(Expression expression) {
    if (expression instanceof Expression.Cast cast && cast.operand().type() == FieldType.INT64) {
      return MAX_INTEGER_MAGNITUDE;
    }
    if (!(expression instanceof Expression.Arithmetic arithmetic)) {
      return Math.abs(getConstant(expression));
    }
    double left = getMaxMagnitude(arithmetic.left());
    return switch (arithmetic.operator()) {
      case ADD, SUBTRACT -> left + getMaxMagnitude(arithmetic.right());
      case MULTIPLY -> left * getMaxMagnitude(arithmetic.right());
      case DIVIDE -> left / Math.abs(getConstant(arithmetic.right()));
      case MODULO -> Double.NaN;
    };
  }
}
