package io.sealflow.store;

import java.util.List;

/** Tiered compaction: chooses adjacent runs of similar size (journal/state-store.md). */
final class CompactionPolicy {
  /** More runs to a tier mean fewer rewrites of an entry, and more filters to test for a key. */
  static final int MERGED_RUN_COUNT = 4;

  // Beyond these numbers of runs: each write starts a merge; the owner should pause while one runs;
  // each write waits for one.
  static final int URGENT_RUN_COUNT = 10;
  static final int BACKLOG_RUN_COUNT = 18;
  static final int MAX_RUN_COUNT = 28;

  /** Beyond this number of runs, optional writes wait, so that they cause no pause. */
  static final int OPTIONAL_WRITE_RUN_COUNT = 14;

  /** A run is sparse if more than one part in this many of its files is in deleted key ranges. */
  private static final int SPARSE_RUN_DIVISOR = 4;

  private CompactionPolicy() {}

  static boolean isSparse(Run run) {
    return run.getSizeBytes() - run.estimateLiveBytes() > run.getSizeBytes() / SPARSE_RUN_DIVISOR;
  }

  /**
   * Returns the index from which {@code runs} should be merged, or their number.
   *
   * @param firstIdleIndex the first run after those of running compactions
   */
  static int findFirstInput(List<Run> runs, int firstIdleIndex) {
    int firstInput = runs.size();
    long newerEntryCount = 0;
    long newerBytes = 0;
    for (int index = runs.size() - 1; index >= firstIdleIndex; index--) {
      Run run = runs.get(index);
      // Newer runs may overwrite or delete all of the oldest, so its ratio bounds the wasted space.
      int ratio = index == 0 ? 1 : MERGED_RUN_COUNT / 2;
      if (runs.size() - index >= MERGED_RUN_COUNT
          && (newerEntryCount >= ratio * run.getEntryCount()
              || newerBytes >= ratio * run.getSizeBytes())) {
        firstInput = index;
      }
      newerEntryCount += run.getEntryCount();
      newerBytes += run.getSizeBytes();
    }
    return firstInput;
  }
}
