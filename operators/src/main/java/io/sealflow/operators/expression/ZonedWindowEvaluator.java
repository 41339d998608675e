package io.sealflow.operators.expression;

import io.sealflow.api.FieldType;
import io.sealflow.columnar.time.ZonedWindows;
import io.sealflow.operators.row.ErrorCode;
import io.sealflow.protocol.batch.Timestamps;
import io.sealflow.protocol.batch.ValueRange;
import java.util.Arrays;

/**
 * The function {@code window} with a time zone. It fails if the start of the window is not an
 * int64.
 */
final class ZonedWindowEvaluator implements ValueEvaluator {
  /** Events around a boundary alternate between two windows. */
  private static final int CACHED_WINDOW_COUNT = 2;

  private final ValueEvaluator operand;
  private final ZonedWindows windows;

  /** The start of each cached window, and the latest time that is known to be in it. */
  private final long[] starts = new long[CACHED_WINDOW_COUNT];

  private final long[] lastTimes = new long[CACHED_WINDOW_COUNT];
  private int nextEvictedIndex;

  ZonedWindowEvaluator(ValueEvaluator operand, ZonedWindows windows) {
    this.operand = operand;
    this.windows = windows;
    Arrays.fill(lastTimes, -1);
  }

  @Override
  public ValueVector evaluate(Scope scope) {
    ValueVector vector = operand.evaluate(scope);
    long[] times =
        Timestamps.roundToMillis(vector.column(), scope.getRowCount(), scope.getArena()).values();
    VectorBuilder result = new VectorBuilder(FieldType.TIMESTAMP, scope);
    result.getFailures().addAll(vector.failures());
    result.addNulls(vector.column());
    if (scope.getRowCount() > 0) {
      // Usually this one lookup covers all rows.
      findStart(ValueRange.of(times, scope.getRowCount()).max());
    }
    for (int row = 0; row < scope.getRowCount(); row++) {
      if (result.isDefined(row)) {
        long start = findStart(times[row]);
        if (start == Long.MIN_VALUE) {
          result.getFailures().add(row, ErrorCode.OVERFLOW);
        } else {
          result.getValues()[row] = start;
        }
      }
    }
    return result.build();
  }

  private long findStart(long time) {
    for (int index = 0; index < CACHED_WINDOW_COUNT; index++) {
      if (starts[index] <= time && time <= lastTimes[index]) {
        return starts[index];
      }
    }
    long start = windows.roundDown(time);
    int index = 0;
    while (index < CACHED_WINDOW_COUNT && starts[index] != start) {
      index++;
    }
    if (index == CACHED_WINDOW_COUNT) {
      index = nextEvictedIndex;
      nextEvictedIndex = (index + 1) % CACHED_WINDOW_COUNT;
    }
    starts[index] = start;
    lastTimes[index] = time;
    return start;
  }
}
