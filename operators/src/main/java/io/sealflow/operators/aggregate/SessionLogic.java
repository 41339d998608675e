package io.sealflow.operators.aggregate;

import io.sealflow.api.FieldType;
import io.sealflow.model.Component;
import io.sealflow.operators.expression.CanonicalOrder;
import io.sealflow.operators.expression.ExpressionCompiler;
import io.sealflow.operators.expression.Failures;
import io.sealflow.operators.expression.Scope;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.keyed.OperatorLogic;
import io.sealflow.operators.row.ErrorCode;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.ChunkLimiter;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.SlicedVisit;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.operators.state.TimedKeyQueue;
import io.sealflow.operators.time.EventTimes;
import io.sealflow.operators.time.Generations;
import io.sealflow.operators.time.KeyActivity;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.SlicedIo;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * An {@code aggregate} with {@code session}. Each session is one of the {@link Generations} of its
 * key. Records come in time order, so a record only extends the last session or starts a new one.
 *
 * <p>A queue has an entry for each open session that is not after its end. An entry that turns out
 * to be earlier is added again, so sessions are emitted by their end, and then by their key.
 */
final class SessionLogic implements OperatorLogic {
  private static final int RESTORED_SESSIONS_PER_SLICE = 4096;

  private final OperatorContext context;
  private final OperatorContext sessionContext;
  private final EventTimes times;
  private final Generations generations;
  private final AggregateState aggregates;
  private final KeyActivity activity;
  private final PartitionTable table;
  private final TimedKeyQueue queue;
  private final GroupProjection projection;
  private final HavingFilter having;

  SessionLogic(Component.Aggregate component, AggregateList list, OperatorContext context) {
    this.context = context;
    long gapMillis = component.timing().sessionGapMillis();
    times = EventTimes.of(context);
    generations = new Generations(context, gapMillis);
    sessionContext = context.extendGate(Generations.FIELD, context.getOutput());
    StateLayout layout = new StateLayout();
    aggregates = new AggregateState(list, layout, "", sessionContext);
    // Only the distinct values are swept. A session stays until it is emitted.
    context.findTables(Generations.FIELD).forEach(generations::addDependentTable);
    activity = new KeyActivity(layout, times.convertMillis(gapMillis));
    table = sessionContext.createTable(layout, this::emitSessions);
    queue = new TimedKeyQueue(table);
    projection =
        new GroupProjection(
            context.getInputSchema(0),
            List.of(),
            component.compute(),
            new ExpressionCompiler(list.declared()));
    having = new HavingFilter(component.having());
  }

  @Override
  public void processChunk(int input, Rows chunk) {
    Failures failures = new Failures(chunk.getRowCount());
    AggregateState.Arguments arguments = aggregates.evaluateArguments(chunk, failures);
    if (arguments.rows().getRowCount() > 0) {
      Rows rows = generations.appendGenerations(0, arguments.rows(), true);
      Batch keys = sessionContext.getGate().getKeys(0, rows).toBatch();
      Slots slots = table.findOrInsert(keys);
      aggregates.addRows(slots, arguments.withRows(rows), false);
      long[] rowTimes = times.readTimes(0, rows).values();
      for (int row = 0; row < keys.rowCount(); row++) {
        if (activity.recordTime(slots, row, rowTimes[row])) {
          queue.addEntry(getLastInstant(slots, row), keys, row);
        }
      }
    }
    context.reportFailures(0, chunk, failures);
  }

  @Override
  public boolean advanceTime(long timeMillis) {
    long time = times.convertMillis(timeMillis);
    int maxCount = new ChunkLimiter(List.of(table)).beginChunk(0);
    TimedKeyQueue.Entries due = queue.pollEntries(time, maxCount);
    boolean isLast = due.keys().rowCount() < maxCount;
    if (due.keys().rowCount() > 0) {
      Batch keys = selectEndedSessions(due, isLast ? time : due.lastTimeMillis(), isLast);
      if (keys.rowCount() > 0) {
        Slots slots = table.find(keys);
        emitSessions(slots, keys);
        IntStream.range(0, keys.rowCount()).forEach(slots::removePartition);
      }
    }
    return isLast && generations.getSweep().advanceTime(timeMillis);
  }

  /**
   * Returns the sessions of {@code due} that end before {@code limit}, by end and key, and enqueues
   * the others again. Unless {@code isLast}, the queue may have further entries at {@code limit},
   * and the sessions up to the last polled key precede them.
   */
  private Batch selectEndedSessions(TimedKeyQueue.Entries due, long limit, boolean isLast) {
    Batch keys = due.keys();
    Slots slots = table.find(keys);
    long[] instants = new long[keys.rowCount()];
    int[] endedRows = new int[keys.rowCount()];
    int endedCount = 0;
    for (int row = 0; row < keys.rowCount(); row++) {
      if (!slots.isPresent(row)) {
        continue;
      }
      long instant = getLastInstant(slots, row);
      if (instant < limit
          || (instant == limit
              && !isLast
              && CanonicalOrder.compareRows(keys, row, keys, keys.rowCount() - 1) <= 0)) {
        instants[endedCount] = instant;
        endedRows[endedCount++] = row;
      } else {
        queue.addEntry(instant, keys, row);
      }
    }
    Batch ended = keys.gather(endedRows, 0, endedCount);
    List<Column> sortColumns = new ArrayList<>(ended.columns());
    sortColumns.addFirst(Column.of(FieldType.INT64, instants));
    return ended.gather(CanonicalOrder.sortRows(new Batch(endedCount, sortColumns)), 0, endedCount);
  }

  @Override
  public SlicedIo onRestore() {
    queue.clear();
    return SlicedVisit.visitPartitions(table, RESTORED_SESSIONS_PER_SLICE, this::enqueueSessions);
  }

  private void enqueueSessions(Slots slots, Supplier<Batch> keySupplier) {
    Batch keys = keySupplier.get();
    for (int row = 0; row < keys.rowCount(); row++) {
      queue.addEntry(getLastInstant(slots, row), keys, row);
    }
  }

  /**
   * Returns the last time at which a record would extend the session. Only the end of the stream
   * passes an overflow.
   */
  private long getLastInstant(Slots slots, int row) {
    return Math.min(activity.getLastTime(slots, row), Long.MAX_VALUE - activity.timeout())
        + activity.timeout()
        - 1;
  }

  private void emitSessions(Slots slots, Batch keys) {
    int rowCount = keys.rowCount();
    Batch groups = new Batch(rowCount, keys.columns().subList(0, keys.columns().size() - 1));
    Failures failures = new Failures(rowCount);
    long[] ends = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      ends[row] = getLastInstant(slots, row) + 1;
      failures.add(row, ends[row] == Long.MAX_VALUE ? ErrorCode.OVERFLOW : null);
    }
    List<Column> columns = new ArrayList<>(groups.columns());
    columns.add(Column.of(times.type(), keys.columns().getLast().values()));
    columns.add(Column.of(times.type(), ends));
    Scope scope =
        new Scope(
            context.getGate().expandKeys(groups, context.getInputSchema(0).size()),
            aggregates.readValues(slots));
    columns.addAll(projection.computeRows(scope, failures).toBatch().columns());
    Rows output = Rows.of(new Batch(rowCount, columns));
    context.emitFinalRows(0, output.filter(having.selectRows(output, failures)).toBatch());
    context.reportPartitionFailures(groups, failures);
  }
}
