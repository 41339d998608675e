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
  LAG
}
