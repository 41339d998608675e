package io.sealflow.planner.change;

import io.sealflow.model.Component;
import io.sealflow.model.expression.AggregateFunction;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Comparison;
import io.sealflow.model.expression.Expression.ComparisonOperator;
import io.sealflow.model.expression.Expressions;
import io.sealflow.planner.change.Definitions.Constants;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares the definitions on which the monotonicity of a threshold depends. */
final class ThresholdInputs {
  private ThresholdInputs() {}

  /**
   * Returns whether {@code name}, a threshold in both versions, evaluates the same {@code when} for
   * the same rows and values. Only the constant bounds of its aggregates may differ.
   */
  static boolean hasEqualOperands(PlannedVersion before, PlannedVersion after, String name) {
    return before.hasEqualTextAndJars(after)
        || (describeWhen(before, name).equals(describeWhen(after, name))
            && describeRestrictions(before, name).equals(describeRestrictions(after, name)));
  }

  private static Object describeWhen(PlannedVersion version, String name) {
    var threshold = (Component.Threshold) version.getComponent(name);
    // The proof for a count may use that its bounds exclude 0.
    boolean hasOnlyCounts =
        Expressions.getAggregates(threshold.when()).stream()
            .map(Expression.Aggregate::function)
            .allMatch(Set.of(AggregateFunction.COUNT, AggregateFunction.COUNT_DISTINCT)::contains);
    return describeExpression(
        version, threshold, hasOnlyCounts ? threshold.when() : removeBounds(threshold.when()));
  }

  /** Reduces each inequality between aggregates and a constant to its operand and direction. */
  private static Expression removeBounds(Expression expression) {
    if (expression instanceof Comparison(var operator, var left, var right)) {
      if (isConstant(left) && !isConstant(right)) {
        return removeBounds(
            new Comparison(operator.swapOperands(), /* left= */ right, /* right= */ left));
      }
      if (!isConstant(right) || Expressions.getAggregates(left).isEmpty()) {
        return expression;
      }
      Expression bound = new Expression.Literal(right.type(), null);
      return switch (operator) {
        case GREATER, GREATER_OR_EQUAL -> new Comparison(ComparisonOperator.GREATER, left, bound);
        case LESS, LESS_OR_EQUAL -> new Comparison(ComparisonOperator.LESS, left, bound);
        case EQUAL, NOT_EQUAL -> expression;
      };
    }
    return expression instanceof Expression.Condition
        ? Expressions.mapOperands(expression, ThresholdInputs::removeBounds)
        : expression;
  }

  private static boolean isConstant(Expression expression) {
    return Expressions.getFieldNames(expression).isEmpty()
        && Expressions.getAggregates(expression).isEmpty();
  }

  /** Describes the rows of the input, and the conditions and declared bounds upstream. */
  private static Object describeRestrictions(PlannedVersion version, String name) {
    return List.of(
        version.definitions().countInputRows(version.getComponent(name)),
        version.findUpstream(name, _ -> true).stream()
            .filter(version::hasComponent)
            .flatMap(upstream -> describeRestriction(version, version.getComponent(upstream)))
            .collect(Collectors.toSet()));
  }

  private static Stream<Object> describeRestriction(PlannedVersion version, Component component) {
    return switch (component) {
      case Component.Filter filter ->
          Stream.of(
              List.of(
                  version.definitions().countInputRows(filter),
                  describeExpression(version, filter, filter.where())));
      case Component.Aggregate aggregate ->
          Stream.of(List.of(aggregate.getName(), Definitions.describeSyntax(aggregate.having())));
      case Component.Lookup lookup -> Stream.of(lookup.table().schema());
      case Component.Custom custom -> Stream.of(custom.getOutputs());
      default -> Stream.empty();
    };
  }

  private static Object describeExpression(
      PlannedVersion version, Component component, Expression expression) {
    String stream = component.getInputs().getFirst().stream();
    return Definitions.describeValue(
        expression,
        Constants.COMPARED,
        field -> version.definitions().describeField(stream, field, Constants.COMPARED));
  }
}
