package io.sealflow.operators.aggregate;

import io.sealflow.api.Schema;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.operators.expression.ExpressionCompiler;
import io.sealflow.operators.expression.Failures;
import io.sealflow.operators.expression.Scope;
import io.sealflow.operators.expression.ValueEvaluator;
import io.sealflow.operators.expression.ValueVector;
import io.sealflow.operators.row.Rows;
import java.util.List;

/** Computes the output of an aggregate or a threshold: the {@code by} fields, then expressions. */
final class GroupProjection {
  private final int[] byColumns;
  private final List<ValueEvaluator> values;

  GroupProjection(
      Schema input, List<String> by, List<NamedExpression> fields, ExpressionCompiler compiler) {
    byColumns = by.stream().mapToInt(input::requireIndex).toArray();
    values = fields.stream().map(field -> compiler.compileValue(field.expression())).toList();
  }

  /** Returns a row for each row of {@code scope}, including those added to {@code failures}. */
  Rows computeRows(Scope scope, Failures failures) {
    Rows output = scope.rows().project(byColumns);
    for (ValueEvaluator value : values) {
      ValueVector vector = value.evaluate(scope);
      failures.addAll(vector.failures());
      output = output.appendColumn(vector::column);
    }
    return output;
  }
}
