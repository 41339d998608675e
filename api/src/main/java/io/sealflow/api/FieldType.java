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
  TIMESTAMP_MICROS;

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
    return getBaseType().name().toLowerCase(Locale.ROOT);
  }
}
