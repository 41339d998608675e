package io.sealflow.storage.journal;

import java.time.Duration;

/**
 * The sizes and limits of a {@link FileJournal}.
 *
 * @param fileBytes the size of one journal file
 * @param cacheBytes the size of the recent records that stay in memory
 * @param budgetBytes the size of the files in use above which writers get no credit
 * @param reserveBytes the free disk space below which writers get no credit. Half of it may be used
 *     by entries that are already in flight and a quarter by small output logs; the rest is kept
 *     for marks and compaction.
 * @param minSyncInterval the least time between the starts of two group commits
 */
public record JournalSettings(
    int fileBytes, int cacheBytes, long budgetBytes, long reserveBytes, Duration minSyncInterval) {
  public static final JournalSettings DEFAULT =
      new JournalSettings(16 << 20, 8 << 20, 64L << 30, 512 << 20, Duration.ofMillis(1));

  /** Small files and a small cache, so that short simulations recycle files and read from disk. */
  public static final JournalSettings SMALL =
      new JournalSettings(32 << 10, 4 << 10, 64L << 30, 256 << 10, Duration.ofMillis(2));

  /**
   * Returns these settings with a reserve that leaves most of a small disk usable. A quarter of the
   * reserve must still hold a file.
   */
  public JournalSettings fitToDisk(long diskBytes) {
    return new JournalSettings(
        fileBytes,
        cacheBytes,
        budgetBytes,
        Math.clamp(diskBytes / 4, 4L * fileBytes, reserveBytes),
        minSyncInterval);
  }

  public JournalSettings withBudgetBytes(long newBudgetBytes) {
    return new JournalSettings(
        fileBytes, cacheBytes, newBudgetBytes, reserveBytes, minSyncInterval);
  }
}
