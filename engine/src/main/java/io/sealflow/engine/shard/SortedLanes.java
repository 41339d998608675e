package io.sealflow.engine.shard;

import io.sealflow.api.FieldType;
import io.sealflow.engine.batch.Batches;
import io.sealflow.engine.buffer.LaneBuffer;
import io.sealflow.engine.buffer.RowBuffer;
import io.sealflow.engine.buffer.SortedRows;
import io.sealflow.engine.progress.ClosedRegion;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.RadixSorter;
import io.sealflow.operators.expression.RowOrder;
import io.sealflow.operators.state.Lanes;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.MemoryBudget;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Rows that a step applies lane by lane, each lane in canonical order. They usually wait in a
 * {@link LaneBuffer} and are sorted there. Those that do not fit move to a {@link RowBuffer}, with
 * their lane as a last column and as its first sort key, so the order is the same either way.
 */
final class SortedLanes implements PreSortBuffer {
  /**
   * Bounds the time and the heap of one call, which unpacks, sorts and applies a lane. A larger
   * lane sends all lanes through the buffer.
   */
  private static final int MAX_LANE_ROW_COUNT = 1 << 18;

  private static final int MIN_LANE_LIMIT_ROW_COUNT = 1 << 13;

  /** The heap that a sort takes for each row. */
  private static final int SORT_BYTES_PER_ROW = 32;

  /** Lanes with fewer rows are joined, because every batch has a fixed cost. */
  private static final int MIN_LANE_ROW_COUNT = 128;

  /** Rows move if a step closes fewer than one in this many, because every step inspects them. */
  private static final int MAX_ROWS_PER_CLOSED_ROW = 32;

  private final SharedColumns columns;
  private final LaneBuffer lanes;
  private final RowBuffer buffer;
  private final RowOrder order;
  private final MemoryBudget.Account budget;
  private final Consumer<SortedRows.Slice> reader;
  private final Rebatcher movedRows;
  private final ArrayArena constants = new ArrayArena();

  /** Creates the lanes in front of {@code buffer}, which is sorted by {@code order}. */
  SortedLanes(
      SharedColumns columns,
      LaneBuffer lanes,
      RowBuffer buffer,
      RowOrder order,
      MemoryBudget.Account budget,
      Consumer<SortedRows.Slice> reader) {
    this.columns = columns;
    this.lanes = lanes;
    this.buffer = buffer;
    this.order = order;
    this.budget = budget;
    this.reader = reader;
    movedRows = new Rebatcher(buffer::add);
    buffer.expectLanes();
  }

  @Override
  public void acceptRows(Batch shuffled) {
    addRows(columns.selectRows(shuffled));
  }

  private void addRows(Batch batch) {
    if (!budget.allowsMoreRows()) {
      moveAllRows();
      buffer.add(Batches.appendColumn(batch, lanes.computeLanes(batch, ArrayArena.HEAP)));
      return;
    }
    ClosedRegion region = buffer.getRegion();
    region.requireOpen(batch, region.getMinimums(batch));
    lanes.addRows(batch);
    if (lanes.hasLongStrings()) {
      moveAllRows();
    }
    long rowBytes = SORT_BYTES_PER_ROW + (long) Long.BYTES * batch.columns().size();
    int maxRowCount =
        Math.clamp(
            budget.getMaxBatchBytes() / rowBytes, MIN_LANE_LIMIT_ROW_COUNT, MAX_LANE_ROW_COUNT);
    for (int lane = 0; lane < Lanes.COUNT; lane++) {
      if (lanes.getRowCount(lane) > maxRowCount) {
        moveLane(lane);
      }
    }
  }

  /**
   * Returns the work that precedes the buffer's release of {@code next}: the closed rows of the
   * lanes go to the reader, or else to the buffer.
   */
  @Override
  public SlicedTask prepareRelease(ClosedRegion next) {
    int rowCount = lanes.getRowCount();
    if (next.equals(buffer.getRegion())) {
      return SlicedTask.DONE;
    }
    boolean isMerged = rowCount < Lanes.COUNT * MIN_LANE_ROW_COUNT || buffer.mayRelease(next);
    return SlicedTask.forEachLane(
        lanes,
        lane -> releaseLane(lane, next, isMerged),
        () -> {
          movedRows.flush();
          lanes.trimMemory();
          if (rowCount > (long) (rowCount - lanes.getRowCount()) * MAX_ROWS_PER_CLOSED_ROW) {
            moveAllRows();
          }
        });
  }

  private void releaseLane(int lane, ClosedRegion next, boolean isMerged) {
    Batch batch = lanes.getLane(lane);
    long[] closed = next.findClosedRows(batch);
    int[] closedRows = Bitmaps.toIndexes(closed, batch.rowCount());
    lanes.removeRows(lane, closed);
    if (isMerged) {
      moveRows(lane, batch, closedRows);
    } else if (closedRows.length > 0) {
      // The rows are all in one lane, so its number does not matter.
      Batch numbered = appendLane(batch, 0);
      reader.accept(
          new SortedRows.Slice(
              numbered, closedRows, RadixSorter.sortRows(numbered, closedRows, order)));
    }
  }

  private void moveAllRows() {
    for (int lane = 0; lane < Lanes.COUNT; lane++) {
      if (lanes.getRowCount(lane) > 0) {
        moveLane(lane);
      }
    }
    movedRows.flush();
    lanes.trimMemory();
  }

  private void moveLane(int lane) {
    moveRows(lane, lanes.getLane(lane), Batches.getRange(0, lanes.getRowCount(lane)));
    lanes.clearLane(lane);
  }

  private void moveRows(int lane, Batch batch, int[] rows) {
    if (rows.length >= MIN_LANE_ROW_COUNT) {
      buffer.add(appendLane(batch, lane), rows);
    } else if (rows.length > 0) {
      movedRows.add(appendLane(Batches.select(batch, rows), lane));
    }
  }

  private Batch appendLane(Batch batch, int lane) {
    long[] values = constants.getConstant(lane, batch.rowCount());
    return Batches.appendColumn(
        batch, new Column(FieldType.INT64, values, null, Column.NO_DICTIONARY, true));
  }

  @Override
  public List<Supplier<Batch>> getWaitingBatches() {
    return lanes.getBatches();
  }

  @Override
  public void restoreRows(Batch rows) {
    addRows(rows);
  }

  @Override
  public void close() {
    lanes.close();
  }
}
