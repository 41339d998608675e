package io.sealflow.operators.expression;

import io.sealflow.api.FieldType;
import io.sealflow.model.expression.ScalarFunction;
import io.sealflow.operators.row.ErrorCode;
import io.sealflow.protocol.batch.CanonicalValues;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.Timestamps;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.LongUnaryOperator;

/** Casts, windows and the functions of {@link ScalarFunction} that involve no strings. */
final class NumericFunctions {
  private static final double INT64_LIMIT = 0x1p63;

  private NumericFunctions() {}

  /** Sets one row of a result from the operand's value, which is neither null nor failed. */
  interface RowFunction {
    void computeRow(long value, int row, VectorBuilder result);
  }

  static ValueEvaluator createCall(
      ScalarFunction function, List<ValueEvaluator> arguments, FieldType type) {
    if (function == ScalarFunction.LEAST || function == ScalarFunction.GREATEST) {
      return createExtreme(arguments, type, function == ScalarFunction.LEAST ? -1 : 1);
    }
    if (type == FieldType.FLOAT64) {
      return createFloatCall(getFloatFunction(function), arguments);
    }
    if (function == ScalarFunction.SIGN) {
      return createMapping(arguments.getFirst(), type, Long::signum);
    }
    return createUnary(
        arguments.getFirst(),
        type,
        (value, row, result) -> {
          result.getValues()[row] = Math.abs(value);
          result.getFailures().add(row, value == Long.MIN_VALUE ? ErrorCode.OVERFLOW : null);
        });
  }

  static ValueEvaluator createFloatNegation(ValueEvaluator operand) {
    return createMapping(
        operand,
        FieldType.FLOAT64,
        bits -> Double.doubleToLongBits(-Double.longBitsToDouble(bits)));
  }

  static ValueEvaluator createCast(ValueEvaluator operand, FieldType from, FieldType to) {
    if (from == FieldType.FLOAT64 && to == FieldType.FLOAT64) {
      return createMapping(
          operand, to, bits -> CanonicalValues.encodeFloat(Double.longBitsToDouble(bits)));
    }
    if (from == FieldType.FLOAT64) {
      return createUnary(
          operand,
          to,
          (bits, row, result) -> {
            double value = Double.longBitsToDouble(bits);
            result.getValues()[row] = (long) value;
            if (!(value >= -INT64_LIMIT && value < INT64_LIMIT)) {
              ErrorCode code = Double.isNaN(value) ? ErrorCode.INVALID_CAST : ErrorCode.OVERFLOW;
              result.getFailures().add(row, code);
            }
          });
    }
    if (from == FieldType.TIMESTAMP_MICROS) {
      return scope -> {
        ValueVector times = operand.evaluate(scope);
        Column millis =
            Timestamps.roundToMillis(times.column(), scope.getRowCount(), scope.getArena());
        return new ValueVector(
            new Column(to, millis.values(), millis.nulls(), Column.NO_DICTIONARY),
            times.failures(),
            null);
      };
    }
    if (to == FieldType.TIMESTAMP_MICROS) {
      return createUnary(
          operand,
          to,
          (millis, row, result) -> {
            result.getValues()[row] = Timestamps.fromMillisSaturated(to, millis);
            result
                .getFailures()
                .add(row, Timestamps.fitsMicros(millis) ? null : ErrorCode.OVERFLOW);
          });
    }
    if (to == FieldType.FLOAT64) {
      return scope -> castToFloat(operand.evaluate(scope), scope.getRowCount());
    }
    return createMapping(
        operand, to, to == FieldType.BOOL ? value -> value == 0 ? 0 : 1 : value -> value);
  }

  private static ValueVector castToFloat(ValueVector vector, int rowCount) {
    VectorBuilder result = new VectorBuilder(FieldType.FLOAT64, rowCount);
    long[] integers = vector.column().values();
    for (int row = 0; row < rowCount; row++) {
      BigInteger wide = vector.getWideValue(row);
      result.getValues()[row] =
          Double.doubleToLongBits(wide == null ? (double) integers[row] : wide.doubleValue());
    }
    result.addNulls(vector.column());
    vector.addHardFailures(result.getFailures());
    return result.build();
  }

  private static DoubleBinaryOperator getFloatFunction(ScalarFunction function) {
    return switch (function) {
      case ABS -> (value, _) -> Math.abs(value);
      case SIGN -> (value, _) -> Math.signum(value);
      case FLOOR -> (value, _) -> StrictMath.floor(value);
      case CEIL -> (value, _) -> StrictMath.ceil(value);
      case ROUND -> NumericFunctions::roundHalfUp;
      case SQRT -> (value, _) -> StrictMath.sqrt(value);
      case EXP -> (value, _) -> StrictMath.exp(value);
      case LN -> (value, _) -> StrictMath.log(value);
      case LOG10 -> (value, _) -> StrictMath.log10(value);
      case POWER -> StrictMath::pow;
      default -> getTrigonometricFunction(function);
    };
  }

  private static DoubleBinaryOperator getTrigonometricFunction(ScalarFunction function) {
    return switch (function) {
      case SIN -> (value, _) -> StrictMath.sin(value);
      case COS -> (value, _) -> StrictMath.cos(value);
      case TAN -> (value, _) -> StrictMath.tan(value);
      case ASIN -> (value, _) -> StrictMath.asin(value);
      case ACOS -> (value, _) -> StrictMath.acos(value);
      case ATAN -> (value, _) -> StrictMath.atan(value);
      // Adding 0.0 turns -0.0 into 0.0, as storing the argument in a field would.
      case ATAN2 -> (first, second) -> StrictMath.atan2(first + 0.0, second + 0.0);
      case RADIANS -> (value, _) -> StrictMath.toRadians(value);
      case DEGREES -> (value, _) -> StrictMath.toDegrees(value);
      default -> throw new IllegalArgumentException(function + " is not a float64 function");
    };
  }

  private static double roundHalfUp(double value, double digits) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).setScale((int) digits, RoundingMode.HALF_UP).doubleValue()
        : value;
  }

  /** The second parameter of {@code function} is the last of one or two arguments. */
  private static ValueEvaluator createFloatCall(
      DoubleBinaryOperator function, List<ValueEvaluator> arguments) {
    return scope -> {
      VectorBuilder result = new VectorBuilder(FieldType.FLOAT64, scope);
      List<Column> columns = evaluateArguments(arguments, scope, result);
      for (int row = 0; row < scope.getRowCount(); row++) {
        if (result.isDefined(row)) {
          double first = getDouble(columns.getFirst(), row);
          double last = getDouble(columns.getLast(), row);
          double value = function.applyAsDouble(first, last);
          result.getValues()[row] = Double.doubleToLongBits(value);
          if (!Double.isFinite(value) && Double.isFinite(first) && Double.isFinite(last)) {
            boolean isOutsideDomain = Double.isNaN(value) || first == 0;
            result
                .getFailures()
                .add(row, isOutsideDomain ? ErrorCode.INVALID_ARGUMENT : ErrorCode.OVERFLOW);
          }
        }
      }
      return result.build();
    };
  }

  private static double getDouble(Column column, int row) {
    long value = column.values()[row];
    return column.type() == FieldType.FLOAT64 ? Double.longBitsToDouble(value) : (double) value;
  }

  private static ValueEvaluator createExtreme(
      List<ValueEvaluator> arguments, FieldType type, int sign) {
    return scope -> {
      VectorBuilder result = new VectorBuilder(type, scope);
      List<Column> columns = evaluateArguments(arguments, scope, result);
      long[] extremes = result.getValues();
      System.arraycopy(columns.getFirst().values(), 0, extremes, 0, result.getRowCount());
      for (Column column : columns.subList(1, columns.size())) {
        mergeExtremes(type, sign, column.values(), extremes, result.getRowCount());
      }
      columns.forEach(result::addNulls);
      return result.build();
    };
  }

  private static void mergeExtremes(
      FieldType type, int sign, long[] values, long[] extremes, int rowCount) {
    if (type == FieldType.FLOAT64) {
      for (int row = 0; row < rowCount; row++) {
        if (sign * CanonicalOrder.compareValues(type, values[row], extremes[row]) > 0) {
          extremes[row] = values[row];
        }
      }
      return;
    }
    // Inverting all bits reverses the order, so one vector loop serves both signs.
    long inversion = sign >> 1;
    for (int row = 0; row < rowCount; row++) {
      extremes[row] = Math.max(values[row] ^ inversion, extremes[row] ^ inversion) ^ inversion;
    }
  }

  private static ValueEvaluator createMapping(
      ValueEvaluator operand, FieldType type, LongUnaryOperator function) {
    return createUnary(
        operand,
        type,
        (value, row, result) -> result.getValues()[row] = function.applyAsLong(value));
  }

  static ValueEvaluator createUnary(ValueEvaluator operand, FieldType type, RowFunction function) {
    return scope -> {
      VectorBuilder result = new VectorBuilder(type, scope);
      long[] values = evaluateArguments(List.of(operand), scope, result).getFirst().values();
      for (int row = 0; row < scope.getRowCount(); row++) {
        if (result.isDefined(row)) {
          function.computeRow(values[row], row, result);
        }
      }
      return result.build();
    };
  }

  /** Returns the argument columns, and adds their nulls and failures to {@code result}. */
  private static List<Column> evaluateArguments(
      List<ValueEvaluator> arguments, Scope scope, VectorBuilder result) {
    List<Column> columns = new ArrayList<>();
    for (ValueEvaluator argument : arguments) {
      ValueVector vector = argument.evaluate(scope);
      result.getFailures().addAll(vector.failures());
      result.addNulls(vector.column());
      columns.add(vector.column());
    }
    return columns;
  }
}
