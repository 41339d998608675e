package io.sealflow.operators.expression;

import io.sealflow.api.FieldType;
import io.sealflow.operators.row.ErrorCode;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.Timestamps;
import io.sealflow.protocol.batch.ValueRange;

/** The function {@code window}. It fails if the start of the window is not an int64. */
record WindowEvaluator(ValueEvaluator operand, long sizeMillis) implements ValueEvaluator {
  private static final long MAX_UNSIGNED_INT = 0xffffffffL;

  @Override
  public ValueVector evaluate(Scope scope) {
    ValueVector vector = operand.evaluate(scope);
    int rowCount = scope.getRowCount();
    ValueRange range = ValueRange.ofMillis(vector.column(), rowCount);
    long firstStart = getStart(range.min());
    boolean canOverflow = firstStart > range.min();
    if (rowCount > 0
        && !canOverflow
        && vector.column().nulls() == null
        && firstStart == getStart(range.max())) {
      long[] starts = scope.getArena().getConstant(firstStart, rowCount);
      Column column = new Column(FieldType.TIMESTAMP, starts, null, Column.NO_DICTIONARY, true);
      return new ValueVector(column, vector.failures(), null);
    }
    long[] times = Timestamps.roundToMillis(vector.column(), rowCount, scope.getArena()).values();
    VectorBuilder result = new VectorBuilder(FieldType.TIMESTAMP, scope);
    result.getFailures().addAll(vector.failures());
    if (sizeMillis > 1
        && !canOverflow
        && Long.compareUnsigned((range.max() - firstStart) | sizeMillis, MAX_UNSIGNED_INT) <= 0) {
      computeNearbyStarts(times, firstStart, result.getValues(), rowCount);
    } else {
      computeStarts(times, result);
    }
    result.addNulls(vector.column());
    return result.build();
  }

  /** Divides by multiplication with a reciprocal, which is exact for 32-bit operands. */
  private void computeNearbyStarts(long[] times, long firstStart, long[] starts, int rowCount) {
    long reciprocal = Long.divideUnsigned(-1L, sizeMillis) + 1;
    for (int row = 0; row < rowCount; row++) {
      long windowIndex = Math.unsignedMultiplyHigh(times[row] - firstStart, reciprocal);
      starts[row] = firstStart + windowIndex * sizeMillis;
    }
  }

  private void computeStarts(long[] times, VectorBuilder result) {
    for (int row = 0; row < result.getRowCount(); row++) {
      long start = getStart(times[row]);
      if (start > times[row]) {
        result.getFailures().add(row, ErrorCode.OVERFLOW);
      } else {
        result.getValues()[row] = start;
      }
    }
  }

  /** Returns more than {@code time} on overflow. */
  private long getStart(long time) {
    return time - Math.floorMod(time, sizeMillis);
  }
}
