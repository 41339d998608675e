package io.sealflow.model.load;

import io.sealflow.api.FieldType;
import io.sealflow.model.Durations;
import io.sealflow.model.Position;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Call;
import io.sealflow.model.expression.Expression.Literal;
import io.sealflow.model.expression.ScalarFunction;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** Type-checks one call of a function. {@code name} is in lower case. */
record FunctionCall(String name, List<Expression> arguments, Position position) {
  private static final List<String> REWRITTEN_NAMES =
      List.of("window", "coalesce", "nullif", "mod", "pi");
  private static final Map<String, String> ALIASES =
      Map.of("ceiling", "ceil", "pow", "power", "substr", "substring", "char_length", "length");
  private static final List<String> PERCENTILE_NAMES =
      List.of("median", "percentile", "percentile_cont", "percentile_disc", "quantile");
  private static final int UNLIMITED = Integer.MAX_VALUE;
  private static final int MAX_ROUND_DIGITS = 308;

  Expression resolveScalar(ZoneReader zones, RuleVersion rules) {
    return switch (name) {
      case "window" -> resolveWindow(zones);
      case "coalesce" -> new Expression.Coalesce(unifyArguments());
      case "nullif" -> {
        checkCount(2, 2);
        Expression value = arguments.getFirst();
        Expression equal =
            TypeRules.createComparison(
                Expression.ComparisonOperator.EQUAL, value, arguments.get(1), position);
        yield new Expression.Case(
            List.of(new Expression.Branch(equal, new Literal(value.type(), null))), value);
      }
      case "mod" -> {
        checkCount(2, 2);
        yield TypeRules.createArithmetic(
            Expression.ArithmeticOperator.MODULO,
            arguments.get(0),
            arguments.get(1),
            name,
            position);
      }
      case "pi" -> {
        checkCount(0, 0);
        yield new Literal(FieldType.FLOAT64, Math.PI);
      }
      case "regexp_like", "regexp_extract" ->
          PatternCalls.resolveRegexp(findFunction(), this, rules);
      case "regexp_replace" -> PatternCalls.resolveRegexpReplace(this, rules);
      case "date_part", "date_format" -> PatternCalls.resolveDate(findFunction(), this, zones);
      default -> resolveFunction(findFunction());
    };
  }

  void requireKnownName() {
    if (!AggregateCalls.isAggregate(name) && !REWRITTEN_NAMES.contains(name)) {
      findFunction();
    }
  }

  private ScalarFunction findFunction() {
    List<String> names = new ArrayList<>();
    for (ScalarFunction function :
        EnumSet.complementOf(
            EnumSet.of(ScalarFunction.FORMAT_FLOAT, ScalarFunction.CHECKED_REPLACE))) {
      names.add(function.name().toLowerCase(Locale.ROOT));
      if (names.getLast().equals(ALIASES.getOrDefault(name, name))) {
        return function;
      }
    }
    names.addAll(0, REWRITTEN_NAMES);
    names.addAll(0, AggregateCalls.NAMES);
    throw ErrorCode.UNKNOWN_FUNCTION.createException(
        position,
        "unknown function '"
            + name
            + "'"
            + (PERCENTILE_NAMES.contains(name)
                ? "; approx_percentile(x, 0.5) estimates the median"
                : Suggestions.suggest(name, names)));
  }

  private Expression resolveFunction(ScalarFunction function) {
    return switch (function) {
      case ABS -> new Call(function, arguments, getNumber().type());
      case SIGN ->
          new Call(
              function,
              arguments,
              getNumber().type().isDecimal() ? FieldType.INT64 : getNumber().type());
      case FLOOR, CEIL ->
          getNumber().type() == FieldType.INT64
              ? getNumber()
              : new Call(
                  function,
                  arguments,
                  getNumber().type().isDecimal() ? FieldType.DECIMAL_0 : FieldType.FLOAT64);
      case ROUND -> resolveRound();
      case SQRT, EXP, LN, LOG10, SIN, COS, TAN, ASIN, ACOS, ATAN, RADIANS, DEGREES ->
          createCall(function, 1, FieldType.FLOAT64, FieldType.FLOAT64);
      case POWER, ATAN2 -> createCall(function, 2, FieldType.FLOAT64, FieldType.FLOAT64);
      case LEAST, GREATEST ->
          new Call(function, unifyArguments(), unifyArguments().getFirst().type());
      default -> resolveStringFunction(function);
    };
  }

  private Expression resolveStringFunction(ScalarFunction function) {
    return switch (function) {
      case LENGTH -> createCall(function, 1, FieldType.STRING, FieldType.INT64);
      case STRPOS -> createCall(function, 2, FieldType.STRING, FieldType.INT64);
      case REPLACE -> createCall(function, 3, FieldType.STRING, FieldType.STRING);
      case STARTS_WITH, ENDS_WITH, CONTAINS, LIKE ->
          createCall(function, 2, FieldType.STRING, FieldType.BOOL);
      case SPLIT_PART -> {
        checkCount(3, 3);
        yield new Call(
            function,
            List.of(
                getArgument(0, FieldType.STRING),
                getArgument(1, FieldType.STRING),
                getArgument(2, FieldType.INT64)),
            FieldType.STRING);
      }
      case CONCAT -> {
        checkCount(1, UNLIMITED);
        yield new Call(
            function,
            arguments.stream()
                .map(value -> TypeRules.createCast(value, FieldType.STRING, position))
                .toList(),
            FieldType.STRING);
      }
      case SUBSTRING -> {
        checkCount(2, 3);
        yield new Call(
            function,
            IntStream.range(0, arguments.size())
                .mapToObj(
                    index -> getArgument(index, index == 0 ? FieldType.STRING : FieldType.INT64))
                .toList(),
            FieldType.STRING);
      }
      default -> createCall(function, 1, FieldType.STRING, FieldType.STRING);
    };
  }

  private Expression resolveWindow(ZoneReader zones) {
    checkCount(2, 3);
    String size = getLiteralText(1);
    long sizeMillis =
        Durations.parseMillis(size)
            .orElseThrow(
                () ->
                    ErrorCode.INVALID_VALUE.createException(
                        position,
                        "the window size must be a positive number with a unit (ms, s, m, h or d) such as '1h', but is '"
                            + size
                            + "'"));
    return new Expression.Window(
        getTimestamp(0),
        sizeMillis,
        arguments.size() == 2 ? null : zones.readZone(getLiteralText(2), position));
  }

  private String getLiteralText(int index) {
    return arguments.get(index) instanceof Literal literal
        ? String.valueOf(literal.value())
        : "not a literal";
  }

  private Expression resolveRound() {
    checkCount(1, 2);
    if (arguments.size() == 1 && getNumber().type() == FieldType.INT64) {
      return getNumber();
    }
    Expression digits =
        arguments.size() == 1 ? new Literal(FieldType.INT64, 0L) : getArgument(1, FieldType.INT64);
    if (!(digits instanceof Literal literal
        && literal.value() instanceof Long count
        && count >= -MAX_ROUND_DIGITS
        && count <= MAX_ROUND_DIGITS)) {
      throw ErrorCode.INVALID_VALUE.createException(
          position,
          "the digits of round() must be an integer literal between -"
              + MAX_ROUND_DIGITS
              + " and "
              + MAX_ROUND_DIGITS);
    }
    Expression value = arguments.getFirst();
    if (value.type().isDecimal() || DecimalRules.isExactQuotient(value)) {
      return DecimalRules.createRound(value, count, position);
    }
    return new Call(
        ScalarFunction.ROUND,
        List.of(getArgument(0, FieldType.FLOAT64), digits),
        FieldType.FLOAT64);
  }

  private Expression createCall(
      ScalarFunction function, int count, FieldType argumentType, FieldType resultType) {
    checkCount(count, count);
    return new Call(
        function,
        IntStream.range(0, count).mapToObj(index -> getArgument(index, argumentType)).toList(),
        resultType);
  }

  private List<Expression> unifyArguments() {
    checkCount(1, UNLIMITED);
    return TypeRules.unify(arguments, name + "()", position);
  }

  Expression getTimestamp(int index) {
    return arguments.get(index).type().isTimestamp()
        ? arguments.get(index)
        : getArgument(index, FieldType.TIMESTAMP);
  }

  Expression getArgument(int index, FieldType type) {
    return TypeRules.coerce(
        arguments.get(index), type, "argument " + (index + 1) + " of " + name + "()", position);
  }

  Expression getNumber() {
    checkCount(1, 1);
    return TypeRules.requireNumber(arguments.getFirst(), name + "()", position);
  }

  void checkCount(int min, int max) {
    if (arguments.size() < min || arguments.size() > max) {
      String range = max == UNLIMITED ? "at least " + min : min + " or " + max;
      throw ErrorCode.INVALID_VALUE.createException(
          position,
          "the argument count of "
              + name
              + "() must be "
              + (min == max ? String.valueOf(min) : range)
              + ", but is "
              + arguments.size());
    }
  }
}
