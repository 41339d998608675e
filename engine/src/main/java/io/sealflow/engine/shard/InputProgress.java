package io.sealflow.engine.shard;

import io.sealflow.engine.progress.ClosingCondition;
import io.sealflow.model.SealTerm;
import io.sealflow.operators.InputTimes;
import io.sealflow.operators.StatefulOperator;
import io.sealflow.plan.Task;
import io.sealflow.protocol.seal.SealMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * For each key, the least time that an input can still deliver, as of the last step. It never
 * decreases, although the terms of a replacement may give an earlier time.
 */
final class InputProgress {
  private final Task.Input input;
  private final ClosingCondition condition;
  private InputTimes times = InputTimes.OPEN;

  private InputProgress(Task task, Task.Input input) {
    this.input = input;
    List<SealTerm> terms = input.progressTerms();
    condition =
        ClosingCondition.of(
            terms,
            Stream.concat(task.gate().stream(), SealTerm.getFields(terms).stream()).toList(),
            List.of(task.component().getInputs().get(input.index()).schema()));
  }

  /** Returns the progress of each input of {@code task} that its operator needs to know. */
  static List<InputProgress> of(Task task) {
    return task.inputs().stream()
        .filter(input -> !input.progressTerms().isEmpty())
        .map(input -> new InputProgress(task, input))
        .toList();
  }

  Task.Input getInput() {
    return input;
  }

  /** Returns the terms, in a layout that starts with the gate. */
  ClosingCondition getCondition() {
    return condition;
  }

  InputTimes getTimes() {
    return times;
  }

  boolean canAdvance(Map<String, SealMap> sources) {
    return computeTimes(sources).findMaxAdvancedMillis(times) != SealMap.OPEN;
  }

  /**
   * Returns the work of telling {@code operator} how far {@code sources} have advanced the input.
   */
  SlicedTask advance(StatefulOperator operator, Map<String, SealMap> sources) {
    InputTimes previous = times;
    times = times.union(computeTimes(sources));
    return operator.advanceInput(input.index(), previous, times)::getAsBoolean;
  }

  /** Takes over restored sources. The operator learns the time, without any work to do. */
  void restore(StatefulOperator operator, Map<String, SealMap> sources) {
    raiseTime(operator, computeTimes(sources));
  }

  /** As {@link #restore}, for times up to which the restored state has been processed. */
  void raiseTime(StatefulOperator operator, InputTimes restored) {
    times = times.union(restored);
    operator.advanceInput(input.index(), times, times);
  }

  private InputTimes computeTimes(Map<String, SealMap> sources) {
    return InputTimes.of(
        condition.resolve(sources).parts().stream()
            .map(
                part ->
                    new InputTimes.Term(
                        part.keyColumns(),
                        part.hasOptionalKeys(),
                        part.bounds().getFirst().times()))
            .toList());
  }
}
