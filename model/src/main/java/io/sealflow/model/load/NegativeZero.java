package io.sealflow.model.load;

import io.sealflow.api.FieldType;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.ArithmeticOperator;
import java.util.Objects;

/**
 * Keeps -0.0 out of records, where it would be a key apart from 0.0. No input holds it, and a cast
 * from float64 to float64 removes it from a computed value.
 */
final class NegativeZero {
  private NegativeZero() {}

  /** Returns an expression that equals {@code value} and is never -0.0. */
  static Expression excludeFrom(Expression value) {
    return canOccurIn(value) ? new Expression.Cast(value, FieldType.FLOAT64) : value;
  }

  private static boolean canOccurIn(Expression value) {
    if (value.type() != FieldType.FLOAT64) {
      return false;
    }
    return switch (value) {
      case Expression.Literal literal -> Objects.equals(literal.value(), -0.0);
      case Expression.Cast cast -> cast.operand().type() == FieldType.STRING;
      case Expression.Aggregate _ -> false;
      case Expression.Negate _, Expression.Call _ -> true;
      case Expression.Arithmetic arithmetic
          when arithmetic.operator() != ArithmeticOperator.ADD
              && arithmetic.operator() != ArithmeticOperator.SUBTRACT ->
          true;
      default -> value.getOperands().stream().anyMatch(NegativeZero::canOccurIn);
    };
  }
}
