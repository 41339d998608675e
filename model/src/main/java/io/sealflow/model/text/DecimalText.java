package io.sealflow.model.text;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Decimals;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.regex.Pattern;

/** Parses the digits of a decimal exactly. Any other spelling is refused with its cause. */
public final class DecimalText {
  /** Longer text cannot be a decimal, and would take quadratic time to parse. */
  private static final int MAX_LENGTH = 400;

  private static final Pattern CURRENCY = Pattern.compile("\\p{Sc}|^[A-Z]{3}\\b|\\b[A-Z]{3}$");
  private static final Pattern DECIMAL_COMMA =
      Pattern.compile("[+-]?[0-9.\\h']*,([0-9]{1,2}|[0-9]{4,})");
  private static final Pattern GROUPING = Pattern.compile("[0-9][,.\\h'_][0-9]{3}");

  private DecimalText() {}

  /**
   * Parses {@code text}, which has an optional sign, point and exponent.
   *
   * @throws IllegalArgumentException if it is no such number
   */
  public static BigDecimal parseNumber(String text) {
    if (text.length() > MAX_LENGTH) {
      throw new IllegalArgumentException("it has more than " + MAX_LENGTH + " characters");
    }
    if (!ValueText.FLOAT.matcher(text).matches()) {
      throw new IllegalArgumentException(
          describeSpelling(text) + "expected digits with a decimal point, such as -1234.50");
    }
    try {
      return new BigDecimal(text);
    } catch (NumberFormatException exception) {
      throw new IllegalArgumentException("its exponent is out of range", exception);
    }
  }

  /**
   * Rounds {@code number} half away from zero, or throws if {@code type} cannot hold the result.
   */
  public static BigDecimal roundNumber(FieldType type, BigDecimal number) {
    // An extreme exponent must not be expanded into digits.
    long integerDigits = (long) number.precision() - number.scale();
    BigDecimal rounded =
        integerDigits < -FieldType.DECIMAL_DIGITS
            ? BigDecimal.ZERO
            : integerDigits > FieldType.DECIMAL_DIGITS
                ? number
                : number.setScale(type.getScale(), RoundingMode.HALF_UP);
    return Decimals.toObject(type, Decimals.fromObject(type, rounded));
  }

  private static String describeSpelling(String text) {
    if (CURRENCY.matcher(text).find()) {
      return "it has a currency; ";
    } else if (text.endsWith("%")) {
      return "it has a percent sign; ";
    } else if (text.startsWith("(") || text.endsWith("-") || text.startsWith("\u2212")) {
      return "its sign is not a leading '-'; ";
    } else if (DECIMAL_COMMA.matcher(text).matches()) {
      return "it has a decimal comma; ";
    }
    return GROUPING.matcher(text).find() ? "it has a thousands separator or a decimal comma; " : "";
  }
}
