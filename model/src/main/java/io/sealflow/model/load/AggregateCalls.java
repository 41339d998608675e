package io.sealflow.model.load;

import io.sealflow.api.FieldType;
import io.sealflow.model.expression.AggregateFunction;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Aggregate;
import io.sealflow.model.expression.Expression.Literal;
import io.sealflow.model.expression.ScalarFunction;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Type-checks the calls of aggregate functions. */
final class AggregateCalls {
  static final List<String> NAMES =
      List.of(
          "count",
          "sum",
          "min",
          "max",
          "avg",
          "lag",
          "var_pop",
          "var_samp",
          "stddev_pop",
          "stddev_samp",
          "arg_min",
          "arg_max",
          "approx_percentile",
          "approx_count_distinct");
  private static final Map<String, String> ALIASES =
      Map.of(
          "variance",
          "var_samp",
          "stddev",
          "stddev_samp",
          "min_by",
          "arg_min",
          "max_by",
          "arg_max",
          "approx_quantile",
          "approx_percentile",
          "approx_distinct",
          "approx_count_distinct");
  private static final FieldType FRACTION_TYPE = FieldType.getDecimalType(6);

  private AggregateCalls() {}

  static boolean isAggregate(String name) {
    return NAMES.contains(name) || ALIASES.containsKey(name);
  }

  /** A standard deviation becomes the square root of a variance. */
  static Expression resolveAggregate(
      FunctionCall call, boolean star, boolean distinct, @Nullable Expression filter) {
    String name = ALIASES.getOrDefault(call.name(), call.name());
    AggregateFunction function =
        distinct
            ? AggregateFunction.COUNT_DISTINCT
            : AggregateFunction.valueOf(name.replace("stddev", "var").toUpperCase(Locale.ROOT));
    if (star) {
      return new Aggregate(AggregateFunction.COUNT, null, filter, FieldType.INT64);
    }
    Aggregate aggregate = createAggregate(function, call, filter);
    return name.startsWith("stddev")
        ? new Expression.Call(ScalarFunction.SQRT, List.of(aggregate), FieldType.FLOAT64)
        : aggregate;
  }

  private static Aggregate createAggregate(
      AggregateFunction function, FunctionCall call, @Nullable Expression filter) {
    int argumentCount =
        function.hasSortKey() || function == AggregateFunction.APPROX_PERCENTILE ? 2 : 1;
    call.checkCount(argumentCount, argumentCount);
    Expression argument = call.arguments().getFirst();
    return switch (function) {
      case COUNT, COUNT_DISTINCT, APPROX_COUNT_DISTINCT ->
          new Aggregate(function, argument, filter, FieldType.INT64);
      case MIN, MAX, LAG -> new Aggregate(function, argument, filter, argument.type());
      case SUM -> new Aggregate(function, call.getNumber(), filter, argument.type());
      case AVG, VAR_POP, VAR_SAMP ->
          new Aggregate(function, call.getNumber(), filter, FieldType.FLOAT64);
      case ARG_MIN, ARG_MAX ->
          new Aggregate(function, argument, call.arguments().getLast(), filter, argument.type());
      case APPROX_PERCENTILE ->
          new Aggregate(
              function,
              TypeRules.requireNumber(argument, call.name() + "()", call.position()),
              readFraction(call),
              filter,
              argument.type());
    };
  }

  private static Literal readFraction(FunctionCall call) {
    if (call.arguments().getLast() instanceof Literal literal
        && !literal.type().isTimestamp()
        && literal.getObject() instanceof Number number
        && number.doubleValue() >= 0
        && number.doubleValue() <= 1) {
      BigDecimal fraction = new BigDecimal(number.toString());
      if (fraction.stripTrailingZeros().scale() <= FRACTION_TYPE.getScale()) {
        return new Literal(
            FRACTION_TYPE, fraction.movePointRight(FRACTION_TYPE.getScale()).longValueExact());
      }
    }
    throw ErrorCode.INVALID_VALUE.createException(
        call.position(),
        "argument 2 of %s() must be a literal from 0 to 1 with at most %d decimal places, such as 0.95"
            .formatted(call.name(), FRACTION_TYPE.getScale()));
  }
}
