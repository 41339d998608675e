package io.sealflow.analyzer;

import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.PathLabel;
import io.sealflow.model.Release;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.TimerRules;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Derives the time fields of a timer's output: those of the earliest record whose {@code order_by}
 * time is at least the timer's. Such a record would still be open, and its windows contain its
 * timestamp, on which the terms of later components rely.
 *
 * <p>Counterexample: a record of 10:30 with the hour 11:00 waits in an hourly {@code deduplicate}
 * until 12:00, but the minute 10:30 of that component's output closes at 11:00.
 */
final class TimerRule {
  private TimerRule() {}

  static TimerRules getTimerRules(
      Component component,
      PlacementRule.Placement placement,
      Function<String, List<SealTerm>> streamTerms,
      RuleVersion rules) {
    if (rules == RuleVersion.V1) {
      return new TimerRules(TimerRules.UNLIMITED, Map.of());
    }
    if (!(component instanceof Component.Custom) || placement.release() != Release.PREFIX) {
      return TimerRules.DEFAULT;
    }
    Signature signature = component.signature();
    Map<String, Map<String, TimeMapping>> outputTimes = new TreeMap<>();
    for (ComponentPath path : signature.paths()) {
      // An output is complete only when the terms of all its paths are closed, so one suffices.
      if (path.emits() && path.label() == PathLabel.OW && !outputTimes.containsKey(path.to())) {
        List<SealTerm> terms = streamTerms.apply(signature.getInput(path.from()).stream());
        outputTimes.put(path.to(), getTimes(path, terms, placement.orderBy().getFirst().field()));
      }
    }
    return new TimerRules(TimerRules.MAX_CHAIN_LENGTH, outputTimes);
  }

  private static Map<String, TimeMapping> getTimes(
      ComponentPath path, List<SealTerm> terms, String orderField) {
    List<SealTerm> timed = terms.stream().filter(SealTerm::isTimed).toList();
    if (timed.isEmpty()) {
      return Map.of();
    }
    List<String> timeFields = SealTerms.getCommonTimeFields(timed);
    SealTerm term = timed.getFirst();
    TimeMapping timestamp = term.getTimeField(orderField).window().invert();
    Map<String, TimeMapping> times = new TreeMap<>();
    path.preserves()
        .forEach(
            (copy, original) -> {
              if (timeFields.contains(original)) {
                times.put(copy, timestamp.append(term.getTimeField(original).window()));
              }
            });
    return times;
  }
}
