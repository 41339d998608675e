package io.sealflow.planner.change;

import io.sealflow.api.FieldType;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Arithmetic;
import io.sealflow.model.expression.Expression.ArithmeticOperator;
import io.sealflow.model.expression.ScalarFunction;
import io.sealflow.operators.expression.ExpressionProperties;
import io.sealflow.planner.change.Definitions.Constants;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * Describes the operations that can fail by what decides for which rows they do. Constants that
 * only move the limit of an overflow do not count.
 */
final class FailingOperations {
  /** The {@code conditions} under which {@code parent} evaluates its operand {@code index}. */
  record Guard(Expression parent, int index, List<Expression> conditions) {}

  private final BiFunction<Object, Constants, Object> describeValue;

  FailingOperations(BiFunction<Object, Constants, Object> describeValue) {
    this.describeValue = describeValue;
  }

  /**
   * Describes the failing operations of {@code expression}, which is evaluated under {@code
   * guards}.
   */
  List<Object> describeFailures(Expression expression, List<Guard> guards) {
    List<Object> failures = new ArrayList<>();
    List<Expression> operands = expression.getOperands();
    for (int index = 0; index < operands.size(); index++) {
      List<Guard> operandGuards = new ArrayList<>(guards);
      List<Expression> conditions = findConditions(expression, index);
      if (!conditions.isEmpty()) {
        operandGuards.add(new Guard(expression, index, conditions));
      }
      failures.addAll(describeFailures(operands.get(index), operandGuards));
    }
    boolean isTimeArithmetic =
        expression.type().isTimestamp() && !(expression instanceof Expression.Cast);
    if (ExpressionProperties.canNodeFail(expression) && !isTimeArithmetic) {
      failures.add(describeOperation(expression, guards));
    }
    return failures;
  }

  private Object describeOperation(Expression operation, List<Guard> guards) {
    List<Expression> restricted = findRestrictedOperands(operation);
    // Another constant in a guard may admit the operands that it has excluded, such as 0 or NaN.
    Constants constants = hasRestrictedDomain(operation) ? Constants.COMPARED : Constants.IGNORED;
    return List.of(
        describeValue.apply(operation, Constants.IGNORED),
        restricted.stream().map(this::describeSign).toList(),
        describeExponent(operation),
        guards.stream()
            .map(
                guard ->
                    List.of(
                        guard.parent.getClass(),
                        guard.index,
                        describeValue.apply(guard.conditions, constants)))
            .toList());
  }

  /** Returns whether {@code operation} itself can fail other than by an arithmetic overflow. */
  static boolean hasRestrictedDomain(Expression operation) {
    return ExpressionProperties.canNodeFail(operation)
        && (operation instanceof Expression.Cast
            || operation instanceof Expression.Call
            || !findRestrictedOperands(operation).isEmpty());
  }

  static List<Expression> findConditions(Expression parent, int index) {
    List<Expression> operands = parent.getOperands();
    return switch (parent) {
      case Expression.Case _ ->
          IntStream.range(0, index).filter(each -> each % 2 == 0).mapToObj(operands::get).toList();
      case Expression.Coalesce _, Expression.And _, Expression.Or _, Expression.In _ ->
          operands.subList(0, index);
      default -> List.of();
    };
  }

  /** Returns the operands of which ordinary values make {@code operation} fail. */
  private static List<Expression> findRestrictedOperands(Expression operation) {
    List<Expression> operands = operation.getOperands();
    return switch (operation) {
      case Arithmetic(var operator, _, var divisor, _)
          when operator == ArithmeticOperator.DIVIDE || operator == ArithmeticOperator.MODULO ->
          List.of(divisor);
      case Expression.Cast cast when cast.operand().type() == FieldType.STRING -> operands;
      case Expression.Call call ->
          switch (call.function()) {
            case SQRT, LN, LOG10, POWER, ASIN, ACOS -> operands.subList(0, 1);
            case SUBSTRING -> operands.subList(1, operands.size());
            case SPLIT_PART -> operands.subList(2, 3);
            default -> List.of();
          };
      default -> List.of();
    };
  }

  /** A negative exponent fails for the base 0, and a fractional one for negative bases. */
  private Object describeExponent(Expression operation) {
    if (!(operation instanceof Expression.Call call) || call.function() != ScalarFunction.POWER) {
      return List.of();
    }
    Expression exponent = call.getOperands().getLast();
    return exponent instanceof Expression.Literal(_, Number number)
        ? List.of(describeSign(exponent), number.doubleValue() % 1 == 0)
        : describeValue.apply(exponent, Constants.COMPARED);
  }

  /** Describes {@code value} without the magnitude of its constant factors. */
  private Object describeSign(Expression value) {
    if (value instanceof Expression.Literal(_, Number number)) {
      return Math.signum(number.doubleValue());
    }
    boolean dependsOnlyOnSigns =
        switch (value) {
          case Expression.Negate _ -> true;
          case Expression.Cast cast -> cast.type() == FieldType.FLOAT64;
          case Arithmetic(var operator, _, _, var type) ->
              operator == ArithmeticOperator.MULTIPLY
                  || (operator == ArithmeticOperator.DIVIDE && type == FieldType.FLOAT64);
          default -> false;
        };
    return dependsOnlyOnSigns
        ? value.getOperands().stream().map(this::describeSign).toList()
        : describeValue.apply(value, Constants.COMPARED);
  }
}
