package io.sealflow.operators.aggregate;

import io.sealflow.api.FieldType;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.expression.AggregateFunction;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Aggregate;
import io.sealflow.model.expression.Expressions;
import io.sealflow.operators.expression.ExpressionCompiler;
import io.sealflow.operators.expression.ExpressionProperties;
import io.sealflow.operators.expression.ValueEvaluator;
import io.sealflow.operators.expression.ValueVector;
import io.sealflow.operators.expression.VectorBuilder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * The distinct aggregates of a component, each with its own accumulator. An average is replaced by
 * a sum and a count, which other aggregates may share.
 *
 * @param added the declared aggregates that lack the rows before a replacement
 */
record AggregateList(List<Aggregate> declared, List<Aggregate> accumulated, List<Aggregate> added) {
  static AggregateList of(List<Expression> expressions) {
    return of(expressions, List.of());
  }

  /** As {@link #of(List)}; {@code addedNames} are results of {@link ExpressionText#format}. */
  static AggregateList of(List<Expression> expressions, List<String> addedNames) {
    List<Aggregate> declared =
        expressions.stream()
            .flatMap(expression -> Expressions.getAggregates(expression).stream())
            .distinct()
            .toList();
    List<Aggregate> added =
        declared.stream().filter(each -> addedNames.contains(ExpressionText.format(each))).toList();
    return new AggregateList(
        declared,
        declared.stream()
            .flatMap(each -> getParts(isolateIfAdded(each, added)).stream())
            .distinct()
            .toList(),
        added);
  }

  /**
   * Gives an added aggregate a filter that is always true and that names its function. Its
   * accumulators then have names of their own, and are null in a group without a later row.
   */
  private static Aggregate isolateIfAdded(Aggregate aggregate, List<Aggregate> added) {
    if (!added.contains(aggregate)) {
      return aggregate;
    }
    Expression marker =
        new Expression.Not(
            new Expression.IsNull(
                new Expression.Literal(FieldType.STRING, "$added " + aggregate.function().name())));
    Expression filter = aggregate.filter();
    return aggregate.withFilter(
        filter == null ? marker : new Expression.And(List.of(filter, marker)));
  }

  /** Returns the indexes in {@code accumulated} that {@code expressions} do not need. */
  BitSet findUnusedAccumulators(List<Expression> expressions) {
    List<Aggregate> used =
        of(expressions, added.stream().map(ExpressionText::format).toList()).accumulated;
    BitSet unused = new BitSet();
    for (int index = 0; index < accumulated.size(); index++) {
      unused.set(index, !used.contains(accumulated.get(index)));
    }
    // The sum and the count of an average must cover the same rows.
    for (Aggregate aggregate : declared) {
      List<Aggregate> parts = getParts(isolateIfAdded(aggregate, added));
      if (parts.stream().anyMatch(used::contains)) {
        parts.forEach(part -> unused.clear(accumulated.indexOf(part)));
      }
    }
    return unused;
  }

  /** Returns whether evaluating a filter or an argument can fail. */
  boolean canArgumentsFail() {
    return declared.stream().anyMatch(ExpressionProperties::canFail);
  }

  /** The sketch of a group in one batch is no smaller than its rows, so it is not combined. */
  boolean isCombinable() {
    return !canArgumentsFail()
        && accumulated.stream().allMatch(each -> isMergeable(each) && !isSketch(each));
  }

  /**
   * Returns the aggregates of combined rows. From {@link RuleVersion#V5} they include a count of
   * the records, which the hot keys need. An added one comes last, where a merge ignores it.
   */
  AggregateList withRecordCount(RuleVersion rules) {
    if (!rules.isAtLeast(RuleVersion.V5)
        || accumulated.stream()
            .anyMatch(
                each -> each.function() == AggregateFunction.COUNT && each.filter() == null)) {
      return this;
    }
    Aggregate count = new Aggregate(AggregateFunction.COUNT, null, null, FieldType.INT64);
    return new AggregateList(
        declared, Stream.concat(accumulated.stream(), Stream.of(count)).toList(), added);
  }

  private static boolean isSketch(Aggregate aggregate) {
    return aggregate.function() == AggregateFunction.APPROX_PERCENTILE
        || aggregate.function() == AggregateFunction.APPROX_COUNT_DISTINCT;
  }

  List<Aggregate> getDistinctCounts() {
    return accumulated.stream()
        .filter(each -> each.function() == AggregateFunction.COUNT_DISTINCT)
        .toList();
  }

  /** Returns whether the states of two sets of rows give that of their union. */
  static boolean isMergeable(Aggregate aggregate) {
    return aggregate.function() != AggregateFunction.COUNT_DISTINCT
        && aggregate.function() != AggregateFunction.LAG
        && (aggregate.function() != AggregateFunction.SUM || aggregate.type() != FieldType.FLOAT64);
  }

  /** Returns the values of the declared aggregates over no rows. */
  List<ValueVector> getEmptyValues() {
    List<ValueVector> values = new ArrayList<>();
    for (Aggregate aggregate : declared) {
      VectorBuilder value = new VectorBuilder(aggregate.type(), 1);
      if (!aggregate.function().isCount()) {
        value.setNull(0);
      }
      values.add(value.build());
    }
    return values;
  }

  /** Compiles the functions from the accumulated values to each declared aggregate's value. */
  List<ValueEvaluator> compileDeclared() {
    ExpressionCompiler compiler = new ExpressionCompiler(accumulated);
    return declared.stream()
        .map(each -> compiler.compileValue(expandAverage(isolateIfAdded(each, added))))
        .toList();
  }

  private static Expression expandAverage(Aggregate aggregate) {
    if (aggregate.function() != AggregateFunction.AVG) {
      return aggregate;
    }
    List<Expression> parts = getParts(aggregate).stream().map(Expression.class::cast).toList();
    boolean isDecimal = parts.get(0).type().isDecimal();
    return new Expression.Arithmetic(
        Expression.ArithmeticOperator.DIVIDE,
        isDecimal ? parts.get(0) : castToFloat(parts.get(0)),
        isDecimal ? parts.get(1) : castToFloat(parts.get(1)),
        FieldType.FLOAT64);
  }

  private static Expression castToFloat(Expression value) {
    return value.type() == FieldType.FLOAT64
        ? value
        : new Expression.Cast(value, FieldType.FLOAT64);
  }

  private static List<Aggregate> getParts(Aggregate aggregate) {
    return aggregate.function() == AggregateFunction.AVG
        ? Expressions.splitAverage(aggregate)
        : List.of(aggregate);
  }
}
