package io.sealflow.planner.change;

import io.sealflow.model.Component;
import io.sealflow.operators.RecordVersions;
import io.sealflow.operators.StateHistory;
import io.sealflow.operators.aggregate.AggregateFactories;
import io.sealflow.plan.Task;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Extends the {@link StateHistory} of the running plan by one replacement. */
final class StateHistories {
  private StateHistories() {}

  /** Returns the history of {@code restoredNames}; all other components start without one. */
  static StateHistory extendHistory(
      PlannedVersion before,
      PlannedVersion after,
      List<String> restoredNames,
      RecordVersions recordVersions,
      StoredRanges storedRanges) {
    StateHistory history = before.plan().catalog().getHistory();
    Map<String, List<String>> addedAggregates = new TreeMap<>();
    List<String> changedThresholds = new ArrayList<>();

    for (String name : restoredNames) {

      Component previous = before.getComponent(name);
      if (after.getComponent(name) instanceof Component.Aggregate next) {
        List<String> known = AggregateFactories.getAggregateNames((Component.Aggregate) previous);
        addedAggregates.put(
            name,
            Stream.concat(
                    history.getAddedAggregates(name).stream(),
                    AggregateFactories.getAggregateNames(next).stream()
                        .filter(each -> !known.contains(each)))
                .distinct()
                .filter(
                    each ->
                        recordVersions.getDefinitions(next).values().stream()
                            .anyMatch(
                                definition ->
                                    AggregateFactories.getAggregateNames(
                                            (Component.Aggregate) definition)
                                        .contains(each)))
                .toList());
      } else if (after.getComponent(name) instanceof Component.Threshold next
          && after.analysis().getComponent(name).thresholdViolation() == null
          && (history.changedThresholds().contains(name) || !hasEqualCondition(previous, next))) {
        changedThresholds.add(name);
      }
    }
    addedAggregates.values().removeIf(List::isEmpty);

    return new StateHistory(
        addedAggregates,
        changedThresholds,
        recordVersions,
        restoredNames.stream()
            .filter(
                name -> keepsSorting(before, after, name) || canGetStoredRows(before, after, name))
            .filter(name -> hasMixedInput(before, after, name))
            .toList(),
        restoredNames.stream()
            .filter(name -> canHoldErrors(before, name) && !canDefinitionFail(after, name))
            .toList(),
        RuleCorrections.hasNegativeZeroKeys(before.plan()),
        storedRanges.ranges(),
        after.plan().catalog().getHistory().orderedThresholds(),
        assignTableGenerations(history, after, restoredNames));
  }

  private static Map<String, Integer> assignTableGenerations(
      StateHistory history, PlannedVersion after, List<String> restoredNames) {
    List<String> names =
        after.plan().stages().stream()
            .flatMap(stage -> stage.tasks().stream())
            .filter(Task::canShareBuiltInSlots)
            .map(Task::getName)
            .toList();
    int nextGeneration =
        names.stream()
            .filter(restoredNames::contains)
            .mapToInt(name -> history.getTableGeneration(name) + 1)
            .max()
            .orElse(0);
    Map<String, Integer> generations = new TreeMap<>();
    for (String name : names) {
      generations.put(
          name, restoredNames.contains(name) ? history.getTableGeneration(name) : nextGeneration);
    }
    generations.values().removeIf(generation -> generation == 0);
    return generations;
  }

  /**
   * Returns whether the threshold {@code name} loses its order by a proof that may not hold for the
   * rows that components upstream have stored.
   */
  static boolean hasUnprovenMonotonicity(PlannedVersion before, PlannedVersion after, String name) {
    boolean hasEqualFile = before.bundle().pipelineText().equals(after.bundle().pipelineText());
    return canGetStoredRows(before, after, name)
        && before.getStage(name).mode().isOrdered()
        && WaitingRecordStreams.isUnordered(after, name)
        && after.analysis().getComponent(name).dependsOnInputRanges()
        // With an equal file, the definitions differ only by the rules of a release.
        && hasMixedInput(before, hasEqualFile ? before : after, name);
  }

  private static boolean canGetStoredRows(
      PlannedVersion before, PlannedVersion after, String name) {
    return after.getComponent(name) instanceof Component.Threshold
        && after.findUpstream(name, _ -> true).stream().anyMatch(before::hasState);
  }

  private static boolean canHoldErrors(PlannedVersion version, String name) {
    return version.getTask(name).inputs().stream().anyMatch(Task.Input::isOutputHeld)
        && version.plan().catalog().canFail(version.getComponent(name));
  }

  private static boolean canDefinitionFail(PlannedVersion version, String name) {
    return version
        .plan()
        .catalog()
        .withHistory(StateHistory.NONE)
        .canFail(version.getComponent(name));
  }

  /**
   * Returns false only if the rows that wait for {@code name} are within the ranges of its new
   * input.
   */
  static boolean hasMixedInput(PlannedVersion before, PlannedVersion after, String name) {
    return before.plan().catalog().getHistory().mixedInputs().contains(name)
        || !hasEqualUpstream(before, after, name);
  }

  private static boolean hasEqualUpstream(
      PlannedVersion before, PlannedVersion after, String name) {
    return describeUpstream(before, name).equals(describeUpstream(after, name));
  }

  private static List<Object> describeUpstream(PlannedVersion version, String name) {
    return version.findUpstream(name, _ -> true).stream()
        .<Object>map(
            upstream ->
                List.of(
                    upstream,
                    version.hasComponent(upstream)
                        ? ChangeDetails.describeDefinition(version.getComponent(upstream))
                        : Definitions.describeSyntax(
                            version.analysis().pipeline().getSource(upstream).derived())))
        .toList();
  }

  static boolean hasEqualCondition(Component previous, Component.Threshold next) {
    return Definitions.describeSyntax(next.when())
        .equals(Definitions.describeSyntax(((Component.Threshold) previous).when()));
  }

  private static boolean keepsSorting(PlannedVersion before, PlannedVersion after, String name) {
    return after.getComponent(name) instanceof Component.Threshold
        && Stream.of(before, after)
            .allMatch(
                version ->
                    version.getTask(name).inputs().getFirst().handling() == Task.Handling.SORT);
  }
}
