package io.sealflow.operators.aggregate;

import io.sealflow.model.Component;
import io.sealflow.model.expression.Expression;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.ConditionEvaluator;
import io.sealflow.operators.expression.ExpressionCompiler;
import io.sealflow.operators.expression.Scope;
import io.sealflow.operators.row.Rows;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Drops the rows that are not {@link RelevantRows}, which then create no state. */
final class ThresholdPrefilter implements UnaryOperator<Rows> {
  private final @Nullable ConditionEvaluator anyFilter;

  ThresholdPrefilter(List<Component.Threshold> definitions) {
    Expression condition = RelevantRows.findCondition(definitions);
    anyFilter = condition == null ? null : ExpressionCompiler.SCALAR.compileCondition(condition);
  }

  @Override
  public Rows apply(Rows rows) {
    if (anyFilter == null) {
      return rows;
    }
    long[] relevantRows = anyFilter.evaluate(Scope.of(rows)).trueRows();
    return rows.filter(Bitmaps.toIndexes(relevantRows, rows.getRowCount()));
  }
}
