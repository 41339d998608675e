package io.sealflow.testkit.oracle;

import io.sealflow.model.expression.ScalarFunction;
import io.sealflow.model.text.ValueText;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The scalar functions, on arguments that are not null. */
final class Functions {
  private Functions() {}

  static Object applyFunction(ScalarFunction function, List<Object> arguments) {
    if (function == ScalarFunction.LEAST) {
      return Collections.min(arguments, CanonicalOrder::compareValues);
    }
    if (function == ScalarFunction.GREATEST) {
      return Collections.max(arguments, CanonicalOrder::compareValues);
    }
    return switch (arguments.getFirst()) {
      case Long number ->
          (Object)
              (function == ScalarFunction.ABS ? Math.absExact(number) : (long) Long.signum(number));
      case BigDecimal number -> DecimalNumbers.applyFunction(function, number);
      case Double number when function == ScalarFunction.FORMAT_FLOAT ->
          ValueText.formatPlainFloat(number);
      case Double number ->
          (Object) applyCheckedFloatFunction(function, number, arguments.getLast());
      default -> applyStringFunction(function, (String) arguments.getFirst(), arguments);
    };
  }

  private static double applyCheckedFloatFunction(
      ScalarFunction function, double value, Object lastArgument) {
    double second = ((Number) lastArgument).doubleValue();
    double result = applyFloatFunction(function, value, second);
    if (!Double.isFinite(result) && Double.isFinite(value) && Double.isFinite(second)) {
      throw new ArithmeticException(function + " of " + value + " is " + result);
    }
    return result;
  }

  private static double applyFloatFunction(ScalarFunction function, double value, double second) {
    return switch (function) {
      case ABS -> StrictMath.abs(value);
      case SIGN -> StrictMath.signum(value);
      case FLOOR -> StrictMath.floor(value);
      case CEIL -> StrictMath.ceil(value);
      case ROUND ->
          Double.isFinite(value)
              ? BigDecimal.valueOf(value).setScale((int) second, RoundingMode.HALF_UP).doubleValue()
              : value;
      case SQRT -> StrictMath.sqrt(value);
      case EXP -> StrictMath.exp(value);
      case LN -> StrictMath.log(value);
      case LOG10 -> StrictMath.log10(value);
      case POWER -> StrictMath.pow(value, second);
      default -> throw new AssertionError(function + " takes no float64");
    };
  }

  private static Object applyStringFunction(
      ScalarFunction function, String text, List<Object> arguments) {
    return switch (function) {
      case LENGTH -> (Object) text.codePoints().count();
      case LOWER -> text.toLowerCase(Locale.ROOT);
      case UPPER -> text.toUpperCase(Locale.ROOT);
      case TRIM -> text.strip();
      case LTRIM -> text.stripLeading();
      case RTRIM -> text.stripTrailing();
      case SUBSTRING -> getSubstring(text, arguments);
      case CONCAT -> arguments.stream().map(Object::toString).collect(Collectors.joining());
      default -> applySearchFunction(function, text, (String) arguments.get(1), arguments);
    };
  }

  private static Object applySearchFunction(
      ScalarFunction function, String text, String part, List<Object> arguments) {
    return switch (function) {
      case REPLACE -> part.isEmpty() ? text : text.replace(part, (String) arguments.get(2));
      case STRPOS ->
          (Object) (text.contains(part) ? text.codePointCount(0, text.indexOf(part)) + 1L : 0L);
      case STARTS_WITH -> (Object) text.startsWith(part);
      case ENDS_WITH -> (Object) text.endsWith(part);
      case CONTAINS -> (Object) text.contains(part);
      case LIKE -> (Object) compileLikePattern(part).matcher(text).matches();
      default -> throw new AssertionError(function + " takes no string");
    };
  }

  private static String getSubstring(String text, List<Object> arguments) {
    BigInteger start = Numbers.convertToWide(arguments.get(1));
    BigInteger length = arguments.size() > 2 ? Numbers.convertToWide(arguments.get(2)) : null;
    if (length != null && length.signum() < 0) {
      throw new IllegalArgumentException("substring length is negative: " + length);
    }
    StringBuilder result = new StringBuilder();
    int[] codePoints = text.codePoints().toArray();
    for (int index = 0; index < codePoints.length; index++) {
      BigInteger distance = BigInteger.valueOf(index + 1L).subtract(start);
      if (distance.signum() >= 0 && (length == null || distance.compareTo(length) < 0)) {
        result.appendCodePoint(codePoints[index]);
      }
    }
    return result.toString();
  }

  private static Pattern compileLikePattern(String pattern) {
    String regex =
        pattern
            .codePoints()
            .mapToObj(
                codePoint ->
                    switch (codePoint) {
                      case '%' -> ".*";
                      case '_' -> ".";
                      default -> Pattern.quote(Character.toString(codePoint));
                    })
            .collect(Collectors.joining());
    return Pattern.compile(regex, Pattern.DOTALL);
  }
}
