package io.sealflow.operators.aggregate;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.model.Signature;
import io.sealflow.model.SlidingWindow;
import io.sealflow.operators.expression.Failures;
import io.sealflow.operators.row.ErrorCode;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.ValueRange;

/**
 * Numbers the panes of a sliding aggregate from the epoch. A window has the number of its first
 * pane. The operator treats that number as a further, last field of the input and of the gate.
 */
record Panes(SlidingWindow sliding, int timeColumn) {
  static final String FIELD = "$pane";

  /** Returns {@code signature} with the further field. */
  static Signature extendSignature(Signature signature) {
    return signature.appendGateField(Field.of(FIELD, FieldType.TIMESTAMP));
  }

  /** Returns the one row that names {@code pane} among the windows of a table. */
  static Batch createWindowValues(long pane) {
    return Batch.of(1, Column.of(FieldType.TIMESTAMP, new long[] {pane}));
  }

  /**
   * Returns the first pane or window of {@code table} from {@code number} on, or {@code
   * Long.MAX_VALUE}.
   */
  static long findNumberFrom(PartitionTable table, long number) {
    Batch values = table.findWindowFrom(createWindowValues(number));
    return values == null ? Long.MAX_VALUE : values.getColumn(0).values()[0];
  }

  /** Appends to each row the number of its pane, minus {@code offset}. */
  Rows appendPane(Rows rows, int offset) {
    int rowCount = rows.getRowCount();
    Column times = rows.getColumn(timeColumn);
    ValueRange range = ValueRange.ofMillis(times, rowCount);
    long first = Math.floorDiv(range.min(), sliding.everyMillis());
    if (rowCount > 0 && first == Math.floorDiv(range.max(), sliding.everyMillis())) {
      return rows.appendColumn(
          () ->
              new Column(
                  FieldType.TIMESTAMP,
                  rows.getArena().getConstant(first - offset, rowCount),
                  null,
                  Column.NO_DICTIONARY,
                  true));
    }
    long[] panes = rows.getArena().allocateLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      panes[row] = Math.floorDiv(times.getMillis(row), sliding.everyMillis()) - offset;
    }
    return rows.appendColumn(() -> Column.of(FieldType.TIMESTAMP, panes));
  }

  /** Returns the first window that a record with at least {@code timeMillis} may be in. */
  long getFirstOpenWindow(long timeMillis) {
    return timeMillis == Long.MAX_VALUE
        ? timeMillis
        : Math.floorDiv(timeMillis, sliding.everyMillis()) - sliding.getPaneCount() + 1;
  }

  /** Returns an overflow for each of {@code rows} that has a window which is not in range. */
  Failures findOverflows(Rows rows) {
    long everyMillis = sliding.everyMillis();
    long otherPaneCount = sliding.getPaneCount() - 1L;
    long minTime = (Math.ceilDiv(Long.MIN_VALUE, everyMillis) + otherPaneCount) * everyMillis;
    long endTime = (Long.MAX_VALUE / everyMillis - otherPaneCount) * everyMillis;
    Column times = rows.getColumn(timeColumn);
    Failures failures = new Failures(rows.getRowCount());
    for (int row = 0; row < rows.getRowCount(); row++) {
      long time = times.getMillis(row);
      if (time < minTime || time >= endTime) {
        failures.add(row, ErrorCode.OVERFLOW);
      }
    }
    return failures;
  }

  /** Returns whether the start and the end of {@code window} are timestamps. */
  boolean isInRange(long window) {
    return window >= Math.ceilDiv(Long.MIN_VALUE, sliding.everyMillis())
        && window <= Long.MAX_VALUE / sliding.everyMillis() - sliding.getPaneCount();
  }
}
