package io.sealflow.operators.aggregate;

import io.sealflow.model.expression.Expression;
import io.sealflow.operators.Rows;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.ConditionEvaluator;
import io.sealflow.operators.expression.ExpressionCompiler;
import io.sealflow.operators.expression.ExpressionProperties;
import io.sealflow.operators.expression.Scope;
import io.sealflow.operators.expression.TruthVector;
import io.sealflow.protocol.batch.Batch;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Drops the rows that pass the FILTER of no aggregate, where they cannot make {@code when} true: it
 * must read only aggregates and not hold for an empty group. Such rows then create no state.
 */
final class ThresholdPrefilter implements UnaryOperator<Rows> {
  private final @Nullable ConditionEvaluator anyFilter;

  ThresholdPrefilter(Expression when, AggregateList list) {
    List<Expression> filters =
        list.declared().stream().flatMap(each -> Stream.ofNullable(each.filter())).toList();
    boolean isApplicable =
        filters.size() == list.declared().size()
            && ExpressionProperties.getUngroupedColumns(when).isEmpty()
            && !ExpressionProperties.canFail(when)
            && filters.stream().noneMatch(ExpressionProperties::canFail)
            && !isTrueForEmptyGroup(when, list);
    anyFilter =
        isApplicable
            ? ExpressionCompiler.SCALAR.compileCondition(new Expression.Or(filters))
            : null;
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

  private static boolean isTrueForEmptyGroup(Expression when, AggregateList list) {
    Scope emptyGroup = new Scope(Rows.of(Batch.of(1)), list.getEmptyValues());
    TruthVector truth =
        new ExpressionCompiler(list.declared()).compileCondition(when).evaluate(emptyGroup);
    return Bitmaps.isSet(truth.trueRows(), 0);
  }
}
