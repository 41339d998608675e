package io.sealflow.storage.replica;

import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.metadata.MarkArchive;
import io.sealflow.protocol.seal.SealLimits;
import io.sealflow.protocol.seal.SealMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the marks that a writer adds to one log, so that its record fits in a metadata change.
 * Stored and fetched entries are not checked, because they may have been acknowledged.
 */
final class MarkAdmission {
  /** The size, by offset, of the admitted marks that the tail has yet to reach. */
  private final NavigableMap<Long, Long> pendingBytesByOffset = new TreeMap<>();

  private long pendingBytes;
  private long epoch;

  /** Returns why {@code entries} can never be stored, or null. */
  static @Nullable String findViolation(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      if (entry instanceof LogEntry.Mark mark) {
        String violation =
            mark.region().getEncodedBytes() > SealLimits.MAX_STORED_BYTES
                ? "a mark exceeds the limit of %d MiB".formatted(SealLimits.MAX_STORED_BYTES >> 20)
                : SealLimits.findKeyViolation(mark.region());
        if (violation != null) {
          return violation;
        }
      }
    }

    return null;
  }

  /**
   * Returns false if the mark of {@code region} must wait until more than {@code closed} has
   * closed, or {@code archive} has grown.
   */
  boolean admitMark(
      SegmentTail tail, long offset, SealMap region, SealMap closed, MarkArchive archive) {
    if (region.isUniform() || offset < tail.getOffset()) {
      return true;
    }

    Map<Long, Long> released =
        pendingBytesByOffset.headMap(
            tail.epoch == epoch ? tail.getOffset() - 1 : Long.MAX_VALUE, true);
    released.values().forEach(byteCount -> pendingBytes -= byteCount);
    released.clear();
    epoch = tail.epoch;
    if (pendingBytesByOffset.containsKey(offset)) {
      return region.getEncodedBytes() <= pendingBytesByOffset.get(offset);
    }

    // Marks beyond a gap have their own budget, so they never keep out the one that fills it.
    if (offset > tail.getOffset()
        && pendingBytes + region.getEncodedBytes() > SealLimits.PAGE_BYTES) {
      return false;
    }
    SealMap marks = tail.getStateWithoutDigests().marks();
    long maxBytes = SealLimits.MAX_STORED_BYTES - region.getEncodedBytes();
    if (marks.getEncodedBytes() > maxBytes
        && archive.omitStoredMarks(marks, closed).getEncodedBytes() > maxBytes) {
      return false;
    }

    if (offset > tail.getOffset()) {
      pendingBytesByOffset.put(offset, region.getEncodedBytes());
      pendingBytes += region.getEncodedBytes();
    }
    return true;
  }
}
