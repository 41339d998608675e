package io.sealflow.storage.journal;

import io.sealflow.protocol.env.DiskClaims;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogMap;
import java.util.List;
import java.util.function.ToLongFunction;

/** Measures the space that a journal uses, and applies the {@link CreditPolicy} to it. */
final class JournalSpace implements CreditPolicy.Growth {
  private static final long MAX_QUEUED_BYTES = 32 << 20;

  /** Beyond its limit, the index still takes one part in this many for the logs' shares. */
  private static final int RECORD_SHARE_DIVISOR = 4;

  /** Copying a file of which one part in this many is live adds at most that part to the writes. */
  private static final int SPARSE_FILE_DIVISOR = 64;

  private static final int MIN_SHARE_RECORD_COUNT = 16;

  /** How far the entries in flight may take the leading logs beyond their limit. */
  private static final double IN_FLIGHT_LEAD_FACTOR = 1.25;

  private final JournalFiles files;
  private final GroupCommitter committer;
  private final LogMap<LogIndex> indexes;
  private final DiskClaims claims;
  private final CreditPolicy creditPolicy;
  private final int fileBytes;
  private final long maxRecordCount;
  private long budgetBytes;
  private ToLongFunction<LogId> leadOffsets = _ -> Long.MAX_VALUE;
  private ToLongFunction<LogId> stepOffsets = _ -> 0;
  private long measuredWrittenBytes = -1;
  private long garbageBytes;
  private long liveBytes;
  private long recordCount;
  private long shareRecordCount;

  /** The size of the entries from each log's {@link Journal#setLeadOffsets lead offset} on. */
  private long leadBytes;

  private boolean hasLeadingLog;
  private boolean hasSpaceForLaggingLogs;
  private boolean blocksSeal;

  JournalSpace(
      JournalSettings settings,
      JournalFiles files,
      GroupCommitter committer,
      LogMap<LogIndex> indexes,
      DiskClaims claims) {
    this.files = files;
    this.committer = committer;
    this.indexes = indexes;
    this.claims = claims;
    fileBytes = settings.fileBytes();
    maxRecordCount = settings.maxRecordCount();
    budgetBytes = settings.budgetBytes();
    creditPolicy = new CreditPolicy(settings.reserveBytes(), this);
  }

  long getLiveBytes() {
    return liveBytes;
  }

  boolean isLimitedByDisk() {
    return creditPolicy.isLimitedByDisk() && !isIndexFull();
  }

  boolean isContended() {
    return creditPolicy.isContended();
  }

  boolean isIndexFull() {
    return recordCount > maxRecordCount;
  }

  void setBudgetBytes(long newBudgetBytes) {
    budgetBytes = newBudgetBytes;
    measureUsage();
  }

  void setLeadOffsets(ToLongFunction<LogId> newLeadOffsets, ToLongFunction<LogId> newStepOffsets) {
    stepOffsets = newStepOffsets;
    leadOffsets = newLeadOffsets;
  }

  boolean hasCredit() {
    return creditPolicy.getHeadroomBytes() > 0 && getQueuedBytes() < MAX_QUEUED_BYTES;
  }

  boolean hasCredit(LogId log, long offset) {
    if (getQueuedBytes() >= MAX_QUEUED_BYTES
        || (creditPolicy.lacksSpaceForWaitingRows(leadBytes, 1) && isLeading(log, offset))) {
      return false;
    }
    return (hasCredit()
            && isWithinPart(log, offset)
            && !(isLeadLimited() && isLeading(log, offset)))
        || isWithinShare(log, offset, creditPolicy.getCreditShareBytes(log), 1);
  }

  boolean isFull(LogId log, long offset) {
    boolean isAccepted =
        creditPolicy.acceptsEntriesInFlight(log)
            && recordCount <= maxRecordCount + maxRecordCount / RECORD_SHARE_DIVISOR
            && isWithinPart(log, offset)
            && !(exceedsLeadFactor(leadBytes, IN_FLIGHT_LEAD_FACTOR) && isLeading(log, offset));
    return getQueuedBytes() > 2 * MAX_QUEUED_BYTES
        || !(isAccepted || isWithinShare(log, offset, creditPolicy.getStorageShareBytes(log), 2));
  }

  boolean hasReserve(Journal.ReserveUse use) {
    return creditPolicy.hasReserve(use)
        && (use != Journal.ReserveUse.ORDERED_CYCLE || !isIndexFull())
        && (use == Journal.ReserveUse.MARK || getQueuedBytes() <= 2 * MAX_QUEUED_BYTES);
  }

  /** Returns whether only leading logs lacked space at the last measurement. */
  boolean hasSpaceForLaggingLogs() {
    return hasSpaceForLaggingLogs;
  }

  /** As {@link Journal#blocksSeal}, at the last measurement. */
  boolean blocksSeal() {
    return blocksSeal;
  }

  /** Returns whether the leading logs have taken half of the space that is theirs or unused. */
  boolean isLeadLimited() {
    return hasLeadingLog && exceedsLeadFactor(leadBytes, 1);
  }

  /**
   * Returns whether the live records of {@code file} should be copied: while there is more garbage
   * than live data, which keeps the copied bytes proportional to the appended ones, or more than
   * headroom, so that garbage alone withdraws no credit. A few records pin no further files.
   */
  boolean needsCompaction(JournalFile file) {
    long maxGarbageBytes =
        file.liveBytes <= fileBytes / SPARSE_FILE_DIVISOR
            ? 0
            : Math.clamp(creditPolicy.getHeadroomBytes(), 0, liveBytes);
    return garbageBytes > 2L * fileBytes + maxGarbageBytes;
  }

  /** Measures again, also in an idle journal, because other nodes write to the same disk. */
  void refreshUsage() {
    creditPolicy.countPeriod();
    measureUsage();
  }

  void measureUsage() {
    recordCount = 0;
    liveBytes = 0;
    garbageBytes = 0;
    for (JournalFile file : files.getUsedFiles()) {
      recordCount += file.getRecordCount();
      liveBytes += file.liveBytes;
      garbageBytes += files.getOccupiedBytes(file) - file.liveBytes;
    }
    measuredWrittenBytes = committer.getWrittenBytes();
    // Writers would wait in vain for the space of the logs' states, so the budget omits it.
    // Each truncation rewrites them, so it also omits the garbage of one earlier copy.
    long stateBytes = 0;
    List<LogIndex> logs = indexes.getValues();
    for (LogIndex index : logs) {
      stateBytes += index.getStateBytes();
    }
    long unusedBytes =
        budgetBytes - (files.getUsedBytes() - stateBytes - Math.min(stateBytes, garbageBytes));
    creditPolicy.updateSpace(
        isIndexFull() ? Math.min(unusedBytes, 0) : unusedBytes,
        files.getAvailableBytes(),
        claims.getTotalClaim(),
        logs);
    shareRecordCount =
        Math.max(MIN_SHARE_RECORD_COUNT, maxRecordCount / RECORD_SHARE_DIVISOR / (logs.size() + 1));
    leadBytes = 0;
    hasLeadingLog = false;
    if (exceedsLeadFactor(creditPolicy.getSourceEntryBytes(), 1)) {
      for (LogIndex index : logs) {
        long leadOffset = leadOffsets.applyAsLong(index.log);
        leadBytes += index.sumBytesFrom(leadOffset);
        hasLeadingLog |= leadOffset != Long.MAX_VALUE;
      }
    }
    hasSpaceForLaggingLogs =
        (creditPolicy.getHeadroomBytes() > 0 && !creditPolicy.isContended())
            || logs.stream().allMatch(this::hasSpaceUnlessLeading);
    blocksSeal =
        !hasSpaceForLaggingLogs
            && logs.stream()
                .anyMatch(index -> !hasSpaceUnlessLeading(index) && !awaitsTruncation(index));
  }

  /** Returns whether the existing steps need most of the entries of a log that has a share. */
  private boolean awaitsTruncation(LogIndex index) {
    return creditPolicy.getCreditShareBytes(index.log) > 0
        && 2 * index.sumBytesFrom(stepOffsets.applyAsLong(index.log))
            < index.sumBytesFrom(index.getStartOffset());
  }

  private boolean hasSpaceUnlessLeading(LogIndex index) {
    LogId log = index.log;
    long offset = index.getEndOffset();
    long shareBytes = creditPolicy.getCreditShareBytes(log);
    return (creditPolicy.getHeadroomBytes() > 0 && isWithinPart(log, offset))
        || isWithinShare(log, offset, shareBytes, 1)
        || (shareBytes > 0 && isLeading(log, offset));
  }

  @Override
  public long getWrittenBytes() {
    return committer.getWrittenBytes() - measuredWrittenBytes;
  }

  @Override
  public long getQueuedBytes() {
    return committer.getQueuedBytes();
  }

  private boolean exceedsLeadFactor(long byteCount, double factor) {
    return (byteCount > 0 && byteCount > (long) (factor * (double) creditPolicy.getHeadroomBytes()))
        || creditPolicy.lacksSpaceForWaitingRows(byteCount, factor);
  }

  private boolean isLeading(LogId log, long offset) {
    return offset >= leadOffsets.applyAsLong(log);
  }

  private boolean isWithinPart(LogId log, long offset) {
    long partBytes = creditPolicy.getPartBytes(log);
    return partBytes == Long.MAX_VALUE || retainsLess(log, offset, partBytes);
  }

  /** While the index is full, a share also ends at {@code recordFactor} shares of its records. */
  private boolean isWithinShare(LogId log, long offset, long shareBytes, int recordFactor) {
    LogIndex index = isIndexFull() ? indexes.get(log) : null;
    return retainsLess(log, offset, shareBytes)
        && (index == null || offset - index.getStartOffset() < recordFactor * shareRecordCount);
  }

  private boolean retainsLess(LogId log, long offset, long limitBytes) {
    LogIndex index = indexes.get(log);
    return limitBytes > 0 && (index == null || index.hasFewerBytesBelow(offset, limitBytes));
  }
}
