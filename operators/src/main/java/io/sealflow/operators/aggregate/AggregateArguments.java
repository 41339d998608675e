package io.sealflow.operators.aggregate;

import io.sealflow.api.FieldType;
import io.sealflow.model.expression.AggregateFunction;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Aggregate;
import io.sealflow.operators.aggregate.AggregateState.Arguments;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.ConditionEvaluator;
import io.sealflow.operators.expression.ExpressionCompiler;
import io.sealflow.operators.expression.Failures;
import io.sealflow.operators.expression.Scope;
import io.sealflow.operators.expression.TruthVector;
import io.sealflow.operators.expression.ValueEvaluator;
import io.sealflow.operators.expression.ValueVector;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Evaluates the arguments and filters of aggregates, each distinct expression once. */
final class AggregateArguments {
  static final Column NO_ARGUMENT = Column.of(FieldType.INT64, new long[0]);

  private final List<Aggregate> aggregates;
  private final Operands<ValueEvaluator> arguments;
  private final Operands<ValueEvaluator> sortKeys;
  private final Operands<ConditionEvaluator> filters;

  /** The distinct arguments or filters, and for each aggregate the index of its own or -1. */
  private record Operands<T>(List<T> evaluators, int[] indexes) {
    static <T> Operands<T> compile(
        List<Aggregate> aggregates,
        Function<Aggregate, @Nullable Expression> getter,
        Function<Expression, T> compiler) {
      List<Expression> distinct = new ArrayList<>();
      int[] indexes = new int[aggregates.size()];
      for (int index = 0; index < indexes.length; index++) {
        Expression operand = getter.apply(aggregates.get(index));
        if (operand != null && !distinct.contains(operand)) {
          distinct.add(operand);
        }
        indexes[index] = distinct.indexOf(operand);
      }
      return new Operands<>(distinct.stream().map(compiler).toList(), indexes);
    }
  }

  AggregateArguments(List<Aggregate> aggregates) {
    this.aggregates = aggregates;
    ExpressionCompiler compiler = ExpressionCompiler.SCALAR;
    arguments = Operands.compile(aggregates, Aggregate::argument, compiler::compileValue);
    sortKeys =
        Operands.compile(
            aggregates,
            each -> each.function().hasSortKey() ? each.parameter() : null,
            compiler::compileValue);
    filters = Operands.compile(aggregates, Aggregate::filter, compiler::compileCondition);
  }

  /** Evaluates a chunk and records its failures in the empty {@code failures}. */
  Arguments evaluateArguments(Rows rows, Failures failures) {
    int rowCount = rows.getRowCount();
    Scope scope = Scope.of(rows);
    List<ValueVector> values = new ArrayList<>();
    for (ValueEvaluator argument : arguments.evaluators()) {
      values.add(argument.evaluate(scope));
    }
    List<ValueVector> keyValues = new ArrayList<>();
    for (ValueEvaluator sortKey : sortKeys.evaluators()) {
      keyValues.add(sortKey.evaluate(scope));
    }
    List<TruthVector> truths = new ArrayList<>();
    for (ConditionEvaluator filter : filters.evaluators()) {
      truths.add(filter.evaluate(scope));
    }
    List<Column> columns = new ArrayList<>();
    List<Column> keyColumns = new ArrayList<>();
    List<long[]> masks = new ArrayList<>();
    for (int index = 0; index < aggregates.size(); index++) {
      long[] mask = Bitmaps.createFull(rowCount);
      if (filters.indexes()[index] >= 0) {
        TruthVector truth = truths.get(filters.indexes()[index]);
        failures.addAll(truth.failures());
        mask = truth.trueRows();
      }
      Column column = NO_ARGUMENT;
      if (arguments.indexes()[index] >= 0) {
        ValueVector value = values.get(arguments.indexes()[index]);
        failures.addMasked(value.failures(), mask);
        column = value.column();
      }
      columns.add(column);
      Column keys = NO_ARGUMENT;
      if (sortKeys.indexes()[index] >= 0) {
        ValueVector value = keyValues.get(sortKeys.indexes()[index]);
        failures.addMasked(value.failures(), mask);
        keys = value.column();
        mask = Bitmaps.subtract(mask, Bitmaps.fromFlags(keys.nulls(), rowCount));
      }
      keyColumns.add(keys);
      boolean includesNulls = aggregates.get(index).function() == AggregateFunction.LAG;
      masks.add(
          includesNulls
              ? mask
              : Bitmaps.subtract(mask, Bitmaps.fromFlags(column.nulls(), rowCount)));
    }
    if (failures.isEmpty()) {
      return new Arguments(rows, null, columns, keyColumns, masks);
    }
    int[] successfulRows = failures.getSuccessfulRows();
    Arguments rest =
        evaluateArguments(rows.filter(successfulRows), new Failures(successfulRows.length));
    return new Arguments(rest.rows(), successfulRows, rest.values(), rest.sortKeys(), rest.masks());
  }
}
