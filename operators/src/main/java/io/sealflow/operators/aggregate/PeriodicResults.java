package io.sealflow.operators.aggregate;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.Failures;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.row.ErrorCode;
import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.InlineRow;
import io.sealflow.operators.state.PartitionCloser;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.operators.time.EventTimes;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The last result of each group and period of an aggregate with {@code every}. The periods are
 * windows of a table, which the sealed time closes. A result that has failed is kept as such, so an
 * overflow that a later record of the period undoes is no error.
 */
final class PeriodicResults {
  private static final Field PERIOD = Field.of("$period", FieldType.TIMESTAMP);

  // The status of a result, unless it is an error code plus FIRST_ERROR.
  private static final long OMITTED = 0;
  private static final long SELECTED = 1;
  private static final long FIRST_ERROR = 2;

  private static final List<ErrorCode> ERROR_CODES = List.of(ErrorCode.values());
  private static final int[] ALL_ROWS = IntStream.range(0, Slots.CHUNK_ROW_COUNT).toArray();

  private final OperatorContext context;
  private final long periodMillis;
  private final EventTimes times;
  private final int gateSize;
  private final int[] computedColumns;
  private final InlineRow results;
  private final int statusWord;
  private final PartitionTable table;
  private long firstOpenPeriod = Long.MIN_VALUE;
  private @Nullable PartitionCloser closer;

  PeriodicResults(OperatorContext context, long periodMillis) {
    this.context = context;
    this.periodMillis = periodMillis;
    times = EventTimes.of(context);
    gateSize = context.getGate().fields().size();
    List<Field> fields = context.getSignature().outputs().getFirst().schema().fields();
    computedColumns = IntStream.range(gateSize, fields.size()).toArray();
    StateLayout layout = new StateLayout();
    results = new InlineRow(layout, "result", fields.subList(gateSize, fields.size()));
    statusWord = layout.addWord("status");
    table = context.createTable("last results", layout, this::emitResults, List.of(PERIOD), true);
  }

  /**
   * Keeps {@code output}, which has a row for each of {@code records}, of which {@code having} has
   * {@code selected} some.
   */
  void replaceResults(Rows records, Rows output, int[] selected, Failures failures) {
    int rowCount = records.getRowCount();
    Column recordTimes = times.readTimes(0, records);
    long[] periods = records.getArena().allocateLongs(rowCount);
    long[] statuses = records.getArena().allocateZeros(rowCount);
    for (int row = 0; row < rowCount; row++) {
      periods[row] = Math.floorDiv(recordTimes.getMillis(row), periodMillis);
    }
    Arrays.stream(selected).forEach(row -> statuses[row] = SELECTED);
    for (int row : failures.getFailedRows()) {
      statuses[row] = FIRST_ERROR + ERROR_CODES.indexOf(failures.getCode(row));
    }
    Slots slots =
        table.findOrInsert(
            context
                .getGate()
                .getKeys(0, records)
                .appendColumn(() -> Column.of(PERIOD.type(), periods))
                .toBatch());
    results.writeRows(slots, output.project(computedColumns).toBatch(), ALL_ROWS, rowCount);
    for (int row = 0; row < rowCount; row++) {
      slots.getWords(row)[slots.getOffset(row) + statusWord] = statuses[row];
    }
  }

  /**
   * Emits a slice of the periods that end at or before {@code timeMillis}; returns true once none
   * remains.
   */
  boolean advanceTime(long timeMillis) {
    long period =
        timeMillis == Long.MAX_VALUE ? timeMillis : Math.floorDiv(timeMillis, periodMillis);
    if (closer == null && period > firstOpenPeriod) {
      firstOpenPeriod = period;
      closer =
          new PartitionCloser(
              table, gateSize + 1, this::emitResults, new EndedPeriods(period), false);
    }
    closer = closer == null || closer.continueClose() ? null : closer;
    return closer == null;
  }

  private void emitResults(Slots slots, Batch keys) {
    int rowCount = keys.rowCount();
    long[] statuses = new long[rowCount];
    slots.gatherWord(statusWord, statuses);
    Batch groups = new Batch(rowCount, keys.columns().subList(0, gateSize));
    List<Column> columns = new ArrayList<>(groups.columns());
    for (int index = 0; index < computedColumns.length; index++) {
      columns.add(results.readColumn(slots, index));
    }
    int[] selected =
        IntStream.range(0, rowCount).filter(row -> statuses[row] == SELECTED).toArray();
    context.emitFinalRows(0, Rows.of(new Batch(rowCount, columns)).filter(selected).toBatch());
    Failures failures = new Failures(rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (statuses[row] != OMITTED && statuses[row] != SELECTED) {
        failures.add(row, ERROR_CODES.get((int) (statuses[row] - FIRST_ERROR)));
      }
    }
    context.reportPartitionFailures(groups, failures);
  }

  /** The period is the last field of a window and of a key. */
  private record EndedPeriods(long firstOpenPeriod) implements PartitionSelector {
    @Override
    public Match matchWindow(Batch window) {
      return hasEnded(window, 0) ? Match.ALL : Match.NONE;
    }

    @Override
    public void matchPartitions(Batch keys, boolean[] isMatch) {
      for (int row = 0; row < keys.rowCount(); row++) {
        isMatch[row] = hasEnded(keys, row);
      }
    }

    private boolean hasEnded(Batch keys, int row) {
      return firstOpenPeriod == Long.MAX_VALUE
          || keys.columns().getLast().values()[row] < firstOpenPeriod;
    }
  }
}
