package io.sealflow.planner.change;

import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.RuleVersion;
import io.sealflow.operators.custom.CustomFactory;
import io.sealflow.plan.Task;
import io.sealflow.planner.change.ComponentChange.Risk;
import java.util.List;
import java.util.Set;

/**
 * Finds state that fits the new component, but lacks a fact that its results need. Only a replay of
 * truncated input could restore that fact, so the operator must decide.
 *
 * @param emptySources those that have no event before the barrier
 */
record UndecidableState(PlannedVersion before, PlannedVersion after, Set<String> emptySources) {
  /** Returns {@code change} with the risks of its state. */
  ComponentChange addRisks(ComponentChange change) {
    String name = change.name();
    ComponentChange result = change;
    if (leavesArrivalOrder(name) && mayHaveState(name)) {
      result =
          result.addRisk(
              new Risk(
                  "it leaves arrival order, in which it kept only the right record of each key that arrived last, so a left record can match one that is not the newest at its time",
                  "'force_order: true' keeps arrival order; --accept %1$s matches those records regardless; --reset %1$s discards them"
                      .formatted(name)));
    }
    if (cannotMergeZeros(name) && mayHaveState(name)) {
      result =
          result.addRisk(
              new Risk(
                  "release 0.1.0 kept the keys 0.0 and -0.0 apart, and its state cannot be merged if it has both",
                  "--accept %s continues with the state of 0.0, or of -0.0 if only that exists"
                      .formatted(name)));
    }
    return result;
  }

  private boolean leavesArrivalOrder(String name) {
    return isLatestJoin(after.getComponent(name))
        && before.getTask(name).inputs().getLast().handling() == Task.Handling.IMMEDIATE
        && after.getTask(name).inputs().getLast().handling() != Task.Handling.IMMEDIATE;
  }

  private boolean cannotMergeZeros(String name) {
    if (before.analysis().pipeline().rules() != RuleVersion.V1
        || !RuleCorrections.hasFloatKey(before.getTask(name))) {
      return false;
    }
    Component component = after.getComponent(name);
    return component instanceof Component.Custom
        ? !isMergeableFold(component)
        : isLatestJoin(component) && after.getTask(name).orderBy().isEmpty();
  }

  private boolean isMergeableFold(Component custom) {
    List<ComponentPath> paths = custom.signature().paths();
    var factory = (CustomFactory) after.plan().catalog().createFactory(custom);
    if (!factory.isMergeable()
        || paths.stream().noneMatch(ComponentPath::isFinal)
        || paths.stream().anyMatch(path -> path.label().isWriting() && !path.commutative())) {
      return false;
    }
    CustomFactory.DeclaredState state = factory.describeState();
    return !state.hasTimers() && !state.hasExpiry();
  }

  private static boolean isLatestJoin(Component component) {
    return component instanceof Component.Join join && join.kind() == Component.JoinKind.LATEST;
  }

  private boolean mayHaveState(String name) {
    return !before.findUpstream(name, _ -> true).stream()
        .filter(before::hasSource)
        .allMatch(emptySources::contains);
  }
}
