package io.sealflow.store;

import java.util.List;
import java.util.function.LongPredicate;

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

  /** A merged file takes at most one part in this many of the free disk space. */
  private static final int FREE_SPACE_DIVISOR = 16;

  /** That limit does not divide the output of one merge into more files than this. */
  private static final int MAX_SMALL_FILE_COUNT = 64;

  private static final long MIN_FILE_BYTES = 32 << 10;

  /** On a short disk, a merge rewrites at most this many old bytes for each new one. */
  private static final int MIN_NEWER_BYTES_DIVISOR = 8;

  /** A disk is short if it has no space for this multiple of a store's newer runs. */
  private static final int FULL_MERGE_SPACE_FACTOR = 4;

  private CompactionPolicy() {}

  /**
   * Returns the size of the files that a merge of {@code inputBytes} writes. A later merge can free
   * only whole files, so it needs less space if they are small. Powers of two let replicas with
   * similar {@code freeBytes} write equal files.
   */
  static long chooseFileBytes(long inputBytes, long freeBytes) {
    long byteCount = Math.max(freeBytes / FREE_SPACE_DIVISOR, inputBytes / MAX_SMALL_FILE_COUNT);
    return byteCount >= RunFileWriter.MAX_FILE_BYTES
        ? RunFileWriter.MAX_FILE_BYTES
        : Math.max(MIN_FILE_BYTES, Long.highestOneBit(byteCount));
  }

  static boolean isSparse(Run run) {
    return run.getSizeBytes() - run.estimateLiveBytes() > run.getSizeBytes() / SPARSE_RUN_DIVISOR;
  }

  /**
   * Returns whether all {@code runs} should be merged before their tiers require it, because the
   * versions that the newer ones may hide take much of the space that is left.
   */
  static boolean requiresFullMerge(List<Run> runs, LongPredicate hasSpace) {
    long newerBytes = sumNewerBytes(runs);
    return newerBytes > 0
        && newerBytes >= runs.getFirst().getSizeBytes() / MIN_NEWER_BYTES_DIVISOR
        && !hasSpace.test(FULL_MERGE_SPACE_FACTOR * newerBytes);
  }

  /**
   * Returns the disk space that new entries must leave for a merge of {@code runs}. It releases its
   * inputs file by file, so it needs one file of each run. Half of the newer runs' size makes the
   * writes wait for a merge before hidden versions fill the disk.
   */
  static long computeReserveBytes(List<Run> runs) {
    long storedBytes = runs.stream().mapToLong(Run::getSizeBytes).sum();
    long byteCount = runs.stream().mapToLong(Run::getMaxFileBytes).sum() + sumNewerBytes(runs) / 2;
    return Math.min(byteCount, storedBytes / 2);
  }

  private static long sumNewerBytes(List<Run> runs) {
    return runs.stream().skip(1).mapToLong(Run::getSizeBytes).sum();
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
