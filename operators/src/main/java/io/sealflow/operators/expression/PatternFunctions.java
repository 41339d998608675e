package io.sealflow.operators.expression;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import io.sealflow.columnar.time.StoredZone;
import io.sealflow.model.expression.DatePart;
import io.sealflow.model.expression.Expression;
import io.sealflow.protocol.batch.BatchSizes;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.zone.ZoneRules;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The functions with a literal pattern or field name, which is parsed once. */
final class PatternFunctions {
  /** Each search may read the rest of the text, as with {@code a*b|a}, which would be quadratic. */
  private static final long MAX_SEARCHED_CHARACTERS = 1 << 24;

  private PatternFunctions() {}

  /** Returns the function of {@code call}, whose first argument is a string. */
  static Function<Object[], Object> compileFunction(Expression.Call call) {
    return switch (call.function()) {
      case REGEXP_LIKE -> createRegexpFunction(call, (matcher, _) -> matcher.find());
      case REGEXP_EXTRACT ->
          createRegexpFunction(call, (matcher, values) -> extractGroup(matcher, (Long) values[2]));
      case REGEXP_REPLACE ->
          createRegexpFunction(
              call,
              (matcher, values) -> replaceMatches(matcher, (String) values[0], (String) values[2]));
      case DATE_PART -> createDateFunction(call, DatePart.valueOf(getText(call, 0))::getValue);
      case DATE_FORMAT ->
          createDateFunction(
              call, DateTimeFormatter.ofPattern(getText(call, 0), Locale.ROOT)::format);
      default -> StringFunctions.getFunction(call.function());
    };
  }

  private static Function<Object[], Object> createRegexpFunction(
      Expression.Call call, BiFunction<Matcher, Object[], Object> function) {
    Pattern pattern = Pattern.compile(getText(call, 1));
    return DeepPatterns.provideStack(
        pattern, values -> function.apply(pattern.matcher((String) values[0]), values));
  }

  /** RE2/J's own loop would continue within a surrogate pair after an empty match. */
  private static String replaceMatches(Matcher matcher, String text, String replacement) {
    StringBuilder result = new StringBuilder();
    long searchedCount = 0;
    int end = 0;
    for (int start = 0; start <= text.length() && matcher.find(start); ) {
      result.append(text, end, matcher.start());
      end = matcher.end();
      searchedCount += text.length() - end;
      for (int index = 0;
          index < replacement.length() && result.length() <= BatchSizes.MAX_ROW_CHARACTERS;
          index += 2) {
        char value = replacement.charAt(index + 1);
        result.append(
            replacement.charAt(index) == '$'
                ? Objects.requireNonNullElse(matcher.group(value - '0'), "")
                : value);
      }
      if (searchedCount > MAX_SEARCHED_CHARACTERS
          || result.length() > BatchSizes.MAX_ROW_CHARACTERS) {
        throw new IllegalArgumentException(
            "regexp_replace has too many matches in " + text.length() + " characters");
      }
      start =
          end > matcher.start()
              ? end
              : end == text.length() ? end + 1 : text.offsetByCodePoints(end, 1);
    }
    return result.append(text, end, text.length()).toString();
  }

  private static String extractGroup(Matcher matcher, long group) {
    return matcher.find() ? Objects.requireNonNullElse(matcher.group((int) group), "") : "";
  }

  private static Function<Object[], Object> createDateFunction(
      Expression.Call call, Function<LocalDateTime, Object> function) {
    ZoneRules rules = new StoredZone(getText(call, 2), getText(call, 3)).getZoneRules();
    return values -> {
      Instant time = Instant.ofEpochMilli((Long) values[1]);
      return function.apply(LocalDateTime.ofInstant(time, rules.getOffset(time)));
    };
  }

  private static String getText(Expression.Call call, int index) {
    return String.valueOf(((Expression.Literal) call.arguments().get(index)).value());
  }
}
