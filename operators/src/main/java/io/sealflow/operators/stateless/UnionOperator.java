package io.sealflow.operators.stateless;

import io.sealflow.model.Signature;
import io.sealflow.operators.StatelessOperator;
import io.sealflow.operators.row.ErrorSink;
import io.sealflow.operators.row.Rows;
import java.util.BitSet;
import java.util.List;

/** The built-in {@code union}: puts each input's columns in the order of the output. */
public final class UnionOperator implements StatelessOperator {
  private final List<int[]> inputColumns;

  public UnionOperator(Signature signature) {
    List<String> names = signature.outputs().getFirst().schema().getNames();
    inputColumns =
        signature.inputs().stream()
            .map(input -> names.stream().mapToInt(input.schema()::requireIndex).toArray())
            .toList();
  }

  @Override
  public boolean canFail() {
    return false;
  }

  @Override
  public BitSet getRequiredColumns(int input, BitSet outputColumns) {
    BitSet columns = new BitSet();
    outputColumns.stream().forEach(index -> columns.set(inputColumns.get(input)[index]));
    return columns;
  }

  @Override
  public Result apply(int input, Rows rows, ErrorSink errors) {
    return Result.of(rows.project(inputColumns.get(input)));
  }
}
