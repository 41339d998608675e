package io.sealflow.worker;

import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.engine.StateStatistics;
import io.sealflow.protocol.env.Disk;
import io.sealflow.store.budget.NodeBudget;

/** Decides whether an engine must wait, because its memory is full and the disk has no space. */
record SpillSpaceCheck(NodeBudget memoryBudget, Disk directory, StageEngine engine) {
  // When the disk has no space for spill files, buffered rows may exceed the memory budget by these
  // factors, so that the replica can still reach and apply the step that releases them.
  private static final double INPUT_MEMORY_FACTOR = 1.5;
  private static final double STEP_MEMORY_FACTOR = 2;

  boolean lacksSpillSpace(boolean isInStep) {
    return isInStep
        ? memoryBudget.isExhausted(directory, STEP_MEMORY_FACTOR)
            || memoryBudget.awaitsEvictionSpaceInStep(directory, this::getStateMemoryBytes)
        : memoryBudget.isExhausted(directory, INPUT_MEMORY_FACTOR)
            || memoryBudget.awaitsEvictionSpace(directory);
  }

  private long getStateMemoryBytes() {
    return engine.getStateStatistics().values().stream()
        .mapToLong(StateStatistics::memoryBytes)
        .sum();
  }
}
