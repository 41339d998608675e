package io.sealflow.storage.journal;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogMap;
import java.util.function.LongSupplier;

/** Measures the space that a journal uses, and applies the {@link CreditPolicy} to it. */
final class JournalSpace {
  private static final long MAX_QUEUED_BYTES = 32 << 20;

  /** Bounds the index, which takes about 40 bytes of heap for each record. */
  private static final long MAX_RECORD_COUNT = Runtime.getRuntime().maxMemory() / 400;

  /**
   * The next checkpoint can be larger than the last, and cannot use the journal's free files. If it
   * does not fit, nothing is ever truncated.
   */
  private static final double CHECKPOINT_GROWTH_FACTOR = 1.25;

  private final JournalFiles files;
  private final GroupCommitter committer;
  private final LogMap<LogIndex> indexes;
  private final CreditPolicy creditPolicy;
  private final int fileBytes;
  private final long reserveBytes;
  private long budgetBytes;
  private LongSupplier checkpointBytes = () -> 0;
  private long measuredWrittenBytes = -1;
  private long garbageBytes;
  private long liveBytes;
  private boolean isLimitedByDisk;

  JournalSpace(
      JournalSettings settings,
      JournalFiles files,
      GroupCommitter committer,
      LogMap<LogIndex> indexes) {
    this.files = files;
    this.committer = committer;
    this.indexes = indexes;
    creditPolicy = new CreditPolicy(settings.reserveBytes());
    fileBytes = settings.fileBytes();
    reserveBytes = settings.reserveBytes();
    budgetBytes = settings.budgetBytes();
  }

  long getLiveBytes() {
    return liveBytes;
  }

  boolean isLimitedByDisk() {
    return isLimitedByDisk;
  }

  void setBudgetBytes(long newBudgetBytes) {
    budgetBytes = newBudgetBytes;
    measureUsage();
  }

  void setCheckpointBytes(LongSupplier supplier) {
    checkpointBytes = supplier;
  }

  boolean hasCredit() {
    return creditPolicy.hasHeadroom(getUnmeasuredBytes())
        && committer.getQueuedBytes() < MAX_QUEUED_BYTES;
  }

  boolean hasCredit(LogId log, long offset) {
    return (hasCredit() && isWithinPart(log, offset))
        || (committer.getQueuedBytes() < MAX_QUEUED_BYTES
            && retainsLess(
                log, offset, creditPolicy.getCreditShareBytes(log, getUnmeasuredBytes())));
  }

  boolean isFull(LogId log, long offset) {
    long writtenBytes = getUnmeasuredBytes();
    return committer.getQueuedBytes() > 2 * MAX_QUEUED_BYTES
        || !((creditPolicy.acceptsAnyLog(writtenBytes) && isWithinPart(log, offset))
            || retainsLess(log, offset, creditPolicy.getStorageShareBytes(log, writtenBytes)));
  }

  /**
   * Returns whether live records should be copied: while there is more garbage than live data,
   * which keeps the copied bytes proportional to the appended ones, or more than headroom, so that
   * garbage alone withdraws no credit.
   */
  boolean needsCompaction() {
    long headroomBytes = creditPolicy.getHeadroomBytes(getUnmeasuredBytes());
    return garbageBytes > 2L * fileBytes + Math.clamp(headroomBytes, 0, liveBytes);
  }

  /** Measures again, unless the journal has credit and has written nothing meanwhile. */
  void refreshUsage() {
    creditPolicy.countPeriod();
    if (getUnmeasuredBytes() != 0 || !hasCredit()) {
      measureUsage();
    }
  }

  void measureUsage() {
    long recordCount = 0;
    liveBytes = 0;
    garbageBytes = 0;
    for (JournalFile file : files.getUsedFiles()) {
      recordCount += file.getRecordCount();
      liveBytes += file.liveBytes;
      garbageBytes += files.getOccupiedBytes(file) - file.liveBytes;
    }
    measuredWrittenBytes = committer.getWrittenBytes();
    long availableBytes = files.getAvailableBytes();
    // Writers would wait in vain for the space of the logs' states, so the budget omits it.
    // Each truncation rewrites them, so it also omits the garbage of one earlier copy.
    long stateBytes = 0;
    for (LogIndex index : indexes.getValues()) {
      stateBytes += index.getStateBytes();
    }
    long unusedBudgetBytes =
        budgetBytes - (files.getUsedBytes() - stateBytes - Math.min(stateBytes, garbageBytes));
    long unusedDiskBytes =
        availableBytes
            - reserveBytes
            - (long) (CHECKPOINT_GROWTH_FACTOR * (double) checkpointBytes.getAsLong());
    isLimitedByDisk = unusedDiskBytes < unusedBudgetBytes && recordCount <= MAX_RECORD_COUNT;
    long unusedBytes = Math.min(unusedBudgetBytes, unusedDiskBytes);
    creditPolicy.updateSpace(
        recordCount > MAX_RECORD_COUNT ? Math.min(unusedBytes, 0) : unusedBytes,
        availableBytes,
        indexes.getValues());
  }

  private boolean isWithinPart(LogId log, long offset) {
    long partBytes = creditPolicy.getPartBytes(log);
    return partBytes == Long.MAX_VALUE || retainsLess(log, offset, partBytes);
  }

  private boolean retainsLess(LogId log, long offset, long limitBytes) {
    LogIndex index = indexes.get(log);
    return limitBytes > 0 && (index == null || index.hasFewerBytesBelow(offset, limitBytes));
  }

  private long getUnmeasuredBytes() {
    return committer.getWrittenBytes() - measuredWrittenBytes;
  }
}
