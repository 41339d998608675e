package io.sealflow.planner.plan;

import io.sealflow.model.Component;
import io.sealflow.model.RuleVersion;
import io.sealflow.plan.OperatorCatalog;
import io.sealflow.plan.Shuffle;
import io.sealflow.plan.Speculations;
import io.sealflow.plan.Task;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Chooses the tasks of a stage that speculate. A task that shares a sort does not, because the sort
 * would remain.
 */
final class SpeculationPlanner {
  private final OperatorCatalog catalog;
  private final List<Task> tasks;

  SpeculationPlanner(OperatorCatalog catalog, List<Task> tasks) {
    this.catalog = catalog;
    this.tasks = tasks;
  }

  Speculations planSpeculations(List<Shuffle> shuffles) {
    Set<Integer> speculativeTasks = new TreeSet<>();
    Map<Integer, Integer> tableOwners = new TreeMap<>();
    for (Shuffle shuffle : shuffles) {
      for (Shuffle.Port port : shuffle.getPorts()) {
        int index = port.task();
        List<Shuffle.Port> others =
            shuffle.getPorts().stream().filter(other -> !other.equals(port)).toList();
        if (catalog.canSpeculate(tasks.get(index).component())
            && isSortExclusive(port, others)
            && !hasSlotSharer(port, others)) {
          speculativeTasks.add(index);
          others.stream()
              .map(Shuffle.Port::task)
              .filter(other -> !tableOwners.containsValue(other))
              .filter(other -> canShareTable(other, index))
              .findFirst()
              .ifPresent(owner -> tableOwners.put(index, owner));
        }
      }
    }
    return new Speculations(List.copyOf(speculativeTasks), tableOwners);
  }

  private boolean isSortExclusive(Shuffle.Port port, List<Shuffle.Port> others) {
    Task task = tasks.get(port.task());
    Task.Input input = task.inputs().get(port.input());
    return input.handling() == Task.Handling.SORT
        && others.stream()
            .noneMatch(
                other -> {
                  Task otherTask = tasks.get(other.task());
                  Task.Input otherInput = otherTask.inputs().get(other.input());
                  return otherInput.handling().isBuffered()
                      && otherTask.getSortIdentity(otherInput).equals(task.getSortIdentity(input));
                });
  }

  /**
   * An edit ends a shared sort. A speculation would then end the shared table too, and rewrite it.
   */
  private boolean hasSlotSharer(Shuffle.Port port, List<Shuffle.Port> others) {
    Task task = tasks.get(port.task());
    return task.component() instanceof Component.Threshold threshold
        && threshold.rules().isAtLeast(RuleVersion.V4)
        && task.canShareBuiltInSlots()
        && others.stream()
            .map(other -> tasks.get(other.task()))
            .anyMatch(other -> other.canShareBuiltInSlots() && other.gate().equals(task.gate()));
  }

  private boolean canShareTable(int ownerIndex, int index) {
    Task owner = tasks.get(ownerIndex);
    Task task = tasks.get(index);
    return owner.component() instanceof Component.Aggregate
        && owner.component().sliding() == null
        && owner.inputs().getFirst().handling() == Task.Handling.FOLD
        && catalog.canCombine(owner.component())
        && owner.inputs().getFirst().stream().equals(task.inputs().getFirst().stream())
        && owner.gate().equals(task.gate())
        && owner.freeTerms().equals(task.freeTerms());
  }
}
