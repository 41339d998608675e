package io.sealflow.verifier;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Two runs whose {@code comparedStreams} must hold the same multiset of records.
 *
 * @param claim what is wrong if they do not
 */
record Experiment(
    Finding.Kind kind, String claim, Run first, Run second, List<String> comparedStreams) {
  /**
   * The steps of one instance of the component, and the clock time that it reads.
   *
   * @param isReloaded whether it runs another copy of the classes, as another process does
   */
  record Run(List<Step> steps, long clockMillis, boolean isReloaded) {
    Run(List<Step> steps, long clockMillis) {
      this(steps, clockMillis, false);
    }

    Run removeSteps(Set<Integer> ids) {
      return new Run(
          steps.stream().filter(step -> !ids.contains(step.id())).toList(),
          clockMillis,
          isReloaded);
    }
  }

  /** Returns an experiment that still {@code fails}, from which no single step can be removed. */
  Experiment shrink(Predicate<Experiment> fails) {
    Experiment smallest = this;
    int chunkSize = second.steps().size();
    boolean hasProgressed;
    do {
      chunkSize = Math.max(1, chunkSize / 2);
      hasProgressed = false;
      List<Integer> ids = smallest.second.steps().stream().map(Step::id).toList();
      for (int from = 0; from < ids.size(); from += chunkSize) {
        Set<Integer> removed =
            Set.copyOf(ids.subList(from, Math.min(ids.size(), from + chunkSize)));
        Experiment candidate =
            new Experiment(
                kind,
                claim,
                smallest.first.removeSteps(removed),
                smallest.second.removeSteps(removed),
                comparedStreams);
        if (fails.test(candidate)) {
          smallest = candidate;
          hasProgressed = true;
        }
      }
    } while (chunkSize > 1 || hasProgressed);
    return smallest;
  }
}
