package io.sealflow.worker;

import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.engine.StateStatistics;
import io.sealflow.protocol.env.Disk;
import io.sealflow.store.budget.NodeBudget;
import io.sealflow.worker.shard.WorkerDiskSpace;
import java.util.function.ToLongFunction;

/** Decides whether an engine must wait, because its memory is full and the disk has no space. */
final class SpillSpaceCheck {
  // When the disk has no space for spill files, buffered rows may exceed the memory budget by these
  // factors, so that the replica can still reach and apply the step that releases them.
  private static final double INPUT_MEMORY_FACTOR = 1.5;
  private static final double STEP_MEMORY_FACTOR = 2;

  private final NodeBudget memoryBudget;
  private final WorkerDiskSpace diskSpace;
  private final Disk directory;
  private final StageEngine engine;
  private boolean isOutOfSpace;

  // The size of the state's files at the last tick without space, and whether it had changed.
  private long storedBytes;
  private boolean isCompacting;

  SpillSpaceCheck(
      NodeBudget memoryBudget, WorkerDiskSpace diskSpace, Disk directory, StageEngine engine) {
    this.diskSpace = diskSpace;
    this.memoryBudget = memoryBudget;
    this.directory = directory;
    this.engine = engine;
  }

  /**
   * Returns whether the engine must take no rows now. A step or a chunk may exceed the memory
   * further, because it must end before a checkpoint can free disk space.
   */
  boolean updateOutOfSpace(boolean isInStepOrChunk) {
    isOutOfSpace = lacksSpillSpace(isInStepOrChunk);
    return isOutOfSpace;
  }

  /** A suspended replica, or one without credit, runs no quantum that would end the wait. */
  void onTick(boolean isInStepOrChunk) {
    isCompacting = false;
    if (isOutOfSpace && updateOutOfSpace(isInStepOrChunk)) {
      long previousBytes = storedBytes;
      storedBytes = sumStatistics(StateStatistics::diskBytes);
      isCompacting = storedBytes != previousBytes;
    }
  }

  /** Returns the last result of {@link #updateOutOfSpace}. */
  boolean isOutOfSpace() {
    return isOutOfSpace;
  }

  /** As {@link #isOutOfSpace}, unless a compaction is making space. */
  boolean isStalled() {
    return isOutOfSpace && !isCompacting;
  }

  private boolean lacksSpillSpace(boolean isInStepOrChunk) {
    return isInStepOrChunk
        ? memoryBudget.isExhausted(directory, STEP_MEMORY_FACTOR)
            || memoryBudget.awaitsEvictionSpaceInStep(directory, this::getStateMemoryBytes)
            || (engine.isSortingOnDisk() && !diskSpace.hasSortSpace())
        : memoryBudget.isExhausted(directory, INPUT_MEMORY_FACTOR)
            || memoryBudget.awaitsEvictionSpace(directory);
  }

  private long getStateMemoryBytes() {
    return sumStatistics(StateStatistics::memoryBytes);
  }

  private long sumStatistics(ToLongFunction<StateStatistics> statistic) {
    return engine.getStateStatistics().values().stream().mapToLong(statistic).sum();
  }
}
