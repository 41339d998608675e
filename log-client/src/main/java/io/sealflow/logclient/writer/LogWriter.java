package io.sealflow.logclient.writer;

import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;

/** The single writer of a written log. All calls and callbacks run on the event loop. */
public interface LogWriter {
  /** Opens writers. A process has one factory, so that all its logs share messages. */
  interface Factory {
    /**
     * Fences the previous writer of an output or cut log, recovers the log and starts a new epoch.
     * Retries until it succeeds or the writer is closed.
     */
    LogWriter openWriter(LogId log, Listener listener);

    /** Returns the latest epoch in which a writer of this factory has written {@code log}, or 0. */
    default long getWrittenEpoch(LogId log) {
      return 0;
    }

    /**
     * Returns the number of the segment of {@code log} that a writer of this factory writes and has
     * not asked to leave, or 0.
     */
    default long getWriterSegment(LogId log) {
      return 0;
    }
  }

  /** Receives the progress of a writer. */
  interface Listener {

    /** Every entry below {@code endOffset} is committed, and the next append gets that offset. */
    void onOpened(long endOffset);

    /** Every entry below {@code endOffset} is durable on two replicas. */
    void onCommitted(long endOffset);

    /** {@link #hasCredit} has become true again. */
    default void onCredit() {}

    /** The writer is closed; its uncommitted entries may or may not be part of the log. */
    void onFenced(String reason);

    /** The writer has closed without opening, because the leader has refused its join. */
    default void onRefused(ControlException refusal) {
      onFenced(String.valueOf(refusal.getMessage()));
    }
  }

  /** Returns whether the writer is open, its window has room, and two replicas have disk space. */
  boolean hasCredit();

  /** Returns whether the replicas give no credit, whatever room the window has. */
  default boolean isJournalFull() {
    return false;
  }

  /** As {@link #hasCredit}, for rows that may use the reserve of a full journal. */
  default boolean hasWindowCapacity() {
    return hasCredit();
  }

  /**
   * Returns the size of an entry with which the other writers of a congested connection do not wait
   * long for their turns, or {@link Long#MAX_VALUE}.
   */
  default long getEntryLimitBytes() {
    return Long.MAX_VALUE;
  }

  /**
   * Appends {@code entry} and returns its offset. Allowed after {@link Listener#onOpened}. Append
   * rows and events only with credit; marks, step markers and cuts need none. Replica failures and
   * rolls are handled internally and never change offsets.
   */
  long append(LogEntry entry);

  long getNextOffset();

  long getCommittedOffset();

  /** Stops the writer without further callbacks. */
  void close();
}
