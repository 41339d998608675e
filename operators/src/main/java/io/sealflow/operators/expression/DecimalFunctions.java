package io.sealflow.operators.expression;

import io.sealflow.api.FieldType;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.text.ValueText;
import io.sealflow.operators.row.ErrorCode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/** The casts to and from decimals, and their functions. All take {@link ValueVector#wideValues}. */
final class DecimalFunctions {
  private DecimalFunctions() {}

  /**
   * Returns whether the cast or call {@code expression} has a decimal argument, or converts a
   * number to one.
   */
  static boolean appliesTo(Expression expression) {
    FieldType argumentType = expression.getOperands().getFirst().type();
    return argumentType.isDecimal()
        || (expression.type().isDecimal() && argumentType != FieldType.STRING);
  }

  static ValueEvaluator create(Expression expression, List<ValueEvaluator> arguments) {
    FieldType type = expression.type();
    if (expression instanceof Expression.Call call) {
      return switch (call.function()) {
        case FLOOR -> createRounding(arguments.getFirst(), type, RoundingMode.FLOOR);
        case CEIL -> createRounding(arguments.getFirst(), type, RoundingMode.CEILING);
        default ->
            WideFunctionEvaluator.create(
                call,
                arguments,
                values -> NumericFunctions.createCall(call.function(), values, type));
      };
    }
    FieldType from = expression.getOperands().getFirst().type();
    if (type == FieldType.STRING) {
      return WideFunctionEvaluator.create(
          expression,
          arguments,
          operands ->
              new StringFunctionEvaluator(
                  values -> ValueText.formatValue(from, values[0]),
                  operands,
                  type,
                  ErrorCode.INVALID_CAST));
    }
    return from == FieldType.FLOAT64
        ? createFloatRounding(arguments.getFirst(), type)
        : createRounding(
            arguments.getFirst(),
            type,
            type == FieldType.INT64 ? RoundingMode.DOWN : RoundingMode.HALF_UP);
  }

  private static ValueEvaluator createRounding(
      ValueEvaluator value, FieldType type, RoundingMode mode) {
    return new DecimalDivision(
        value, new ConstantEvaluator(new Expression.Literal(FieldType.INT64, 1L)), type, mode);
  }

  /** Rounds the shortest digits of a float64, which are those that it was written with. */
  private static ValueEvaluator createFloatRounding(ValueEvaluator operand, FieldType type) {
    return NumericFunctions.createUnary(
        operand,
        type,
        (bits, row, result) -> {
          double value = Double.longBitsToDouble(bits);
          if (Double.isFinite(value)) {
            result.setExactValue(
                row,
                BigDecimal.valueOf(value)
                    .setScale(type.getScale(), RoundingMode.HALF_UP)
                    .unscaledValue());
          } else {
            result
                .getFailures()
                .add(row, Double.isNaN(value) ? ErrorCode.INVALID_CAST : ErrorCode.OVERFLOW);
          }
        });
  }
}
