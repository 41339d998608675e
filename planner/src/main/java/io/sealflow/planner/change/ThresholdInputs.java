package io.sealflow.planner.change;

import io.sealflow.model.Component;
import io.sealflow.model.expression.Expression;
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
   * Returns whether {@code name}, a threshold in both versions, compares only values that it
   * already does in {@code before}, for the same rows. Its bounds may differ.
   */
  static boolean hasEqualOperands(PlannedVersion before, PlannedVersion after, String name) {
    return before.hasEqualTextAndJars(after)
        || (describeOperands(before, name).containsAll(describeOperands(after, name))
            && describeRestrictions(before, name).equals(describeRestrictions(after, name)));
  }

  private static Set<Object> describeOperands(PlannedVersion version, String name) {
    var threshold = (Component.Threshold) version.getComponent(name);
    return findOperands(threshold.when())
        .filter(operand -> !Expressions.getAggregates(operand).isEmpty())
        .map(operand -> describeExpression(version, threshold, operand))
        .collect(Collectors.toSet());
  }

  private static Stream<Expression> findOperands(Expression expression) {
    return expression instanceof Expression.Condition
        ? expression.getOperands().stream().flatMap(ThresholdInputs::findOperands)
        : Stream.of(expression);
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
