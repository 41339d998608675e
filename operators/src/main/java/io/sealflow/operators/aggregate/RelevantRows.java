package io.sealflow.operators.aggregate;

import io.sealflow.model.Component;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.expression.AggregateFunction;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Aggregate;
import io.sealflow.model.expression.Expression.Comparison;
import io.sealflow.model.expression.Expression.ComparisonOperator;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.model.expression.ThresholdBounds;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.ExpressionCompiler;
import io.sealflow.operators.expression.ExpressionProperties;
import io.sealflow.operators.expression.Scope;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Derives the condition of the rows that can affect a threshold. If {@code when} reads only
 * aggregates and does not hold for an empty group, those are the rows that pass the FILTER of an
 * aggregate. Under AND and OR, {@code max(x) >= c} also depends only on the rows with {@code x >=
 * c}, because the others cannot make it true.
 */
public final class RelevantRows {
  private RelevantRows() {}

  /** Returns the condition of the rows that are relevant to any of {@code definitions}, or null. */
  public static @Nullable Expression findCondition(List<Component.Threshold> definitions) {
    List<Expression> filters = new ArrayList<>();
    for (Component.Threshold definition : definitions) {
      Expression condition = findCondition(definition);
      if (condition == null) {
        return null;
      }
      filters.addAll(condition.getOperands());
    }
    return new Expression.Or(filters.stream().distinct().toList());
  }

  /** Returns a condition that cannot fail, or null if every row may be relevant. */
  public static @Nullable Expression findCondition(Component.Threshold threshold) {
    Expression when = threshold.when();
    // Every record postpones the expiry of its group.
    if (threshold.signature().ttlMillis() > 0
        || !ExpressionProperties.getUngroupedColumns(when).isEmpty()
        || AggregateFactories.canEvaluationFail(when, threshold.rules())
        || mayCrossAtAnyRow(threshold)) {
      return null;
    }
    Expression aggregatedRows = findAggregatedRows(threshold);
    return aggregatedRows == null
            || aggregatedRows.getOperands().isEmpty()
            || isTrueForEmptyGroup(when)
        ? null
        : aggregatedRows;
  }

  /** Returns the condition of the rows that the state must include, or null for all rows. */
  public static @Nullable Expression findAggregatedRows(Component.Threshold threshold) {
    List<Expression> uses = new ArrayList<>(List.of(narrowFilters(threshold.when())));
    threshold.select().stream().map(NamedExpression::expression).forEach(uses::add);
    List<Expression> filters = new ArrayList<>();
    for (Aggregate aggregate : AggregateList.of(uses).declared()) {
      Expression filter = aggregate.filter();
      if (filter == null || ExpressionProperties.canFail(filter)) {
        return null;
      }
      filters.add(filter);
    }
    return new Expression.Or(filters.stream().distinct().toList());
  }

  /** After a failed {@code select}, the next row may cross although it changes no aggregate. */
  private static boolean mayCrossAtAnyRow(Component.Threshold threshold) {
    List<Expression> select = threshold.select().stream().map(NamedExpression::expression).toList();
    return threshold.rules().isAtLeast(RuleVersion.V3)
        && AggregateFactories.canEmissionFail(select, threshold.rules())
        && !select.stream()
            .allMatch(each -> ThresholdBounds.isConstantInGroup(each, threshold.by()));
  }

  /** Returns a condition that is true exactly if {@code when} is, with narrower filters. */
  private static Expression narrowFilters(Expression when) {
    return switch (when) {
      case Expression.And(var operands) ->
          new Expression.And(operands.stream().map(RelevantRows::narrowFilters).toList());
      case Expression.Or(var operands) ->
          new Expression.Or(operands.stream().map(RelevantRows::narrowFilters).toList());
      case Comparison(var operator, Aggregate aggregate, var bound) when isConstant(bound) ->
          new Comparison(operator, narrowFilter(aggregate, operator, bound), bound);
      case Comparison(var operator, var bound, Aggregate aggregate) when isConstant(bound) ->
          narrowFilters(new Comparison(operator.swapOperands(), aggregate, bound));
      default -> when;
    };
  }

  private static Aggregate narrowFilter(
      Aggregate aggregate, ComparisonOperator operator, Expression bound) {
    boolean isExistential =
        switch (operator) {
          case GREATER, GREATER_OR_EQUAL -> aggregate.function() == AggregateFunction.MAX;
          case LESS, LESS_OR_EQUAL -> aggregate.function() == AggregateFunction.MIN;
          case EQUAL, NOT_EQUAL -> false;
        };
    if (!isExistential) {
      return aggregate;
    }
    Expression argument = Objects.requireNonNull(aggregate.argument());
    Expression filter = new Comparison(operator, argument, bound);
    if (aggregate.filter() != null) {
      filter = new Expression.And(List.of(aggregate.filter(), filter));
    }
    return new Aggregate(aggregate.function(), argument, filter, aggregate.type());
  }

  private static boolean isConstant(Expression value) {
    return ExpressionProperties.getReadColumns(value).isEmpty()
        && Expressions.getAggregates(value).isEmpty();
  }

  private static boolean isTrueForEmptyGroup(Expression when) {
    AggregateList list = AggregateList.of(List.of(when));
    Scope emptyGroup = new Scope(Rows.of(Batch.of(1)), list.getEmptyValues());
    return Bitmaps.isSet(
        new ExpressionCompiler(list.declared())
            .compileCondition(when)
            .evaluate(emptyGroup)
            .trueRows(),
        0);
  }
}
