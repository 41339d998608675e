package io.sealflow.worker.shard;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchSizes;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The destination of one output of a shard replica. */
public interface OutputLog {
  /** Batches are split at this count and at {@link BatchSizes#MAX_BYTES}, which bounds entries. */
  int MAX_ENTRY_ROW_COUNT = 1 << 13;

  /** Accepts between 1 and {@link #MAX_ENTRY_ROW_COUNT} rows, with or without credit. */
  void appendRows(Batch rows);

  void appendMarker(long step);

  /** Returns whether the replica may start on a further chunk, cut or step. */
  boolean hasCredit();

  /**
   * As {@link #hasCredit}, but a log on a full cycle may let the output of the cycle's feeds spill,
   * because only reading them lets it be truncated.
   */
  default boolean allowsNextInput() {
    return hasCredit();
  }

  /** Returns whether the replica may continue a cut or step that it has started. */
  boolean hasReserve();

  /** Returns whether the log has space for output beyond its credit. */
  default boolean canExceedCredit() {
    return false;
  }

  /** Returns whether the output needs more heap than it may use until a disk has spill space. */
  default boolean awaitsDiskSpace() {
    return false;
  }

  /** Lets the replica vote for its output so far, which {@code frontier} suffices to produce. */
  default void endUnit(Supplier<Frontier> frontier) {}

  /** Returns input that the replica must process even without credit, or null. */
  default @Nullable Frontier getRequiredFrontier() {
    return null;
  }

  /** Returns whether the replica reads only the input that the log's writer has read. */
  default boolean isFollowingWriter() {
    return false;
  }

  /** Returns whether the log is on a cycle that must drain before further records enter it. */
  default boolean isCycleFull() {
    return false;
  }

  /**
   * Returns whether output waits for {@link #loadSpilledOutput} that no checkpoint can hold. The
   * replica is then not at a boundary, and calls no engine.
   */
  default boolean hasQueuedEntries() {
    return false;
  }

  /** Limits the rows in memory that only the written log, or only the replica, has produced. */
  default void setUnmatchedRowLimit(long rowCount) {}

  /**
   * Returns whether the replica confirms no further output, because of {@link
   * #setUnmatchedRowLimit}.
   */
  default boolean isAtUnmatchedRowLimit() {
    return false;
  }

  /** Returns the node of a writer that waits for a row beyond that limit, or null. */
  default @Nullable Integer findUnconfirmedWriter() {
    return null;
  }

  /** Moves some output from disk toward the log; returns false if there is none, or no credit. */
  default boolean loadSpilledOutput() {
    return false;
  }

  /**
   * Returns the files that hold output; after {@link #writeState}, those that its checkpoint needs.
   */
  default List<String> getSpillFiles() {
    return List.of();
  }

  /** Follows {@link #readState}, with the names of all files of its checkpoint. */
  default void adoptSpillFiles(List<String> checkpointNames) {}

  /** Returns a test of whether everything that has been appended up to now is committed. */
  BooleanSupplier createCommitBarrier();

  /** Returns a test of whether a checkpoint that is taken now may take effect. */
  default BooleanSupplier createCheckpointBarrier() {
    return createCommitBarrier();
  }

  /** Returns whether the committed log, as far as this replica knows it, equals its own output. */
  default boolean isSettled() {
    return isComplete() && createCommitBarrier().getAsBoolean();
  }

  long getCommittedOffset();

  /** Returns the position at which a checkpoint taken now would resume. */
  OutputPosition getPosition();

  /** Writes what a checkpoint needs besides {@link #getPosition}. */
  default void writeState(DataOutput output) throws IOException {}

  /** Reads what {@link #writeState} wrote, before any other call. */
  default void readState(DataInput input) throws IOException {}

  /** Returns whether this replica's copy of the log includes every retained entry. */
  default boolean isComplete() {
    return true;
  }

  /** Returns whether an earlier run has stored entries that this one has not yet computed. */
  default boolean isRecomputing() {
    return false;
  }

  /**
   * Returns an offset beyond which each peer had no entry at some time after this node started, or
   * {@link Long#MAX_VALUE} if that is unknown, or both voters of an entry may have lost it.
   */
  default long getPeerStoredOffset() {
    return Long.MAX_VALUE;
  }

  /** Returns the number of entries that this replica has fetched from peers. */
  default long getRepairedEntryCount() {
    return 0;
  }

  /** Returns whether a peer has other output and no third replica has decided between the two. */
  boolean hasUnresolvedMismatch();

  /** Stops writing and voting. Committed entries stay readable. */
  void stop();

  void close();
}
