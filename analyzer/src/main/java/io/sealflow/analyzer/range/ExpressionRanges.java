package io.sealflow.analyzer.range;

import io.sealflow.api.FieldType;
import io.sealflow.model.expression.AggregateFunction;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Aggregate;
import io.sealflow.model.expression.Expression.Arithmetic;
import io.sealflow.model.expression.Expression.Comparison;
import io.sealflow.model.expression.Expression.ComparisonOperator;
import io.sealflow.model.expression.Expression.FieldReference;
import io.sealflow.model.expression.Expression.Literal;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.expression.ScalarFunction;
import io.sealflow.protocol.batch.Timestamps;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Interval arithmetic over expressions of type int64, decimal, timestamp or bool. The range of a
 * decimal is that of its unscaled value. The range of a timestamp is that of its milliseconds,
 * rounded down.
 *
 * @param fields the range of each integer field of the input
 * @param aggregatedFields the ranges in all records that the aggregates hold; contains {@code
 *     fields}
 * @param assumptions narrower ranges of fields and aggregates, where a condition holds
 */
public record ExpressionRanges(
    Map<String, Range> fields,
    Map<String, Range> aggregatedFields,
    Map<Expression, Range> assumptions) {
  /** One group would need 140 years at two million records a second to exceed it. */
  private static final long MAX_COUNT = 1L << 53;

  private static final Range ZERO = Range.of(0, 0);

  public ExpressionRanges(Map<String, Range> fields) {
    this(fields, fields, Map.of());
  }

  /** Returns these ranges for aggregates that may already hold records within {@code stored}. */
  public ExpressionRanges withAggregatedFields(ExpressionRanges stored) {
    return new ExpressionRanges(fields, stored.fields, assumptions);
  }

  /** Returns the values of {@code expression} where it neither is null nor fails. */
  public Range getRange(Expression expression) {
    return computeRange(expression).intersect(getLimits(expression));
  }

  /** Returns the values of an aggregate's argument in the records that it includes. */
  public Range getArgumentRange(Aggregate aggregate) {
    Expression filter = aggregate.filter();
    // An assumption about the current record does not hold for the earlier ones.
    ExpressionRanges anyRecord = new ExpressionRanges(fields);
    return (filter == null ? anyRecord : anyRecord.assume(filter))
        .getRange(Objects.requireNonNull(aggregate.argument()));
  }

  /** Returns these ranges for the records that make {@code condition} true. */
  public ExpressionRanges assume(Expression condition) {
    return switch (condition) {
      case Expression.And and ->
          and.operands().stream().reduce(this, ExpressionRanges::assume, (_, last) -> last);
      case Expression.Or or ->
          or.operands().stream().map(this::assume).reduce(ExpressionRanges::span).orElse(this);
      case Expression.In in -> assume(expandCandidates(in));
      case Expression.Not(Comparison comparison) -> assume(comparison.negate());
      case Comparison comparison ->
          narrow(comparison.left(), comparison.operator(), comparison.right())
              .narrow(comparison.right(), comparison.operator().swapOperands(), comparison.left());
      default -> this;
    };
  }

  /** Returns these ranges where the field or aggregate {@code subject} is in {@code range}. */
  public ExpressionRanges assume(Expression subject, Range range) {
    Map<Expression, Range> narrowed = new HashMap<>(assumptions);
    narrowed.merge(subject, range, Range::intersect);
    return new ExpressionRanges(fields, aggregatedFields, narrowed);
  }

  /** Returns false only if {@code condition} is never true. */
  public boolean mayBeTrue(Expression condition) {
    return switch (condition) {
      case Expression.And and -> and.operands().stream().allMatch(this::mayBeTrue);
      case Expression.Or or -> or.operands().stream().anyMatch(this::mayBeTrue);
      case Expression.In in -> mayBeTrue(expandCandidates(in));
      case Comparison comparison when isInteger(comparison.left().type()) ->
          !getRange(comparison.left())
              .intersect(getSatisfying(comparison.operator(), comparison.right()))
              .isEmpty();
      default -> true;
    };
  }

  /**
   * Returns {@code condition}, or its negation, without the NOT and {@code <>} that hide ranges.
   */
  public static Expression removeNegations(Expression condition, boolean isNegated) {
    return switch (condition) {
      case Expression.And _, Expression.Or _ -> {
        List<Expression> operands =
            condition.getOperands().stream().map(each -> removeNegations(each, isNegated)).toList();
        yield (condition instanceof Expression.And) == isNegated
            ? new Expression.Or(operands)
            : new Expression.And(operands);
      }
      case Expression.Not not -> removeNegations(not.operand(), !isNegated);
      case Expression.In in -> removeNegations(expandCandidates(in), isNegated);
      case Comparison comparison when isNegated -> removeNegations(comparison.negate(), false);
      case Comparison(var operator, var left, var right)
          when operator == ComparisonOperator.NOT_EQUAL ->
          new Expression.Or(
              List.of(
                  new Comparison(ComparisonOperator.LESS, left, right),
                  new Comparison(ComparisonOperator.GREATER, left, right)));
      default -> isNegated ? new Expression.Not(condition) : condition;
    };
  }

  /** Returns false only if the operation at the root of {@code expression} never fails. */
  public boolean canOperationFail(Expression expression) {
    return switch (expression) {
      case Arithmetic arithmetic when isInteger(arithmetic.type()) ->
          mayOverflow(arithmetic)
              || (isDivision(arithmetic) && getRange(arithmetic.right()).contains(ZERO));
      case Arithmetic _ -> true;
      case Expression.Negate negate -> isInteger(negate.type()) && mayOverflow(negate);
      case Expression.Cast cast -> canCastFail(cast);
      case Expression.Window _ -> true;
      case Expression.Call call -> canCallFail(call);
      default -> false;
    };
  }

  private boolean canCallFail(Expression.Call call) {
    if (call.type().isDecimal()) {
      return mayOverflow(call);
    }
    return hasWideOperand(call)
        || call.function().hasRestrictedDomain()
        || (call.function() == ScalarFunction.ABS && isInteger(call.type()) && mayOverflow(call));
  }

  static boolean isInteger(FieldType type) {
    return type.isExactNumber() || type.isTimestamp();
  }

  private Range computeRange(Expression expression) {
    if (!isInteger(expression.type())) {
      return expression.type() == FieldType.BOOL ? Range.of(0, 1) : Range.INT64;
    }
    return switch (expression) {
      case Literal literal -> computeLiteral(literal);
      case FieldReference reference ->
          applyAssumption(reference, fields.getOrDefault(reference.field().name(), Range.INT64));
      case Aggregate aggregate -> applyAssumption(aggregate, computeAggregate(aggregate));
      case Arithmetic arithmetic -> computeArithmetic(arithmetic);
      case Expression.Negate negate -> getRange(negate.operand()).negate();
      case Expression.Case conditional -> computeCase(conditional);
      case Expression.Coalesce coalesce ->
          coalesce.operands().stream().map(this::getRange).reduce(Range.EMPTY, Range::span);
      case Expression.Cast cast -> computeCast(cast);
      case Expression.Call call -> computeCall(call);
      case Expression.Window _, Expression.Condition _ -> Range.INT64;
    };
  }

  private static Range computeLiteral(Literal literal) {
    if (!(literal.value() instanceof Long value)) {
      return Range.EMPTY;
    }
    long rounded = Timestamps.toMillis(literal.type(), value);
    return Range.of(rounded, rounded);
  }

  private Range computeCast(Expression cast) {
    Expression operand = cast.getOperands().getFirst();
    return cast.type().isDecimal() && !operand.type().isExactNumber()
        ? Range.INT128
        : getRange(operand).shiftDigits(cast.type().getScale() - operand.type().getScale());
  }

  /**
   * An unscaled divisor has a magnitude of at least 1, so the quotient's is at most the dividend's.
   */
  private Range computeRoundedQuotient(Arithmetic quotient) {
    int shift =
        quotient.type().getScale()
            + quotient.right().type().getScale()
            - quotient.left().type().getScale();
    Range dividends = getRange(quotient.left()).shiftDigits(shift);
    Range divisors = getRange(quotient.right());
    if (divisors.isNonNegative()) {
      return dividends.span(ZERO);
    }
    return dividends.span(dividends.negate());
  }

  private Range applyAssumption(Expression subject, Range range) {
    return range.intersect(assumptions.getOrDefault(subject, range));
  }

  private Range computeAggregate(Aggregate aggregate) {
    ExpressionRanges aggregated = new ExpressionRanges(aggregatedFields);
    return switch (aggregate.function()) {
      case COUNT, COUNT_DISTINCT, APPROX_COUNT_DISTINCT -> Range.of(0, MAX_COUNT);
      case SUM ->
          aggregated
              .getArgumentRange(aggregate)
              .combine(Range.of(1, MAX_COUNT), BigInteger::multiply);
      case MIN, MAX, AVG, LAG, ARG_MIN, ARG_MAX -> aggregated.getArgumentRange(aggregate);
      // Rounding to significant digits keeps the sign, and less than doubles the magnitude.
      case APPROX_PERCENTILE ->
          aggregated.getArgumentRange(aggregate).combine(Range.of(0, 2), BigInteger::multiply);
      case VAR_POP, VAR_SAMP -> Range.INT64;
    };
  }

  private Range computeArithmetic(Arithmetic arithmetic) {
    if (arithmetic.type().isDecimal()
        && arithmetic.operator() == Expression.ArithmeticOperator.DIVIDE) {
      return computeRoundedQuotient(arithmetic);
    }
    Range left = getRange(arithmetic.left());
    Range right = getRange(arithmetic.right());
    return switch (arithmetic.operator()) {
      case ADD -> left.combine(right, BigInteger::add);
      case SUBTRACT -> left.subtract(right);
      case MULTIPLY -> left.combine(right, BigInteger::multiply);
      case DIVIDE ->
          Stream.of(ComparisonOperator.LESS, ComparisonOperator.GREATER)
              .map(
                  sign ->
                      left.combine(right.intersect(getSatisfying(sign, ZERO)), BigInteger::divide))
              .reduce(Range.EMPTY, Range::span);
      // The remainder has the sign of the dividend, and no greater magnitude than either operand.
      case MODULO -> left.isEmpty() ? left : left.span(ZERO).intersect(right.span(right.negate()));
    };
  }

  private Range computeCase(Expression.Case conditional) {
    Range result = Range.EMPTY;
    ExpressionRanges remaining = this;
    for (Expression.Branch branch : conditional.branches()) {
      result = result.span(remaining.assume(branch.condition()).getRange(branch.result()));
      // A comparison with a constant is null only if its field is, and then has no value to bound.
      if (branch.condition() instanceof Comparison comparison
          && comparison.right() instanceof Literal(_, Long _)) {
        remaining = remaining.assume(comparison.negate());
      }
    }
    return result.span(remaining.getRange(conditional.otherwise()));
  }

  private Range computeCall(Expression.Call call) {
    Stream<Range> arguments = call.arguments().stream().map(this::getRange);
    return switch (call.function()) {
      case ABS -> arguments.findFirst().orElseThrow().getMagnitude();
      case SIGN ->
          arguments
              .findFirst()
              .orElseThrow()
              .combine(ZERO, (value, _) -> BigInteger.valueOf(value.signum()));
      case LEAST ->
          arguments.reduce((first, second) -> first.combine(second, BigInteger::min)).orElseThrow();
      case GREATEST ->
          arguments.reduce((first, second) -> first.combine(second, BigInteger::max)).orElseThrow();
      case FLOOR, CEIL -> computeCast(call);
      case LENGTH, STRPOS -> Range.of(0, Integer.MAX_VALUE);
      default -> Range.INT64;
    };
  }

  private ExpressionRanges narrow(
      Expression subject, ComparisonOperator operator, Expression bound) {
    if (subject instanceof Expression.Cast cast
        && cast.operand().type() == FieldType.INT64
        && bound instanceof Literal(_, Double value)
        && Math.abs(value) < MAX_COUNT) {
      // No integer satisfies the comparison with a fraction without satisfying it with a neighbour.
      Range neighbours = Range.of((long) Math.floor(value), (long) Math.ceil(value));
      return cast.operand() instanceof FieldReference field
          ? assume(field, getSatisfying(operator, neighbours))
          : this;
    }
    // Deeper bounds could contain conditions, and so would take exponential time.
    boolean isBoundSimple =
        bound.getOperands().stream().allMatch(operand -> operand.getOperands().isEmpty());
    return subject instanceof FieldReference && isInteger(subject.type()) && isBoundSimple
        ? assume(subject, getSatisfying(operator, bound))
        : this;
  }

  private Range getSatisfying(ComparisonOperator operator, Expression bound) {
    Range range = getRange(bound);
    // A later or earlier time may be in the same millisecond, unless it precedes the start of one.
    boolean includesBound =
        bound.type() == FieldType.TIMESTAMP_MICROS
            && !(operator == ComparisonOperator.LESS
                && bound instanceof Literal literal
                && literal.getObject() instanceof Long);
    return getSatisfying(operator, range).span(includesBound ? range : Range.EMPTY);
  }

  /** Returns the values that satisfy {@code operator} with at least one value of {@code bound}. */
  private static Range getSatisfying(ComparisonOperator operator, Range bound) {
    return switch (operator) {
      case EQUAL -> bound;
      case NOT_EQUAL -> Range.INT128;
      case LESS -> new Range(Range.INT128.min(), bound.max().subtract(BigInteger.ONE));
      case LESS_OR_EQUAL -> new Range(Range.INT128.min(), bound.max());
      case GREATER -> new Range(bound.min().add(BigInteger.ONE), Range.INT128.max());
      case GREATER_OR_EQUAL -> new Range(bound.min(), Range.INT128.max());
    };
  }

  /** Returns what holds if either this or {@code other} does. */
  private ExpressionRanges span(ExpressionRanges other) {
    Map<Expression, Range> common = new HashMap<>(assumptions);
    common.keySet().retainAll(other.assumptions.keySet());
    common.replaceAll(
        (subject, range) -> range.span(Objects.requireNonNull(other.assumptions.get(subject))));
    return new ExpressionRanges(fields, aggregatedFields, common);
  }

  private static Expression expandCandidates(Expression.In in) {
    return new Expression.Or(
        in.candidates().stream()
            .<Expression>map(
                candidate -> new Comparison(ComparisonOperator.EQUAL, in.operand(), candidate))
            .toList());
  }

  private boolean canCastFail(Expression.Cast cast) {
    FieldType from = cast.operand().type();
    if (cast.type().isDecimal() || (from.isDecimal() && cast.type() == FieldType.INT64)) {
      return !from.isExactNumber()
          || !(cast.type().isDecimal() ? Range.INT128 : Range.INT64).contains(computeCast(cast));
    }
    return from == FieldType.STRING
        || cast.type() == FieldType.TIMESTAMP_MICROS
        || (from == FieldType.FLOAT64 && cast.type() == FieldType.INT64)
        || (cast.type() != FieldType.FLOAT64 && hasWideOperand(cast));
  }

  private boolean mayOverflow(Expression expression) {
    return expression.type() == FieldType.TIMESTAMP_MICROS
        || !getLimits(expression).contains(computeRange(expression));
  }

  private boolean hasWideOperand(Expression expression) {
    return expression.getOperands().stream()
        .anyMatch(operand -> !Range.INT64.contains(getRange(operand)));
  }

  private static boolean isDivision(Arithmetic arithmetic) {
    return arithmetic.operator() == Expression.ArithmeticOperator.DIVIDE
        || arithmetic.operator() == Expression.ArithmeticOperator.MODULO;
  }

  /** Decimals, integer sums and arithmetic on them have 128 bits. */
  private static Range getLimits(Expression expression) {
    boolean isWide =
        !(expression instanceof Expression.Call)
            && Expressions.getAggregates(expression).stream()
                .anyMatch(
                    aggregate ->
                        aggregate.function() == AggregateFunction.SUM
                            && aggregate.type() == FieldType.INT64);
    return isWide || expression.type().isDecimal() ? Range.INT128 : Range.INT64;
  }
}
