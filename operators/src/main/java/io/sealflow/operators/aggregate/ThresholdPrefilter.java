package io.sealflow.operators.aggregate;

import io.sealflow.model.Component;
import io.sealflow.model.expression.Expression;
import io.sealflow.operators.Rows;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.ConditionEvaluator;
import io.sealflow.operators.expression.ExpressionCompiler;
import io.sealflow.operators.expression.Scope;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Drops the rows that are not {@link RelevantRows}, which then create no state. */
final class ThresholdPrefilter implements UnaryOperator<Rows> {
  private final @Nullable ConditionEvaluator anyFilter;

  ThresholdPrefilter(Component.Threshold threshold) {
    Expression condition = RelevantRows.findCondition(threshold);
    anyFilter = condition == null ? null : ExpressionCompiler.SCALAR.compileCondition(condition);
  }

  @Override
  public Rows apply(Rows rows) {
    return anyFilter == null ? rows : rows.filter(findRows(rows));
  }

  /** Returns the indexes of the rows that are not dropped. */
  int[] findRows(Rows rows) {
    if (anyFilter != null) {
      return Bitmaps.toIndexes(anyFilter.evaluate(Scope.of(rows)).trueRows(), rows.getRowCount());
    }
    int[] all = new int[rows.getRowCount()];
    for (int row = 0; row < all.length; row++) {
      all[row] = row;
    }
    return all;
  }
}
