package io.sealflow.worker.checkpoint;

import java.time.Duration;

/**
 * Predicts the size of a replica's next state file, and decides when the replica must write it
 * before it takes more input. A backlog is so checkpointed in parts, each of which fits the disk
 * and lets a truncation free space for the next.
 */
final class CheckpointSpace {
  /**
   * A replica may always grow by one part in this many of its state file, which bounds the cost.
   */
  private static final int MIN_GROWTH_DIVISOR = 8;

  /** After this wait for a checkpoint, further input may still bring the step that frees state. */
  private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(20).toNanos();

  private static final long NOT_PAUSED = Long.MIN_VALUE;

  // The size of the installed state file, and the heap of the state that was written to it.
  private long fileBytes;
  private long fileHeapBytes;

  private long pauseStartNanos = NOT_PAUSED;

  CheckpointSpace(long fileBytes, long heapBytes) {
    recordCheckpoint(fileBytes, heapBytes);
  }

  void recordCheckpoint(long newFileBytes, long heapBytes) {
    fileBytes = newFileBytes;
    fileHeapBytes = heapBytes;
    pauseStartNanos = NOT_PAUSED;
  }

  /** State that was added since the last file counts with its heap, which bounds its encoding. */
  long predictFileBytes(long heapBytes) {
    if (heapBytes >= fileHeapBytes) {
      return fileBytes + heapBytes - fileHeapBytes;
    }
    double fileBytesPerHeapByte = Math.min(1, (double) fileBytes / (double) fileHeapBytes);
    return fileBytes - (long) (fileBytesPerHeapByte * (double) (fileHeapBytes - heapBytes));
  }

  /** Returns whether the replica must pause. The time in which it {@code isWriting} is no wait. */
  boolean requiresPause(long heapBytes, long maxGrowthBytes, boolean isWriting, long nowNanos) {
    if (heapBytes - fileHeapBytes <= Math.max(maxGrowthBytes, fileBytes / MIN_GROWTH_DIVISOR)) {
      pauseStartNanos = NOT_PAUSED;
      return false;
    }
    if (pauseStartNanos == NOT_PAUSED || isWriting) {
      pauseStartNanos = nowNanos;
    }
    return nowNanos - pauseStartNanos < MAX_PAUSE_NANOS;
  }
}
