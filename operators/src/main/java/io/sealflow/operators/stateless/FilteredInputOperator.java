package io.sealflow.operators.stateless;

import io.sealflow.model.Component;
import io.sealflow.model.Signature;
import io.sealflow.model.expression.Expression;
import io.sealflow.operators.StatelessOperator;
import io.sealflow.operators.row.ErrorSink;
import io.sealflow.operators.row.Rows;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A stateless built-in that first applies the conditions of filters that have been removed. */
public final class FilteredInputOperator implements StatelessOperator {
  private final Map<Integer, FilterOperator> filters = new HashMap<>();
  private final StatelessOperator operator;

  /** Creates the operator; {@code conditions} is keyed by the index of the input. */
  public FilteredInputOperator(
      Signature signature, Map<Integer, Expression> conditions, StatelessOperator operator) {
    this.operator = operator;
    conditions.forEach(
        (input, condition) -> {
          Signature filterSignature =
              new Signature(
                  signature.name(),
                  signature.position(),
                  List.of(signature.inputs().get(input)),
                  List.of(),
                  List.of(),
                  List.of(),
                  null,
                  false,
                  signature.replicas());
          filters.put(input, new FilterOperator(new Component.Filter(filterSignature, condition)));
        });
  }

  @Override
  public boolean canFail() {
    return operator.canFail() || filters.values().stream().anyMatch(FilterOperator::canFail);
  }

  @Override
  public BitSet getRequiredColumns(int input, BitSet outputColumns) {
    BitSet columns = operator.getRequiredColumns(input, outputColumns);
    FilterOperator filter = filters.get(input);
    return filter == null ? columns : filter.getRequiredColumns(0, columns);
  }

  @Override
  public Result apply(int input, Rows rows, ErrorSink errors) {
    FilterOperator filter = filters.get(input);
    Result filtered = filter == null ? Result.of(rows) : filter.apply(0, rows, errors);
    Result result = operator.apply(input, filtered.rows(), errors);
    int[] selected = filtered.inputRows();
    if (selected == null) {
      return result;
    }
    int[] inputRows = result.inputRows();
    return new Result(
        result.rows(),
        inputRows == null
            ? selected
            : Rows.composeIndexes(
                selected, inputRows, result.rows().getRowCount(), rows.getArena()),
        IntStream.concat(
                Arrays.stream(filtered.failedRows()),
                Arrays.stream(result.failedRows()).map(row -> selected[row]))
            .sorted()
            .toArray());
  }
}
