package io.sealflow.engine.shard;

import io.sealflow.model.Component;
import io.sealflow.protocol.engine.Settlement;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Does the work that replicas postpone differently: the rows in lanes, then those of postponed
 * folds, then the removal of obsolete state.
 */
final class ShardSettlement implements Settlement {
  private final Queue<Supplier<SlicedTask>> phases = new ArrayDeque<>();
  private final CallbackQueue callbackQueue;
  private final BooleanSupplier isMemoryFull;
  private SlicedTask work = SlicedTask.DONE;
  private boolean isOutOfMemory;

  ShardSettlement(
      List<TaskRunner> runners,
      StageInputs inputs,
      CallbackQueue callbackQueue,
      Set<String> components,
      BooleanSupplier isMemoryFull) {
    this.callbackQueue = callbackQueue;
    this.isMemoryFull = isMemoryFull;
    Predicate<TaskRunner> isSelected = runner -> components.contains(runner.getTask().getName());
    for (FoldedLanes lanes : inputs.getFoldedLanes()) {
      if (lanes.hasRunner(
          isSelected.or(runner -> runner.getTask().component() instanceof Component.Custom))) {
        phases.add(lanes::applyAllRows);
      }
    }
    for (TaskRunner runner : runners.stream().filter(isSelected).toList()) {
      runner.getPostponedFolds().forEach(fold -> phases.add(() -> foldRows(fold)));
      long timeMillis =
          inputs.getBufferedInputs().stream()
              .flatMapToLong(input -> input.findClosedTime(runner).stream())
              .findFirst()
              .orElse(Long.MIN_VALUE);
      phases.add(() -> runner.settleState(timeMillis));
    }
  }

  private SlicedTask foldRows(PostponedFold fold) {
    return () -> {
      if (fold.getBuffer().isEmpty()) {
        return true;
      }
      isOutOfMemory = isMemoryFull.getAsBoolean();
      if (!isOutOfMemory) {
        fold.foldBatch();
      }
      return false;
    };
  }

  @Override
  public Status proceed() {
    while (work.proceed()) {
      if (phases.isEmpty()) {
        return Status.SETTLED;
      }
      work = callbackQueue.wrapTask(phases.remove().get());
    }
    return isOutOfMemory ? Status.OUT_OF_MEMORY : Status.RUNNING;
  }
}
