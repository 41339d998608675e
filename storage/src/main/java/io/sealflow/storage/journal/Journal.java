package io.sealflow.storage.journal;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.LogEntry;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The entries of all logs of one node, written with group commit. Changes are visible at once and
 * become durable in the order in which they were made. All calls run on the event loop.
 *
 * <p>A log may have holes: entries that were never appended, or that are corrupt on disk.
 */
public interface Journal {
  /** A write that may free space, and so may use a part of the disk's reserve. */
  enum ReserveUse {
    /** Output on an ordered cycle, which must be written before its log can be truncated. */
    ORDERED_CYCLE,
    /** Two other replicas have these entries, so a recovery needs them only after a failure. */
    RECOVERY_OF_COMMITTED_ENTRIES,
    RECOVERY_OF_TAIL,
    /** Any entry without rows. */
    MARK
  }

  /**
   * Stores {@code entry}, replacing any entry at {@code offset}. Ignored below the start offset.
   *
   * @param tag kept in memory with the index: an epoch or a running hash
   */
  void append(LogId log, long offset, long tag, LogEntry entry);

  /** Runs {@code onDurable}, in call order and never inline, once earlier changes are durable. */
  void sync(Runnable onDurable);

  /** Returns the size of the changes that wait for a group commit. */
  long getQueuedBytes();

  boolean contains(LogId log, long offset);

  /** Returns the tag of an entry, or {@code absentTag} if the log has no entry there. */
  long getTag(LogId log, long offset, long absentTag);

  /**
   * Returns the entry, or null if it is absent. Recent entries come from a cache. An entry that
   * fails its checksum is removed and reported to the corruption listeners.
   */
  @Nullable LogEntry read(LogId log, long offset);

  /** Returns the highest offset that was passed to {@link #dropPrefix}, or 0. */
  long getStartOffset(LogId log);

  /** Returns the offset after the last entry, and at least the start offset. */
  long getEndOffset(LogId log);

  /** Deletes the entries below {@code offset}, which may lie beyond the end. */
  void dropPrefix(LogId log, long offset);

  /** Deletes the entries at and after {@code offset}. */
  void dropSuffix(LogId log, long offset);

  /** Deletes the entries, the start offset, the attachment and the watermark of {@code log}. */
  void dropLog(LogId log);

  /** Replaces the one value that is stored with {@code log} and outlives its entries. */
  void setAttachment(LogId log, byte[] attachment);

  byte @Nullable [] getAttachment(LogId log);

  /** As {@link #setAttachment}, for a second value that is small and changes with every entry. */
  void setWatermark(LogId log, byte[] watermark);

  byte @Nullable [] getWatermark(LogId log);

  /** Returns the logs that have entries, a start offset or an attachment, in log order. */
  List<LogId> getLogs();

  /** Returns false while the disk budget is used up. Appends still succeed; bulk writers wait. */
  boolean hasCredit();

  /**
   * Returns whether the writer of {@code log} may add rows at {@code offset}. Beyond the budget,
   * each log keeps a share of the reserve. Only the entries below {@code offset} count toward it,
   * because no truncation can free those beyond a gap.
   */
  boolean hasCredit(LogId log, long offset);

  /** Returns true if {@code log} has no space for rows at {@code offset}. */
  boolean isFull(LogId log, long offset);

  /** Returns whether the disk has space for {@code use}, even if its log {@link #isFull}. */
  boolean hasReserve(ReserveUse use);

  /**
   * Sets the function that returns the offset from which a log's entries wait for the seals of
   * other logs, or {@link Long#MAX_VALUE}. Such entries get only half of the space, so that the
   * other logs can reach their seals.
   *
   * @param stepOffsets returns the end of what the existing steps need of a log
   */
  void setLeadOffsets(ToLongFunction<LogId> leadOffsets, ToLongFunction<LogId> stepOffsets);

  /** Returns whether those entries have reached their limit. */
  boolean isLeadLimited();

  /** Returns whether every log has space, except those that are beyond their lead offsets. */
  boolean hasSpaceForLaggingLogs();

  /**
   * Returns whether a log that does not lead lacks space, and would also lack it after the
   * truncation of what the existing steps need. Only reads beyond those steps can then free it.
   */
  boolean blocksSeal();

  /** Adds a listener for entries that a read or a compaction found corrupt and removed. */
  void addCorruptionListener(Consumer<LogPosition> listener);
}
