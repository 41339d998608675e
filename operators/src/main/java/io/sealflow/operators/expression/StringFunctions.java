package io.sealflow.operators.expression;

import io.sealflow.model.expression.ScalarFunction;
import io.sealflow.protocol.batch.BatchSizes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The string functions of {@link ScalarFunction}, on arguments that are not null. */
final class StringFunctions {
  private static final Map<ScalarFunction, Function<Object[], Object>> FUNCTIONS =
      Map.ofEntries(
          defineUnary(ScalarFunction.LENGTH, text -> (long) text.codePointCount(0, text.length())),
          defineUnary(ScalarFunction.LOWER, text -> text.toLowerCase(Locale.ROOT)),
          defineUnary(ScalarFunction.UPPER, text -> text.toUpperCase(Locale.ROOT)),
          defineUnary(ScalarFunction.TRIM, String::strip),
          defineUnary(ScalarFunction.LTRIM, String::stripLeading),
          defineUnary(ScalarFunction.RTRIM, String::stripTrailing),
          defineBinary(ScalarFunction.STRPOS, StringFunctions::findPosition),
          defineBinary(ScalarFunction.STARTS_WITH, String::startsWith),
          defineBinary(ScalarFunction.ENDS_WITH, String::endsWith),
          defineBinary(
              ScalarFunction.CONTAINS,
              (text, part) -> new StringSearch(part).findIndex(text, 0) >= 0),
          defineBinary(ScalarFunction.LIKE, LikeMatcher::matchesPattern),
          Map.entry(ScalarFunction.SUBSTRING, StringFunctions::getSubstring),
          Map.entry(ScalarFunction.SPLIT_PART, StringFunctions::getPart),
          Map.entry(ScalarFunction.CONCAT, StringFunctions::concatenateAll),
          Map.entry(ScalarFunction.REPLACE, StringFunctions::replaceAll),
          Map.entry(ScalarFunction.CHECKED_REPLACE, StringFunctions::replaceWithinLimit),
          Map.entry(ScalarFunction.LEAST, values -> findExtreme(values, -1)),
          Map.entry(ScalarFunction.GREATEST, values -> findExtreme(values, 1)));

  private StringFunctions() {}

  static Function<Object[], Object> getFunction(ScalarFunction function) {
    return Objects.requireNonNull(FUNCTIONS.get(function), function.name());
  }

  private static Map.Entry<ScalarFunction, Function<Object[], Object>> defineUnary(
      ScalarFunction name, Function<String, Object> function) {
    return Map.entry(name, values -> function.apply((String) values[0]));
  }

  private static Map.Entry<ScalarFunction, Function<Object[], Object>> defineBinary(
      ScalarFunction name, BiFunction<String, String, Object> function) {
    return Map.entry(name, values -> function.apply((String) values[0], (String) values[1]));
  }

  private static long findPosition(String text, String part) {
    int index = new StringSearch(part).findIndex(text, 0);
    return index < 0 ? 0 : text.codePointCount(0, index) + 1L;
  }

  private static String getSubstring(Object[] values) {
    String text = (String) values[0];
    long start = (Long) values[1];
    long end = Long.MAX_VALUE;
    if (values.length > 2) {
      long length = (Long) values[2];
      if (length < 0) {
        throw new IllegalArgumentException("substring length " + length + " is negative");
      }
      end = start > Long.MAX_VALUE - length ? Long.MAX_VALUE : start + length;
    }
    int limit = text.codePointCount(0, text.length()) + 1;
    return text.substring(
        text.offsetByCodePoints(0, Math.clamp(start, 1, limit) - 1),
        text.offsetByCodePoints(0, Math.clamp(end, 1, limit) - 1));
  }

  private static String getPart(Object[] values) {
    String text = (String) values[0];
    String delimiter = (String) values[1];
    long index = (Long) values[2];
    if (index == 0) {
      throw new IllegalArgumentException("the index of split_part is 0");
    }
    List<String> parts = splitText(text, delimiter);
    long offset = index > 0 ? index - 1 : parts.size() + index;
    return offset >= 0 && offset < parts.size() ? parts.get((int) offset) : "";
  }

  private static List<String> splitText(String text, String delimiter) {
    StringSearch search = new StringSearch(delimiter);
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (int end; !delimiter.isEmpty() && (end = search.findIndex(text, start)) >= 0; ) {
      parts.add(text.substring(start, end));
      start = end + delimiter.length();
    }
    parts.add(text.substring(start));
    return parts;
  }

  private static String concatenateAll(Object[] values) {
    return Arrays.stream(values).map(String.class::cast).collect(Collectors.joining());
  }

  private static String replaceAll(Object[] values) {
    String text = (String) values[0];
    String target = (String) values[1];
    if (target.length() > StringSearch.MAX_SHORT_LENGTH) {
      return String.join((String) values[2], splitText(text, target));
    }
    return target.isEmpty() ? text : text.replace(target, (String) values[2]);
  }

  private static String replaceWithinLimit(Object[] values) {
    String text = (String) values[0];
    String target = (String) values[1];
    long growth = (long) ((String) values[2]).length() - target.length();
    // The matches are counted only if the greatest possible number would exceed the limit.
    if (!target.isEmpty()
        && text.length() + text.length() / target.length() * Math.max(0, growth)
            > BatchSizes.MAX_ROW_CHARACTERS) {
      long length = text.length() + (splitText(text, target).size() - 1) * growth;
      if (growth > 0 && length > BatchSizes.MAX_ROW_CHARACTERS) {
        throw new IllegalArgumentException("replace would return " + length + " characters");
      }
    }
    return replaceAll(values);
  }

  private static String findExtreme(Object[] values, int sign) {
    String extreme = (String) values[0];
    for (Object value : values) {
      if (sign * CanonicalOrder.compareStrings((String) value, extreme) > 0) {
        extreme = (String) value;
      }
    }
    return extreme;
  }
}
