package io.sealflow.api;

import java.math.BigDecimal;

/** Field values. A getter throws if the value is null or the field has another type. */
public interface Values {
  boolean isNull(InputField field);

  /** Returns an int64, or a timestamp in epoch milliseconds, rounded down. */
  long getLong(InputField field);

  /** Returns a timestamp in epoch microseconds. */
  default long getMicros(InputField field) {
    return Math.multiplyExact(getLong(field), 1000);
  }

  /** Returns a decimal, with the scale of its field. */
  default BigDecimal getDecimal(InputField field) {
    throw new UnsupportedOperationException(getClass().getName() + " holds no decimals");
  }

  double getDouble(InputField field);

  boolean getBoolean(InputField field);

  String getString(InputField field);
}
