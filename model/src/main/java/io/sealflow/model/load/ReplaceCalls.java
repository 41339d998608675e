package io.sealflow.model.load;

import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Call;
import io.sealflow.model.expression.Expression.Literal;
import io.sealflow.model.expression.ScalarFunction;

/** Limits the calls of {@code replace} whose result can have the product of two lengths. */
final class ReplaceCalls {
  /** Up to this factor, the string of an event stays within the limit of a record. */
  private static final int MAX_UNCHECKED_GROWTH_FACTOR = 8;

  private ReplaceCalls() {}

  /** Returns the checked form of {@code expression} if it is such a call, and otherwise itself. */
  static Expression limitGrowth(Expression expression) {
    if (!(expression instanceof Call(var function, var arguments, var type))
        || function != ScalarFunction.REPLACE) {
      return expression;
    }
    int targetLength = arguments.get(1) instanceof Literal(_, String text) ? text.length() : 1;
    boolean isBounded =
        arguments.get(2) instanceof Literal(_, String text)
            && text.length() <= MAX_UNCHECKED_GROWTH_FACTOR * targetLength;
    return isBounded ? expression : new Call(ScalarFunction.CHECKED_REPLACE, arguments, type);
  }
}
