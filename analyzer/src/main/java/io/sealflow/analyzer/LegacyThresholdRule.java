package io.sealflow.analyzer;

import io.sealflow.api.FieldType;
import io.sealflow.model.Component;
import io.sealflow.model.expression.AggregateFunction;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Aggregate;
import io.sealflow.model.expression.Expression.Comparison;
import io.sealflow.model.expression.Expression.ComparisonOperator;
import io.sealflow.model.expression.ThresholdBounds;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The shapes of {@code when} that {@link io.sealflow.model.RuleVersion#V1} accepts as monotone.
 * They determine the stages of a deployment of that release.
 */
final class LegacyThresholdRule {
  private final Component.Threshold threshold;
  private final Supplier<Set<String>> nonNegativeFields;

  LegacyThresholdRule(Component.Threshold threshold, Supplier<Set<String>> nonNegativeFields) {
    this.threshold = threshold;
    this.nonNegativeFields = nonNegativeFields;
  }

  /** Returns why the threshold depends on order, or nothing if it is monotone. */
  Optional<String> findViolation() {
    return threshold.select().stream()
        .filter(named -> !isConstantInGroup(named.expression()))
        .findFirst()
        .map(
            named ->
                "the selected `" + named.name() + "` depends on which record crosses the threshold")
        .or(() -> findViolation(threshold.when()));
  }

  private Optional<String> findViolation(Expression condition) {
    if (condition instanceof Expression.And || condition instanceof Expression.Or) {
      return condition.getOperands().stream()
          .flatMap(operand -> findViolation(operand).stream())
          .findFirst();
    }
    if (condition
        instanceof Comparison(ComparisonOperator operator, Expression left, Expression right)) {
      if (NonNegativeFields.removeWidening(left) instanceof Aggregate aggregate
          && isConstantInGroup(right)) {
        return findViolation(aggregate, operator);
      }
      if (NonNegativeFields.removeWidening(right) instanceof Aggregate aggregate
          && isConstantInGroup(left)) {
        return findViolation(aggregate, operator.swapOperands());
      }
    }
    return Optional.of(
        "`when` does not compare an aggregate with a fixed bound, so it may turn false again");
  }

  private Optional<String> findViolation(Aggregate aggregate, ComparisonOperator operator) {
    boolean above =
        operator == ComparisonOperator.GREATER || operator == ComparisonOperator.GREATER_OR_EQUAL;
    boolean below =
        operator == ComparisonOperator.LESS || operator == ComparisonOperator.LESS_OR_EQUAL;
    boolean stable =
        switch (aggregate.function()) {
          case COUNT, COUNT_DISTINCT, MAX, SUM -> above;
          case MIN -> below;
          default -> false;
        };
    if (!stable) {
      return Optional.of("a later record can make `when` false again");
    }
    return aggregate.function() == AggregateFunction.SUM
        ? findSumViolation(aggregate)
        : Optional.empty();
  }

  private Optional<String> findSumViolation(Aggregate sum) {
    if (sum.type() != FieldType.INT64) {
      return Optional.of("the rounding of a float64 sum depends on the order of its values");
    }
    if (!(sum.argument() instanceof Expression.FieldReference reference)) {
      return Optional.of("the summed expression may be negative, so the sum can fall again");
    }
    String name = reference.field().name();
    Expression filter = sum.filter();
    boolean proven =
        (filter != null && NonNegativeFields.findBounded(filter).contains(name))
            || nonNegativeFields.get().contains(name);
    return proven
        ? Optional.empty()
        : Optional.of("`" + name + "` may be negative, so its sum can fall again");
  }

  private boolean isConstantInGroup(Expression expression) {
    return ThresholdBounds.isConstantInGroup(expression, threshold.by());
  }
}
