package io.sealflow.analyzer.range;

import io.sealflow.api.FieldType;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Aggregate;
import io.sealflow.model.expression.Expression.Arithmetic;
import io.sealflow.model.expression.ScalarFunction;
import io.sealflow.model.expression.ThresholdBounds;
import java.util.List;

/**
 * Finds how expressions over aggregates change as records are added to a group. Their values may be
 * null at first, but never become null again.
 *
 * @param by the fields of the group
 */
public record Monotonicity(ExpressionRanges ranges, List<String> by, RuleVersion rules) {
  /** How a value changes. Unless that is UNKNOWN, it depends only on the multiset of records. */
  private enum Direction {
    CONSTANT,
    INCREASING,
    DECREASING,
    UNKNOWN;

    Direction reverse() {
      return switch (this) {
        case INCREASING -> DECREASING;
        case DECREASING -> INCREASING;
        case CONSTANT, UNKNOWN -> this;
      };
    }

    /** Returns the direction of a function that increases with both arguments. */
    Direction combine(Direction other) {
      if (this == CONSTANT || other == CONSTANT) {
        return this == CONSTANT ? other : this;
      }
      return this == other ? this : UNKNOWN;
    }

    /** Returns the direction of this value times a constant in {@code factor}. */
    Direction scale(Range factor) {
      if (this == CONSTANT || factor.isNonNegative()) {
        return this;
      }
      return factor.isNonPositive() ? reverse() : UNKNOWN;
    }

    boolean neverDecreases() {
      return this == CONSTANT || this == INCREASING;
    }
  }

  /** Returns whether {@code condition} stays true once it is, and depends on no order. */
  public boolean staysTrue(Expression condition) {
    return keepsValue(condition, true);
  }

  private boolean keepsValue(Expression condition, boolean value) {
    if (ThresholdBounds.isConstantInGroup(condition, by)) {
      return true;
    }
    return switch (condition) {
      case Expression.And _, Expression.Or _ ->
          condition.getOperands().stream().allMatch(operand -> keepsValue(operand, value));
      case Expression.Not not -> keepsValue(not.operand(), !value);
      case Expression.IsNull isNull -> !value && isNull.operand() instanceof Aggregate;
      case Expression.Comparison comparison ->
          isComparisonStable(value ? comparison : comparison.negate());
      default ->
          (value ? getDirection(condition) : getDirection(condition).reverse()).neverDecreases();
    };
  }

  private boolean isComparisonStable(Expression.Comparison comparison) {
    Direction difference =
        getDirection(comparison.left()).combine(getDirection(comparison.right()).reverse());
    return switch (comparison.operator()) {
      case GREATER, GREATER_OR_EQUAL -> difference.neverDecreases();
      case LESS, LESS_OR_EQUAL -> difference.reverse().neverDecreases();
      case EQUAL, NOT_EQUAL -> false;
    };
  }

  private Direction getDirection(Expression value) {
    if (ThresholdBounds.isConstantInGroup(value, by)) {
      return Direction.CONSTANT;
    }
    return switch (value) {
      case Aggregate aggregate -> getAggregateDirection(aggregate);
      case Arithmetic arithmetic when preservesOrder(arithmetic) ->
          getArithmeticDirection(arithmetic);
      case Expression.Negate negate when negate.type() != FieldType.FLOAT64 ->
          getDirection(negate.operand()).reverse();
      case Expression.Cast cast when preservesOrder(cast) -> getDirection(cast.operand());

      case Expression.Coalesce coalesce -> getCoalesceDirection(coalesce);
      case Expression.Call call
          when call.function() == ScalarFunction.LEAST
              || call.function() == ScalarFunction.GREATEST ->
          call.arguments().stream()
              .map(this::getDirection)
              .reduce(Direction.CONSTANT, Direction::combine);
      default -> Direction.UNKNOWN;
    };
  }

  private static boolean preservesOrder(Expression.Cast cast) {
    FieldType from = cast.operand().type();
    return (from != FieldType.STRING && cast.type() == FieldType.FLOAT64)
        || (from.isTimestamp() && cast.type().isTimestamp())
        || (from.isExactNumber() && cast.type().isDecimal());
  }

  private boolean preservesOrder(Arithmetic arithmetic) {
    return arithmetic.type() != FieldType.FLOAT64
        || (rules.isAtLeast(RuleVersion.V3) && FiniteFloats.isAlwaysFinite(arithmetic));
  }

  private Direction getAggregateDirection(Aggregate aggregate) {
    return switch (aggregate.function()) {
      case COUNT, COUNT_DISTINCT, APPROX_COUNT_DISTINCT, MAX -> Direction.INCREASING;
      case MIN -> Direction.DECREASING;
      case SUM ->
          aggregate.type().isExactNumber()
              ? Direction.INCREASING.scale(ranges.getArgumentRange(aggregate))
              : Direction.UNKNOWN;
      case AVG, LAG, VAR_POP, VAR_SAMP, ARG_MIN, ARG_MAX, APPROX_PERCENTILE -> Direction.UNKNOWN;
    };
  }

  private Direction getArithmeticDirection(Arithmetic arithmetic) {
    Direction left = getDirection(arithmetic.left());
    Direction right = getDirection(arithmetic.right());
    return switch (arithmetic.operator()) {
      case ADD -> left.combine(right);
      case SUBTRACT -> left.combine(right.reverse());
      case MULTIPLY ->
          left.scale(getFactorRange(arithmetic.right()))
              .combine(right.scale(getFactorRange(arithmetic.left())));
      case DIVIDE ->
          right == Direction.CONSTANT
              ? left.scale(getFactorRange(arithmetic.right()))
              : Direction.UNKNOWN;
      case MODULO -> Direction.UNKNOWN;
    };
  }

  /** Returns a range with the signs that {@code factor} can have. */
  private Range getFactorRange(Expression factor) {
    double constant = FiniteFloats.getConstant(factor);
    long sign = (long) Math.signum(constant);
    return factor.type() == FieldType.FLOAT64 && sign != 0
        ? Range.of(sign, sign)
        : ranges.getRange(factor);
  }

  /** The default comes first, so it must not be beyond any later value. */
  private Direction getCoalesceDirection(Expression.Coalesce coalesce) {
    if (!coalesce.type().isExactNumber() || coalesce.operands().size() != 2) {
      return Direction.UNKNOWN;
    }
    Expression value = coalesce.operands().getFirst();
    Expression defaultValue = coalesce.operands().getLast();
    Direction direction = getDirection(value);
    Range values = ranges.getRange(value);
    Range defaults = ranges.getRange(defaultValue);
    boolean isDefaultFirst =
        direction == Direction.INCREASING ? defaults.isAtMost(values) : values.isAtMost(defaults);
    return getDirection(defaultValue) == Direction.CONSTANT && isDefaultFirst
        ? direction
        : Direction.UNKNOWN;
  }
}
