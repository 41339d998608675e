package io.sealflow.operators.stateless;

import io.sealflow.model.Component;
import io.sealflow.operators.ErrorReporter;
import io.sealflow.operators.StatelessOperator;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.ConditionEvaluator;
import io.sealflow.operators.expression.ExpressionCompiler;
import io.sealflow.operators.expression.ExpressionProperties;
import io.sealflow.operators.expression.Failures;
import io.sealflow.operators.expression.Scope;
import io.sealflow.operators.expression.TruthVector;
import io.sealflow.operators.row.ErrorSink;
import io.sealflow.operators.row.Rows;
import java.util.BitSet;

/** The built-in {@code filter}. */
public final class FilterOperator implements StatelessOperator {
  private final Component.Filter component;
  private final ConditionEvaluator condition;
  private final ErrorReporter reporter;

  public FilterOperator(Component.Filter component) {
    this.component = component;
    condition = ExpressionCompiler.SCALAR.compileCondition(component.where());
    reporter = new ErrorReporter(component.getName());
  }

  @Override
  public boolean canFail() {
    return ExpressionProperties.canFail(component.where());
  }

  @Override
  public BitSet getRequiredColumns(int input, BitSet outputColumns) {
    BitSet columns = ExpressionProperties.getReadColumns(component.where());
    columns.or(outputColumns);
    return columns;
  }

  @Override
  public Result apply(int input, Rows rows, ErrorSink errors) {
    TruthVector truth = condition.evaluate(Scope.of(rows));
    Failures failures = truth.failures();
    reporter.reportFailures(component.getInputs().getFirst().schema(), rows, failures, errors);
    long[] bits = failures.removeFailedRows(truth.trueRows());
    int count = Bitmaps.countRows(bits, rows.getRowCount());
    if (count == rows.getRowCount()) {
      return Result.of(rows);
    }
    int[] selected = Bitmaps.toIndexes(bits, rows.getRowCount(), rows.getArena());
    return new Result(rows.filter(selected, count), selected, failures.getFailedRows());
  }
}
