package io.sealflow.testkit.oracle;

import io.sealflow.api.FieldType;
import io.sealflow.columnar.time.StoredZone;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Aggregate;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.model.expression.ScalarFunction;
import io.sealflow.model.text.ValueText;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates expressions on one record by walking the tree. A failure is an {@link
 * ArithmeticException} or an {@link IllegalArgumentException}.
 *
 * <p>An integer sum is a {@link BigInteger}, and so is arithmetic on it, until it is emitted or
 * passed to a function.
 *
 * @param aggregates returns the current value of an aggregate
 * @param hasWideFunctions whether casts, least, greatest and sign take such a sum as it is
 */
record Interpreter(
    Tuple row, Function<Aggregate, @Nullable Object> aggregates, boolean hasWideFunctions) {
  Interpreter(Tuple row, Function<Aggregate, @Nullable Object> aggregates) {
    this(row, aggregates, false);
  }

  Interpreter withWideFunctions() {
    return new Interpreter(row, aggregates, true);
  }

  /** Returns an interpreter for expressions without aggregates. */
  static Interpreter of(Tuple row) {
    return new Interpreter(
        row,
        aggregate -> {
          throw new AssertionError("aggregate outside a group: " + aggregate);
        });
  }

  boolean isTrue(Expression condition) {
    return evaluate(condition) instanceof Boolean flag && flag;
  }

  /** Returns the values of {@code fields}, as they are emitted. */
  Tuple evaluateFields(List<NamedExpression> fields) {
    @Nullable Object[] values = new Object[fields.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = evaluateNarrow(fields.get(index).expression());
    }
    return Tuple.of(values);
  }

  @Nullable Object evaluateNarrow(Expression expression) {
    Object value = evaluate(expression);
    if (value instanceof BigDecimal decimal) {
      return DecimalNumbers.checkDigits(decimal);
    }
    return value instanceof BigInteger wide ? (Object) wide.longValueExact() : value;
  }

  private @Nullable Object evaluate(Expression expression) {
    return switch (expression) {
      case Expression.Literal literal -> literal.getObject();
      case Expression.FieldReference reference -> row.get(reference.index());
      case Aggregate aggregate -> aggregates.apply(aggregate);
      case Expression.Condition condition -> evaluateCondition(condition);
      case Expression.Arithmetic arithmetic -> evaluateArithmetic(arithmetic);
      case Expression.Negate negate -> Numbers.negateNumber(evaluate(negate.operand()));
      case Expression.Case conditional -> evaluateCase(conditional);
      case Expression.Coalesce coalesce -> evaluateCoalesce(coalesce);
      case Expression.Cast cast -> evaluateCast(cast);
      case Expression.Window window -> evaluateWindow(window);
      case Expression.Call call -> evaluateCall(call);
    };
  }

  private @Nullable Boolean evaluateCondition(Expression.Condition condition) {
    return switch (condition) {
      case Expression.Comparison comparison -> evaluateComparison(comparison);
      case Expression.And and -> evaluateConnective(and.operands(), false);
      case Expression.Or or -> evaluateConnective(or.operands(), true);
      case Expression.Not not ->
          evaluate(not.operand()) instanceof Boolean flag ? Boolean.valueOf(!flag) : null;
      case Expression.IsNull isNull -> Boolean.valueOf(evaluate(isNull.operand()) == null);
      case Expression.In in ->
          evaluateConnective(
              in.candidates().stream()
                  .<Expression>map(
                      candidate ->
                          new Expression.Comparison(
                              Expression.ComparisonOperator.EQUAL, in.operand(), candidate))
                  .toList(),
              true);
    };
  }

  /** Evaluates AND or OR; {@code dominant} is the operand value that decides the result. */
  private @Nullable Boolean evaluateConnective(List<Expression> operands, boolean dominant) {
    Boolean result = !dominant;
    for (Expression operand : operands) {
      if (!(evaluate(operand) instanceof Boolean flag)) {
        result = null;
      } else if (flag == dominant) {
        return dominant;
      }
    }
    return result;
  }

  private @Nullable Boolean evaluateComparison(Expression.Comparison comparison) {
    Object left = evaluate(comparison.left());
    Object right = evaluate(comparison.right());
    if (left == null || right == null) {
      return null;
    }
    int order =
        left instanceof Number first && right instanceof Number second
            ? Numbers.compareNumbers(first, second)
            : CanonicalOrder.compareValues(left, right);
    return switch (comparison.operator()) {
      case EQUAL -> order == 0;
      case NOT_EQUAL -> order != 0;
      case LESS -> order < 0;
      case LESS_OR_EQUAL -> order <= 0;
      case GREATER -> order > 0;
      case GREATER_OR_EQUAL -> order >= 0;
    };
  }

  private @Nullable Object evaluateCase(Expression.Case conditional) {
    for (Expression.Branch branch : conditional.branches()) {
      if (isTrue(branch.condition())) {
        return evaluate(branch.result());
      }
    }
    return evaluate(conditional.otherwise());
  }

  private @Nullable Object evaluateCoalesce(Expression.Coalesce coalesce) {
    for (Expression operand : coalesce.operands()) {
      Object value = evaluate(operand);
      if (value != null) {
        return value;
      }
    }
    return null;
  }

  private @Nullable Object evaluateArithmetic(Expression.Arithmetic arithmetic) {
    if (arithmetic.type() == FieldType.TIMESTAMP_MICROS) {
      return evaluateShift(arithmetic);
    }
    Object left = evaluate(arithmetic.left());
    Object right = evaluate(arithmetic.right());
    return left instanceof BigDecimal || right instanceof BigDecimal
        ? DecimalNumbers.applyOperator(arithmetic.operator(), left, right, arithmetic.type())
        : Numbers.applyOperator(arithmetic.operator(), left, right);
  }

  private @Nullable Object evaluateShift(Expression.Arithmetic shift) {
    Object time = evaluate(shift.left());
    Object distance =
        Numbers.applyOperator(
            Expression.ArithmeticOperator.MULTIPLY, evaluateNarrow(shift.right()), 1000L);
    Object micros =
        Numbers.applyOperator(
            shift.operator(), time == null ? null : (Object) Times.getMicros(time), distance);
    return micros == null ? null : Times.createFromMicros((Long) micros);
  }

  private @Nullable Object evaluateWindow(Expression.Window window) {
    if (!(Times.roundDown(evaluateNarrow(window.operand())) instanceof Long time)) {
      return null;
    }
    StoredZone zone = window.zone();
    return zone == null
        ? Math.subtractExact(time, Math.floorMod(time, window.sizeMillis()))
        : new LocalWindows(ZoneId.of(zone.id()).getRules(), window.sizeMillis()).findStart(time);
  }

  private @Nullable Object evaluateCast(Expression.Cast cast) {
    if (cast.type().isDecimal() || cast.operand().type().isDecimal()) {
      Object number = evaluate(cast.operand());
      return number == null ? null : DecimalNumbers.convertValue(number, cast.type());
    }
    boolean isToFloat = cast.type() == FieldType.FLOAT64;
    Object value = evaluateArgument(cast.operand(), isToFloat || hasWideFunctions);
    if (value == null) {
      return null;
    }
    if (value instanceof BigInteger && !isToFloat) {
      return switch (cast.type()) {
        case STRING -> value.toString();
        case BOOL -> true;
        default -> value;
      };
    }
    if (value instanceof String text) {
      return cast.parseText(text);
    }
    return switch (cast.type()) {
      case STRING -> ValueText.formatValue(cast.operand().type(), value);
      case FLOAT64 -> (Object) (((Number) value).doubleValue() + 0.0);
      case BOOL -> (Object) ((Long) value != 0);
      default -> Times.checkRange(cast.type(), Numbers.convertToLong(value));
    };
  }

  /** Returns a {@link BigInteger} only if {@code allowsWide} and the value exceeds 64 bits. */
  private @Nullable Object evaluateArgument(Expression argument, boolean allowsWide) {
    Object value = evaluate(argument);
    return value instanceof BigInteger wide && !(allowsWide && wide.bitLength() >= Long.SIZE)
        ? (Object) wide.longValueExact()
        : value;
  }

  private @Nullable Object evaluateCall(Expression.Call call) {
    boolean allowsWide =
        hasWideFunctions
            && List.of(ScalarFunction.LEAST, ScalarFunction.GREATEST, ScalarFunction.SIGN)
                .contains(call.function());
    List<@Nullable Object> arguments = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      arguments.add(evaluateArgument(argument, allowsWide));
    }
    List<Object> present = new ArrayList<>();
    for (Object argument : arguments) {
      if (argument == null) {
        return null;
      }
      present.add(argument);
    }
    if (present.stream().anyMatch(BigInteger.class::isInstance)) {
      List<Number> sorted =
          present.stream().map(Number.class::cast).sorted(Numbers::compareNumbers).toList();
      return switch (call.function()) {
        case LEAST -> sorted.getFirst();
        case GREATEST -> sorted.getLast();
        default -> Long.valueOf(((BigInteger) sorted.getFirst()).signum());
      };
    }
    return Functions.applyFunction(call.function(), present);
  }
}
