package io.sealflow.operators.expression;

import io.sealflow.api.FieldType;
import io.sealflow.model.expression.Expression;
import java.util.List;
import java.util.function.Function;

/** Expressions in which only the operands that a row reaches can make it fail. */
final class ConditionalEvaluators {
  private ConditionalEvaluators() {}

  static ConditionEvaluator createOr(List<ConditionEvaluator> operands) {
    return scope -> evaluateOr(operands, operand -> operand.evaluate(scope), scope.getRowCount());
  }

  static ConditionEvaluator createAnd(List<ConditionEvaluator> operands) {
    return scope ->
        evaluateOr(operands, operand -> operand.evaluate(scope).negate(), scope.getRowCount())
            .negate();
  }

  static ConditionEvaluator createIn(ValueEvaluator operand, List<ValueEvaluator> candidates) {
    return scope -> {
      ValueVector value = operand.evaluate(scope);
      return evaluateOr(
          candidates,
          candidate ->
              ComparisonEvaluator.compareVectors(
                  Expression.ComparisonOperator.EQUAL,
                  value,
                  candidate.evaluate(scope),
                  scope.getRowCount()),
          scope.getRowCount());
    };
  }

  static ValueEvaluator createCase(
      FieldType type,
      List<ConditionEvaluator> conditions,
      List<ValueEvaluator> results,
      ValueEvaluator otherwise) {
    return scope -> {
      VectorBuilder result = new VectorBuilder(type, scope);
      long[] remaining = Bitmaps.createFull(scope.getRowCount());
      for (int branch = 0; branch < conditions.size(); branch++) {
        TruthVector condition = conditions.get(branch).evaluate(scope);
        result.getFailures().addMasked(condition.failures(), remaining);
        result.copyRows(
            results.get(branch).evaluate(scope),
            Bitmaps.intersect(remaining, condition.trueRows()));
        remaining = Bitmaps.subtract(remaining, condition.trueRows());
      }
      result.copyRows(otherwise.evaluate(scope), remaining);
      return result.build();
    };
  }

  static ValueEvaluator createCoalesce(FieldType type, List<ValueEvaluator> operands) {
    return scope -> {
      ValueVector vector = operands.getFirst().evaluate(scope);
      if (vector.column().nulls() == null) {
        return vector;
      }
      int rowCount = scope.getRowCount();
      VectorBuilder result = new VectorBuilder(type, scope);
      long[] remaining = Bitmaps.createFull(rowCount);
      for (ValueEvaluator next : operands.subList(1, operands.size())) {
        long[] nullRows =
            vector
                .failures()
                .removeFailedRows(Bitmaps.fromFlags(vector.column().nulls(), rowCount));
        result.copyRows(vector, Bitmaps.subtract(remaining, nullRows));
        remaining = Bitmaps.intersect(remaining, nullRows);
        vector = next.evaluate(scope);
      }
      result.copyRows(vector, remaining);
      return result.build();
    };
  }

  private static <T> TruthVector evaluateOr(
      List<T> operands, Function<T, TruthVector> evaluator, int rowCount) {
    Failures failures = new Failures(rowCount);
    long[] remaining = Bitmaps.createFull(rowCount);
    long[] nullRows = Bitmaps.createEmpty(rowCount);
    for (T operand : operands) {
      TruthVector truth = evaluator.apply(operand);
      failures.addMasked(truth.failures(), remaining);
      remaining = Bitmaps.subtract(remaining, truth.trueRows());
      nullRows = Bitmaps.unite(nullRows, truth.nullRows());
    }
    return TruthVector.of(remaining, Bitmaps.intersect(nullRows, remaining), failures).negate();
  }
}
