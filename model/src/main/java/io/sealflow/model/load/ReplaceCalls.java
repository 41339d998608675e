package io.sealflow.model.load;

import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Call;
import io.sealflow.model.expression.Expression.Literal;
import io.sealflow.model.expression.ScalarFunction;

/**
 * Limits the calls of {@code replace} that can lengthen a string. Even small factors multiply, in
 * nested calls and in consecutive components.
 */
final class ReplaceCalls {
  private ReplaceCalls() {}

  /** Returns the checked form of {@code expression} if it is such a call, and otherwise itself. */
  static Expression limitGrowth(Expression expression) {
    if (!(expression instanceof Call(var function, var arguments, var type))
        || function != ScalarFunction.REPLACE) {
      return expression;
    }
    int targetLength = arguments.get(1) instanceof Literal(_, String text) ? text.length() : 1;
    boolean isBounded =
        arguments.get(2) instanceof Literal(_, String text) && text.length() <= targetLength;
    return isBounded ? expression : new Call(ScalarFunction.CHECKED_REPLACE, arguments, type);
  }
}
