package io.sealflow.operators.aggregate;

import io.sealflow.model.expression.Expression;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.ConditionEvaluator;
import io.sealflow.operators.expression.ExpressionCompiler;
import io.sealflow.operators.expression.Failures;
import io.sealflow.operators.expression.Scope;
import io.sealflow.operators.expression.TruthVector;
import io.sealflow.operators.row.Rows;
import org.jspecify.annotations.Nullable;

/** The {@code having} of an aggregate. */
final class HavingFilter {
  private final @Nullable ConditionEvaluator condition;

  HavingFilter(@Nullable Expression having) {
    condition = having == null ? null : ExpressionCompiler.SCALAR.compileCondition(having);
  }

  /**
   * Returns the rows that satisfy the condition and have not failed; adds its own {@code failures}.
   */
  int[] selectRows(Rows output, Failures failures) {
    if (condition == null) {
      return failures.getSuccessfulRows();
    }
    TruthVector truth = condition.evaluate(Scope.of(output));
    failures.addAll(truth.failures());
    return Bitmaps.toIndexes(failures.removeFailedRows(truth.trueRows()), output.getRowCount());
  }
}
