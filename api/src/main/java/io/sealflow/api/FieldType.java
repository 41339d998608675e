package io.sealflow.api;

import java.util.Locale;

/** The type of a field. The order of the constants is part of the wire and disk formats. */
public enum FieldType {
  INT64,
  FLOAT64,
  BOOL,
  STRING,
  /** Milliseconds since 1970-01-01T00:00:00Z. */
  TIMESTAMP,
  /**
   * Microseconds since 1970-01-01T00:00:00Z: a timestamp with {@code precision: us}. The schemas of
   * components and clients report it as {@link #TIMESTAMP}, the unit of their {@code long} values.
   */
  TIMESTAMP_MICROS,
  /**
   * An exact number of at most {@link #DECIMAL_DIGITS} digits. Each scale, the number of digits
   * after the point, is a type of its own. A column holds the value times 10 to that power.
   */
  DECIMAL_0,
  DECIMAL_1,
  DECIMAL_2,
  DECIMAL_3,
  DECIMAL_4,
  DECIMAL_5,
  DECIMAL_6,
  DECIMAL_7,
  DECIMAL_8,
  DECIMAL_9,
  DECIMAL_10,
  DECIMAL_11,
  DECIMAL_12,
  DECIMAL_13,
  DECIMAL_14,
  DECIMAL_15,
  DECIMAL_16,
  DECIMAL_17,
  DECIMAL_18;

  /** The digits of a decimal, before and after the point together, and thus the greatest scale. */
  public static final int DECIMAL_DIGITS = 18;

  /** The greatest unscaled value of a decimal. The least is its negation. */
  public static final long MAX_UNSCALED_DECIMAL = 999_999_999_999_999_999L;

  /** Returns the decimal type with {@code scale} digits after the point. */
  public static FieldType getDecimalType(int scale) {
    return valueOf("DECIMAL_" + scale);
  }

  public boolean isDecimal() {
    return compareTo(DECIMAL_0) >= 0 && compareTo(DECIMAL_18) <= 0;
  }

  /** Returns whether this is int64 or a decimal, whose sums do not depend on their order. */
  public boolean isExactNumber() {
    return this == INT64 || isDecimal();
  }

  /** Returns the digits after the point of a decimal, and 0 for any other type. */
  @SuppressWarnings("EnumOrdinal")
  public int getScale() {
    return isDecimal() ? ordinal() - DECIMAL_0.ordinal() : 0;
  }

  /** Returns whether this is a timestamp of any precision. */
  public boolean isTimestamp() {
    return this == TIMESTAMP || this == TIMESTAMP_MICROS;
  }

  /** Returns the type that {@code type} names in a pipeline file, without its precision. */
  public FieldType getBaseType() {
    return this == TIMESTAMP_MICROS ? TIMESTAMP : this;
  }

  /** Returns the name that a pipeline file uses for this type. */
  @Override
  public String toString() {
    return isDecimal()
        ? "decimal(" + DECIMAL_DIGITS + "," + getScale() + ")"
        : getBaseType().name().toLowerCase(Locale.ROOT);
  }
}
