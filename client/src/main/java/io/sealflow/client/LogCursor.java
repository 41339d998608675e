package io.sealflow.client;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.RecordEnd;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.Truncation;

/**
 * A cursor's position in one log, and the evidence of what was read last: the <em>suffix</em>,
 * which is the last entry with rows and the entries without rows after it.
 *
 * @param offset the next entry
 * @param rowCount the rows of that entry that precede the position
 * @param suffixLength the entries of the suffix, a partly read one included
 * @param suffixChecksum the {@link #computeChecksum checksum} of the suffix's first entry
 */
record LogCursor(long offset, int rowCount, long suffixLength, long suffixChecksum) {
  static LogCursor atOffset(long offset) {
    return new LogCursor(offset, 0, 0, 0);
  }

  /** Returns a checksum of the rows of {@code entry}, which is 0 exactly if it has none. */
  static long computeChecksum(LogEntry entry) {
    return RecordEnd.computeChecksum(entry);
  }

  /** Returns the position after the next entry, whose checksum is {@code checksum}. */
  LogCursor skipEntry(long checksum) {
    return checksum == 0
        ? new LogCursor(offset + 1, 0, suffixLength + 1, suffixChecksum)
        : new LogCursor(offset + 1, 0, 1, checksum);
  }

  /** Returns the position after {@code count} further rows, but not all, of the next entry. */
  LogCursor skipRows(int count, long checksum) {
    return new LogCursor(offset, rowCount + count, 1, checksum);
  }

  /**
   * Returns the number of deleted entries of {@code log} after this position, if all are markers.
   * Returns 0 unless the suffix matches the last deleted rows, because the cursor may be from
   * another history. Rows that an earlier release has deleted have no checksum to compare.
   */
  long countDeletedMarkers(ClusterMetadata metadata, LogId log) {
    Truncation truncation = metadata.getTruncation(log.group());
    RecordEnd end = truncation.getRecordEnd(log.index());
    boolean isAfterRecords =
        suffixChecksum == 0
            ? getSuffixStart() >= end.offset()
            : end.equals(new RecordEnd(getSuffixStart() + 1, suffixChecksum));
    boolean isAfterUnknownPrefix =
        end.checksum() == 0 && getSuffixStart() < end.offset() && end.offset() <= offset;
    return rowCount == 0 && (isAfterRecords || isAfterUnknownPrefix)
        ? Math.max(0, truncation.getOffset(log.index()) - offset)
        : 0;
  }

  LogCursor skipMarkers(long count) {
    return new LogCursor(offset + count, rowCount, suffixLength + count, suffixChecksum);
  }

  boolean isBefore(LogCursor other) {
    return offset == other.offset ? rowCount < other.rowCount : offset < other.offset;
  }

  long getSuffixEnd() {
    return rowCount > 0 ? offset + 1 : offset;
  }

  long getSuffixStart() {
    return getSuffixEnd() - suffixLength;
  }

  boolean isValid() {
    return offset >= 0 && rowCount >= 0 && suffixLength >= 0 && getSuffixStart() >= 0;
  }
}
