package io.sealflow.protocol.engine;

import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.SourceWaits;
import io.sealflow.protocol.memory.MemoryPool;
import java.util.function.ToLongFunction;

/** How an engine reports its heap to its host, which decides what moves to disk. */
public interface MemoryBudget {
  /** The most memory that one spill moves to disk, which bounds the size of its file. */
  long MAX_SPILL_BYTES = 64 << 20;

  /** Starts the names of the files in a spill directory that the engine deletes by itself. */
  String SCRATCH_PREFIX = "scratch-";

  /** A buffer that can move rows to disk. */
  interface Spillable {
    long getMemoryBytes();

    Disk getSpillDirectory();

    /** Returns the number of files that a merge of its rows reads side by side. */
    default int getSpilledRunCount() {
      return 0;
    }

    default long getSpilledBytes() {
      return 0;
    }

    /** Returns what its oldest rows wait for; {@code sourceBits} maps the name of a source. */
    default SourceWaits findWaits(ToLongFunction<String> sourceBits) {
      return SourceWaits.NONE;
    }

    /** Releases the bytes that hold no rows. */
    void releaseSpareMemory();

    /**
     * Moves up to about {@code maxBytes} of rows to disk, and releases them with {@link #addUsage}.
     */
    void spill(long maxBytes);
  }

  /** The rows of one buffer that cannot spill. */
  interface Account {
    /** Adds {@code deltaBytes}, which is negative for a release. */
    void addUsage(long deltaBytes);

    boolean allowsMoreRows();

    /** Returns whether rows that a step could apply may stay. */
    boolean allowsIdleRows();

    /** Returns the heap that one call may take to unpack and sort rows, without reporting it. */
    long getMaxBatchBytes();
  }

  /** Returns the pool of the state that engines cache. */
  MemoryPool getStatePool();

  Account openAccount();

  void register(Spillable buffer);

  void unregister(Spillable buffer);

  /** Adds {@code deltaBytes} of waiting rows, which is negative for a release. */
  void addUsage(long deltaBytes);

  /**
   * Adds to the rows that have left their buffer, but stay in the heap until their release ends.
   */
  void addReleasedBytes(long deltaBytes);

  /** Spills buffers of any engine until the usage is within the limit or the disk has no space. */
  void spillExcess();

  /** Returns the bytes that a merge may hold of each file. */
  long getMergeBytesPerRun();

  boolean hasSpillSpace(long byteCount);

  /**
   * As {@link #hasSpillSpace}, for evicted state. After a refusal, the host may pause the engine
   * with {@code spillDirectory} until the disk has that space.
   */
  boolean requestSpillSpace(Disk spillDirectory, long byteCount);

  void cancelSpillRequest(Disk spillDirectory);
}
