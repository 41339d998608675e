package io.sealflow.operators.expression;

import io.sealflow.api.FieldType;
import io.sealflow.operators.row.ErrorCode;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * A function that reads or returns strings, on boxed values. If its only variable argument is a
 * string, it runs once per dictionary entry.
 *
 * @param function throws IllegalArgumentException to make a row fail with {@code errorCode}
 */
record StringFunctionEvaluator(
    Function<Object[], Object> function,
    List<ValueEvaluator> arguments,
    FieldType type,
    ErrorCode errorCode)
    implements ValueEvaluator {
  @Override
  public ValueVector evaluate(Scope scope) {
    int rowCount = scope.getRowCount();
    Failures failures = new Failures(rowCount);
    List<Column> variables = new ArrayList<>();
    for (ValueEvaluator argument : arguments) {
      if (!(argument instanceof ConstantEvaluator)) {
        ValueVector vector = argument.evaluate(scope);
        failures.addAll(vector.failures());
        variables.add(vector.column());
      }
    }
    ValueVector result =
        variables.size() == 1
                && variables.getFirst().type() == FieldType.STRING
                && variables.getFirst().dictionary().length < rowCount
            ? applyToDictionary(variables.getFirst(), rowCount, scope.getArena())
            : applyToRows(variables, rowCount, scope.getArena());
    failures.addAll(result.failures());
    return new ValueVector(result.column(), failures, null);
  }

  private ValueVector applyToDictionary(Column column, int rowCount, ArrayArena arena) {
    int nullIndex = column.dictionary().length;
    boolean[] nulls = new boolean[nullIndex + 1];
    nulls[nullIndex] = true;
    Column entries =
        new Column(
            FieldType.STRING,
            LongStream.rangeClosed(0, nullIndex).toArray(),
            nulls,
            column.dictionary());
    int[] indexes = new int[rowCount];
    Arrays.setAll(indexes, row -> column.isNull(row) ? nullIndex : (int) column.values()[row]);
    return applyToRows(List.of(entries), column.nulls() == null ? nullIndex : nullIndex + 1, arena)
        .gather(indexes);
  }

  private ValueVector applyToRows(List<Column> variables, int rowCount, ArrayArena arena) {
    VectorBuilder result = new VectorBuilder(type, rowCount);
    Object[] values = new Object[arguments.size()];
    for (int row = 0; row < rowCount; row++) {
      try {
        Object value = readArguments(variables, row, values) ? function.apply(values) : null;
        if (value instanceof String text) {
          arena.countString(text);
        }
        result.setObject(row, value);
      } catch (IllegalArgumentException _) {
        result.getFailures().add(row, errorCode);
      }
    }
    return result.build();
  }

  /** Fills {@code values}; returns false if an argument is null. */
  private boolean readArguments(List<Column> variables, int row, Object[] values) {
    int variableIndex = 0;
    for (int index = 0; index < values.length; index++) {
      Object value =
          arguments.get(index) instanceof ConstantEvaluator constant
              ? constant.getValue()
              : variables.get(variableIndex++).getObject(row);
      if (value == null) {
        return false;
      }
      values[index] = value;
    }
    return true;
  }
}
