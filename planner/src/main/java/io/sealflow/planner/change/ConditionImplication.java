package io.sealflow.planner.change;

import io.sealflow.api.FieldType;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.And;
import io.sealflow.model.expression.Expression.Comparison;
import io.sealflow.model.expression.Expression.Or;
import java.math.BigDecimal;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Proves that one condition selects a subset of another's rows, if only numeric bounds differ. */
final class ConditionImplication {
  private ConditionImplication() {}

  /** Returns true only if {@code wide} holds for every row for which {@code narrow} does. */
  static boolean implies(Expression narrow, Expression wide) {
    if (hasEqualSyntax(narrow, wide) || wide.equals(new Expression.Literal(FieldType.BOOL, true))) {
      return true;
    } else if (narrow instanceof Or(var operands)) {
      return operands.stream().allMatch(operand -> implies(operand, wide));
    } else if (wide instanceof Or(var operands)) {
      return operands.stream().anyMatch(operand -> implies(narrow, operand));
    } else if (wide instanceof And(var operands)) {
      return operands.stream().allMatch(operand -> implies(narrow, operand));
    } else if (narrow instanceof And(var operands)) {
      return operands.stream().anyMatch(operand -> implies(operand, wide));
    }
    return narrow instanceof Comparison first
        && wide instanceof Comparison second
        && hasTighterBound(first, second);
  }

  private static boolean hasTighterBound(Comparison narrow, Comparison wide) {
    BigDecimal narrowBound = findNumber(narrow.right());
    BigDecimal wideBound = findNumber(wide.right());
    if (narrowBound == null
        || wideBound == null
        || narrow.operator() != wide.operator()
        || !hasEqualSyntax(narrow.left(), wide.left())) {
      return false;
    }
    return switch (narrow.operator()) {
      case GREATER, GREATER_OR_EQUAL -> narrowBound.compareTo(wideBound) >= 0;
      case LESS, LESS_OR_EQUAL -> narrowBound.compareTo(wideBound) <= 0;
      case EQUAL, NOT_EQUAL -> false;
    };
  }

  private static @Nullable BigDecimal findNumber(Expression constant) {
    return switch (constant) {
      case Expression.Literal(var type, Long value) -> BigDecimal.valueOf(value, type.getScale());
      case Expression.Literal(var _, Double value) when Double.isFinite(value) ->
          new BigDecimal(value);
      case Expression.Cast(var operand, var type, _) when type == FieldType.FLOAT64 ->
          findNumber(operand);
      case Expression.Negate(var operand) ->
          Optional.ofNullable(findNumber(operand)).map(BigDecimal::negate).orElse(null);
      default -> null;
    };
  }

  private static boolean hasEqualSyntax(Expression first, Expression second) {
    return Definitions.describeSyntax(first).equals(Definitions.describeSyntax(second));
  }
}
