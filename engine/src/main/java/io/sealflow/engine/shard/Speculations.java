package io.sealflow.engine.shard;

import io.sealflow.model.Component;
import io.sealflow.operators.OperatorFactory;
import io.sealflow.plan.Shuffle;
import io.sealflow.plan.StagePlan;
import io.sealflow.plan.Task;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which tasks of a stage speculate, by task index. A task that shares a sort does not, because the
 * sort would remain. The choice determines the layout of snapshots.
 *
 * @param tableOwners for a speculative task, the aggregate whose state table it shares
 */
record Speculations(Set<Integer> tasks, Map<Integer, Integer> tableOwners) {
  static Speculations choose(StagePlan plan, List<OperatorFactory> factories) {
    Speculations chosen = new Speculations(new HashSet<>(), new HashMap<>());
    for (Shuffle shuffle : plan.shuffles()) {
      for (Shuffle.Port port : shuffle.getPorts()) {
        int index = port.task();
        List<Shuffle.Port> others =
            shuffle.getPorts().stream().filter(other -> !other.equals(port)).toList();
        if (factories.get(index).canSpeculate() && isSortExclusive(plan, port, others)) {
          chosen.tasks.add(index);
          others.stream()
              .map(Shuffle.Port::task)
              .filter(other -> !chosen.tableOwners.containsValue(other))
              .filter(other -> canShareTable(plan.tasks(), factories, other, index))
              .findFirst()
              .ifPresent(owner -> chosen.tableOwners.put(index, owner));
        }
      }
    }
    return chosen;
  }

  private static boolean isSortExclusive(
      StagePlan plan, Shuffle.Port port, List<Shuffle.Port> others) {
    Task task = plan.tasks().get(port.task());
    Task.Input input = task.inputs().get(port.input());
    return input.handling() == Task.Handling.SORT
        && others.stream()
            .noneMatch(
                other -> {
                  Task otherTask = plan.tasks().get(other.task());
                  Task.Input otherInput = otherTask.inputs().get(other.input());
                  return otherInput.handling().isBuffered()
                      && otherTask.getSortIdentity(otherInput).equals(task.getSortIdentity(input));
                });
  }

  private static boolean canShareTable(
      List<Task> tasks, List<OperatorFactory> factories, int ownerIndex, int index) {
    Task owner = tasks.get(ownerIndex);
    Task task = tasks.get(index);
    return owner.component() instanceof Component.Aggregate
        && owner.inputs().getFirst().handling() == Task.Handling.FOLD
        && factories.get(ownerIndex).createCombiner().isPresent()
        && owner.inputs().getFirst().stream().equals(task.inputs().getFirst().stream())
        && factories.get(ownerIndex).getGateFields().equals(factories.get(index).getGateFields())
        && owner.freeTerms().equals(task.freeTerms());
  }
}
