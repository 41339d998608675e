package io.sealflow.operators.expression;

import io.sealflow.model.expression.Expression;
import io.sealflow.protocol.batch.Column;
import org.jspecify.annotations.Nullable;

/** A literal. Its column is filled once and shared by all batches that are not longer. */
final class ConstantEvaluator implements ValueEvaluator {
  private final @Nullable Object constant;
  private Column column;

  ConstantEvaluator(Expression.Literal literal) {
    constant = literal.getObject();
    VectorBuilder builder = new VectorBuilder(literal.type(), 1);
    builder.setObject(0, constant);
    Column value = builder.build().column();
    column =
        new Column(
            value.type(), value.values(), value.nulls(), value.dictionary(), value.nulls() == null);
  }

  @Nullable Object getValue() {
    return constant;
  }

  @Override
  public ValueVector evaluate(Scope scope) {
    int rowCount = scope.getRowCount();
    if (column.values().length < rowCount) {
      int capacity = rowCount + rowCount / 2;
      column = column.gather(new int[capacity], 0, capacity);
    }
    return ValueVector.of(column, rowCount);
  }
}
