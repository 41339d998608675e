package io.sealflow.operators.expression;

import io.sealflow.api.FieldType;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Literal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** An {@code IN} with a long list of int64 literals, by binary search. */
final class IntegerSetEvaluator implements ConditionEvaluator {
  /** A shorter list is faster as one vectorized comparison for each literal. */
  private static final int MIN_LITERAL_COUNT = 32;

  private final ValueEvaluator operand;
  private final long[] sortedValues;

  IntegerSetEvaluator(ValueEvaluator operand, List<Expression> literals) {
    this.operand = operand;
    sortedValues =
        literals.stream()
            .mapToLong(literal -> (Long) Objects.requireNonNull(((Literal) literal).value()))
            .sorted()
            .toArray();
  }

  /** An operand with a sum is excluded, because its value may exceed 64 bits. */
  static boolean appliesTo(Expression.In in) {
    return in.operand().type() == FieldType.INT64
        && !ExpressionProperties.containsIntegerSum(in.operand())
        && in.candidates().size() >= MIN_LITERAL_COUNT
        && in.candidates().stream().allMatch(each -> each instanceof Literal(_, Long _));
  }

  @Override
  public TruthVector evaluate(Scope scope) {
    int rowCount = scope.getRowCount();
    ValueVector vector = operand.evaluate(scope);
    boolean[] flags = new boolean[rowCount];
    for (int row = 0; row < rowCount; row++) {
      flags[row] = Arrays.binarySearch(sortedValues, vector.column().values()[row]) >= 0;
    }
    return TruthVector.of(
        Bitmaps.fromFlags(flags, rowCount),
        Bitmaps.fromFlags(vector.column().nulls(), rowCount),
        vector.failures());
  }
}
