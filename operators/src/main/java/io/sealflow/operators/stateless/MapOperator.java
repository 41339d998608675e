package io.sealflow.operators.stateless;

import io.sealflow.api.Schema;
import io.sealflow.model.expression.Expression;
import io.sealflow.operators.ErrorReporter;
import io.sealflow.operators.StatelessOperator;
import io.sealflow.operators.expression.ExpressionCompiler;
import io.sealflow.operators.expression.ExpressionProperties;
import io.sealflow.operators.expression.Failures;
import io.sealflow.operators.expression.Scope;
import io.sealflow.operators.expression.ValueEvaluator;
import io.sealflow.operators.expression.ValueVector;
import io.sealflow.operators.row.ErrorSink;
import io.sealflow.operators.row.Rows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The built-in {@code map}, and the derived fields of a source. An expression that can fail is
 * evaluated at once, because it decides whether the row survives; any other only if it is read.
 */
public final class MapOperator implements StatelessOperator {
  private final Schema inputSchema;
  private final List<ComputedField> computedFields = new ArrayList<>();

  /** Indexes into the input's columns followed by the computed fields. */
  private final int[] outputColumns;

  private final ErrorReporter reporter;

  private record ComputedField(ValueEvaluator evaluator, BitSet readColumns, boolean canFail) {}

  /**
   * Creates an operator with one output field per expression. A field index beyond {@code
   * inputSchema} refers to an earlier output field at that index.
   */
  public MapOperator(String name, Schema inputSchema, List<Expression> expressions) {
    this(
        name,
        inputSchema,
        expressions,
        index -> ExpressionProperties.canFail(expressions.get(index)));
  }

  /**
   * Creates an operator for which {@code canFieldFail} tells, by index, which expressions can fail.
   */
  public MapOperator(
      String name, Schema inputSchema, List<Expression> expressions, IntPredicate canFieldFail) {
    this.inputSchema = inputSchema;
    reporter = new ErrorReporter(name);
    outputColumns = new int[expressions.size()];
    for (int index = 0; index < outputColumns.length; index++) {
      Expression expression = expressions.get(index);
      if (index < inputSchema.size() && expression instanceof Expression.FieldReference reference) {
        outputColumns[index] = reference.index();
      } else {
        outputColumns[index] = inputSchema.size() + computedFields.size();
        computedFields.add(
            new ComputedField(
                ExpressionCompiler.SCALAR.compileValue(expression),
                ExpressionProperties.getReadColumns(expression),
                canFieldFail.test(index)));
      }
    }
  }

  @Override
  public boolean canFail() {
    return computedFields.stream().anyMatch(ComputedField::canFail);
  }

  @Override
  public BitSet getRequiredColumns(int input, BitSet requested) {
    BitSet columns = new BitSet();
    requested.stream().forEach(index -> columns.set(outputColumns[index]));
    for (int index = computedFields.size() - 1; index >= 0; index--) {
      ComputedField field = computedFields.get(index);
      if (field.canFail() || columns.get(inputSchema.size() + index)) {
        columns.or(field.readColumns());
      }
    }
    return columns.get(0, inputSchema.size());
  }

  @Override
  public Result apply(int input, Rows rows, ErrorSink errors) {
    Failures failures = new Failures(rows.getRowCount());
    Rows extended = rows;
    for (ComputedField field : computedFields) {
      Scope scope = Scope.of(extended);
      if (field.canFail()) {
        ValueVector vector = field.evaluator().evaluate(scope);
        failures.addAll(vector.failures());
        extended = extended.appendColumn(vector::column);
      } else if (extended.hasColumns(field.readColumns())) {
        extended = extended.appendColumn(() -> field.evaluator().evaluate(scope).column());
      } else {
        extended = extended.appendColumn(null);
      }
    }
    Rows output = extended.project(outputColumns);
    if (failures.isEmpty()) {
      return Result.of(output);
    }
    reporter.reportFailures(inputSchema, rows, failures, errors);
    int[] successfulRows = failures.getSuccessfulRows();
    return new Result(output.filter(successfulRows), successfulRows, failures.getFailedRows());
  }
}
