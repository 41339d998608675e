package io.sealflow.operators.stateless;

import io.sealflow.api.Field;
import io.sealflow.api.Schema;
import io.sealflow.model.Signature;
import io.sealflow.model.expression.Expression;
import io.sealflow.operators.StatelessOperator;
import io.sealflow.operators.row.ErrorSink;
import io.sealflow.operators.row.Rows;
import java.util.BitSet;
import java.util.List;

/**
 * The built-in {@code union}: gives each input's columns the order and the precisions of the
 * output.
 */
public final class UnionOperator implements StatelessOperator {
  private final List<MapOperator> projections;

  public UnionOperator(Signature signature) {
    List<Field> fields = signature.outputs().getFirst().schema().fields();
    projections =
        signature.inputs().stream()
            .map(Signature.Input::schema)
            .map(
                input ->
                    new MapOperator(
                        signature.name(),
                        input,
                        fields.stream().map(field -> convertField(input, field)).toList()))
            .toList();
  }

  private static Expression convertField(Schema input, Field output) {
    int index = input.requireIndex(output.name());
    Expression value = new Expression.FieldReference(input.getField(index), index);
    return value.type() == output.type() ? value : new Expression.Cast(value, output.type());
  }

  @Override
  public boolean canFail() {
    return projections.stream().anyMatch(MapOperator::canFail);
  }

  @Override
  public BitSet getRequiredColumns(int input, BitSet outputColumns) {
    return projections.get(input).getRequiredColumns(0, outputColumns);
  }

  @Override
  public Result apply(int input, Rows rows, ErrorSink errors) {
    return projections.get(input).apply(0, rows, errors);
  }
}
