package io.sealflow.model.expression;

/** The aggregate functions. Over no values, the counts are 0 and the others are null. */
public enum AggregateFunction {
  COUNT,
  /** The number of distinct values of any type. */
  COUNT_DISTINCT,
  /**
   * The sum of numbers. An int64 or decimal sum accumulates and compares in 128 bits; overflow is
   * judged only on an emitted value. A float64 sum depends on the order of the values.
   */
  SUM,
  /** The least value of any type, in canonical order. */
  MIN,
  /** The greatest value of any type, in canonical order. */
  MAX,
  /** The {@link #SUM} converted to float64 and divided by the count. Always of type float64. */
  AVG,
  /** The value, null included, in the last record before the current one that passes the filter. */
  LAG,
  /**
   * The population variance of numbers: the exact value, rounded once to float64. It is NaN if a
   * value is not finite, and fails if it exceeds float64.
   */
  VAR_POP,
  /** As {@link #VAR_POP}, the sample variance. It is null for one value. */
  VAR_SAMP,
  /**
   * The argument of the least pair of the parameter and the argument, in canonical order. Records
   * in which the parameter is null are skipped too.
   */
  ARG_MIN,
  /** As {@link #ARG_MIN}, of the greatest pair. */
  ARG_MAX,
  /**
   * The number whose rank is the parameter times the count, rounded up and at least 1. The
   * parameter is a decimal literal of scale 6. The result is rounded half away from zero to three
   * significant digits, but no further than the limit of its type. A float64 whose magnitude is
   * below 1e-18 or at least 1e18 keeps one digit.
   */
  APPROX_PERCENTILE,
  /**
   * An estimate of {@link #COUNT_DISTINCT} from the 4,096 least hashes of the values, which never
   * decreases. It is exact for fewer values, and in a rolling window.
   */
  APPROX_COUNT_DISTINCT;

  /** Returns whether the result over no values is 0. */
  public boolean isCount() {
    return this == COUNT || this == COUNT_DISTINCT || this == APPROX_COUNT_DISTINCT;
  }

  public boolean isVariance() {
    return this == VAR_POP || this == VAR_SAMP;
  }

  /** Returns whether the parameter is a value of each record, by which one record is chosen. */
  public boolean hasSortKey() {
    return this == ARG_MIN || this == ARG_MAX;
  }
}
