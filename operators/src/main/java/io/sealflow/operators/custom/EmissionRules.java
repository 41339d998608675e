package io.sealflow.operators.custom;

import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.PathLabel;
import io.sealflow.model.Signature;
import io.sealflow.model.TimerRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Where the declared paths let a component emit on one output, and what they preserve.
 *
 * @param recordRules for each input, the rule of {@code onRecord}
 * @param timerTimes by column, the function of the timer's time for the source {@link #TIMER_TIME}
 */
record EmissionRules(
    List<Rule> recordRules, Rule timerRule, Map<Integer, TimeMapping> timerTimes, Rule closeRule) {
  /** The source of a timestamp that is computed from the timer's time. */
  static final int TIMER_TIME = -1;

  /** The source of a timestamp that must not precede the timer's time, which may be sealed. */
  static final int NOT_BEFORE_TIMER = -2;

  /**
   * Output column {@code column} must equal the column {@code source} of the record, or of the key
   * in {@code onTimer} and {@code onClose}.
   */
  record Preserved(int column, int source) {}

  /** What applies to one callback. */
  record Rule(boolean isAllowed, List<Preserved> preserved) {}

  static EmissionRules of(Signature signature, Signature.Output output, TimerRules timerRules) {
    List<ComponentPath> paths =
        signature.paths().stream()
            .filter(path -> path.to().equals(output.name()) && path.emits())
            .toList();
    List<Rule> recordRules = new ArrayList<>();
    for (Signature.Input input : signature.inputs()) {
      recordRules.add(
          createRule(
              paths,
              path -> path.from().equals(input.name()) && !path.isFinal(),
              (target, source) ->
                  Stream.of(
                      new Preserved(
                          output.schema().requireIndex(target),
                          input.schema().requireIndex(source)))));
    }
    List<String> gate = signature.getEffectiveGate();
    BiFunction<String, String, Stream<Preserved>> fromKey =
        (target, source) ->
            gate.contains(source)
                ? Stream.of(
                    new Preserved(output.schema().requireIndex(target), gate.indexOf(source)))
                : Stream.empty();
    Map<Integer, TimeMapping> timerTimes = getTimerTimes(signature, output, paths, timerRules);
    return new EmissionRules(
        recordRules,
        createRule(
            paths,
            path -> path.label() == PathLabel.OW,
            (target, source) ->
                Stream.concat(
                    fromKey.apply(target, source), fromTimer(output, target, timerTimes))),
        timerTimes,
        createRule(paths, ComponentPath::isFinal, fromKey));
  }

  /**
   * A copy of the first {@code order_by} field is the timer's time, unless the rules compute it.
   */
  private static Map<Integer, TimeMapping> getTimerTimes(
      Signature signature,
      Signature.Output output,
      List<ComponentPath> paths,
      TimerRules timerRules) {
    Map<Integer, TimeMapping> times = new HashMap<>();
    timerRules
        .outputTimes()
        .getOrDefault(output.name(), Map.of())
        .forEach((field, mapping) -> times.put(output.schema().requireIndex(field), mapping));
    String timeField =
        signature.orderBy().isEmpty() ? null : signature.orderBy().getFirst().field();
    paths.stream()
        .filter(path -> path.label() == PathLabel.OW)
        .flatMap(path -> path.preserves().entrySet().stream())
        .filter(copy -> copy.getValue().equals(timeField))
        .forEach(
            copy ->
                times.putIfAbsent(
                    output.schema().requireIndex(copy.getKey()), TimeMapping.IDENTITY));
    return times;
  }

  private static Stream<Preserved> fromTimer(
      Signature.Output output, String target, Map<Integer, TimeMapping> timerTimes) {
    int column = output.schema().requireIndex(target);
    return output.schema().getField(column).type().isTimestamp()
        ? Stream.of(
            new Preserved(column, timerTimes.containsKey(column) ? TIMER_TIME : NOT_BEFORE_TIMER))
        : Stream.empty();
  }

  private static Rule createRule(
      List<ComponentPath> paths,
      Predicate<ComponentPath> isApplicable,
      BiFunction<String, String, Stream<Preserved>> resolver) {
    return new Rule(
        paths.stream().anyMatch(isApplicable),
        paths.stream()
            .filter(isApplicable)
            .flatMap(path -> path.preserves().entrySet().stream())
            .flatMap(entry -> resolver.apply(entry.getKey(), entry.getValue()))
            .distinct()
            .toList());
  }
}
