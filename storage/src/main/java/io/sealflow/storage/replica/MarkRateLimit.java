package io.sealflow.storage.replica;

import java.time.Duration;

/**
 * Limits the entries without events that a producer adds to a log without credit. A seal may be
 * what frees the space, so one is always admitted eventually. But their number grows only with the
 * logarithm of the time since the last credit or truncation, so that no outage exhausts a reserve.
 */
final class MarkRateLimit {
  private static final int INITIAL_ENTRY_COUNT = 32;

  /** More than the automatic seals of a client, which leaves some for explicit seals. */
  private static final int ENTRIES_PER_DOUBLING = 8;

  private static final double UNIT_NANOS = (double) Duration.ofSeconds(1).toNanos();

  private long startNanos;
  private long logStartOffset;
  private long entryCount;

  /** Returns whether the next entry may be stored, and counts it if so. */
  boolean admitEntry(boolean hasCredit, long newLogStartOffset, long nowNanos) {
    if (hasCredit || entryCount == 0 || newLogStartOffset != logStartOffset) {
      startNanos = nowNanos;
      logStartOffset = newLogStartOffset;
      entryCount = hasCredit ? 0 : 1;
      return true;
    }
    double doublingCount = Math.log1p((double) (nowNanos - startNanos) / UNIT_NANOS) / Math.log(2);
    if ((double) entryCount >= INITIAL_ENTRY_COUNT + ENTRIES_PER_DOUBLING * doublingCount) {
      return false;
    }
    entryCount++;
    return true;
  }
}
