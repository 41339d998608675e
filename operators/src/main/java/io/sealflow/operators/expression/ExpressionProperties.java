package io.sealflow.operators.expression;

import io.sealflow.api.FieldType;
import io.sealflow.model.expression.AggregateFunction;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.expression.ScalarFunction;
import java.util.BitSet;

/** Static properties of expressions that decide what must be read and evaluated. */
public final class ExpressionProperties {
  private ExpressionProperties() {}

  /** Returns the indexes of the fields that {@code expression} reads. */
  public static BitSet getReadColumns(Expression expression) {
    BitSet columns = new BitSet();
    addReadColumns(expression, true, columns);
    return columns;
  }

  /** Returns the indexes of the fields that {@code expression} reads outside its aggregates. */
  public static BitSet getUngroupedColumns(Expression expression) {
    BitSet columns = new BitSet();
    addReadColumns(expression, false, columns);
    return columns;
  }

  /** Returns false only if no row can fail. The accumulation of aggregates is not considered. */
  public static boolean canFail(Expression expression) {
    return canNodeFail(expression)
        || expression.getOperands().stream().anyMatch(ExpressionProperties::canFail);
  }

  /** As {@link #canFail}, if the operands of {@code expression} succeed. */
  public static boolean canNodeFail(Expression expression) {
    return switch (expression) {
      case Expression.Arithmetic arithmetic -> !isSafeDivision(arithmetic);
      case Expression.Negate negate -> negate.type() == FieldType.INT64;
      case Expression.Cast cast ->
          cast.operand().type() == FieldType.STRING
              || cast.type().isDecimal()
              || cast.type() == FieldType.TIMESTAMP_MICROS
              || (cast.operand().type() == FieldType.FLOAT64
                  && cast.type() != FieldType.STRING
                  && cast.type() != FieldType.FLOAT64);
      case Expression.Call call ->
          call.function() == ScalarFunction.ABS || call.function().hasRestrictedDomain();
      case Expression.Window _ -> true;
      default -> false;
    };
  }

  /** Returns whether the value derives from an int64 or decimal sum, which may exceed its type. */
  public static boolean containsIntegerSum(Expression expression) {
    return Expressions.getAggregates(expression).stream()
        .anyMatch(
            aggregate ->
                aggregate.function() == AggregateFunction.SUM && aggregate.type().isExactNumber());
  }

  private static boolean isSafeDivision(Expression.Arithmetic arithmetic) {
    return !arithmetic.type().isDecimal()
        && (arithmetic.operator() == Expression.ArithmeticOperator.DIVIDE
            || arithmetic.operator() == Expression.ArithmeticOperator.MODULO)
        && arithmetic.right() instanceof Expression.Literal(_, Long divisor)
        && divisor > 0;
  }

  private static void addReadColumns(
      Expression expression, boolean isAggregateIncluded, BitSet columns) {
    if (expression instanceof Expression.FieldReference reference) {
      columns.set(reference.index());
    } else if (isAggregateIncluded || !(expression instanceof Expression.Aggregate)) {
      expression.getOperands().forEach(each -> addReadColumns(each, isAggregateIncluded, columns));
    }
  }
}
