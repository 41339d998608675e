package io.sealflow.storage.journal;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import java.util.List;

/**
 * Divides a journal's space among its logs. Within the budget, every log has credit. Beyond it, a
 * log has credit only while it retains less than its share of the reserve. No log can therefore
 * starve another: input is truncated only once its output is written, and a window closes only once
 * every producer has written.
 *
 * <p>For a while after the journal was full, a producer's log gets only an equal part of the
 * budget. Otherwise the first writers would take all that a truncation frees, for events that wait
 * for those of the others.
 */
final class CreditPolicy {
  /** Ten seconds of maintenance periods, which include a truncation. */
  private static final int CONTENTION_PERIOD_COUNT = 100;

  private final long reserveBytes;
  private long budgetHeadroomBytes;
  private long diskHeadroomBytes;
  private int logCount;
  private long sourceShareBytes;
  private long outputShareBytes;
  private long equalPartBytes;
  private int remainingContentionPeriods;

  CreditPolicy(long reserveBytes) {
    this.reserveBytes = reserveBytes;
  }

  /**
   * Records a measurement.
   *
   * @param unusedBudgetBytes negative beyond the budget
   * @param availableBytes the disk space that further records can take
   */
  void updateSpace(long unusedBudgetBytes, long availableBytes, List<LogIndex> indexes) {
    diskHeadroomBytes = availableBytes - reserveBytes;
    budgetHeadroomBytes = Math.min(unusedBudgetBytes, diskHeadroomBytes);
    logCount = indexes.size();
    long sourceLogCount = 0;
    long outputBytes = 0;
    long activeLogCount = 0;
    long sourceEntryBytes = 0;
    for (LogIndex index : indexes) {
      if (isSource(index.log)) {
        sourceLogCount++;
        long entryBytes = index.getLiveBytes() - index.getStateBytes();
        sourceEntryBytes += entryBytes;
        activeLogCount += entryBytes > 0 ? 1 : 0;
      } else {
        outputBytes += index.getLiveBytes();
      }
    }
    sourceShareBytes = reserveBytes / 8 / Math.max(1, sourceLogCount);
    // A backlog drains at one share for each truncation, so busy outputs use what others leave.
    outputShareBytes = Math.max(reserveBytes / 16, (reserveBytes - outputBytes) / 2);
    equalPartBytes =
        activeLogCount < 2
            ? Long.MAX_VALUE
            : (sourceEntryBytes + budgetHeadroomBytes) / activeLogCount;
    if (budgetHeadroomBytes <= 0) {
      remainingContentionPeriods = CONTENTION_PERIOD_COUNT;
    }
  }

  void countPeriod() {
    remainingContentionPeriods = Math.max(0, remainingContentionPeriods - 1);
  }

  /** Returns the size up to which {@code log} may use the headroom. */
  long getPartBytes(LogId log) {
    return remainingContentionPeriods > 0 && isSource(log) ? equalPartBytes : Long.MAX_VALUE;
  }

  /** Returns whether any space is left after {@code writtenBytes} since the measurement. */
  boolean hasHeadroom(long writtenBytes) {
    return getHeadroomBytes(writtenBytes) > 0;
  }

  /** Returns the space that is left after {@code writtenBytes}; negative beyond a limit. */
  long getHeadroomBytes(long writtenBytes) {
    return budgetHeadroomBytes - writtenBytes;
  }

  /** Returns whether entries that were in flight at the loss of credit still have space. */
  boolean acceptsAnyLog(long writtenBytes) {
    return budgetHeadroomBytes - writtenBytes >= -reserveBytes / 2;
  }

  /** Returns the size below which {@code log} has credit without headroom. */
  long getCreditShareBytes(LogId log, long writtenBytes) {
    return getShareBytes(
        log, writtenBytes, isSource(log) ? reserveBytes / 4 : reserveBytes * 5 / 8);
  }

  /** Returns the size below which the entries of {@code log} are stored in any case. */
  long getStorageShareBytes(LogId log, long writtenBytes) {
    return getShareBytes(
        log, writtenBytes, isSource(log) ? reserveBytes / 2 : reserveBytes * 3 / 4);
  }

  private static boolean isSource(LogId log) {
    return log.group().kind() == LogGroup.Kind.SOURCE;
  }

  /**
   * Ignores the budget, which other logs can exceed by any amount in one unit of work. The shares
   * never add up to the remaining disk space, so an empty log always has one.
   */
  private long getShareBytes(LogId log, long writtenBytes, long usableReserveBytes) {
    return Math.min(
        isSource(log) ? sourceShareBytes : outputShareBytes,
        (diskHeadroomBytes - writtenBytes + usableReserveBytes) / (logCount + 1));
  }
}
