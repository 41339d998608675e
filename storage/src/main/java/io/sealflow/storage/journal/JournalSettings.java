package io.sealflow.storage.journal;

import java.time.Duration;

/**
 * The sizes and limits of a {@link FileJournal}.
 *
 * @param fileBytes the size of one journal file
 * @param cacheBytes the size of the recent records that stay in memory
 * @param budgetBytes the size of the files in use above which writers get no credit
 * @param reserveBytes the free disk space below which writers get no credit, besides the workers'
 *     claims. It is for the writes that free space
 * @param minSyncInterval the least time between the starts of two group commits
 * @param maxRecordCount the number of records in the index above which writers get no credit
 */
public record JournalSettings(
    int fileBytes,
    int cacheBytes,
    long budgetBytes,
    long reserveBytes,
    Duration minSyncInterval,
    long maxRecordCount) {
  /** The index takes about 40 bytes of heap for each record. */
  private static final long MAX_PROCESS_RECORD_COUNT = Runtime.getRuntime().maxMemory() / 400;

  public static final JournalSettings DEFAULT =
      new JournalSettings(16 << 20, 8 << 20, 64L << 30, 512 << 20, Duration.ofMillis(1));

  /** Small files and a small cache, so that short simulations recycle files and read from disk. */
  public static final JournalSettings SMALL =
      new JournalSettings(32 << 10, 4 << 10, 64L << 30, 256 << 10, Duration.ofMillis(2));

  /** Creates the settings of a process's only journal. */
  public JournalSettings(
      int fileBytes,
      int cacheBytes,
      long budgetBytes,
      long reserveBytes,
      Duration minSyncInterval) {
    this(
        fileBytes,
        cacheBytes,
        budgetBytes,
        reserveBytes,
        minSyncInterval,
        MAX_PROCESS_RECORD_COUNT);
  }

  /** Returns the settings of one of {@code nodeCount} nodes in a process. */
  public JournalSettings shareMemory(int nodeCount) {
    return new JournalSettings(
        fileBytes,
        cacheBytes,
        budgetBytes,
        reserveBytes,
        minSyncInterval,
        maxRecordCount / nodeCount);
  }

  /**
   * Returns these settings with a reserve that leaves most of a small disk usable. Its files are
   * smaller too, because each journal takes up to four of them besides its entries.
   */
  public JournalSettings fitToDisk(long diskBytes) {
    long newReserveBytes = Math.clamp(diskBytes / 4, reserveBytes / 8, reserveBytes);
    return new JournalSettings(
        Math.clamp(fileBytes * newReserveBytes / reserveBytes, fileBytes / 4, fileBytes),
        cacheBytes,
        budgetBytes,
        newReserveBytes,
        minSyncInterval,
        maxRecordCount);
  }

  public JournalSettings withBudgetBytes(long newBudgetBytes) {
    return new JournalSettings(
        fileBytes, cacheBytes, newBudgetBytes, reserveBytes, minSyncInterval, maxRecordCount);
  }
}
