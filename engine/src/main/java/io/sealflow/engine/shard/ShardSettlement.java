package io.sealflow.engine.shard;

import io.sealflow.model.Component;
import io.sealflow.protocol.engine.Settlement;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Does the work that replicas postpone differently: the rows in lanes, and then the removal of
 * obsolete state.
 */
final class ShardSettlement implements Settlement {
  private final Queue<Supplier<SlicedTask>> phases = new ArrayDeque<>();
  private final CallbackQueue callbackQueue;
  private final Runnable evictState;
  private SlicedTask work = SlicedTask.DONE;

  ShardSettlement(
      List<TaskRunner> runners,
      StageInputs inputs,
      CallbackQueue callbackQueue,
      Set<String> components,
      Runnable evictState) {
    this.callbackQueue = callbackQueue;
    this.evictState = evictState;
    Predicate<TaskRunner> isSelected = runner -> components.contains(runner.getTask().getName());
    for (FoldedLanes lanes : inputs.getFoldedLanes()) {
      // Many rows fold into fewer partitions, and each checkpoint would write them again.
      if (lanes.hasManyRows()
          || lanes.hasRunner(
              isSelected.or(runner -> runner.getTask().component() instanceof Component.Custom))) {
        phases.add(lanes::applyAllRows);
      }
    }
    for (TaskRunner runner : runners.stream().filter(isSelected).toList()) {

      long timeMillis =
          inputs.getBufferedInputs().stream()
              .flatMapToLong(input -> input.findClosedTime(runner).stream())
              .findFirst()
              .orElse(Long.MIN_VALUE);
      phases.add(() -> runner.settleState(timeMillis));
    }
  }

  @Override
  public boolean proceed() {
    evictState.run();
    while (work.proceed()) {
      if (phases.isEmpty()) {
        return true;
      }
      work = callbackQueue.wrapTask(phases.remove().get());
    }
    return false;
  }
}
