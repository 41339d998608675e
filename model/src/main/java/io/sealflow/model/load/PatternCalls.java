package io.sealflow.model.load;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.sealflow.api.FieldType;
import io.sealflow.columnar.time.StoredZone;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.expression.DatePart;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Call;
import io.sealflow.model.expression.Expression.Literal;
import io.sealflow.model.expression.ScalarFunction;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Type-checks the functions whose pattern or field name is a literal, which must be valid. */
final class PatternCalls {
  /**
   * The names of months, days and zones differ between JDKs, so only numeric fields are allowed.
   */
  private static final Pattern DATE_FORMAT =
      Pattern.compile("(yyyy|yy|MM?|dd?|HH?|mm?|ss?|SSS|'[^']*'|[-/:.,_ ])+");

  private static final Pattern QUOTED_TEXT = Pattern.compile("'[^']*'");
  private static final Pattern REPETITION = Pattern.compile("\\{(?:[0-9]+,)?([0-9]{1,4}),?\\}");

  /** RE2/J copies a repeated group, so nested counts multiply the size of its program. */
  private static final int MAX_NESTED_REPETITION_COUNT = 10_000;

  /** RE2/J compiles nested groups recursively. */
  private static final int MAX_REGEXP_LENGTH = 2000;

  private PatternCalls() {}

  static Expression resolveRegexp(ScalarFunction function, FunctionCall call, RuleVersion rules) {
    boolean isExtract = function == ScalarFunction.REGEXP_EXTRACT;
    call.checkCount(2, isExtract ? 3 : 2);
    Expression text = call.getArgument(0, FieldType.STRING);
    int groupCount = compileRegexp(call, rules).groupCount();
    Literal pattern = createPatternLiteral(call, rules);
    if (!isExtract) {
      return new Call(function, List.of(text, pattern), FieldType.BOOL);
    }
    Expression group =
        call.arguments().size() == 2 ? new Literal(FieldType.INT64, 0L) : call.arguments().get(2);
    if (!(group instanceof Literal(var type, Long index)
        && type == FieldType.INT64
        && index >= 0
        && index <= groupCount)) {
      throw createException(call, "group", "must be an integer literal from 0 to " + groupCount);
    }
    return new Call(function, List.of(text, pattern, group), FieldType.STRING);
  }

  static Expression resolveRegexpReplace(FunctionCall call, RuleVersion rules) {
    call.checkCount(3, 3);
    Expression text = call.getArgument(0, FieldType.STRING);
    String replacement = readReplacement(call, compileRegexp(call, rules).groupCount());
    return new Call(
        ScalarFunction.REGEXP_REPLACE,
        List.of(
            text, createPatternLiteral(call, rules), new Literal(FieldType.STRING, replacement)),
        FieldType.STRING);
  }

  private static Literal createPatternLiteral(FunctionCall call, RuleVersion rules) {
    String pattern = requireText(call, 1);
    return new Literal(
        FieldType.STRING,
        rules.isAtLeast(RuleVersion.V5)
            ? RegexpCaseFolding.separateAlternatives(pattern)
            : pattern);
  }

  /** Translates SQL's references to groups, and quotes all other characters. */
  private static String readReplacement(FunctionCall call, int groupCount) {
    String text = requireText(call, 2);
    StringBuilder translated = new StringBuilder();
    for (int index = 0; index < text.length(); index++) {
      char current = text.charAt(index);
      char next = index + 1 < text.length() ? text.charAt(index + 1) : ' ';
      boolean isBeforeDigit = next >= '0' && next <= '9';
      if (current == '\\' && isBeforeDigit && next - '0' <= groupCount) {
        translated.append('$').append(text.charAt(++index));
      } else if (current == '\\' && (next == '\\' || next == '$')) {
        translated.append('\\').append(text.charAt(++index));
      } else if (current == '\\' || (current == '$' && isBeforeDigit)) {
        throw createException(
            call,
            "replacement",
            "has an invalid reference at character %d; write a group as \\0 to \\%d, a backslash as \\\\, and a dollar sign before a digit as \\$"
                .formatted(index + 1, Math.min(9, groupCount)));
      } else {
        translated.append('\\').append(current);
      }
    }
    return translated.toString();
  }

  static Expression resolveDate(ScalarFunction function, FunctionCall call, ZoneReader zones) {
    call.checkCount(2, 3);
    boolean isPart = function == ScalarFunction.DATE_PART;
    Expression time = call.getTimestamp(isPart ? 1 : 0);
    StoredZone zone =
        call.arguments().size() == 2
            ? new StoredZone("Z", "0")
            : zones.readZone(requireText(call, 2), call.position());
    return new Call(
        function,
        List.of(
            new Literal(FieldType.STRING, isPart ? readPart(call) : readDateFormat(call)),
            TypeRules.createCast(time, FieldType.INT64, call.position()),
            new Literal(FieldType.STRING, zone.id()),
            new Literal(FieldType.STRING, zone.rules())),
        isPart ? FieldType.INT64 : FieldType.STRING);
  }

  private static Pattern compileRegexp(FunctionCall call, RuleVersion rules) {
    String pattern = requireText(call, 1);
    if (pattern.length() > MAX_REGEXP_LENGTH) {
      throw createException(call, "pattern", "exceeds " + MAX_REGEXP_LENGTH + " characters");
    }
    if (countNestedRepetitions(pattern) > MAX_NESTED_REPETITION_COUNT) {
      throw createException(
          call,
          "pattern",
          "has nested counts whose product exceeds " + MAX_NESTED_REPETITION_COUNT);
    }
    // A pattern that earlier rules have deployed has compiled.
    if (rules.isAtLeast(RuleVersion.V5) && RegexpCaseFolding.foldsUnfoldableLetter(pattern)) {
      throw createException(
          call,
          "pattern",
          "cannot ignore the case of U+%X to U+%X; enclose that character or range in (?-i:...)"
              .formatted(
                  RegexpCaseFolding.UNFOLDABLE_RANGE.first(),
                  RegexpCaseFolding.UNFOLDABLE_RANGE.last()));
    }
    try {
      return Pattern.compile(pattern);
    } catch (PatternSyntaxException exception) {
      throw createException(
          call,
          "pattern",
          "is invalid in RE2, which has no backreferences or lookaround: "
              + exception.getMessage());
    }
  }

  /**
   * Returns an upper bound: the product of the counts that follow groups, and the greatest other.
   */
  private static double countNestedRepetitions(String pattern) {
    double groupProduct = 1;
    int maxCount = 1;
    for (var matcher = REPETITION.matcher(pattern); matcher.find(); ) {
      int count = Math.max(1, Integer.parseInt(matcher.group(1)));
      if (pattern.startsWith(")", matcher.start() - 1)) {
        groupProduct *= count;
      } else {
        maxCount = Math.max(maxCount, count);
      }
    }
    return groupProduct * maxCount;
  }

  private static String readPart(FunctionCall call) {
    String name = requireText(call, 0);
    List<String> names =
        Arrays.stream(DatePart.values()).map(part -> part.name().toLowerCase(Locale.ROOT)).toList();
    if (!names.contains(name.toLowerCase(Locale.ROOT))) {
      throw createException(call, "part", "must be one of " + names + ", but is '" + name + "'");
    }
    return name.toUpperCase(Locale.ROOT);
  }

  private static String readDateFormat(FunctionCall call) {
    String pattern = requireText(call, 1);
    String problem =
        "must consist of yyyy, yy, MM, dd, HH, mm, ss, SSS, punctuation and quoted text, but is '"
            + pattern
            + "'";
    if (!DATE_FORMAT.matches(pattern)
        || QUOTED_TEXT.matcher(pattern).replaceAll(" ").matches(".*(MMM|SSSS).*")) {
      throw createException(call, "pattern", problem);
    }
    try {
      var _ = DateTimeFormatter.ofPattern(pattern, Locale.ROOT);
    } catch (IllegalArgumentException _) {
      throw createException(call, "pattern", problem);
    }
    return pattern;
  }

  private static String requireText(FunctionCall call, int index) {
    if (call.arguments().get(index) instanceof Literal(_, String text)) {
      return text;
    }
    throw createException(call, "argument " + (index + 1), "must be a string literal");
  }

  private static RuntimeException createException(
      FunctionCall call, String argument, String problem) {
    return ErrorCode.INVALID_VALUE.createException(
        call.position(), "the " + argument + " of " + call.name() + "() " + problem);
  }
}
