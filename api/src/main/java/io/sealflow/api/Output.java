package io.sealflow.api;

import java.math.BigDecimal;

/**
 * Writes the records of one output: set fields, then call {@link #emit}.
 *
 * <p>A field that the current path preserves is copied from the input record (in {@code onClose}
 * and {@code onTimer}: from the key) unless it is set. Any other unset field is null, which is an
 * error unless the field is optional.
 */
public interface Output {
  String getName();

  Schema getSchema();

  OutputField getField(String name);

  /**
   * Sets an int64, or a timestamp in epoch milliseconds. A preserved timestamp that is set to its
   * own millisecond keeps its microseconds.
   */
  Output setLong(OutputField field, long value);

  /**
   * Sets a timestamp in epoch microseconds. A fraction of a millisecond needs {@code precision:
   * us}.
   */
  default Output setMicros(OutputField field, long epochMicros) {
    return setLong(field, Math.floorDiv(epochMicros, 1000));
  }

  /**
   * Sets a decimal. It throws if {@code value} has more digits than the field, so round it with
   * {@link BigDecimal#setScale(int, java.math.RoundingMode)}.
   */
  default Output setDecimal(OutputField field, BigDecimal value) {
    throw new UnsupportedOperationException(getClass().getName() + " holds no decimals");
  }

  Output setDouble(OutputField field, double value);

  Output setBoolean(OutputField field, boolean value);

  Output setString(OutputField field, String value);

  Output setNull(OutputField field);

  /** Emits the record and resets all fields to unset. */
  void emit();
}
