package io.sealflow.protocol.feed;

import io.sealflow.protocol.log.LogDependency;
import io.sealflow.protocol.log.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Committed entries of several logs of one group. Each range starts where the previous range of its
 * log ended, also across failover, so a subscriber sees each entry once.
 *
 * @param ranges in ascending order of log index. For a stage in mode ORDER or INHERITED_ORDER, each
 *     range is a single entry, so a log may have several.
 * @param batch for {@link FeedView.Rows}, the encoded rows of all ranges; empty if there is no row
 * @param entries for {@link FeedView.Entries}, the entries of all ranges, in order
 * @param epochs for each range, the latest epoch of its log that the server knows; 0 for a computed
 *     log. Empty until the chunk is sent.
 * @param cuts for the output of an ordered stage, cuts that include those from which it derives
 */
public record FeedChunk(
    List<Range> ranges,
    byte[] batch,
    List<LogEntry> entries,
    long[] epochs,
    @Nullable LogDependency cuts) {
  private static final long[] NO_EPOCHS = {};

  public FeedChunk(List<Range> ranges, byte[] batch, List<LogEntry> entries) {
    this(ranges, batch, entries, NO_EPOCHS, null);
  }

  /**
   * The entries {@code fromOffset} to {@code toOffset - 1} of one log.
   *
   * @param completedStep the last step marker in the range, or 0
   * @param rowCount for a stage in an ordered mode, the consecutive rows of the batch that stem
   *     from this entry; 0 otherwise
   */
  public record Range(
      int logIndex, long fromOffset, long toOffset, long completedStep, int rowCount) {}

  /** Returns the approximate size, by which both ends count credit. */
  public long getSizeBytes() {
    long sizeBytes = 1024L + batch.length + 16L * ranges.size();
    for (LogEntry entry : entries) {
      sizeBytes += getSizeBytes(entry);
    }
    return sizeBytes;
  }

  /** Returns the approximate size of {@code entry}. */
  public static int getSizeBytes(LogEntry entry) {
    if (entry instanceof LogEntry.Events events) {
      return 16 + events.batch().length;
    } else if (entry instanceof LogEntry.Rows rows) {
      return 16 + rows.batch().length;
    } else if (entry instanceof LogEntry.InputFrontier frontier) {
      return 16 + 8 * frontier.getOffsetCount();
    } else if (entry instanceof LogEntry.Cut cut) {
      return 16
          + 16 * cut.dependencies().size()
          + cut.inputs().stream().mapToInt(input -> 8 * input.offsets().length).sum();
    }
    return 16;
  }

  /** Returns the number of log entries that the ranges cover. */
  public long getEntryCount() {
    long entryCount = 0;
    for (Range range : ranges) {
      entryCount += range.toOffset() - range.fromOffset();
    }
    return entryCount;
  }
}
