package io.sealflow.analyzer.range;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * The integers from {@code min} to {@code max}, which contain every non-null value of something.
 */
public record Range(BigInteger min, BigInteger max) {
  public static final Range EMPTY = of(1, 0);
  public static final Range INT64 = of(Long.MIN_VALUE, Long.MAX_VALUE);
  static final Range INT128 =
      new Range(BigInteger.TWO.pow(127).negate(), BigInteger.TWO.pow(127).subtract(BigInteger.ONE));

  public static Range of(long min, long max) {
    return new Range(BigInteger.valueOf(min), BigInteger.valueOf(max));
  }

  /** Returns the bounds that {@code field} declares, and that the runtime enforces. */
  static Range getDeclared(Field field) {
    boolean isDecimal = field.type().isDecimal();
    long least = isDecimal ? -FieldType.MAX_UNSCALED_DECIMAL : Long.MIN_VALUE;
    long greatest = isDecimal ? FieldType.MAX_UNSCALED_DECIMAL : Long.MAX_VALUE;
    return of(
        field.min() instanceof Long min ? min : least,
        field.max() instanceof Long max ? max : greatest);
  }

  public boolean isEmpty() {
    return min.compareTo(max) > 0;
  }

  public boolean isNonNegative() {
    return isEmpty() || min.signum() >= 0;
  }

  public boolean isNonPositive() {
    return isEmpty() || max.signum() <= 0;
  }

  public boolean contains(Range other) {
    return other.isEmpty() || (min.compareTo(other.min) <= 0 && other.max.compareTo(max) <= 0);
  }

  /** Returns whether no value of this range is greater than one of {@code other}. */
  public boolean isAtMost(Range other) {
    return subtract(other).isNonPositive();
  }

  Range intersect(Range other) {
    Range result = new Range(/* min= */ min.max(other.min), /* max= */ max.min(other.max));
    return result.isEmpty() ? EMPTY : result;
  }

  /** Returns the least range that contains both. */
  public Range span(Range other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    }
    return new Range(min.min(other.min), max.max(other.max));
  }

  /** Returns the values times 10 to the power of {@code exponent}, however they are rounded. */
  Range shiftDigits(int exponent) {
    return isEmpty()
        ? this
        : new Range(
            new BigDecimal(min, -exponent).setScale(0, RoundingMode.FLOOR).toBigInteger(),
            new BigDecimal(max, -exponent).setScale(0, RoundingMode.CEILING).toBigInteger());
  }

  Range negate() {
    return new Range(max.negate(), min.negate());
  }

  Range subtract(Range other) {
    return combine(other, BigInteger::subtract);
  }

  Range getMagnitude() {
    return span(negate()).intersect(new Range(BigInteger.ZERO, INT128.min.negate()));
  }

  /** Applies a function that is monotone in each argument while the other one is fixed. */
  Range combine(Range other, BinaryOperator<BigInteger> function) {
    if (isEmpty() || other.isEmpty()) {
      return EMPTY;
    }
    return Stream.of(min, max)
        .flatMap(left -> Stream.of(other.min, other.max).map(right -> function.apply(left, right)))
        .map(value -> new Range(value, value))
        .reduce(EMPTY, Range::span);
  }
}
