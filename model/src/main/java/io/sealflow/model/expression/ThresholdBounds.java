package io.sealflow.model.expression;

import io.sealflow.api.FieldType;
import io.sealflow.model.expression.Expression.And;
import io.sealflow.model.expression.Expression.Comparison;
import io.sealflow.model.expression.Expression.IsNull;
import io.sealflow.model.expression.Expression.Literal;
import io.sealflow.model.expression.Expression.Or;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes the failures of a monotone threshold independent of the arrival order.
 *
 * <p>Counterexample: in {@code count(*) >= 3 OR sum(x) > 100 / limit} with a limit of 0,
 * short-circuit evaluation fails the first two records, which differ between replicas.
 */
public final class ThresholdBounds {
  private ThresholdBounds() {}

  /** Returns whether {@code expression} reads only constants and the fields {@code by}. */
  public static boolean isConstantInGroup(Expression expression, List<String> by) {
    return Expressions.getAggregates(expression).isEmpty()
        && by.containsAll(Expressions.getFieldNames(expression));
  }

  /**
   * If {@code when} is an AND or OR of comparisons between aggregates and bounds, returns an equal
   * condition that first evaluates every computed bound. Otherwise returns {@code when}.
   */
  public static Expression createStrictCondition(Expression when, List<String> by) {
    List<Expression> operands = new ArrayList<>();
    for (Expression bound : findStrictBounds(when, by)) {
      if (!bound.getOperands().isEmpty()) {
        operands.add(new Or(List.of(new IsNull(bound), new Literal(FieldType.BOOL, true))));
      }
    }
    operands.add(when);
    return operands.size() == 1 ? when : new And(operands);
  }

  /** Returns the bounds that {@link #createStrictCondition} evaluates first. */
  public static List<Expression> findStrictBounds(Expression when, List<String> by) {
    List<Expression> bounds = new ArrayList<>();
    return collectBounds(when, by, bounds) ? bounds : List.of();
  }

  private static boolean collectBounds(Expression when, List<String> by, List<Expression> bounds) {
    if (when instanceof And || when instanceof Or) {
      return when.getOperands().stream().allMatch(operand -> collectBounds(operand, by, bounds));
    }
    if (!(when instanceof Comparison) || Expressions.getAggregates(when).isEmpty()) {
      return false;
    }
    return bounds.addAll(
        when.getOperands().stream().filter(operand -> isConstantInGroup(operand, by)).toList());
  }
}
