package io.sealflow.operators.aggregate;

import io.sealflow.api.FieldType;
import io.sealflow.model.expression.AggregateFunction;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Aggregate;
import io.sealflow.model.expression.Expression.Arithmetic;
import io.sealflow.model.expression.Expression.Comparison;
import io.sealflow.model.expression.Expression.ComparisonOperator;
import io.sealflow.model.expression.Expression.Literal;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.expression.ScalarFunction;
import io.sealflow.operators.expression.ExpressionProperties;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An over-approximation of a threshold's {@code when}, by interval arithmetic. If, over some rows,
 * {@code condition} is not true and none of {@code overflowChecks} fails, then {@code when} is not
 * true and does not fail for any subset of those rows.
 */
record RelaxedCondition(Expression condition, List<Expression> overflowChecks) {
  private static final Literal ZERO = new Literal(FieldType.INT64, 0L);

  /** Bounds of an integer value over all subsets of rows; null only if the value always is. */
  private record Interval(Expression lower, Expression upper) {}

  /** Returns nothing if {@code when} has no useful approximation. */
  static Optional<RelaxedCondition> of(Expression when) {
    List<Expression> overflowChecks = new ArrayList<>();
    return Optional.ofNullable(relaxCondition(when, overflowChecks))
        .map(condition -> new RelaxedCondition(condition, overflowChecks));
  }

  AggregateList getAggregates() {
    return AggregateList.of(Stream.concat(Stream.of(condition), overflowChecks.stream()).toList());
  }

  private static @Nullable Expression relaxCondition(Expression when, List<Expression> checks) {
    if (when instanceof Comparison comparison) {
      return relaxComparison(comparison, checks);
    }
    if (!(when instanceof Expression.And || when instanceof Expression.Or)) {
      return null;
    }
    List<Expression> operands = new ArrayList<>();
    for (Expression operand : when.getOperands()) {
      Expression relaxed = relaxCondition(operand, checks);
      if (relaxed != null) {
        operands.add(relaxed);
      } else if (when instanceof Expression.Or || ExpressionProperties.canFail(operand)) {
        return null;
      }
    }
    if (operands.isEmpty()) {
      return null;
    }
    return when instanceof Expression.Or
        ? new Expression.Or(operands)
        : new Expression.And(operands);
  }

  private static @Nullable Expression relaxComparison(Comparison when, List<Expression> checks) {
    Interval left = findInterval(when.left(), checks);
    Interval right = findInterval(when.right(), checks);
    if (left == null || right == null) {
      return null;
    }
    return switch (when.operator()) {
      case GREATER, GREATER_OR_EQUAL -> new Comparison(when.operator(), left.upper, right.lower);
      case LESS, LESS_OR_EQUAL -> new Comparison(when.operator(), left.lower, right.upper);
      case EQUAL ->
          new Expression.And(
              List.of(
                  new Comparison(ComparisonOperator.GREATER_OR_EQUAL, left.upper, right.lower),
                  new Comparison(ComparisonOperator.LESS_OR_EQUAL, left.lower, right.upper)));
      case NOT_EQUAL -> null;
    };
  }

  private static @Nullable Interval findInterval(Expression value, List<Expression> checks) {
    if (!value.type().isExactNumber() && !value.type().isTimestamp()) {
      return null;
    }
    if (value instanceof Literal) {
      return new Interval(value, value);
    }
    if (Expressions.getAggregates(value).isEmpty()) {
      return ExpressionProperties.canFail(value) ? null : getExtremes(value, null);
    }
    return switch (value) {
      case Aggregate aggregate -> findAggregateInterval(aggregate);
      case Arithmetic arithmetic -> findArithmeticInterval(arithmetic, checks);
      case Expression.Cast(var time, var type, _)
          when time.type().isTimestamp() && type == FieldType.TIMESTAMP -> {
        Interval exact = findInterval(time, checks);
        yield exact == null
            ? null
            : new Interval(
                new Expression.Cast(exact.lower, type), new Expression.Cast(exact.upper, type));
      }
      default -> null;
    };
  }

  private static @Nullable Interval findAggregateInterval(Aggregate aggregate) {
    return switch (aggregate.function()) {
      case COUNT -> new Interval(ZERO, aggregate);
      case SUM ->
          new Interval(
              createClampedSum(aggregate, ScalarFunction.LEAST),
              createClampedSum(aggregate, ScalarFunction.GREATEST));
      case MIN, MAX ->
          getExtremes(Objects.requireNonNull(aggregate.argument()), aggregate.filter());
      case AVG,
          COUNT_DISTINCT,
          LAG,
          VAR_POP,
          VAR_SAMP,
          ARG_MIN,
          ARG_MAX,
          APPROX_PERCENTILE,
          APPROX_COUNT_DISTINCT ->
          null;
    };
  }

  private static @Nullable Interval findArithmeticInterval(
      Arithmetic value, List<Expression> checks) {
    Interval left = findInterval(value.left(), checks);
    Interval right = findInterval(value.right(), checks);
    if (left == null || right == null) {
      return null;
    }
    boolean isIncreasing =
        switch (value.operator()) {
          case ADD, SUBTRACT -> true;
          case MULTIPLY -> isPositive(value.left()) || isPositive(value.right());
          case DIVIDE -> isPositive(value.right());
          case MODULO -> false;
        };
    if (!isIncreasing) {
      return null;
    }
    if (value.operator() == Expression.ArithmeticOperator.SUBTRACT) {
      right = new Interval(/* lower= */ right.upper, /* upper= */ right.lower);
    }
    Expression lower = new Arithmetic(value.operator(), left.lower, right.lower, value.type());
    Expression upper = new Arithmetic(value.operator(), left.upper, right.upper, value.type());
    checks.add(lower);
    checks.add(upper);
    return new Interval(lower, upper);
  }

  private static boolean isPositive(Expression value) {
    return value instanceof Literal(_, Long number) && number > 0;
  }

  private static Interval getExtremes(Expression value, @Nullable Expression filter) {
    return new Interval(
        new Aggregate(AggregateFunction.MIN, value, filter, value.type()),
        new Aggregate(AggregateFunction.MAX, value, filter, value.type()));
  }

  private static Aggregate createClampedSum(Aggregate sum, ScalarFunction clamp) {
    List<Expression> arguments =
        List.of(Objects.requireNonNull(sum.argument()), new Literal(sum.type(), 0L));
    return new Aggregate(
        AggregateFunction.SUM,
        new Expression.Call(clamp, arguments, sum.type()),
        sum.filter(),
        sum.type());
  }
}
