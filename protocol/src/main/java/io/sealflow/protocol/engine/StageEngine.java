package io.sealflow.protocol.engine;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.seal.SealStep;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The computation of one shard replica.
 *
 * <p>In mode SEAL, the sequence of batches on each output, boundaries included, depends only on the
 * steps and on the multiset of rows that they close. In the ordered modes it depends only on the
 * sequence of rows, flushes and steps, and not on how rows were divided among {@link #acceptRows}
 * calls. In mode ARRIVAL only the multiset of output rows is determined.
 */
public interface StageEngine extends AutoCloseable {
  /** Receives output; {@code output} is an index into the topology's outputs. */
  interface Emitter {
    void emit(int output, Batch batch);
  }

  /**
   * The resources of an engine.
   *
   * @param spillDirectory for immutable spill files. The engine creates and closes them; the caller
   *     syncs them for a checkpoint, and deletes those that neither the engine nor a checkpoint
   *     uses.
   * @param stateExecutors its listener must cause a {@link #maintainState}, and ends a wait for
   *     {@link #awaitsDisk}
   */
  record Context(
      Emitter emitter,
      Disk spillDirectory,
      MemoryBudget memoryBudget,
      CallbackPolicy callbackPolicy,
      StateExecutors stateExecutors) {
    /** Creates a context without background threads. */
    public Context(
        Emitter emitter,
        Disk spillDirectory,
        MemoryBudget memoryBudget,
        CallbackPolicy callbackPolicy) {
      this(emitter, spillDirectory, memoryBudget, callbackPolicy, StateExecutors.INLINE);
    }

    /** Creates a context that does not limit callbacks. */
    public Context(Emitter emitter, Disk spillDirectory, MemoryBudget memoryBudget) {
      this(emitter, spillDirectory, memoryBudget, CallbackPolicy.UNLIMITED);
    }

    public Context withEmitter(Emitter newEmitter) {
      return new Context(newEmitter, spillDirectory, memoryBudget, callbackPolicy, stateExecutors);
    }
  }

  /**
   * Accepts rows of a feed. Always succeeds, if necessary by spilling. Retains no array of them.
   */
  void acceptRows(int feed, Batch rows);

  /** Emits buffered output: after each cut or inherited entry, and at any time in mode ARRIVAL. */
  void flush();

  /** Does a slice of {@link #flush}; returns true when that is complete. */
  default boolean continueFlush() {
    flush();
    return true;
  }

  /**
   * Applies a slice of the accepted rows that wait for their state, or because failed callbacks are
   * slow to undo. Returns true when none remains. A flush, a step or a snapshot would apply them
   * all at once.
   */
  default boolean applyQueuedRows() {
    return true;
  }

  /**
   * Starts the release of {@code step}, after all awaited feeds have been read up to it. Steps come
   * in order; those that advance none of the stage's step sources are skipped.
   */
  void beginStep(SealStep step);

  /**
   * Does a few milliseconds of the current step's work; returns true when all its output has been
   * emitted. No other method is called between {@link #beginStep} and that result.
   */
  boolean continueStep();

  /**
   * Starts, after a flush, to do the postponed work of {@code components}, so that their state
   * depends only on the input and other logic can continue it. That emits nothing and changes no
   * later output. Until the result has ended, the engine pauses as for a blocking snapshot.
   *
   * <p>Custom components always get their collected rows, so that a checkpoint that follows holds
   * no poison record among those. Others get them if they are many, which shrinks a checkpoint.
   */
  Settlement settleState(Set<String> components);

  /**
   * Starts to write the present state, after a flush, without changing later output. While the
   * result {@link SnapshotWriter#isBlocking is blocking}, only {@link #getPartitionCount} and
   * {@link #close} may be called; the budget may spill meanwhile. Afterwards any call but this one
   * may come between its slices, and may write to {@code output}.
   */
  SnapshotWriter writeSnapshot(DataOutput output) throws IOException;

  /**
   * Starts to restore a snapshot of any replica into a new engine. Until the result is complete,
   * only {@link #getPartitionCount} and {@link #close} may be called.
   */
  SlicedIo readSnapshot(DataInput input) throws IOException;

  /**
   * As {@link #readSnapshot}, from shards of any stages and shard counts. The engine takes the
   * sections of its own components, and of those its own keys. It copies spilled rows, so it does
   * not refer to the old files afterwards. In mode ARRIVAL, it emits the output of the inherited
   * rows.
   */
  SlicedIo restoreSections(InheritedState inherited) throws IOException;

  /**
   * Starts to decode and discard the state of {@code components} in a snapshot, to test their
   * codecs. The engine must be new, and can only be closed afterwards.
   */
  SlicedIo decodeState(DataInput input, Set<String> components) throws IOException;

  /**
   * Detaches the tables that equal the last snapshot, for {@link #restoreSections} of another
   * engine. No row or step may have followed that snapshot, and only {@link #close} may follow
   * this.
   */
  default RetainedState retainState() {
    return RetainedState.NONE;
  }

  /** Returns the names of the spill files that the current state refers to. */
  List<String> getSpillFiles();

  /**
   * Does a slice of eviction or compaction, which changes no output. Returns false if none is due.
   * It may come between any two calls, except during a restore or a blocking snapshot.
   */
  default boolean maintainState() {
    return false;
  }

  /**
   * Returns whether the running step writes the keys of a stored window to scratch files. It does
   * not test the free space for those, so the caller must.
   */
  default boolean isSortingOnDisk() {
    return false;
  }

  /**
   * Evicts a little state into the disk space that is kept for compactions, unless one of these can
   * proceed. That is for an engine that cannot finish its chunk or step otherwise: their inputs are
   * freed only by a checkpoint, which follows it. Returns whether it has had work.
   */
  default boolean evictIntoReserve() {
    return false;
  }

  /**
   * While {@code isPending}, {@link #maintainState} writes the changed state to spill files, and
   * replaces those only if it must. A successor can then copy them ahead of a small last snapshot.
   */
  default void setHandoverPending(boolean isPending) {}

  /**
   * Returns whether the first pass over the changed state since {@link #setHandoverPending} is
   * unfinished.
   */
  default boolean isFlushing() {
    return false;
  }

  /** Returns an estimate of the heap of the state that is in no spill file. */
  default long getDirtyBytes() {
    return 0;
  }

  /**
   * Returns whether rows and steps should wait for a task of the {@link Context#stateExecutors}.
   * Until its end, a call would make no progress or would block.
   */
  default boolean awaitsDisk() {
    return false;
  }

  /** Returns the keys that have a large share of the latest rows of {@code component}. */
  default List<KeyShare> findHotKeys(String component) {
    return List.of();
  }

  /** Returns the statistics of each component that has state. A shared table counts for one. */
  default Map<String, StateStatistics> getStateStatistics() {
    return Map.of();
  }

  /** Returns the number of partitions for which the components keep state. */
  long getPartitionCount();

  /**
   * Returns an estimate of the heap that the state of open windows takes, or would take if none
   * were spilled. It costs a few nanoseconds for each component.
   */
  long getWindowStateBytes();

  /**
   * Returns whether input of {@code component}, or its output for custom code, waits for a seal.
   */
  default boolean hasWaitingRows(String component) {
    return false;
  }

  /** Returns whether one row of {@link #acceptRows} can cause any number of output rows. */
  default boolean hasUnboundedFanOut() {
    return false;
  }

  /** Returns the engine's memory to the budget. */
  @Override
  void close();
}
