package io.sealflow.engine.shard;

import io.sealflow.model.SealTerm;
import io.sealflow.operators.StatefulOperator;
import io.sealflow.plan.Task;
import io.sealflow.protocol.seal.SealMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The least time that an input can still deliver, as of the last step. It never decreases, although
 * the terms of a replacement may give an earlier time.
 */
final class InputProgress {
  private final Task.Input input;
  private long timeMillis = SealMap.OPEN;

  private InputProgress(Task.Input input) {
    this.input = input;
  }

  /** Returns the progress of each input of {@code task} that its operator needs to know. */
  static List<InputProgress> of(Task task) {
    return task.inputs().stream()
        .filter(input -> !input.progressTerms().isEmpty())
        .map(InputProgress::new)
        .toList();
  }

  Task.Input getInput() {
    return input;
  }

  long getTimeMillis() {
    return timeMillis;
  }

  boolean canAdvance(Map<String, SealMap> sources) {
    return computeTime(sources) > timeMillis;
  }

  /**
   * Returns the work of telling {@code operator} how far {@code sources} have advanced the input.
   */
  SlicedTask advance(StatefulOperator operator, Map<String, SealMap> sources) {
    long previousMillis = timeMillis;
    timeMillis = Math.max(timeMillis, computeTime(sources));
    return operator.advanceInput(input.index(), previousMillis, timeMillis)::getAsBoolean;
  }

  /** Takes over restored sources. The operator learns the time, without any work to do. */
  void restore(StatefulOperator operator, Map<String, SealMap> sources) {
    raiseTime(operator, computeTime(sources));
  }

  /** As {@link #restore}, for a time up to which the restored state has been processed. */
  void raiseTime(StatefulOperator operator, long restoredMillis) {
    timeMillis = Math.max(timeMillis, restoredMillis);
    operator.advanceInput(input.index(), timeMillis, timeMillis);
  }

  private long computeTime(Map<String, SealMap> sources) {
    long least = SealMap.CLOSED;
    for (SealTerm term : input.progressTerms()) {
      long sealedTime = Objects.requireNonNull(sources.get(term.source())).getMinTime();
      least =
          Math.min(
              least,
              term.isTimed()
                  ? term.timeFields().getFirst().closing().apply(sealedTime)
                  : sealedTime);
    }
    return least;
  }
}
