package io.sealflow.model.expression;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.columnar.time.StoredZone;
import io.sealflow.model.text.DecimalText;
import io.sealflow.model.text.StrictValueText;
import io.sealflow.model.text.ValueText;
import io.sealflow.model.text.ZoneRulesSource;
import io.sealflow.protocol.batch.Decimals;
import io.sealflow.protocol.batch.TimestampFormat;
import io.sealflow.protocol.batch.Timestamps;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A typed expression whose field references are resolved against one schema.
 *
 * <p>All conversions are explicit {@link Cast} nodes, so the operands of a node have equal types,
 * except in {@link Arithmetic} on timestamps, and in products and quotients of decimals. {@code
 * BETWEEN}, {@code NOT IN}, {@code IS NOT NULL}, {@code NULLIF} and the simple form of {@code CASE}
 * are rewritten to the nodes below. Unless a node says otherwise, its value is null if an operand
 * is null. An evaluation that "fails" sends the record to the error stream.
 */
public sealed interface Expression {
  FieldType type();

  /** Returns the direct subexpressions. */
  List<Expression> getOperands();

  /**
   * A constant: a Long (int64, an unscaled decimal, or a timestamp in the unit of its type),
   * Double, Boolean, String or null.
   */
  record Literal(FieldType type, @Nullable Object value) implements Expression {
    /**
     * Returns the value, a decimal as a BigDecimal, and a timestamp as by {@link
     * Timestamps#toObject}.
     */
    public @Nullable Object getObject() {
      if (value instanceof Long unscaledValue && type.isDecimal()) {
        return Decimals.toObject(type, unscaledValue);
      }
      return value instanceof Long time && type.isTimestamp()
          ? Timestamps.toObject(type, time)
          : value;
    }

    @Override
    public List<Expression> getOperands() {
      return List.of();
    }
  }

  /** The value of {@code field}, which has {@code index} in the schema. */
  record FieldReference(Field field, int index) implements Expression {
    @Override
    public FieldType type() {
      return field.type();
    }

    @Override
    public List<Expression> getOperands() {
      return List.of();
    }
  }

  /** DIVIDE truncates integers toward zero; MODULO has the sign of the dividend. */
  enum ArithmeticOperator {
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    MODULO
  }

  /**
   * Arithmetic on two int64 or two float64 values, the difference of two timestamps in milliseconds
   * (int64), or a timestamp plus or minus int64 milliseconds (same precision; the timestamp is
   * always {@code left}). It fails on a zero divisor, on int64 overflow, and if finite float64
   * operands give an infinite result.
   *
   * <p>A product of exact numbers has the sum of their scales. Their quotient is float64, or a
   * decimal that is rounded half away from zero. A computed decimal is exact in 128 bits, and fails
   * only if it is emitted or aggregated with more than 18 digits.
   */
  record Arithmetic(ArithmeticOperator operator, Expression left, Expression right, FieldType type)
      implements Expression {
    @Override
    public List<Expression> getOperands() {
      return List.of(left, right);
    }
  }

  /** The negated int64 or float64 value. It fails on int64 overflow. */
  record Negate(Expression operand) implements Expression {
    @Override
    public FieldType type() {
      return operand.type();
    }

    @Override
    public List<Expression> getOperands() {
      return List.of(operand);
    }
  }

  /** The operator of a {@link Comparison}. */
  enum ComparisonOperator {
    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL;

    /** Returns the operator that gives the same result with the operands exchanged. */
    public ComparisonOperator swapOperands() {
      return switch (this) {
        case EQUAL, NOT_EQUAL -> this;
        case LESS -> GREATER;
        case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
        case GREATER -> LESS;
        case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
      };
    }
  }

  /** An expression of type bool. */
  sealed interface Condition extends Expression {
    @Override
    default FieldType type() {
      return FieldType.BOOL;
    }
  }

  /**
   * Compares strings by UTF-8 bytes, and false before true. For float64, -0.0 equals 0.0, and NaN
   * equals itself and is greater than every other value.
   */
  record Comparison(ComparisonOperator operator, Expression left, Expression right)
      implements Condition {
    /** Returns the comparison that is true exactly if this one is false. */
    public Comparison negate() {
      return new Comparison(
          switch (operator) {
            case EQUAL -> ComparisonOperator.NOT_EQUAL;
            case NOT_EQUAL -> ComparisonOperator.EQUAL;
            case LESS -> ComparisonOperator.GREATER_OR_EQUAL;
            case LESS_OR_EQUAL -> ComparisonOperator.GREATER;
            case GREATER -> ComparisonOperator.LESS_OR_EQUAL;
            case GREATER_OR_EQUAL -> ComparisonOperator.LESS;
          },
          left,
          right);
    }

    @Override
    public List<Expression> getOperands() {
      return List.of(left, right);
    }
  }

  /** Three-valued conjunction. Operands after the first false one are not evaluated. */
  record And(List<Expression> operands) implements Condition {
    @Override
    public List<Expression> getOperands() {
      return operands;
    }
  }

  /** Three-valued disjunction. Operands after the first true one are not evaluated. */
  record Or(List<Expression> operands) implements Condition {
    @Override
    public List<Expression> getOperands() {
      return operands;
    }
  }

  /** Three-valued negation. */
  record Not(Expression operand) implements Condition {
    @Override
    public List<Expression> getOperands() {
      return List.of(operand);
    }
  }

  /** Whether {@code operand} is null. Never null. */
  record IsNull(Expression operand) implements Condition {
    @Override
    public List<Expression> getOperands() {
      return List.of(operand);
    }
  }

  /** Equivalent to the {@link Or} of {@code operand = candidate} over all candidates. */
  record In(Expression operand, List<Expression> candidates) implements Condition {
    @Override
    public List<Expression> getOperands() {
      return Stream.concat(Stream.of(operand), candidates.stream()).toList();
    }
  }

  /** One {@code WHEN condition THEN result} of a {@link Case}. */
  record Branch(Expression condition, Expression result) {}

  /**
   * The result of the first branch whose condition is true, else {@code otherwise} (a null literal
   * without ELSE). Later conditions and other results are not evaluated.
   */
  record Case(List<Branch> branches, Expression otherwise) implements Expression {
    @Override
    public FieldType type() {
      return otherwise.type();
    }

    @Override
    public List<Expression> getOperands() {
      return Stream.concat(
              branches.stream().flatMap(branch -> Stream.of(branch.condition(), branch.result())),
              Stream.of(otherwise))
          .toList();
    }
  }

  /** The first operand that is not null. Later operands are not evaluated. */
  record Coalesce(List<Expression> operands) implements Expression {
    @Override
    public FieldType type() {
      return operands.getFirst().type();
    }

    @Override
    public List<Expression> getOperands() {
      return operands;
    }
  }

  /**
   * A conversion to a different type. These exist:
   *
   * <ul>
   *   <li>int64 to float64 (nearest), and back (truncated; fails if out of range or NaN);
   *   <li>int64 to timestamp and back (epoch milliseconds, rounded down);
   *   <li>a timestamp to milliseconds (rounded down), or to microseconds (fails on overflow);
   *   <li>a number or string to a decimal (rounded half away from zero), and a decimal to int64
   *       (truncated) or float64 (nearest);
   *   <li>bool to int64 (0 or 1), and back (true unless 0);
   *   <li>any type to string, and back, as {@link io.sealflow.model.text.ValueText} formats and
   *       parses it (fails if the string is malformed).
   * </ul>
   */
  record Cast(Expression operand, FieldType type, boolean hasStrictSyntax) implements Expression {
    public Cast(Expression operand, FieldType type) {
      this(operand, type, false);
    }

    /** Converts a string operand, or throws {@link IllegalArgumentException}. */
    public Object parseText(String text) {
      if (type.isDecimal()) {
        return DecimalText.roundNumber(type, DecimalText.parseNumber(text.strip()));
      }
      return hasStrictSyntax
          ? StrictValueText.parseValue(type, text)
          : ValueText.parseValue(type, text, TimestampFormat.DEFAULT, ZoneRulesSource.NONE);
    }

    @Override
    public List<Expression> getOperands() {
      return List.of(operand);
    }
  }

  /**
   * {@code floorDiv(operand, sizeMillis) * sizeMillis} of a timestamp's milliseconds, at least
   * Long.MIN_VALUE. With a {@code zone}, the start of one of its {@link ZonedWindows}.
   */
  record Window(Expression operand, long sizeMillis, @Nullable StoredZone zone)
      implements Expression {
    @Override
    public FieldType type() {
      return FieldType.TIMESTAMP;
    }

    @Override
    public List<Expression> getOperands() {
      return List.of(operand);
    }
  }

  /** A call of a scalar function. */
  record Call(ScalarFunction function, List<Expression> arguments, FieldType type)
      implements Expression {
    @Override
    public List<Expression> getOperands() {
      return arguments;
    }
  }

  /**
   * An aggregate over the records of a group for which {@code filter} is true and {@code argument}
   * is not null. Aggregates do not nest, and equal nodes have equal values.
   *
   * @param argument null for {@code count(*)}
   * @param parameter the second argument, of the functions that have one
   */
  record Aggregate(
      AggregateFunction function,
      @Nullable Expression argument,
      @Nullable Expression parameter,
      @Nullable Expression filter,
      FieldType type)
      implements Expression {
    public Aggregate(
        AggregateFunction function,
        @Nullable Expression argument,
        @Nullable Expression filter,
        FieldType type) {
      this(function, argument, null, filter, type);
    }

    public Aggregate withFilter(Expression newFilter) {
      return new Aggregate(function, argument, parameter, newFilter, type);
    }

    @Override
    public List<Expression> getOperands() {
      return Stream.<@Nullable Expression>of(argument, parameter, filter)
          .flatMap(Stream::ofNullable)
          .toList();
    }
  }
}
