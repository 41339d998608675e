package io.sealflow.protocol.log;

import io.sealflow.protocol.wire.Checksums;
import java.util.Comparator;

/**
 * Where the records of a prefix of an output log end. Only markers and frontiers follow in it.
 *
 * @param offset the offset after the last entry that may have rows
 * @param checksum the {@link #computeChecksum checksum} of that entry, or 0 if it is unknown
 */
public record RecordEnd(long offset, long checksum) {
  /** Orders the values that are known for one prefix, the most precise first. */
  public static final Comparator<RecordEnd> BY_PRECISION =
      Comparator.comparingLong(RecordEnd::offset).thenComparing(end -> end.checksum() == 0);

  /** Returns the value for a prefix of unknown contents that ends at {@code endOffset}. */
  public static RecordEnd ofUnknownPrefix(long endOffset) {
    return new RecordEnd(endOffset, 0);
  }

  /** Returns a checksum of the rows of {@code entry}, which is 0 exactly if it has none. */
  public static long computeChecksum(LogEntry entry) {
    return entry instanceof LogEntry.Rows rows
        ? Integer.toUnsignedLong(Checksums.computeCrc32c(rows.batch())) + 1
        : 0;
  }

  /** Returns the value after {@code entry} has extended the prefix at {@code entryOffset}. */
  public RecordEnd addEntry(long entryOffset, LogEntry entry) {
    return entry instanceof LogEntry.StepComplete || entry instanceof LogEntry.InputFrontier
        ? this
        : new RecordEnd(entryOffset + 1, computeChecksum(entry));
  }
}
