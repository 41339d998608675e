package io.sealflow.model.expression;

import io.sealflow.model.expression.Expression.Aggregate;
import io.sealflow.model.expression.Expression.Case;
import io.sealflow.model.expression.Expression.Coalesce;
import io.sealflow.model.expression.Expression.FieldReference;
import io.sealflow.model.expression.Expression.IsNull;
import io.sealflow.model.expression.Expression.Literal;
import io.sealflow.model.expression.Expression.Window;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Queries on expression trees. */
public final class Expressions {
  private Expressions() {}

  /** Returns the names of the fields that {@code expression} reads, in order of occurrence. */
  public static Set<String> getFieldNames(Expression expression) {
    Set<String> names = new LinkedHashSet<>();
    visitNodes(
        expression,
        node -> {
          if (node instanceof FieldReference reference) {
            names.add(reference.field().name());
          }
        });
    return names;
  }

  /** Returns the distinct aggregates of {@code expression}, in order of occurrence. */
  public static Set<Aggregate> getAggregates(Expression expression) {
    Set<Aggregate> aggregates = new LinkedHashSet<>();
    visitNodes(
        expression,
        node -> {
          if (node instanceof Aggregate aggregate) {
            aggregates.add(aggregate);
          }
        });
    return aggregates;
  }

  /** Returns false only if the value is never null. A group has at least one record. */
  public static boolean isNullable(Expression expression) {
    return switch (expression) {
      case Literal literal -> literal.value() == null;
      case FieldReference reference -> reference.field().optional();
      case IsNull _ -> false;
      case Coalesce coalesce -> coalesce.operands().stream().allMatch(Expressions::isNullable);
      case Case conditional ->
          isNullable(conditional.otherwise())
              || conditional.branches().stream().anyMatch(branch -> isNullable(branch.result()));
      case Aggregate aggregate ->
          switch (aggregate.function()) {
            case COUNT, COUNT_DISTINCT -> false;
            case SUM, MIN, MAX, AVG -> aggregate.filter() != null || hasNullableOperand(aggregate);
          };
      default -> hasNullableOperand(expression);
    };
  }

  /** A value that {@code mapping} computes from {@code field}; a copy if that is the identity. */
  public record Lineage(String field, TimeMapping mapping) {}

  /** Returns the lineage of a field reference or of windows of one, and null for anything else. */
  public static @Nullable Lineage findLineage(Expression expression) {
    if (expression instanceof Window window) {
      Lineage inner = findLineage(window.operand());
      return inner == null
          ? null
          : new Lineage(inner.field(), inner.mapping().appendWindow(window.sizeMillis()));
    }
    return expression instanceof FieldReference reference
        ? new Lineage(reference.field().name(), TimeMapping.IDENTITY)
        : null;
  }

  private static boolean hasNullableOperand(Expression expression) {
    return expression.getOperands().stream().anyMatch(Expressions::isNullable);
  }

  private static void visitNodes(Expression expression, Consumer<Expression> visitor) {
    visitor.accept(expression);
    for (Expression operand : expression.getOperands()) {
      visitNodes(operand, visitor);
    }
  }
}
