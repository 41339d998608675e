package io.sealflow.operators.expression;

import io.sealflow.model.expression.Expression;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Extends a function that cannot fail on 64 bits to {@link ValueVector#wideValues}.
 *
 * @param factory creates the evaluator for 64 bits from those of its arguments
 * @param wideFunction computes a row in which an argument is wide
 */
record WideFunctionEvaluator(
    List<ValueEvaluator> arguments,
    Function<List<ValueEvaluator>, ValueEvaluator> factory,
    Function<List<BigInteger>, Object> wideFunction)
    implements ValueEvaluator {
  static ValueEvaluator create(
      Expression expression,
      List<ValueEvaluator> arguments,
      Function<List<ValueEvaluator>, ValueEvaluator> factory) {
    Function<List<BigInteger>, Object> function = findWideFunction(expression);
    return function == null
        ? factory.apply(arguments)
        : new WideFunctionEvaluator(arguments, factory, function);
  }

  private static @Nullable Function<List<BigInteger>, Object> findWideFunction(
      Expression expression) {
    if (expression instanceof Expression.Call call) {
      return switch (call.function()) {
        case LEAST -> Collections::min;
        case GREATEST -> Collections::max;
        case ABS -> call.type().isDecimal() ? values -> values.getFirst().abs() : null;
        case SIGN -> values -> (long) values.getFirst().signum();
        default -> null;
      };
    }
    return switch (expression.type()) {
      case INT64, TIMESTAMP -> List::getFirst;
      case BOOL -> values -> values.getFirst().signum() != 0;
      case STRING ->
          values ->
              new BigDecimal(
                      values.getFirst(), expression.getOperands().getFirst().type().getScale())
                  .toPlainString();
      default -> null;
    };
  }

  @Override
  public ValueVector evaluate(Scope scope) {
    List<ValueVector> vectors = arguments.stream().map(each -> each.evaluate(scope)).toList();
    ValueVector narrow =
        factory
            .apply(vectors.stream().<ValueEvaluator>map(vector -> _ -> vector).toList())
            .evaluate(scope);
    if (narrow.failures().isEmpty()) {
      return narrow;
    }
    int rowCount = scope.getRowCount();
    VectorBuilder result = new VectorBuilder(narrow.column().type(), rowCount);
    boolean[] isNarrow = new boolean[rowCount];
    for (int row = 0; row < rowCount; row++) {
      isNarrow[row] = !computeWideRow(vectors, row, result);
    }
    result.copyRows(narrow, Bitmaps.fromFlags(isNarrow, rowCount));
    return result.build();
  }

  /** Returns false, and sets nothing, unless wide arguments are the only failures of the row. */
  private boolean computeWideRow(List<ValueVector> vectors, int row, VectorBuilder result) {
    List<ValueVector> failed =
        vectors.stream().filter(each -> each.failures().getCode(row) != null).toList();
    if (failed.isEmpty() || failed.stream().anyMatch(each -> each.getWideValue(row) == null)) {
      return false;
    }
    Object value =
        vectors.stream().anyMatch(each -> each.column().isNull(row))
            ? null
            : wideFunction.apply(vectors.stream().map(each -> each.getExactValue(row)).toList());
    if (value instanceof BigInteger integer) {
      result.setExactValue(row, integer);
    } else {
      result.setObject(row, value);
    }
    return true;
  }
}
