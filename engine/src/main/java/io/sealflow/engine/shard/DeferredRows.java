package io.sealflow.engine.shard;

import io.sealflow.engine.buffer.RowBuffer;
import io.sealflow.engine.buffer.SortedRows;
import io.sealflow.engine.buffer.UnsortedRows;
import io.sealflow.engine.progress.ClosedRegion;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.seal.SealMap;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Defers the sort of the rows that a speculation defers until their seal, and then releases them in
 * short intervals of time. Rows of the groups that have crossed in an earlier interval are dropped
 * unsorted, and after a long wait for the seal those are nearly all.
 */
final class DeferredRows implements AutoCloseable {
  private static final int ROWS_PER_INTERVAL = 32_768;

  private final RowBuffer buffer;
  private final InputPort port;
  private final UnaryOperator<Batch> relevanceFilter;
  private final MemoryBudget.Account budget;
  private final UnsortedRows unsorted;
  private final Rebatcher relevantRows;

  /** Creates an empty set; {@code relevanceFilter} returns the rows that can have an effect. */
  DeferredRows(
      RowBuffer buffer,
      InputPort port,
      UnaryOperator<Batch> relevanceFilter,
      MemoryBudget.Account budget) {
    this.buffer = buffer;
    this.port = port;
    this.relevanceFilter = relevanceFilter;
    this.budget = budget;
    unsorted = new UnsortedRows(budget);
    relevantRows = new Rebatcher(buffer::add);
  }

  /** Adds a copy of {@code rows} of {@code batch}, which must be open. */
  void addRows(Batch batch, int[] rows) {
    ClosedRegion region = buffer.getRegion();
    if (rows.length > 0 && budget.allowsMoreRows() && buffer.isReleasedInOrder(region)) {
      unsorted.addRows(batch.gather(rows, 0, rows.length), region);
    } else {
      buffer.add(batch, rows);
    }
  }

  /** Returns the work after which the buffer has all relevant rows that {@code next} closes. */
  SlicedTask prepareRelease(ClosedRegion next) {
    boolean isInOrder = buffer.isReleasedInOrder(next);
    long closedTime = isInOrder ? buffer.getClosedTime(next) : SealMap.CLOSED;
    return new SlicedTask() {
      private SlicedTask delivery = SlicedTask.DONE;

      @Override
      public boolean proceed() {
        if (!delivery.proceed()) {
          return false;
        }
        for (int rowCount = 0; rowCount < ROWS_PER_INTERVAL && hasRowsBefore(closedTime); ) {
          Batch rows = unsorted.removeBatch();
          rowCount += rows.rowCount();
          relevantRows.add(relevanceFilter.apply(rows));
        }
        relevantRows.flush();
        boolean isComplete = !hasRowsBefore(closedTime);
        delivery = !isComplete && isInOrder ? deliverInterval(next) : SlicedTask.DONE;
        return isComplete;
      }
    };
  }

  private boolean hasRowsBefore(long closedTime) {
    return !unsorted.isEmpty() && SealMap.isSealed(unsorted.getMinTime(), closedTime);
  }

  /** Returns the work of delivering the buffered rows that precede all unsorted ones. */
  private SlicedTask deliverInterval(ClosedRegion next) {
    if (!buffer.isReleasedInOrder(buffer.getRegion())
        || unsorted.getMinTime() <= buffer.getClosedTime(buffer.getRegion())) {
      return SlicedTask.DONE;
    }
    SortedRows rows = buffer.release(next.limitTimes(unsorted.getMinTime()));
    return SlicedTask.forEachSlice(
        rows, slice -> port.deliver(slice.batch(), slice.rows(), 0, slice.rows().length));
  }

  List<Supplier<Batch>> getBatches() {
    return unsorted.getBatches();
  }

  @Override
  public void close() {
    unsorted.close();
  }
}
