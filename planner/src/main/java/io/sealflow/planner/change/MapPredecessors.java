package io.sealflow.planner.change;

import io.sealflow.model.Component;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.NamedExpression;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the running {@code map} from which a renamed or split one has taken over a field. */
record MapPredecessors(PlannedVersion before, PlannedVersion after) {
  /** Returns the name of the predecessor of the new component {@code name}. */
  Optional<String> findPredecessor(String name) {
    return getMappings(before)
        .filter(
            previous ->
                previous.fields().stream().anyMatch(field -> isMovedTo(name, previous, field)))
        .map(Component::getName)
        .findFirst();
  }

  /**
   * Returns whether {@code name} only copies {@code field}, and its predecessor or a further map
   * computes it.
   */
  boolean isComputationMoved(String previousName, String name, String field) {
    return findComputation(after, name, field) == null
        && (findComputation(after, previousName, field) != null
            || findNewComputations(field).findAny().isPresent());
  }

  private Stream<String> findNewComputations(String field) {
    return getMappings(after)
        .map(Component::getName)
        .filter(name -> findComputation(after, name, field) != null)
        .filter(name -> findComputation(before, name, field) == null);
  }

  /** Of several maps that compute the field anew, one with an unchanged expression continues it. */
  private boolean isMovedTo(String name, Component.Mapping previous, NamedExpression field) {
    Expression expression = findComputation(before, previous.getName(), field.name());
    if (expression == null || findComputation(after, previous.getName(), field.name()) != null) {
      return false;
    }
    Object rows = before.definitions().describeRows(previous.getName());
    var successors =
        findNewComputations(field.name())
            .filter(each -> after.definitions().describeRows(each).equals(rows))
            .toList();
    var unchanged =
        successors.stream()
            .filter(
                each ->
                    Definitions.describeSyntax(findComputation(after, each, field.name()))
                        .equals(Definitions.describeSyntax(expression)))
            .toList();
    return (unchanged.isEmpty() ? successors : unchanged).contains(name);
  }

  /** Returns null unless {@code component} is a map that does more than copy {@code field}. */
  private static @Nullable Expression findComputation(
      PlannedVersion version, String component, String field) {
    Expression expression =
        version.hasComponent(component)
                && version.getComponent(component) instanceof Component.Mapping mapping
            ? Definitions.findExpression(mapping.fields(), field)
            : null;
    return expression instanceof Expression.FieldReference ? null : expression;
  }

  private static Stream<Component.Mapping> getMappings(PlannedVersion version) {
    return version.analysis().pipeline().components().stream()
        .filter(Component.Mapping.class::isInstance)
        .map(Component.Mapping.class::cast);
  }
}
