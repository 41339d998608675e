package io.sealflow.planner.plan;

import io.sealflow.model.SealTerm;
import io.sealflow.plan.Task;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the sealed times of a source at which a task can emit output. */
final class ReleasePeriods {
  private ReleasePeriods() {}

  /** Returns a period such that only a seal that passes one of its multiples releases output. */
  static long findPeriodMillis(List<Task> tasks, String source) {
    return findPeriod(tasks, source).orElse(1L);
  }

  /** Returns empty if no seal of {@code source} before its end releases output of {@code tasks}. */
  static Optional<Long> findPeriod(List<Task> tasks, String source) {
    return tasks.stream()
        .flatMap(task -> getReleasingTerms(task).stream())
        .filter(term -> term.source().equals(source))
        .flatMap(term -> term.timeFields().stream())
        .map(field -> BigInteger.valueOf(field.closing().getPeriodMillis()))
        .filter(period -> period.signum() > 0)
        .reduce(BigInteger::gcd)
        .map(BigInteger::longValueExact);
  }

  /** Returns the sources whose timed seals the output of {@code task} waits for. */
  static Set<String> findAwaitedSources(Task task) {
    return getReleasingTerms(task).stream()
        .filter(term -> term.isTimed() && !term.awaitsEndOfStream())
        .map(SealTerm::source)
        .collect(Collectors.toSet());
  }

  private static List<SealTerm> getReleasingTerms(Task task) {
    List<SealTerm> terms = new ArrayList<>(task.finishTerms());
    terms.addAll(task.holdTerms());
    for (Task.Input input : task.inputs()) {
      if (input.handling() != Task.Handling.SORT || task.holdTerms().isEmpty()) {
        terms.addAll(input.waitTerms());
      }
    }
    return terms;
  }
}
