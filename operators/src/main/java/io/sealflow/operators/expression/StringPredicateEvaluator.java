package io.sealflow.operators.expression;

import io.sealflow.protocol.batch.Column;
import java.util.function.Predicate;

/** Tests a string once per dictionary entry, or once per row if there are fewer rows. */
record StringPredicateEvaluator(ValueEvaluator operand, Predicate<String> predicate)
    implements ConditionEvaluator {
  @Override
  public TruthVector evaluate(Scope scope) {
    int rowCount = scope.getRowCount();
    ValueVector vector = operand.evaluate(scope);
    Column column = vector.column();
    long[] bits;
    if (column.dictionary().length > rowCount) {
      boolean[] flags = new boolean[rowCount];
      for (int row = 0; row < rowCount; row++) {
        flags[row] = predicate.test(column.getString(row));
      }
      bits = Bitmaps.fromFlags(flags, rowCount);
    } else {
      bits = testDictionary(column, rowCount);
    }
    return TruthVector.of(bits, Bitmaps.fromFlags(column.nulls(), rowCount), vector.failures());
  }

  private long[] testDictionary(Column column, int rowCount) {
    long[] results = new long[column.dictionary().length];
    int[] changes = new int[results.length];
    int changeCount = 0;
    for (int index = 0; index < results.length; index++) {
      results[index] = predicate.test(column.dictionary()[index]) ? 1 : 0;
      if (index > 0 && results[index] != results[index - 1]) {
        changes[changeCount++] = index;
      }
    }
    if (changeCount == 0) {
      return results[0] == 0 ? Bitmaps.createEmpty(rowCount) : Bitmaps.createFull(rowCount);
    }
    if (changeCount > 2) {
      return gatherResults(results, column.values(), rowCount);
    }
    // The entries whose result differs from the first one's are consecutive.
    long last = changeCount == 2 ? changes[1] - 1L : Long.MAX_VALUE;
    long[] bits = Bitmaps.findRowsOutside(column.values(), changes[0], last, rowCount);
    return results[0] == 0 ? Bitmaps.invert(bits) : bits;
  }

  private static long[] gatherResults(long[] results, long[] indexes, int rowCount) {
    long[] bits = Bitmaps.createEmpty(rowCount);
    for (int word = 0; word < bits.length; word++) {
      long result = 0;
      int end = Math.min(rowCount, (word + 1) << 6);
      for (int row = word << 6; row < end; row++) {
        result |= results[(int) indexes[row]] << row;
      }
      bits[word] = result;
    }
    return bits;
  }
}
