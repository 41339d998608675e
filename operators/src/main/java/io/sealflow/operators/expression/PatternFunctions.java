package io.sealflow.operators.expression;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import io.sealflow.model.expression.DatePart;
import io.sealflow.model.expression.Expression;
import io.sealflow.protocol.time.StoredZone;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.zone.ZoneRules;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;

/** The functions with a literal pattern or field name, which is parsed once. */
final class PatternFunctions {
  private PatternFunctions() {}

  /** Returns the function of {@code call}, whose first argument is a string. */
  static Function<Object[], Object> compileFunction(Expression.Call call) {
    return switch (call.function()) {
      case REGEXP_LIKE -> {
        Pattern pattern = Pattern.compile(getText(call, 1));
        yield values -> pattern.matcher((String) values[0]).find();
      }
      case REGEXP_EXTRACT -> {
        Pattern pattern = Pattern.compile(getText(call, 1));
        yield values -> extractGroup(pattern.matcher((String) values[0]), (Long) values[2]);
      }
      case DATE_PART -> createDateFunction(call, DatePart.valueOf(getText(call, 0))::getValue);
      case DATE_FORMAT ->
          createDateFunction(
              call, DateTimeFormatter.ofPattern(getText(call, 0), Locale.ROOT)::format);
      default -> StringFunctions.getFunction(call.function());
    };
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
