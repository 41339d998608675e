package io.sealflow.model.expression;

import io.sealflow.api.FieldType;
import io.sealflow.columnar.time.StoredZone;
import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.expression.Expression.Aggregate;
import io.sealflow.model.expression.Expression.Case;
import io.sealflow.model.expression.Expression.Coalesce;
import io.sealflow.model.expression.Expression.FieldReference;
import io.sealflow.model.expression.Expression.IsNull;
import io.sealflow.model.expression.Expression.Literal;
import io.sealflow.model.expression.Expression.Window;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Queries on expression trees. */
public final class Expressions {
  private Expressions() {}

  /** Returns the names of the fields that {@code expression} reads, in order of occurrence. */
  public static Set<String> getFieldNames(Expression expression) {
    Set<String> names = new LinkedHashSet<>();
    visitNodes(
        expression,
        node -> {
          if (node instanceof FieldReference reference) {
            names.add(reference.field().name());
          }
        });
    return names;
  }

  /** Returns the distinct aggregates of {@code expression}, in order of occurrence. */
  public static Set<Aggregate> getAggregates(Expression expression) {
    Set<Aggregate> aggregates = new LinkedHashSet<>();
    visitNodes(
        expression,
        node -> {
          if (node instanceof Aggregate aggregate) {
            aggregates.add(aggregate);
          }
        });
    return aggregates;
  }

  /** Returns false only if the value is never null. A group has at least one record. */
  public static boolean isNullable(Expression expression) {
    return switch (expression) {
      case Literal literal -> literal.value() == null;
      case FieldReference reference -> reference.field().optional();
      case IsNull _ -> false;
      case Coalesce coalesce -> coalesce.operands().stream().allMatch(Expressions::isNullable);
      case Case conditional ->
          isNullable(conditional.otherwise())
              || conditional.branches().stream().anyMatch(branch -> isNullable(branch.result()));
      case Aggregate aggregate ->
          switch (aggregate.function()) {
            case COUNT, COUNT_DISTINCT, APPROX_COUNT_DISTINCT -> false;
            case LAG, VAR_SAMP -> true;
            case SUM, MIN, MAX, AVG, VAR_POP, ARG_MIN, ARG_MAX, APPROX_PERCENTILE ->
                aggregate.filter() != null || hasNullableOperand(aggregate);
          };
      default -> hasNullableOperand(expression);
    };
  }

  /**
   * A value that {@code mapping} computes from {@code field}; a copy if that is the identity.
   *
   * @param hasOffset whether the computation has a shift or a time zone
   * @param dropsMicros whether it rounds microseconds, which a window of 1 ms does although its
   *     {@code mapping} is the identity
   */
  public record Lineage(String field, TimeMapping mapping, boolean hasOffset, boolean dropsMicros) {
    public static Lineage createCopy(String field) {
      return new Lineage(field, TimeMapping.IDENTITY, false, false);
    }

    /** Returns this computation followed by that of {@code next}. */
    public Lineage append(Lineage next) {
      return new Lineage(
          field,
          mapping.append(next.mapping),
          hasOffset || next.hasOffset,
          dropsMicros || next.dropsMicros);
    }

    /** Returns this computation, whose result has {@code type}, followed by {@code step}. */
    public Lineage append(TimeMapping.Step step, FieldType type) {
      return new Lineage(
          field,
          mapping.append(step),
          hasOffset || !(step instanceof TimeMapping.Rounding),
          dropsMicros
              || (type == FieldType.TIMESTAMP_MICROS && !(step instanceof TimeMapping.Shift)));
    }
  }

  /** Returns the lineage of a field, or of windows and constant shifts of one, or else null. */
  public static @Nullable Lineage findLineage(Expression expression) {
    if (expression instanceof FieldReference reference) {
      return Lineage.createCopy(reference.field().name());
    }
    TimeMapping.Step step = findStep(expression);
    Lineage inner = step == null ? null : findLineage(expression.getOperands().getFirst());
    return step == null || inner == null
        ? null
        : inner.append(step, expression.getOperands().getFirst().type());
  }

  /** Returns the window or constant shift that {@code expression} applies to its first operand. */
  public static TimeMapping.@Nullable Step findStep(Expression expression) {
    if (expression instanceof Window window) {
      StoredZone zone = window.zone();
      return zone == null
          ? new TimeMapping.Rounding(window.sizeMillis(), false)
          : new TimeMapping.ZonedRounding(window.sizeMillis(), false, zone);
    }
    if (expression instanceof Expression.Arithmetic arithmetic && arithmetic.type().isTimestamp()) {
      BigInteger millis = findConstant(arithmetic.right());
      if (millis != null && millis.abs().bitLength() < Long.SIZE) {
        boolean isAdded = arithmetic.operator() == Expression.ArithmeticOperator.ADD;
        return new TimeMapping.Shift(isAdded ? millis.longValue() : -millis.longValue());
      }
    }
    return null;
  }

  /**
   * Returns the value of arithmetic on int64 literals, such as {@code 5 * 3600000}, or else null.
   */
  private static @Nullable BigInteger findConstant(Expression expression) {
    List<BigInteger> operands = new ArrayList<>();
    for (Expression operand : expression.getOperands()) {
      BigInteger value = findConstant(operand);
      if (value == null || value.bitLength() >= Long.SIZE) {
        return null;
      }
      operands.add(value);
    }
    return switch (expression) {
      case Literal(_, Long value) -> BigInteger.valueOf(value);
      case Expression.Negate _ -> operands.getFirst().negate();
      case Expression.Arithmetic arithmetic ->
          switch (arithmetic.operator()) {
            case ADD -> operands.get(0).add(operands.get(1));
            case SUBTRACT -> operands.get(0).subtract(operands.get(1));
            case MULTIPLY -> operands.get(0).multiply(operands.get(1));
            case DIVIDE, MODULO -> null;
          };
      default -> null;
    };
  }

  /** Returns {@code expression} with {@code function} applied to each of its operands. */
  public static Expression mapOperands(Expression expression, UnaryOperator<Expression> function) {
    List<Expression> operands = expression.getOperands().stream().map(function).toList();
    return operands.isEmpty() ? expression : replaceOperands(expression, operands);
  }

  private static Expression replaceOperands(Expression expression, List<Expression> operands) {
    return switch (expression) {
      case Expression.Arithmetic(var operator, _, _, var type) ->
          new Expression.Arithmetic(operator, operands.getFirst(), operands.getLast(), type);
      case Expression.Negate _ -> new Expression.Negate(operands.getFirst());
      case Expression.Comparison(var operator, _, _) ->
          new Expression.Comparison(operator, operands.getFirst(), operands.getLast());
      case Expression.And _ -> new Expression.And(operands);
      case Expression.Or _ -> new Expression.Or(operands);
      case Expression.Not _ -> new Expression.Not(operands.getFirst());
      case Expression.IsNull _ -> new Expression.IsNull(operands.getFirst());
      case Expression.In _ ->
          new Expression.In(operands.getFirst(), operands.subList(1, operands.size()));
      case Expression.Case _ ->
          new Expression.Case(
              IntStream.range(0, operands.size() / 2)
                  .mapToObj(
                      index ->
                          new Expression.Branch(
                              operands.get(2 * index), operands.get(2 * index + 1)))
                  .toList(),
              operands.getLast());
      case Expression.Coalesce _ -> new Expression.Coalesce(operands);
      case Expression.Cast(_, var type, var hasStrictSyntax) ->
          new Expression.Cast(operands.getFirst(), type, hasStrictSyntax);
      case Expression.Window(_, var sizeMillis, var zone) ->
          new Expression.Window(operands.getFirst(), sizeMillis, zone);
      case Expression.Call(var name, _, var type) -> new Expression.Call(name, operands, type);
      case Aggregate aggregate -> replaceAggregateOperands(aggregate, operands);
      default -> throw new IllegalArgumentException("cannot replace the operands of " + expression);
    };
  }

  private static Aggregate replaceAggregateOperands(
      Aggregate aggregate, List<Expression> operands) {
    return new Aggregate(
        aggregate.function(),
        aggregate.argument() == null ? null : operands.getFirst(),
        aggregate.parameter() == null ? null : operands.get(1),
        aggregate.filter() == null ? null : operands.getLast(),
        aggregate.type());
  }

  private static boolean hasNullableOperand(Expression expression) {
    return expression.getOperands().stream().anyMatch(Expressions::isNullable);
  }

  private static void visitNodes(Expression expression, Consumer<Expression> visitor) {
    visitor.accept(expression);
    for (Expression operand : expression.getOperands()) {
      visitNodes(operand, visitor);
    }
  }

  /** Returns the sum and the count whose quotient is {@code average}. */
  public static List<Aggregate> splitAverage(Aggregate average) {
    Expression argument = Objects.requireNonNull(average.argument());
    return List.of(
        new Aggregate(AggregateFunction.SUM, argument, average.filter(), argument.type()),
        new Aggregate(AggregateFunction.COUNT, argument, average.filter(), FieldType.INT64));
  }

  /** Returns whether {@code aggregate} is a variance of float64 values. */
  public static boolean isFloatVariance(Expression.Aggregate aggregate) {
    return aggregate.function().isVariance()
        && Objects.requireNonNull(aggregate.argument()).type() == FieldType.FLOAT64;
  }

  /** Returns whether {@code aggregate} is a sum or an average of float64 values. */
  public static boolean isFloatSum(Expression.Aggregate aggregate) {
    Expression argument = aggregate.argument();
    return (aggregate.function() == AggregateFunction.SUM
            || aggregate.function() == AggregateFunction.AVG)
        && argument != null
        && argument.type() == FieldType.FLOAT64;
  }
}
