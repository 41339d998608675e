package io.sealflow.operators.aggregate;

import io.sealflow.api.FieldType;
import io.sealflow.model.expression.AggregateFunction;
import io.sealflow.protocol.batch.Decimals;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.stream.DoubleStream;

/** Rounds numbers as {@link AggregateFunction#APPROX_PERCENTILE} defines. */
final class SignificantDigits {
  private static final int DIGIT_COUNT = 3;
  private static final int LEAST_UNROUNDED = 1000;

  /** Beyond these magnitudes one digit is kept, which bounds a histogram at 76,000 values. */
  private static final double MIN_PRECISE_FLOAT = 1e-18;

  private static final double MAX_PRECISE_FLOAT = 1e18;

  /** Far more than the error of scaling a float64 to three digits. */
  private static final double TIE_MARGIN = 1e-9;

  /** Each is exact. */
  private static final double[] POWERS_OF_TEN =
      DoubleStream.iterate(1, power -> power * 10).limit(23).toArray();

  private SignificantDigits() {}

  /** Takes and returns a value of {@code type} in the form of a column. */
  static long roundValue(FieldType type, long value) {
    if (type == FieldType.FLOAT64) {
      return Double.doubleToLongBits(roundFloat(Double.longBitsToDouble(value)));
    }
    long rounded = roundInteger(value);
    return type.isDecimal() && !Decimals.isInRange(rounded)
        ? rounded - Long.signum(rounded)
        : rounded;
  }

  /** The limits of int64 start with 9223, so they are rounded toward zero. */
  private static long roundInteger(long value) {
    if (value > -LEAST_UNROUNDED && value < LEAST_UNROUNDED) {
      return value;
    }
    long unit = 1;
    long fourDigits = value;
    for (;
        fourDigits <= -10 * LEAST_UNROUNDED || fourDigits >= 10 * LEAST_UNROUNDED;
        fourDigits /= 10) {
      unit *= 10;
    }
    return (fourDigits + 5L * Long.signum(value)) / 10 * 10 * unit;
  }

  private static double roundFloat(double value) {
    double magnitude = Math.abs(value);
    if (magnitude == 0 || !Double.isFinite(value)) {
      return value + 0.0;
    }
    if (magnitude < MIN_PRECISE_FLOAT || magnitude >= MAX_PRECISE_FLOAT) {
      return roundExactly(value, 1);
    }
    // 1233 / 4096 is just below log10(2), so this is within 1 of the last digit's exponent.
    int exponent = Math.floorDiv(Math.getExponent(magnitude) * 1233, 4096) - (DIGIT_COUNT - 1);
    double digits = scaleFloat(magnitude, -exponent);
    if (digits >= LEAST_UNROUNDED || digits < LEAST_UNROUNDED / 10.0) {
      exponent += digits >= LEAST_UNROUNDED ? 1 : -1;
      digits = scaleFloat(magnitude, -exponent);
    }
    double rounded = Math.rint(digits);
    return Math.abs(digits - rounded) > 0.5 - TIE_MARGIN
        ? roundExactly(value, DIGIT_COUNT)
        : Math.copySign(scaleFloat(rounded, exponent), value);
  }

  private static double scaleFloat(double value, int exponent) {
    return exponent < 0 ? value / POWERS_OF_TEN[-exponent] : value * POWERS_OF_TEN[exponent];
  }

  private static double roundExactly(double value, int digitCount) {
    double rounded = BigDecimal.valueOf(value).round(new MathContext(digitCount)).doubleValue();
    return Math.clamp(rounded, -Double.MAX_VALUE, Double.MAX_VALUE);
  }
}
