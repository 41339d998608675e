package io.sealflow.planner.plan;

import io.sealflow.model.Signature;
import io.sealflow.plan.Task;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the inputs that a seal step must wait for, and the streams whose logs therefore need step
 * markers. Any other task reads no steps at all.
 */
final class StepDemand {
  private record AwaitedInput(Task task, int input) {}

  private final AnalyzedGraph graph;
  private final Set<AwaitedInput> awaitedInputs = new HashSet<>();
  private final Set<String> markedStreams = new HashSet<>();
  private final Deque<String> pendingStreams = new ArrayDeque<>();

  /** {@code tableStreams} are the sinks whose tables await steps. */
  StepDemand(AnalyzedGraph graph, List<Task> tasks, List<String> tableStreams) {
    this.graph = graph;
    Map<String, Task> producers = new HashMap<>();
    for (Task task : tasks) {
      task.outputs().forEach(output -> producers.put(output.stream(), task));
      task.inputs().stream()
          .filter(input -> isNeededByTask(task, input))
          .forEach(input -> await(task, input));
    }
    tableStreams.forEach(this::markOrigins);
    while (!pendingStreams.isEmpty()) {
      String stream = pendingStreams.remove();
      Task task = producers.get(stream);
      if (task != null) {
        task.inputs().stream()
            .filter(input -> emitsInto(task, input, stream))
            .forEach(input -> await(task, input));
      }
    }
  }

  boolean isAwaited(Task task, int input) {
    return awaitedInputs.contains(new AwaitedInput(task, input));
  }

  boolean isMarked(String stream) {
    return markedStreams.contains(stream);
  }

  private void await(Task task, Task.Input input) {
    if (!graph.getTerms(input.stream()).isEmpty()
        && awaitedInputs.add(new AwaitedInput(task, input.index()))) {
      markOrigins(input.stream());
    }
  }

  private void markOrigins(String stream) {
    graph.getStreams().getOrigins(stream).stream()
        .filter(markedStreams::add)
        .forEach(pendingStreams::add);
  }

  private boolean isNeededByTask(Task task, Task.Input input) {
    boolean isWriter = graph.getAnalysis(task).writers().contains(getName(task, input));
    return switch (input.handling()) {
      case FOLD, SORT, READ -> true;
      case IMMEDIATE, UNSEALED_READ ->
          !task.freeTerms().isEmpty()
              || !input.progressTerms().isEmpty()
              || (isWriter && !task.finishTerms().isEmpty());
    };
  }

  private boolean emitsInto(Task task, Task.Input input, String stream) {
    Signature.Output output =
        task.outputs().stream()
            .filter(each -> each.stream().equals(stream))
            .findAny()
            .orElseThrow();
    return graph.getAnalysis(task).paths().stream()
        .filter(path -> path.from().equals(getName(task, input)))
        .anyMatch(path -> path.emits() && path.to().equals(output.name()));
  }

  private static String getName(Task task, Task.Input input) {
    return task.component().getInputs().get(input.index()).name();
  }
}
