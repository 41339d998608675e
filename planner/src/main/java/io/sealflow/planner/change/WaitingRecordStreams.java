package io.sealflow.planner.change;

import io.sealflow.model.ComponentPath;
import io.sealflow.model.Signature;
import io.sealflow.plan.Task;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The streams of one pipeline that may still get rows of records from before the switch. */
final class WaitingRecordStreams {
  private final PlannedVersion pipeline;
  private final BiPredicate<String, Integer> hasWaitingRows;
  private final Set<String> streams = new HashSet<>();

  /** Finds the streams; {@code hasWaitingRows} gets a component and the index of an input. */
  WaitingRecordStreams(PlannedVersion pipeline, BiPredicate<String, Integer> hasWaitingRows) {
    this.pipeline = pipeline;
    this.hasWaitingRows = hasWaitingRows;
    for (boolean hasGrown = true; hasGrown; ) {
      hasGrown =
          streams.addAll(
              pipeline.analysis().components().keySet().stream()
                  .flatMap(
                      name -> findInputs(name).flatMap(input -> findCausedStreams(name, input)))
                  .toList());
    }
  }

  boolean contains(String stream) {
    return streams.contains(stream);
  }

  boolean reachesComponent(String name) {
    return findInputs(name).findAny().isPresent();
  }

  /** Returns the inputs at which the operator may still get records from before the switch. */
  Stream<Integer> findInputs(String name) {
    List<Signature.Input> inputs = pipeline.getComponent(name).getInputs();
    return IntStream.range(0, inputs.size())
        .filter(
            index ->
                streams.contains(inputs.get(index).stream()) || hasWaitingRows.test(name, index))
        .boxed();
  }

  /** Visits each component input through which a waiting record can reach {@code name}. */
  void visitInputs(String name, Set<String> visitedStreams, ObjIntConsumer<String> visitor) {
    findInputs(name).forEach(input -> visitInput(name, input, visitedStreams, visitor));
  }

  private void visitInput(
      String name, int input, Set<String> visitedStreams, ObjIntConsumer<String> visitor) {
    visitor.accept(name, input);
    String stream = pipeline.getComponent(name).getInputs().get(input).stream();
    if (streams.contains(stream) && visitedStreams.add(stream)) {
      String producer = Objects.requireNonNull(pipeline.analysis().getStream(stream).component());
      findInputs(producer)
          .filter(index -> findCausedStreams(producer, index).anyMatch(stream::equals))
          .forEach(index -> visitInput(producer, index, visitedStreams, visitor));
    }
  }

  /** Returns the streams with rows that the same record of {@code input} causes on all replicas. */
  private Stream<String> findCausedStreams(String name, int input) {
    if (isUnordered(pipeline, name) && !isBuffered(pipeline, name, input)) {
      return Stream.empty();
    }
    Signature signature = pipeline.getComponent(name).signature();
    List<String> outputNames =
        signature.paths().stream()
            .filter(
                path ->
                    path.emits()
                        && !path.isFinal()
                        && path.from().equals(signature.inputs().get(input).name()))
            .map(ComponentPath::to)
            .toList();
    return signature.outputs().stream()
        .filter(output -> outputNames.contains(output.name()))
        .map(Signature.Output::stream);
  }

  static boolean isBuffered(PlannedVersion version, String name, int index) {
    return version.getTask(name).inputs().stream()
        .anyMatch(input -> input.index() == index && input.handling().isBuffered());
  }

  /** Returns whether the replicas of {@code name} update their state in different orders. */
  static boolean isUnordered(PlannedVersion version, String name) {
    return version.hasState(name)
        && !version.getStage(name).mode().isOrdered()
        && !version.getTask(name).inputs().stream()
            .map(Task.Input::handling)
            .allMatch(Task.Handling::isBuffered);
  }
}
