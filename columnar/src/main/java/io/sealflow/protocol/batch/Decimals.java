package io.sealflow.protocol.batch;

import io.sealflow.api.FieldType;
import java.math.BigDecimal;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Conversions between decimals and their unscaled values, which columns hold. */
public final class Decimals {
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(FieldType.DECIMAL_DIGITS + 1).toArray();

  private Decimals() {}

  /** Returns 10 to the power of {@code exponent}, which is 0 to 18. */
  public static long getPowerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  /** Returns whether {@code unscaledValue} has at most 18 digits. */
  public static boolean isInRange(long unscaledValue) {
    return unscaledValue >= -FieldType.MAX_UNSCALED_DECIMAL
        && unscaledValue <= FieldType.MAX_UNSCALED_DECIMAL;
  }

  public static BigDecimal toObject(FieldType type, long unscaledValue) {
    return BigDecimal.valueOf(unscaledValue, type.getScale());
  }

  /**
   * Returns the unscaled value of a BigDecimal, Long or Integer.
   *
   * @throws IllegalArgumentException if {@code type} cannot hold it exactly
   */
  public static long fromObject(FieldType type, Object value) {
    String violation = findViolation(type, value);
    if (violation != null) {
      throw new IllegalArgumentException(violation);
    }
    BigDecimal number = convertNumber(value);
    return number.signum() == 0 ? 0 : number.scaleByPowerOfTen(type.getScale()).longValueExact();
  }

  /** Returns why {@code type} cannot hold {@code value} exactly, or null if it can. */
  public static @Nullable String findViolation(FieldType type, Object value) {
    if (!(value instanceof BigDecimal || value instanceof Long || value instanceof Integer)) {
      return "a decimal must be a BigDecimal, Long or Integer";
    }
    BigDecimal number = convertNumber(value);
    int scale = type.getScale();
    if (number.signum() == 0) {
      return null;
    }
    if ((long) number.precision() - number.scale() > FieldType.DECIMAL_DIGITS - scale) {
      return "it is out of range: the scale %d leaves %d digits before the decimal point"
          .formatted(scale, FieldType.DECIMAL_DIGITS - scale);
    }
    int decimalPlaces = number.scale() <= scale ? scale : number.stripTrailingZeros().scale();
    return decimalPlaces <= scale
        ? null
        : "it has %d decimal places, but the scale is %d; round it, or declare a greater scale"
            .formatted(decimalPlaces, scale);
  }

  /**
   * Returns the {@code min} or {@code max} of a field of {@code type} as a pipeline file has it.
   */
  public static String formatBound(FieldType type, @Nullable Number bound) {
    return bound != null && type.isDecimal()
        ? toObject(type, bound.longValue()).toPlainString()
        : String.valueOf(bound);
  }

  private static BigDecimal convertNumber(Object value) {
    return value instanceof BigDecimal decimal
        ? decimal
        : BigDecimal.valueOf(((Number) value).longValue());
  }
}
