package io.sealflow.testkit.oracle;

import io.sealflow.api.FieldType;
import io.sealflow.model.expression.Expression;
import io.sealflow.protocol.batch.Decimals;
import io.sealflow.protocol.batch.Timestamps;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** The aggregates that the oracle computes from all values of a group, by their definitions. */
final class Statistics {
  /** The quotient is rounded twice, which matters only within 1e-100 of a tie. */
  private static final MathContext QUOTIENT_CONTEXT = new MathContext(120);

  private static final int SKETCH_SIZE = 4096;

  private Statistics() {}

  /** {@code values} is not empty. */
  static @Nullable Object computeValue(Expression.Aggregate aggregate, List<Object> values) {
    Comparator<Object> pairOrder =
        Comparator.comparing(
                (Object pair) -> Objects.requireNonNull(((Tuple) pair).get(0)),
                CanonicalOrder::compareValues)
            .thenComparing(
                pair -> Objects.requireNonNull(((Tuple) pair).get(1)),
                CanonicalOrder::compareValues);
    return switch (aggregate.function()) {
      case VAR_POP -> computeVariance(values, values.size());
      case VAR_SAMP -> values.size() == 1 ? null : computeVariance(values, values.size() - 1);
      case ARG_MIN -> ((Tuple) Collections.min(values, pairOrder)).get(1);
      case ARG_MAX -> ((Tuple) Collections.max(values, pairOrder)).get(1);
      case APPROX_PERCENTILE -> computePercentile(aggregate, values);
      default -> throw new AssertionError(aggregate + " has a running value");
    };
  }

  static long estimateDistinctCount(Expression.Aggregate aggregate, Set<Object> values) {
    if (values.size() < SKETCH_SIZE) {
      return values.size();
    }
    FieldType type = Objects.requireNonNull(aggregate.argument()).type();
    long hash =
        values.stream()
            .mapToLong(value -> hashValue(type, value))
            .sorted()
            .toArray()[SKETCH_SIZE - 1];
    double fraction = Math.scalb((hash >> 11) + (1L << 52) + 1.0, -53);
    return Math.max(SKETCH_SIZE, Math.round((SKETCH_SIZE - 1) / fraction));
  }

  private static long hashValue(FieldType type, Object value) {
    return switch (value) {
      case String text -> {
        long hash = mixBits(text.length());
        for (List<Integer> group : text.chars().boxed().gather(Gatherers.windowFixed(4)).toList()) {
          hash =
              mixBits(
                  hash
                      ^ group.stream()
                          .mapToLong(unit -> unit)
                          .reduce(0, (bits, unit) -> bits * 65_536 + unit));
        }
        yield hash;
      }
      case Double number -> mixBits(Double.doubleToLongBits(number));
      case BigDecimal number -> mixBits(Decimals.fromObject(type, number));
      default -> mixBits(type.isTimestamp() ? Timestamps.fromObject(type, value) : (Long) value);
    };
  }

  private static long mixBits(long value) {
    return new SplittableRandom(value).nextLong();
  }

  private static Double computeVariance(List<Object> values, int divisor) {
    if (values.stream()
        .anyMatch(value -> value instanceof Double number && !Double.isFinite(number))) {
      return Double.NaN;
    }
    BigDecimal sum = BigDecimal.ZERO;
    BigDecimal squares = BigDecimal.ZERO;
    for (var entry :
        values.stream()
            .collect(Collectors.groupingBy(value -> value, Collectors.counting()))
            .entrySet()) {
      BigDecimal number =
          entry.getKey() instanceof Double value
              ? new BigDecimal(value)
              : new BigDecimal(entry.getKey().toString());
      BigDecimal weighted = number.multiply(BigDecimal.valueOf(entry.getValue()));
      sum = sum.add(weighted);
      squares = squares.add(weighted.multiply(number));
    }
    BigDecimal count = BigDecimal.valueOf(values.size());
    double variance =
        squares
            .multiply(count)
            .subtract(sum.pow(2))
            .divide(count.multiply(BigDecimal.valueOf(divisor)), QUOTIENT_CONTEXT)
            .doubleValue();
    if (Double.isInfinite(variance)) {
      throw new ArithmeticException("float64 overflow in a variance");
    }
    return variance;
  }

  private static Object computePercentile(Expression.Aggregate aggregate, List<Object> values) {
    var fraction =
        (BigDecimal)
            Objects.requireNonNull(
                ((Expression.Literal) Objects.requireNonNull(aggregate.parameter())).getObject());
    int rank =
        fraction
            .multiply(BigDecimal.valueOf(values.size()))
            .setScale(0, RoundingMode.CEILING)
            .intValueExact();
    values.sort(CanonicalOrder::compareValues);
    Object value = values.get(Math.max(0, rank - 1));
    if (value instanceof Double number) {
      int digitCount = Math.abs(number) >= 1e-18 && Math.abs(number) < 1e18 ? 3 : 1;
      return Double.isFinite(number)
          ? Math.clamp(
              BigDecimal.valueOf(number).round(new MathContext(digitCount)).doubleValue(),
              -Double.MAX_VALUE,
              Double.MAX_VALUE)
          : number;
    }
    BigDecimal rounded = new BigDecimal(value.toString()).round(new MathContext(3));
    if (value instanceof Long) {
      return rounded.longValueExact();
    }
    int scale = aggregate.type().getScale();
    BigDecimal limit = BigDecimal.valueOf(999_999_999_999_999_999L, scale);
    return rounded.min(limit).max(limit.negate()).setScale(scale);
  }
}
