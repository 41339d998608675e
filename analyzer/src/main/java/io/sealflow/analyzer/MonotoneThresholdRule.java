package io.sealflow.analyzer;

import io.sealflow.analyzer.range.ExpressionRanges;
import io.sealflow.analyzer.range.FiniteFloats;
import io.sealflow.analyzer.range.Monotonicity;
import io.sealflow.analyzer.range.Range;
import io.sealflow.model.Component;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.expression.AggregateFunction;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Aggregate;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.model.expression.ThresholdBounds;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A threshold is confluent if every order of a group's records makes {@code when} true at some
 * record or none does, the same records fail in each, and {@code select} is the same whichever
 * record crosses.
 *
 * <p>Counterexamples: the amounts +120, -50 cross a limit of 100 in one order only; 60, 50, 70
 * cross it in every order, but with a running total of 110, 120 or 130; and in {@code 100 / x > 9}
 * a 0 fails only if it precedes the crossing record.
 */
final class MonotoneThresholdRule {
  private final Component.Threshold threshold;
  private final ExpressionRanges ranges;
  private final Monotonicity monotonicity;

  /** The bounds that every record evaluates first. */
  private final Set<Expression> strictBounds;

  MonotoneThresholdRule(Component.Threshold threshold, ExpressionRanges ranges) {
    this.threshold = threshold;
    this.ranges = ranges;
    this.strictBounds =
        Set.copyOf(ThresholdBounds.findStrictBounds(threshold.when(), threshold.by()));
    this.monotonicity = new Monotonicity(ranges, threshold.by(), threshold.rules());
  }

  /** Returns why the threshold depends on order, or nothing if it is confluent. */
  Optional<String> findViolation() {
    if (threshold.signature().ttlMillis() > 0) {
      return Optional.of(
          "whether a group has expired by its `ttl` depends on the records before it");
    }
    for (NamedExpression named : threshold.select()) {
      if (!isConstantInGroup(named.expression())) {
        return Optional.of(
            "the selected `" + named.name() + "` depends on which record crosses the threshold");
      }
    }
    if (!isReachedInEveryOrder(threshold.when())) {
      return Optional.of(describeViolation());
    }
    return threshold.rules().hasCheckedFloatSum(threshold.when())
            || canFailInSomeOrders(threshold.when(), true)
        ? Optional.of(
            "`when` can fail, as by an overflow of fields without `min` and `max`, and which records fail depends on their order")
        : Optional.empty();
  }

  /** Returns whether the order cannot decide if {@code condition} is ever true. */
  private boolean isReachedInEveryOrder(Expression condition) {
    if (Expressions.getAggregates(condition).isEmpty()
        || monotonicity.staysTrue(condition)
        || readsOneCount(condition)) {
      return true;
    }
    List<Expression> varying =
        condition.getOperands().stream().filter(operand -> !isConstantInGroup(operand)).toList();
    return (condition instanceof Expression.Or
            || (condition instanceof Expression.And && varying.size() == 1))
        && varying.stream().allMatch(this::isReachedInEveryOrder);
  }

  /** A count takes each value from 1 to its last in every order. It may be 0 in only some. */
  private boolean readsOneCount(Expression condition) {
    Set<Aggregate> aggregates = Expressions.getAggregates(condition);
    Aggregate count = aggregates.iterator().next();
    if (aggregates.size() > 1
        || readsCurrentRecord(condition)
        || (count.function() != AggregateFunction.COUNT
            && count.function() != AggregateFunction.COUNT_DISTINCT)) {
      return false;
    }
    return !ranges
        .assume(count, Range.of(0, 0))
        .mayBeTrue(
            threshold.rules().isAtLeast(RuleVersion.V3)
                ? ExpressionRanges.removeNegations(condition, false)
                : condition);
  }

  private boolean readsCurrentRecord(Expression expression) {
    return expression instanceof Expression.FieldReference
        ? !isConstantInGroup(expression)
        : !(expression instanceof Aggregate)
            && expression.getOperands().stream().anyMatch(this::readsCurrentRecord);
  }

  /**
   * Returns whether the order can decide which records fail. An aggregate's argument is evaluated
   * for every record. A constant is harmless if all records of a group reach it or none does.
   */
  private boolean canFailInSomeOrders(Expression expression, boolean isReachedUniformly) {
    if (expression instanceof Aggregate
        || strictBounds.contains(expression)
        || (isReachedUniformly && isConstantInGroup(expression))) {
      return false;
    }
    boolean isLazy =
        expression instanceof Expression.And
            || expression instanceof Expression.Or
            || expression instanceof Expression.Case
            || expression instanceof Expression.Coalesce
            || expression instanceof Expression.In;
    boolean isNextUniform = isReachedUniformly;
    for (Expression operand : expression.getOperands()) {
      if (canFailInSomeOrders(operand, isNextUniform)) {
        return true;
      }
      isNextUniform &= !isLazy || isConstantInGroup(operand);
    }
    return ranges.canOperationFail(expression)
        && !(threshold.rules().isAtLeast(RuleVersion.V3)
            && FiniteFloats.isAlwaysFinite(expression));
  }

  private String describeViolation() {
    for (Aggregate aggregate : Expressions.getAggregates(threshold.when())) {
      if (aggregate.function().isVariance()) {
        return "a later record can raise or lower a variance or standard deviation";
      }
      if (aggregate.function() == AggregateFunction.APPROX_PERCENTILE) {
        return "a later record can raise or lower a percentile";
      }
      if (aggregate.function().hasSortKey()) {
        return "a later record can replace the value of `arg_min` or `arg_max`";
      }
      if (aggregate.function() == AggregateFunction.SUM && !aggregate.type().isExactNumber()) {
        return "the rounding of a float64 sum depends on the order of its values";
      }
      if (aggregate.function() == AggregateFunction.SUM
          && !ranges.getArgumentRange(aggregate).isNonNegative()) {
        return aggregate.argument() instanceof Expression.FieldReference reference
            ? "`" + reference.field().name() + "` may be negative, so its sum can fall again"
            : "the summed expression may be negative, so the sum can fall again";
      }
    }
    return readsCurrentRecord(threshold.when())
        ? "`when` combines aggregates with the current record, so it may be true in only some orders"
        : "a later record can make `when` false again";
  }

  private boolean isConstantInGroup(Expression expression) {
    return ThresholdBounds.isConstantInGroup(expression, threshold.by());
  }
}
