package io.sealflow.protocol.engine;

/**
 * The slices of a snapshot. The engine must pause for the first ones, and may run between the
 * others. After a slice has thrown, the engine no longer writes to the snapshot's output.
 */
public interface SnapshotWriter extends SlicedIo {
  /** Returns whether the engine must not run before the next slice. Once false, it stays false. */
  boolean isBlocking();
}
