package io.sealflow.storage.journal;

import io.sealflow.protocol.env.DiskClaim;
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
 *
 * <p>docs/internals/disk.md lists how much of the disk's reserve each kind of write leaves.
 */
final class CreditPolicy {
  /** Ten seconds of maintenance periods, which include a truncation. */
  private static final int CONTENTION_PERIOD_COUNT = 100;

  /** The growth of a journal since the last measurement. */
  interface Growth {
    long getWrittenBytes();

    long getQueuedBytes();
  }

  private final long reserveBytes;
  private final Growth growth;
  private long unusedBudgetBytes;
  private long availableBytes;

  /** The disk space that is left beyond the reserve and the workers' claims. */
  private long unusedDiskBytes;

  private DiskClaim claim = DiskClaim.NONE;
  private int logCount;
  private long sourceEntryBytes;
  private long outputBytes;
  private long sourceShareBytes;
  private long outputShareBytes;
  private long equalPartBytes;
  private int remainingContentionPeriods;

  CreditPolicy(long reserveBytes, Growth growth) {
    this.reserveBytes = reserveBytes;
    this.growth = growth;
  }

  /**
   * Records a measurement.
   *
   * @param newUnusedBudgetBytes negative beyond the budget
   * @param newAvailableBytes the disk space that further records can take
   * @param totalClaim that of all nodes on the disk
   */
  void updateSpace(
      long newUnusedBudgetBytes,
      long newAvailableBytes,
      DiskClaim totalClaim,
      List<LogIndex> indexes) {
    unusedBudgetBytes = newUnusedBudgetBytes;
    availableBytes = newAvailableBytes;
    claim = totalClaim;
    logCount = indexes.size();
    long sourceLogCount = 0;
    long activeLogCount = 0;
    outputBytes = 0;
    sourceEntryBytes = 0;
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
    // The state that a backlog will cause must fit before any of the backlog can be truncated.
    // The other ingest nodes of the disk are assumed to have as large a backlog.
    long backlogBytes = sourceEntryBytes * Math.max(1, claim.ingestNodeCount());
    unusedDiskBytes =
        availableBytes
            - reserveBytes
            - claim.checkpointBytes()
            - Math.min(claim.growthBytes(), backlogBytes / 2);
    long headroomBytes = Math.min(unusedBudgetBytes, unusedDiskBytes);
    sourceShareBytes = reserveBytes / 8 / Math.max(1, sourceLogCount);
    // A backlog drains at one share for each truncation, so busy outputs use what others leave.
    outputShareBytes = Math.max(reserveBytes / 16, (reserveBytes - outputBytes) / 2);
    equalPartBytes =
        activeLogCount < 2 ? Long.MAX_VALUE : (sourceEntryBytes + headroomBytes) / activeLogCount;
    if (headroomBytes <= 0) {
      remainingContentionPeriods = CONTENTION_PERIOD_COUNT;
    }
  }

  void countPeriod() {
    remainingContentionPeriods = Math.max(0, remainingContentionPeriods - 1);
  }

  boolean isContended() {
    return remainingContentionPeriods > 0;
  }

  boolean isLimitedByDisk() {
    return unusedDiskBytes < unusedBudgetBytes;
  }

  long getSourceEntryBytes() {
    return sourceEntryBytes;
  }

  /** Returns the size up to which {@code log} may use the headroom. */
  long getPartBytes(LogId log) {
    return isContended() && isSource(log) ? equalPartBytes : Long.MAX_VALUE;
  }

  /** Returns the space that is left; negative beyond a limit. */
  long getHeadroomBytes() {
    return Math.min(
        unusedBudgetBytes - growth.getWrittenBytes(), unusedDiskBytes - getUnmeasuredDiskBytes());
  }

  /**
   * Returns whether {@code leadBytes} and the rows that wait on this disk's workers exceed {@code
   * factor} times the unused disk space. A share would then only pass more such rows to the
   * workers.
   */
  boolean lacksSpaceForWaitingRows(long leadBytes, double factor) {
    return claim.waitingRowBytes() > reserveBytes / 8
        && leadBytes + claim.waitingRowBytes()
            > (long) (factor * (double) (unusedDiskBytes - getUnmeasuredDiskBytes()));
  }

  /** Returns whether entries that were in flight at the loss of credit still have space. */
  boolean acceptsEntriesInFlight(LogId log) {
    return unusedBudgetBytes - growth.getWrittenBytes() >= -reserveBytes / 2
        && unusedDiskBytes - getUnmeasuredDiskBytes() >= -reserveBytes / (isSource(log) ? 4 : 2);
  }

  /** Returns the size below which {@code log} has credit without headroom. */
  long getCreditShareBytes(LogId log) {
    return getShareBytes(log, isSource(log) ? reserveBytes * 5 / 8 : reserveBytes * 3 / 8);
  }

  /** Returns the size below which the entries of {@code log} are stored in any case. */
  long getStorageShareBytes(LogId log) {
    return getShareBytes(log, isSource(log) ? reserveBytes / 2 : reserveBytes / 4);
  }

  boolean hasReserve(Journal.ReserveUse use) {
    long minFreeBytes =
        switch (use) {
          case ORDERED_CYCLE -> availableBytes - unusedDiskBytes - reserveBytes / 2;
          case RECOVERY_OF_COMMITTED_ENTRIES -> reserveBytes * 5 / 8 + claim.checkpointBytes();
          case RECOVERY_OF_TAIL -> reserveBytes * 3 / 8;
          case MARK -> reserveBytes / 8;
        };
    return availableBytes - getUnmeasuredDiskBytes() >= minFreeBytes;
  }

  private static boolean isSource(LogId log) {
    return log.group().kind() == LogGroup.Kind.SOURCE;
  }

  /** Every node of the disk may have grown as much, and each then takes only its own part. */
  private long getUnmeasuredDiskBytes() {
    return (growth.getWrittenBytes() + growth.getQueuedBytes()) * Math.max(1, claim.nodeCount());
  }

  /**
   * Ignores the budget, which other logs can exceed by any amount in one unit of work. The shares
   * never add up to the remaining disk space, so an empty log always has one. They leave the space
   * of a checkpoint only as far as the journal has entries that it could free.
   */
  private long getShareBytes(LogId log, long minFreeBytes) {
    long claimedBytes =
        Math.min(claim.checkpointBytes(), isSource(log) ? sourceEntryBytes : outputBytes);
    return Math.min(
        isSource(log) ? sourceShareBytes : outputShareBytes,
        (availableBytes - getUnmeasuredDiskBytes() - claimedBytes - minFreeBytes) / (logCount + 1));
  }
}
