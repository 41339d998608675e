package io.sealflow.planner.change;

import io.sealflow.model.Component;
import io.sealflow.operators.StateHistory;
import io.sealflow.operators.aggregate.AggregateFactories;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Extends the {@link StateHistory} of the running plan by one replacement. */
final class StateHistories {
  private StateHistories() {}

  /** Returns the history of {@code restoredNames}; all other components start without one. */
  static StateHistory extendHistory(
      PlannedVersion before, PlannedVersion after, List<String> restoredNames) {
    StateHistory history = before.plan().catalog().getHistory();
    Map<String, List<String>> addedAggregates = new TreeMap<>();
    List<String> changedThresholds = new ArrayList<>();
    for (String name : restoredNames) {
      Component previous = before.getComponent(name);
      if (after.getComponent(name) instanceof Component.Aggregate next) {
        List<String> known = AggregateFactories.getAggregateNames((Component.Aggregate) previous);
        addedAggregates.put(
            name,
            AggregateFactories.getAggregateNames(next).stream()
                .filter(
                    each ->
                        !known.contains(each) || history.getAddedAggregates(name).contains(each))
                .toList());
      } else if (after.getComponent(name) instanceof Component.Threshold next
          && after.analysis().getComponent(name).thresholdViolation() == null
          && (history.changedThresholds().contains(name)
              || !Definitions.describeSyntax(next.when())
                  .equals(Definitions.describeSyntax(((Component.Threshold) previous).when())))) {
        changedThresholds.add(name);
      }
    }
    addedAggregates.values().removeIf(List::isEmpty);
    return new StateHistory(addedAggregates, changedThresholds);
  }
}
