package io.sealflow.operators.expression;

import io.sealflow.model.expression.Expression;
import io.sealflow.protocol.batch.Column;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * A literal. Its column is shared by all batches that are not longer, until the next garbage
 * collection: no memory pool counts it, and a pipeline can have thousands of literals.
 */
final class ConstantEvaluator implements ValueEvaluator {
  private final @Nullable Object constant;
  private final Column singleRow;
  private WeakReference<Column> filledColumn;

  ConstantEvaluator(Expression.Literal literal) {
    constant = literal.getObject();
    VectorBuilder builder = new VectorBuilder(literal.type(), 1);
    builder.setObject(0, constant);
    Column value = builder.build().column();
    singleRow =
        new Column(
            value.type(), value.values(), value.nulls(), value.dictionary(), value.nulls() == null);
    filledColumn = new WeakReference<>(singleRow);
  }

  @Nullable Object getValue() {
    return constant;
  }

  @Override
  public ValueVector evaluate(Scope scope) {
    int rowCount = scope.getRowCount();
    Column column = filledColumn.get();
    if (column == null || column.values().length < rowCount) {
      int capacity = 1 + rowCount + rowCount / 2;
      column = singleRow.gather(new int[capacity], 0, capacity);
      filledColumn = new WeakReference<>(column);
    }
    return ValueVector.of(column, rowCount);
  }
}
