package io.sealflow.model.load;

import io.sealflow.api.FieldType;
import io.sealflow.model.Position;
import io.sealflow.model.expression.AggregateFunction;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Arithmetic;
import io.sealflow.model.expression.Expression.ArithmeticOperator;
import io.sealflow.model.expression.Expression.Literal;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.expression.ScalarFunction;
import io.sealflow.protocol.batch.Decimals;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The types of decimal literals, arithmetic and rounding. No rule here drops a digit unasked. */
final class DecimalRules {
  private static final Pattern TYPE_NAME = Pattern.compile("(?i)(decimal|numeric)\\b.*");
  private static final Pattern TYPE =
      Pattern.compile("[A-Za-z]+ *\\( *([0-9]{1,3}) *, *([0-9]{1,3}) *\\)");

  private DecimalRules() {}

  static boolean isTypeName(String text) {
    return TYPE_NAME.matcher(text).matches();
  }

  /** Parses SQL's {@code decimal(precision, scale)}. The type omits the precision. */
  static FieldType parseType(String text, Position position) {
    Matcher matcher = TYPE.matcher(text);
    if (!matcher.matches()) {
      throw ErrorCode.INVALID_VALUE.createException(
          position,
          "a decimal needs its scale: declare a field as {type: decimal, scale: 2}, and cast to decimal(18, 2)");
    }
    int precision = Integer.parseInt(matcher.group(1));
    int scale = Integer.parseInt(matcher.group(2));
    if (precision > FieldType.DECIMAL_DIGITS || scale > precision) {
      throw ErrorCode.INVALID_VALUE.createException(
          position,
          "in %s, the precision must be at most %d, and the scale at most the precision"
              .formatted(text, FieldType.DECIMAL_DIGITS));
    }
    return FieldType.getDecimalType(scale);
  }

  /** Returns {@code value}, but an overflow beyond the precision of the valid {@code typeName}. */
  static Expression limitPrecision(Expression value, String typeName) {
    int precision = Integer.parseInt(TYPE.matcher(typeName).replaceFirst("$1"));
    if (precision == FieldType.DECIMAL_DIGITS) {
      return value;
    }
    FieldType type = value.type();
    Expression isTooLarge =
        new Expression.Comparison(
            Expression.ComparisonOperator.GREATER_OR_EQUAL,
            new Expression.Call(ScalarFunction.ABS, List.of(value), type),
            new Literal(type, Decimals.getPowerOfTen(precision)));
    // An enclosing expression would use any finite value that fits 128 bits.
    Expression overflow =
        new Expression.Cast(new Literal(FieldType.FLOAT64, Double.POSITIVE_INFINITY), type);
    return new Expression.Case(List.of(new Expression.Branch(isTooLarge, overflow)), value);
  }

  /** Returns the literal {@code text}, which has a point, with the scale that it is written in. */
  static Literal parseLiteral(String text, Position position) {
    int scale = Math.min(text.length() - text.indexOf('.') - 1, FieldType.DECIMAL_DIGITS);
    return TypeRules.parseLiteral(FieldType.getDecimalType(scale), text, position);
  }

  /** Converts {@code value} to the decimal {@code type}, rounding half away from zero. */
  static Expression createRounding(Expression value, FieldType type) {
    if (value.type() == type) {
      return value;
    }
    Object constant = value instanceof Literal literal ? literal.getObject() : null;
    if (constant != null && Decimals.findViolation(type, constant) == null) {
      return new Literal(type, Decimals.fromObject(type, constant));
    }
    if (!isExactQuotient(value)) {
      return new Expression.Cast(value, type);
    }
    if (value instanceof Expression.Aggregate average) {
      List<Expression.Aggregate> parts = Expressions.splitAverage(average);
      return new Arithmetic(ArithmeticOperator.DIVIDE, parts.getFirst(), parts.getLast(), type);
    }
    List<Expression> operands = value.getOperands();
    return new Arithmetic(ArithmeticOperator.DIVIDE, operands.getFirst(), operands.getLast(), type);
  }

  /** Returns whether {@code value} is a float64 quotient or average of exact numbers. */
  static boolean isExactQuotient(Expression value) {
    return switch (value) {
      case Arithmetic(_, var left, _, var type) ->
          type == FieldType.FLOAT64 && left.type().isExactNumber();
      case Expression.Aggregate(var function, Expression argument, _, _, _) ->
          function == AggregateFunction.AVG && argument.type().isDecimal();
      default -> false;
    };
  }

  /** Returns {@code round(value, digits)} of a decimal or an exact quotient. */
  static Expression createRound(Expression value, long digits, Position position) {
    if (Math.abs(digits) > FieldType.DECIMAL_DIGITS || (digits < 0 && !value.type().isDecimal())) {
      throw ErrorCode.INVALID_VALUE.createException(
          position,
          "the digits of round() must be between %d and %d here, but are %d"
              .formatted(
                  value.type().isDecimal() ? -FieldType.DECIMAL_DIGITS : 0,
                  FieldType.DECIMAL_DIGITS,
                  digits));
    }
    if (digits >= 0) {
      return createRounding(value, FieldType.getDecimalType((int) digits));
    }
    Literal unit = new Literal(FieldType.INT64, Decimals.getPowerOfTen((int) -digits));
    Expression unitCount =
        new Arithmetic(ArithmeticOperator.DIVIDE, value, unit, FieldType.DECIMAL_0);
    return new Arithmetic(ArithmeticOperator.MULTIPLY, unitCount, unit, FieldType.DECIMAL_0);
  }

  /** Returns the product or quotient of exact numbers, of which at least one is a decimal. */
  static Expression createProduct(
      ArithmeticOperator operator, Expression left, Expression right, Position position) {
    if (operator == ArithmeticOperator.DIVIDE) {
      return new Arithmetic(operator, left, right, FieldType.FLOAT64);
    }
    int scale = left.type().getScale() + right.type().getScale();
    if (scale > FieldType.DECIMAL_DIGITS) {
      throw ErrorCode.TYPE_MISMATCH.createException(
          position,
          "the product of %s and %s has %d decimal places, but the limit is %d; round() a factor first"
              .formatted(left.type(), right.type(), scale, FieldType.DECIMAL_DIGITS));
    }
    return new Arithmetic(operator, left, right, FieldType.getDecimalType(scale));
  }
}
