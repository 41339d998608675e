package io.sealflow.api;

import org.jspecify.annotations.Nullable;

/**
 * A named, typed field of a stream.
 *
 * @param optional whether the value may be null
 * @param min inclusive lower bound: a Long for int64, the unscaled Long for a decimal, and a Double
 *     for float64
 * @param max inclusive upper bound, of the same class as {@code min}
 */
public record Field(
    String name, FieldType type, boolean optional, @Nullable Number min, @Nullable Number max) {
  /** Returns a required field without bounds. */
  public static Field of(String name, FieldType type) {
    return new Field(name, type, false, null, null);
  }

  public Field withName(String newName) {
    return new Field(newName, type, optional, min, max);
  }

  public Field withType(FieldType newType) {
    return new Field(name, newType, optional, min, max);
  }

  public Field withOptional(boolean newOptional) {
    return new Field(name, type, newOptional, min, max);
  }

  /** Returns whether the int64 or unscaled decimal {@code value} is a value of this field. */
  public boolean containsLong(long value) {
    return (min == null || value >= min.longValue())
        && (max == null || value <= max.longValue())
        && (!type.isDecimal()
            || (value >= -FieldType.MAX_UNSCALED_DECIMAL
                && value <= FieldType.MAX_UNSCALED_DECIMAL));
  }

  /** Returns whether the float64 {@code value} is between {@code min} and {@code max}. */
  public boolean containsDouble(double value) {
    return (min == null || value >= min.doubleValue())
        && (max == null || value <= max.doubleValue());
  }
}
