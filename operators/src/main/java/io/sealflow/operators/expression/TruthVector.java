package io.sealflow.operators.expression;

import io.sealflow.api.FieldType;

/** The three-valued result of a condition, as two disjoint bitmaps that are never modified. */
public record TruthVector(long[] trueRows, long[] nullRows, Failures failures) {
  /** Returns the vector that is null in {@code nullRows} and otherwise {@code bits}. */
  static TruthVector of(long[] bits, long[] nullRows, Failures failures) {
    return new TruthVector(Bitmaps.subtract(bits, nullRows), nullRows, failures);
  }

  static TruthVector fromValues(ValueVector vector, int rowCount) {
    long[] bits = Bitmaps.findRowsOutside(vector.column().values(), 0, 0, rowCount);
    return of(bits, Bitmaps.fromFlags(vector.column().nulls(), rowCount), vector.failures());
  }

  TruthVector negate() {
    long[] falseRows = new long[trueRows.length];
    for (int word = 0; word < falseRows.length; word++) {
      falseRows[word] = ~(trueRows[word] | nullRows[word]);
    }
    return new TruthVector(falseRows, nullRows, failures);
  }

  ValueVector toValues(Scope scope) {
    int rowCount = scope.getRowCount();
    VectorBuilder result = new VectorBuilder(FieldType.BOOL, scope);
    long[] values = result.getValues();
    for (int row = 0; row < rowCount; row++) {
      values[row] = Bitmaps.getBit(trueRows, row);
    }
    for (int row : Bitmaps.toIndexes(nullRows, rowCount)) {
      result.setNull(row);
    }
    result.getFailures().addAll(failures);
    return result.build();
  }
}
