package io.sealflow.model.load;

import io.sealflow.api.FieldType;
import io.sealflow.model.Position;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.ArithmeticOperator;
import io.sealflow.model.expression.Expression.Literal;
import io.sealflow.model.text.ValueText;
import io.sealflow.model.text.ZoneRulesSource;
import io.sealflow.protocol.batch.Decimals;
import io.sealflow.protocol.batch.TimestampFormat;
import io.sealflow.protocol.batch.Timestamps;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** The implicit conversions, and the types of operators. */
final class TypeRules {
  /** The literal NULL, which converts to every type. */
  static final Literal NULL = new Literal(FieldType.INT64, null);

  private TypeRules() {}

  static boolean isNumeric(FieldType type) {
    return type.isExactNumber() || type == FieldType.FLOAT64;
  }

  /**
   * Converts {@code value} implicitly: NULL to any type, a number to a greater scale or to float64,
   * a literal to timestamp, and a timestamp to another precision.
   */
  static Expression coerce(Expression value, FieldType type, String context, Position position) {
    if (value.type() == type) {
      return value;
    }
    if (value instanceof Literal(FieldType literalType, var constant)) {
      if (constant == null) {
        return new Literal(type, null);
      }
      if (type.isTimestamp() && canSpellTime(literalType)) {
        return parseLiteral(type, String.valueOf(((Literal) value).getObject()), position);
      }
      if (type == FieldType.FLOAT64 && literalType.isExactNumber()) {
        return new Literal(type, Decimals.toObject(literalType, (Long) constant).doubleValue());
      }
    }
    if (type.isDecimal() && isWider(type, value.type())) {
      return DecimalRules.createRounding(value, type);
    }
    if (isWider(type, value.type()) || (type.isTimestamp() && value.type().isTimestamp())) {
      return new Expression.Cast(value, type);
    }
    throw ErrorCode.TYPE_MISMATCH.createException(
        position,
        context
            + " needs "
            + type
            + ", but "
            + describeValue(value)
            + (type == FieldType.BOOL
                ? "; write a comparison"
                : "; convert it with CAST(... AS " + type + ")"));
  }

  /** Converts {@code values} to their common type, which has the finest of their precisions. */
  static List<Expression> unify(List<Expression> values, String context, Position position) {
    FieldType common = null;
    for (Expression value : values) {
      boolean widens =
          (value.type().isTimestamp() && common != FieldType.TIMESTAMP_MICROS)
              || (common != null && isWider(value.type(), common));
      if (!value.equals(NULL) && (common == null || widens)) {
        common = value.type();
      }
    }
    FieldType type = common == null ? NULL.type() : common;
    return values.stream().map(value -> coerce(value, type, context, position)).toList();
  }

  /**
   * Converts {@code values} to the type in which they are compared. Timestamps take the coarsest
   * precision, but a literal adapts to the others.
   */
  static List<Expression> unifyCompared(
      List<Expression> values, String context, Position position) {
    boolean hasMicros =
        values.stream().anyMatch(value -> value.type() == FieldType.TIMESTAMP_MICROS);
    return hasMicros && values.stream().anyMatch(value -> needsMillis(value, context, position))
        ? values.stream()
            .map(value -> coerce(value, FieldType.TIMESTAMP, context, position))
            .toList()
        : unify(values, context, position);
  }

  private static boolean canSpellTime(FieldType type) {
    return type == FieldType.INT64 || type == FieldType.STRING || type.isTimestamp();
  }

  private static boolean isWider(FieldType type, FieldType narrowType) {
    return narrowType.isExactNumber()
        && (type == FieldType.FLOAT64
            || (type.isDecimal() && type.getScale() >= narrowType.getScale()));
  }

  private static boolean needsMillis(Expression time, String context, Position position) {
    return time instanceof Literal
        ? coerce(time, FieldType.TIMESTAMP, context, position) instanceof Literal(_, Long millis)
            && !Timestamps.fitsMicros(millis)
        : time.type() == FieldType.TIMESTAMP;
  }

  /**
   * Returns a literal of the coarsest precision, up to {@code finestType}, that keeps its digits.
   */
  static Literal parseTimestamp(String text, FieldType finestType, Position position) {
    Literal rounded = parseLiteral(FieldType.TIMESTAMP, text, position);
    if (!(rounded.value() instanceof Long millis && Timestamps.fitsMicros(millis))) {
      return rounded;
    }
    Literal exact = parseLiteral(finestType, text, position);
    return Objects.equals(exact.value(), Timestamps.fromMillis(finestType, millis))
        ? rounded
        : exact;
  }

  static Expression requireNumber(Expression value, String context, Position position) {
    if (!isNumeric(value.type())) {
      throw ErrorCode.TYPE_MISMATCH.createException(
          position,
          context
              + " needs int64, decimal or float64, but "
              + describeValue(value)
              + "; convert it with CAST(... AS int64)");
    }
    return value;
  }

  static Literal parseLiteral(FieldType type, String text, Position position) {
    try {
      Object value =
          ValueText.parseValue(type, text, TimestampFormat.MILLISECONDS, ZoneRulesSource.NONE);
      if (type.isDecimal()) {
        return new Literal(type, Decimals.fromObject(type, value));
      }
      return new Literal(
          type, type.isTimestamp() ? (Object) Timestamps.fromObject(type, value) : value);
    } catch (IllegalArgumentException exception) {
      throw ErrorCode.INVALID_VALUE.createException(
          position, String.valueOf(exception.getMessage()));
    }
  }

  static Expression createArithmetic(
      ArithmeticOperator operator,
      Expression left,
      Expression right,
      String symbol,
      Position position) {
    String context = "'" + symbol + "'";
    boolean leftIsTime = left.type().isTimestamp();
    boolean rightIsTime = right.type().isTimestamp();
    if (operator == ArithmeticOperator.SUBTRACT && leftIsTime && rightIsTime) {
      return new Expression.Arithmetic(
          operator,
          coerce(left, FieldType.TIMESTAMP, context, position),
          coerce(right, FieldType.TIMESTAMP, context, position),
          FieldType.INT64);
    }
    if (operator == ArithmeticOperator.ADD && !leftIsTime && rightIsTime) {
      return createArithmetic(operator, right, left, symbol, position);
    }
    if (leftIsTime
        && (operator == ArithmeticOperator.ADD || operator == ArithmeticOperator.SUBTRACT)) {
      return new Expression.Arithmetic(
          operator, left, coerce(right, FieldType.INT64, context, position), left.type());
    }
    List<Expression> operands =
        unify(
            List.of(
                requireNumber(left, context, position), requireNumber(right, context, position)),
            context,
            position);
    if (operands.get(0).type().isDecimal()
        && (operator == ArithmeticOperator.MULTIPLY || operator == ArithmeticOperator.DIVIDE)) {
      return DecimalRules.createProduct(operator, left, right, position);
    }
    return new Expression.Arithmetic(
        operator, operands.get(0), operands.get(1), operands.get(0).type());
  }

  static Expression createComparison(
      Expression.ComparisonOperator operator,
      Expression left,
      Expression right,
      Position position) {
    List<Expression> operands = unifyCompared(List.of(left, right), "the comparison", position);
    return new Expression.Comparison(operator, operands.get(0), operands.get(1));
  }

  static Expression createCast(Expression value, FieldType type, Position position) {
    if (value.type().getBaseType() == type) {
      return value;
    }
    if (value.equals(NULL)) {
      return new Literal(type, null);
    }
    if (type.isDecimal() && isNumeric(value.type())) {
      return DecimalRules.createRounding(value, type);
    }
    Set<FieldType> types = Set.of(value.type(), type);
    if (!types.contains(FieldType.INT64)
        && !types.contains(FieldType.STRING)
        && !types.stream().allMatch(TypeRules::isNumeric)) {
      throw ErrorCode.TYPE_MISMATCH.createException(
          position, "cannot cast " + value.type() + " to " + type + "; cast to int64 first");
    }
    return new Expression.Cast(value, type);
  }

  private static String describeValue(Expression value) {
    String subject =
        switch (value) {
          case Expression.FieldReference reference -> "'" + reference.field().name() + "'";
          case Literal literal -> "the value '" + literal.getObject() + "'";
          default -> "the value";
        };
    return subject + " is " + value.type();
  }
}
