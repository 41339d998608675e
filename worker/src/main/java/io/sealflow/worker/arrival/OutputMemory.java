package io.sealflow.worker.arrival;

import java.util.function.DoubleSupplier;

/**
 * Decides how much of one output's difference may be in the heap. Without spill space, or without a
 * peer's checkpoint, it may exceed its own limits while the node's outputs are within their budget.
 */
final class OutputMemory {
  /** The multiple of the limit of pending output beyond which further output spills. */
  static final int SPILL_FACTOR = 3;

  /** Pending output may take this much memory for each row of its limit. */
  private static final long PENDING_BYTES_PER_ROW = 64;

  private static final int SPILL_FILES_PER_LIMIT = 4;

  /** The budget usage beyond which the output of one engine call spills into the disk reserve. */
  private static final double MAX_BUDGET_USAGE = 1.25;

  /**
   * The output of a few chunks. Replicas can differ by that much before the standbys follow the
   * writer, however small the share of their output is.
   */
  private static final long REORDERED_ROW_COUNT = 1 << 17;

  private final OutputDifference difference;
  private final SpilledOutput spilled;
  private final long maxPendingRows;
  private final DoubleSupplier budgetUsage;

  /**
   * The pending rows up to which spilled output is loaded without credit, to confirm the writer's.
   */
  private long searchRowCount;

  private long unmatchedRowLimit = Long.MAX_VALUE;

  /** Whether the writer has stalled since this replica last had credit and was within its limit. */
  private boolean isAwaitedByWriter;

  /** {@code budgetUsage} returns the {@link #getUsedBytes} of the node divided by its budget. */
  OutputMemory(
      OutputDifference difference,
      SpilledOutput spilled,
      int maxPendingRows,
      DoubleSupplier budgetUsage) {
    this.difference = difference;
    this.spilled = spilled;
    this.maxPendingRows = maxPendingRows;
    this.budgetUsage = budgetUsage;
  }

  /** Narrow rows count with the full size, because the writer keeps their confirmations. */
  long getUsedBytes() {
    return Math.max(difference.getPendingBytes(), PENDING_BYTES_PER_ROW * getPendingRowCount())
        + PENDING_BYTES_PER_ROW * difference.getUnmatchedLogRows().getHeapSize();
  }

  boolean isPendingBelow(long maxRows) {
    return getPendingRowCount() < maxRows
        && difference.getPendingBytes() < PENDING_BYTES_PER_ROW * maxRows;
  }

  /** Returns false if {@code output} is to be added to the difference instead. */
  boolean trySpill(PendingOutput output) {
    if (spilled.isEmpty() && fitsHeap()) {
      return false;
    }
    long fileRowCount = maxPendingRows / SPILL_FILES_PER_LIMIT;
    spilled.addOutput(output, fileRowCount, PENDING_BYTES_PER_ROW * fileRowCount);
    return true;
  }

  private boolean fitsHeap() {
    return isPendingBelow(Math.max(searchRowCount, SPILL_FACTOR * maxPendingRows))
        || (!spilled.hasDiskSpace()
            && (isPendingBelow((SPILL_FACTOR + 1) * maxPendingRows)
                || budgetUsage.getAsDouble() < MAX_BUDGET_USAGE));
  }

  /** Returns whether the heap or the spill space can take the output of another engine call. */
  boolean canAcceptOutput() {
    return spilled.hasDiskSpace()
        || (spilled.isEmpty() && (isPendingBelow(SPILL_FACTOR * maxPendingRows) || hasBudget()));
  }

  /** Returns whether the heap or the spill space can take further unmatched rows of the log. */
  boolean canAcceptLogRows() {
    UnmatchedLogRows loggedRows = difference.getUnmatchedLogRows();
    return spilled.hasDiskSpace()
        || loggedRows.getHeapSize() <= loggedRows.getMaxHeapSize()
        || hasBudget();
  }

  boolean canLoadOutput(long creditRowCount) {
    return !spilled.isEmpty() && isPendingBelow(Math.max(searchRowCount, creditRowCount));
  }

  /** Returns whether output is spilled that only {@link #extendSearch} would load. */
  boolean hasUnsearchedOutput() {
    return !spilled.isEmpty() && !isPendingBelow(searchRowCount);
  }

  void setUnmatchedRowLimit(long rowCount) {
    unmatchedRowLimit = rowCount;
  }

  /**
   * A copy of a checkpoint takes seconds, so a standby that delays the output may hold more, until
   * its search has shown that it needs the copy anyway.
   */
  long getUnmatchedRowLimit() {
    return isAwaitedByWriter
            && Math.max(unmatchedRowLimit, searchRowCount) < REORDERED_ROW_COUNT
            && hasBudget()
        ? REORDERED_ROW_COUNT
        : unmatchedRowLimit;
  }

  void onWriterStall() {
    isAwaitedByWriter = true;
  }

  boolean isSearchAtLimit() {
    return searchRowCount >= getUnmatchedRowLimit()
        || (searchRowCount >= difference.getUnmatchedLogRows().getMaxHeapSize() && !hasBudget());
  }

  /** Each extension waits for a query, so the search doubles up to the rows of a few chunks. */
  void extendSearch() {
    long maxDoubledCount = Math.min(REORDERED_ROW_COUNT, getUnmatchedRowLimit());
    searchRowCount =
        Math.max(searchRowCount + maxPendingRows, Math.min(2 * searchRowCount, maxDoubledCount));
  }

  void resetSearch() {
    searchRowCount = 0;
    isAwaitedByWriter &= difference.getUnmatchedLogRowCount() >= unmatchedRowLimit;
  }

  private boolean hasBudget() {
    return budgetUsage.getAsDouble() < 1;
  }

  private long getPendingRowCount() {
    return difference.getProducedCount() - difference.getSettledCount();
  }
}
