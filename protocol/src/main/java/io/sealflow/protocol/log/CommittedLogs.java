package io.sealflow.protocol.log;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The committed entries that one node stores. The feed server reads through this interface. */
public interface CommittedLogs {
  /** Returns the entry, or null unless this node holds it intact and knows that it is committed. */
  @Nullable LogEntry readCommitted(LogId log, long offset);

  /** As {@link #readCommitted}, but may read nothing, and then misses a corrupt entry. */
  default boolean containsCommitted(LogId log, long offset) {
    return readCommitted(log, offset) != null;
  }

  /** Returns the highest committed end offset of {@code log} that this node knows, or 0. */
  long getCommittedOffset(LogId log);

  /**
   * Returns the end of the entries that this node may have acknowledged. Another replica can know
   * that they are committed before this node does.
   */
  default long getStoredOffset(LogId log) {
    return getCommittedOffset(log);
  }

  /**
   * Returns whether this node may hold committed entries of {@code log} beyond {@link
   * #getCommittedOffset} that it has not confirmed since its start.
   */
  boolean isRecovering(LogId log);

  /**
   * Returns whether {@link #isRecovering} holds only because the replica of the log has stopped.
   */
  default boolean isStopped(LogId log) {
    return false;
  }

  /**
   * Returns whether the writer of {@code log}, or each of its other replicas, has recently reported
   * a committed offset that this node has reached. Readers then need not probe the other replicas.
   */
  default boolean isUpToDate(LogId log) {
    return false;
  }

  /**
   * Returns whether entries of {@code log} beyond {@link #getCommittedOffset} may have been
   * committed with the vote of a disk that this replica lacks.
   */
  default boolean hasLostVotes(LogId log) {
    return false;
  }

  /**
   * Calls {@code listener} with a log whose committed offset has advanced. It must only take note.
   */
  default void addCommitListener(Consumer<LogId> listener) {}

  /** Returns whether the journal of these logs has no space for further rows. */
  default boolean isJournalFull() {
    return false;
  }

  /**
   * Returns whether that journal is known to stop only producers that have sealed ahead, or that
   * the existing steps will give space.
   */
  default boolean hasSpaceForLaggingLogs() {
    return false;
  }

  /** Returns whether the producer of {@code log} has sealed a time that is not yet closed. */
  default boolean leadsWithinSource(LogId log) {
    return false;
  }

  /** Returns an epoch that no committed entry of {@code log} here exceeds; 0 for a computed log. */
  default long getEpoch(LogId log) {
    return 0;
  }

  /**
   * Returns the number of the segment of the output {@code log} that this node writes and has not
   * asked to leave, or 0.
   */
  default long getWriterSegment(LogId log) {
    return 0;
  }

  /** Returns the cuts on which this node's entries of {@code group} depend, or null. */
  default @Nullable LogDependency findCuts(LogGroup group) {
    return null;
  }
}
