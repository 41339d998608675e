package io.sealflow.worker.handover;

import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.worker.checkpoint.Checkpointer;
import java.time.Duration;
import java.util.List;

/**
 * Keeps the checkpoint of a running parent recent and its changed state small, so that little is
 * left to write, copy and restore during the pause. Each cycle writes the changed state to runs if
 * there is much of it, and then takes a checkpoint.
 */
final class StateFlush {
  /**
   * Less changed state is restored in a fraction of a second, and keeps the children's caches warm.
   */
  private static final long MAX_DIRTY_BYTES = 32 << 20;

  /**
   * Active keys change again, so a write ends when the changed state has not fallen by this much
   * for {@link #STALL_NANOS}.
   */
  private static final long MIN_PROGRESS_BYTES = 2 << 20;

  private static final long STALL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MIN_CYCLE_NANOS = Duration.ofMillis(500).toNanos();

  /** State that is still large after this many cycles consists of active keys. */
  private static final int MAX_AWAITED_CYCLE_COUNT = 4;

  /** A flush only shortens the pause, so a slow one is not awaited for longer. */
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(90).toNanos();

  private enum Step {
    WAITING,
    WRITING,
    CHECKPOINTING
  }

  private final StageEngine engine;
  private final Checkpointer checkpointer;
  private final long startNanos;
  private Step step = Step.WAITING;
  private long nextCycleNanos;
  private int cycleCount;

  // The least changed state of this cycle, and when it was reached.
  private long minDirtyBytes;
  private long minDirtyNanos;

  private long checkpointNumber;
  private boolean isComplete;

  StateFlush(StageEngine engine, Checkpointer checkpointer, long nowNanos) {
    this.engine = engine;
    this.checkpointer = checkpointer;
    startNanos = nowNanos;
    nextCycleNanos = nowNanos;
    engine.setHandoverPending(true);
  }

  /** Returns whether further cycles would not shorten the pause. */
  boolean isComplete() {
    return isComplete;
  }

  /** Returns whether the replica has a checkpoint to write. */
  boolean advance(long nowNanos) {
    isComplete |= checkpointer.isDiskFull() || nowNanos - startNanos > TIMEOUT_NANOS;
    if (step == Step.WAITING && nowNanos - nextCycleNanos >= 0) {
      beginCycle(nowNanos);
    }
    if (step == Step.WRITING && !isWriting(nowNanos)) {
      step = Step.CHECKPOINTING;
      checkpointNumber = checkpointer.getStartedCount() + 1;
    }
    if (step != Step.CHECKPOINTING) {
      return false;
    }
    if (checkpointer.getInstalledNumber() < checkpointNumber
        && !checkpointer.isCheckpointCurrent(List.of())) {
      checkpointer.expediteCheckpoint(List.of());
      return true;
    }
    step = Step.WAITING;
    isComplete |=
        ++cycleCount >= MAX_AWAITED_CYCLE_COUNT || engine.getDirtyBytes() <= MAX_DIRTY_BYTES;
    return false;
  }

  private void beginCycle(long nowNanos) {
    step = Step.WRITING;
    nextCycleNanos = nowNanos + MIN_CYCLE_NANOS;
    minDirtyBytes = engine.getDirtyBytes();
    minDirtyNanos = nowNanos;
    if (minDirtyBytes > MAX_DIRTY_BYTES / 2) {
      // This restarts the engine's pass over its changed state.
      engine.setHandoverPending(false);
      engine.setHandoverPending(true);
    }
  }

  private boolean isWriting(long nowNanos) {
    long dirtyBytes = engine.getDirtyBytes();
    if (dirtyBytes < minDirtyBytes - MIN_PROGRESS_BYTES) {
      minDirtyBytes = dirtyBytes;
      minDirtyNanos = nowNanos;
    }
    return dirtyBytes > MAX_DIRTY_BYTES / 2 && nowNanos - minDirtyNanos < STALL_NANOS;
  }

  void close() {
    engine.setHandoverPending(false);
  }
}
