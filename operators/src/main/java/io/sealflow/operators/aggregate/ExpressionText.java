package io.sealflow.operators.aggregate;

import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.ScalarFunction;
import io.sealflow.model.load.RegexpCaseFolding;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * Names an expression by its structure and the names of its fields. Snapshots identify aggregates
 * by this text, so it must not change.
 */
final class ExpressionText {
  private ExpressionText() {}

  static String format(Expression expression) {
    return switch (expression) {
      case Expression.Literal(_, String text) -> "'" + text.replace("'", "''") + "'";
      case Expression.Literal literal ->
          String.valueOf(literal.type().isDecimal() ? literal.getObject() : literal.value());
      case Expression.Arithmetic arithmetic when arithmetic.type().isDecimal() ->
          formatCall(arithmetic.operator().name() + "_" + arithmetic.type().name(), expression);
      case Expression.FieldReference reference -> reference.field().name();
      case Expression.Arithmetic arithmetic -> formatCall(arithmetic.operator().name(), expression);

      case Expression.Comparison comparison -> formatCall(comparison.operator().name(), expression);
      case Expression.Negate _,
          Expression.And _,
          Expression.Or _,
          Expression.Not _,
          Expression.IsNull _,
          Expression.In _,
          Expression.Case _,
          Expression.Coalesce _ ->
          formatCall(expression.getClass().getSimpleName(), expression);
      case Expression.Cast cast -> formatCall("to_" + cast.type().name(), expression);
      case Expression.Window window ->
          formatCall(
              "window_"
                  + window.sizeMillis()
                  + (window.zone() == null ? "" : "_" + window.zone().id()),
              expression);
      case Expression.Call call ->
          formatCall(
              call.function().name(), removeZoneRules(RegexpCaseFolding.restorePattern(call)));
      case Expression.Aggregate aggregate -> formatAggregate(aggregate);
    };
  }

  /** The last argument of a date function is the rules of the zone that the one before it names. */
  private static Expression removeZoneRules(Expression.Call call) {
    return call.function() == ScalarFunction.DATE_PART
            || call.function() == ScalarFunction.DATE_FORMAT
        ? new Expression.Call(call.function(), call.arguments().subList(0, 3), call.type())
        : call;
  }

  private static String formatAggregate(Expression.Aggregate aggregate) {
    Expression argument = aggregate.argument();
    Expression parameter = aggregate.parameter();
    Expression filter = aggregate.filter();
    return aggregate.function().name().toLowerCase(Locale.ROOT)
        + "("
        + (argument == null ? "*" : format(argument))
        + (parameter == null ? "" : ", " + format(parameter))
        + ")"
        + (filter == null ? "" : " where " + format(filter));
  }

  private static String formatCall(String function, Expression expression) {
    return expression.getOperands().stream()
        .map(ExpressionText::format)
        .collect(Collectors.joining(", ", function.toLowerCase(Locale.ROOT) + "(", ")"));
  }
}
