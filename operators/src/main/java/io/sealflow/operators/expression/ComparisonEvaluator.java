package io.sealflow.operators.expression;

import io.sealflow.api.FieldType;
import io.sealflow.model.expression.Expression.ComparisonOperator;
import io.sealflow.protocol.batch.Column;
import java.util.Arrays;

/** Compares two vectors of one type, without branches on the values. */
record ComparisonEvaluator(ComparisonOperator operator, ValueEvaluator left, ValueEvaluator right)
    implements ConditionEvaluator {
  @Override
  public TruthVector evaluate(Scope scope) {
    return compareVectors(
        operator, left.evaluate(scope), right.evaluate(scope), scope.getRowCount());
  }

  static TruthVector compareVectors(
      ComparisonOperator operator, ValueVector left, ValueVector right, int rowCount) {
    Failures failures = new Failures(rowCount);
    left.addHardFailures(failures);
    right.addHardFailures(failures);
    Column leftKeys = left.column();
    Column rightKeys = right.column();
    if (left.column().type() == FieldType.STRING
        || left.column().type() == FieldType.FLOAT64
        || left.wideValues() != null
        || right.wideValues() != null) {
      long[] comparisons = new long[rowCount];
      Arrays.setAll(comparisons, row -> compareRow(left, right, row));
      leftKeys = Column.of(FieldType.INT64, comparisons);
      rightKeys = Column.of(FieldType.INT64, new long[rowCount]);
    }
    long[] bits =
        switch (operator) {
          case EQUAL, NOT_EQUAL -> findEqualRows(leftKeys, rightKeys, rowCount);
          case LESS, GREATER_OR_EQUAL -> findLessRows(leftKeys, rightKeys, rowCount);
          case GREATER, LESS_OR_EQUAL -> findLessRows(rightKeys, leftKeys, rowCount);
        };
    long[] nullRows =
        Bitmaps.unite(
            Bitmaps.fromFlags(left.column().nulls(), rowCount),
            Bitmaps.fromFlags(right.column().nulls(), rowCount));
    TruthVector result = TruthVector.of(bits, nullRows, failures);
    return switch (operator) {
      case EQUAL, LESS, GREATER -> result;
      case NOT_EQUAL, GREATER_OR_EQUAL, LESS_OR_EQUAL -> result.negate();
    };
  }

  /** Returns whether {@code operator} holds for the result of a comparator. */
  static boolean testComparison(ComparisonOperator operator, int comparison) {
    return switch (operator) {
      case EQUAL -> comparison == 0;
      case NOT_EQUAL -> comparison != 0;
      case LESS -> comparison < 0;
      case LESS_OR_EQUAL -> comparison <= 0;
      case GREATER -> comparison > 0;
      case GREATER_OR_EQUAL -> comparison >= 0;
    };
  }

  private static int compareRow(ValueVector left, ValueVector right, int row) {
    return switch (left.column().type()) {
      case STRING ->
          CanonicalOrder.compareStrings(
              left.column().getString(row), right.column().getString(row));
      // Adding 0.0 turns -0.0 into 0.0.
      case FLOAT64 ->
          Double.compare(
              Double.longBitsToDouble(left.column().values()[row]) + 0.0,
              Double.longBitsToDouble(right.column().values()[row]) + 0.0);
      default -> left.getExactValue(row).compareTo(right.getExactValue(row));
    };
  }

  private static long[] findEqualRows(Column leftKeys, Column rightKeys, int rowCount) {
    long[] left = leftKeys.values();
    long[] right = rightKeys.values();
    if (rightKeys.isConstant()) {
      return Bitmaps.invert(Bitmaps.findRowsOutside(left, right[0], right[0], rowCount));
    }
    long[] bits = Bitmaps.createEmpty(rowCount);
    for (int word = 0; word < bits.length; word++) {
      long result = 0;
      int end = Math.min(rowCount, (word + 1) << 6);
      for (int row = word << 6; row < end; row++) {
        long difference = left[row] ^ right[row];
        result |= ((difference | -difference) >>> 63) << row;
      }
      bits[word] = ~result;
    }
    return bits;
  }

  private static long[] findLessRows(Column leftKeys, Column rightKeys, int rowCount) {
    long[] left = leftKeys.values();
    long[] right = rightKeys.values();
    if (rightKeys.isConstant()) {
      return Bitmaps.findRowsOutside(left, right[0], Long.MAX_VALUE, rowCount);
    }
    if (leftKeys.isConstant()) {
      return Bitmaps.findRowsOutside(right, Long.MIN_VALUE, left[0], rowCount);
    }
    long[] bits = Bitmaps.createEmpty(rowCount);
    for (int word = 0; word < bits.length; word++) {
      long result = 0;
      int end = Math.min(rowCount, (word + 1) << 6);
      for (int row = word << 6; row < end; row++) {
        // The sign of the difference, corrected for overflow (Hacker's Delight, 2-12).
        long difference = left[row] - right[row];
        long sign = difference ^ ((left[row] ^ right[row]) & (difference ^ left[row]));
        result |= (sign >>> 63) << row;
      }
      bits[word] = result;
    }
    return bits;
  }
}
