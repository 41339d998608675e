package io.sealflow.testkit.oracle;

import io.sealflow.columnar.time.StoredZone;
import io.sealflow.model.expression.DatePart;
import io.sealflow.model.expression.ScalarFunction;
import io.sealflow.model.text.ValueText;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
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
      default -> applyTrigonometricFunction(function, value, second);
    };
  }

  private static double applyTrigonometricFunction(
      ScalarFunction function, double value, double second) {
    return switch (function) {
      case SIN -> StrictMath.sin(value);
      case COS -> StrictMath.cos(value);
      case TAN -> StrictMath.tan(value);
      case ASIN -> StrictMath.asin(value);
      case ACOS -> StrictMath.acos(value);
      case ATAN -> StrictMath.atan(value);
      case ATAN2 -> StrictMath.atan2(value == 0 ? 0 : value, second == 0 ? 0 : second);
      case RADIANS -> StrictMath.toRadians(value);
      case DEGREES -> StrictMath.toDegrees(value);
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
      case DATE_PART -> (Object) getDatePart(DatePart.valueOf(text), convertToLocalTime(arguments));
      case DATE_FORMAT ->
          convertToLocalTime(arguments).format(DateTimeFormatter.ofPattern(text, Locale.ROOT));
      default -> applySearchFunction(function, text, (String) arguments.get(1), arguments);
    };
  }

  private static Object applySearchFunction(
      ScalarFunction function, String text, String part, List<Object> arguments) {
    return switch (function) {
      case REPLACE, CHECKED_REPLACE ->
          part.isEmpty() ? text : text.replace(part, (String) arguments.get(2));
      case STRPOS ->
          (Object) (text.contains(part) ? text.codePointCount(0, text.indexOf(part)) + 1L : 0L);
      case STARTS_WITH -> (Object) text.startsWith(part);
      case ENDS_WITH -> (Object) text.endsWith(part);
      case CONTAINS -> (Object) text.contains(part);
      case LIKE -> (Object) compileLikePattern(part).matcher(text).matches();
      case SPLIT_PART -> getPart(text, part, (Long) arguments.get(2));
      case REGEXP_LIKE -> (Object) com.google.re2j.Pattern.compile(part).matcher(text).find();
      case REGEXP_REPLACE -> replaceMatches(text, part, (String) arguments.get(2));
      case REGEXP_EXTRACT -> extractGroup(text, part, (Long) arguments.get(2));
      default -> throw new AssertionError(function + " takes no string");
    };
  }

  private static String getPart(String text, String delimiter, long index) {
    if (index == 0) {
      throw new IllegalArgumentException("the index of split_part is 0");
    }
    List<String> parts =
        delimiter.isEmpty() ? List.of(text) : List.of(text.split(Pattern.quote(delimiter), -1));
    return (index > 0 ? parts : parts.reversed())
        .stream().skip(index > 0 ? index - 1 : -(index + 1)).findFirst().orElse("");
  }

  private static String replaceMatches(String text, String pattern, String replacement) {
    var matcher = com.google.re2j.Pattern.compile(pattern).matcher(text);
    StringBuilder result = new StringBuilder();
    for (int index = 0; index <= text.length(); ) {
      boolean isMatch = matcher.find(index) && matcher.start() == index;
      for (int pair = 0; isMatch && pair < replacement.length(); pair += 2) {
        String value = replacement.substring(pair + 1, pair + 2);
        result.append(
            replacement.charAt(pair) == '$'
                ? Objects.toString(matcher.group(Integer.parseInt(value)), "")
                : value);
      }
      if (isMatch && matcher.end() > index) {
        index = matcher.end();
      } else if (index == text.length()) {
        break;
      } else {
        result.appendCodePoint(text.codePointAt(index));
        index = text.offsetByCodePoints(index, 1);
      }
    }
    return result.toString();
  }

  private static String extractGroup(String text, String pattern, long group) {
    var matcher = com.google.re2j.Pattern.compile(pattern).matcher(text);
    return matcher.find() && matcher.start((int) group) >= 0 ? matcher.group((int) group) : "";
  }

  private static OffsetDateTime convertToLocalTime(List<Object> arguments) {
    Instant time = Instant.ofEpochMilli((Long) arguments.get(1));
    StoredZone zone = new StoredZone((String) arguments.get(2), (String) arguments.get(3));
    return time.atOffset(zone.getZoneRules().getOffset(time));
  }

  private static long getDatePart(DatePart part, OffsetDateTime time) {
    return switch (part) {
      case YEAR -> time.getYear();
      case QUARTER -> (time.getMonthValue() + 2) / 3;
      case MONTH -> time.getMonthValue();
      // An ISO week belongs to the year of its Thursday.
      case WEEK -> (time.plusDays(4L - time.getDayOfWeek().getValue()).getDayOfYear() + 6) / 7;
      case DAY -> time.getDayOfMonth();
      case DOY -> time.getDayOfYear();
      case DOW -> time.getDayOfWeek().getValue() % 7;
      case ISODOW -> time.getDayOfWeek().getValue();
      case HOUR -> time.getHour();
      case MINUTE -> time.getMinute();
      case SECOND -> time.getSecond();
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
