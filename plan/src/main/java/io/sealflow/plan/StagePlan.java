package io.sealflow.plan;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What the engines of one stage compute. Outputs are indexes into the topology's outputs.
 *
 * @param streams by name, the streams that the tasks emit
 * @param orderOutputs by component name, the outputs that record an ordered component's inputs
 * @param errorOutputs by component name, the outputs for the failures of tasks that can fail. They
 *     are separate, because the interleaving of tasks differs between replicas.
 */
public record StagePlan(
    List<Task> tasks,
    List<Shuffle> shuffles,
    Speculations speculations,
    Map<String, EmittedStream> streams,
    Map<String, Integer> orderOutputs,
    Map<String, Integer> errorOutputs) {
  public static final int NO_OUTPUT = -1;

  /**
   * Where the rows of a task's output go.
   *
   * @param output {@link #NO_OUTPUT} if no feed or sink reads the stream itself
   * @param storedFields the fields that {@code output} has, in schema order
   * @param sinkOutputs by stream name, the sinks that inline components compute from these rows
   * @param errorOutput for the failures of those components; {@link #NO_OUTPUT} if none can fail
   */
  public record EmittedStream(
      int output, List<String> storedFields, Map<String, Integer> sinkOutputs, int errorOutput) {}

  /** Returns the outputs of {@code task} and of the inline components that read its streams. */
  public List<Integer> getOutputs(Task task) {
    Stream<Integer> streamOutputs =
        task.outputs().stream()
            .flatMap(output -> Stream.ofNullable(streams.get(output.stream())))
            .flatMap(
                stream ->
                    Stream.concat(
                        Stream.of(stream.output, stream.errorOutput),
                        stream.sinkOutputs.values().stream()));
    return Stream.concat(streamOutputs, Stream.ofNullable(errorOutputs.get(task.getName())))
        .filter(output -> output != NO_OUTPUT)
        .toList();
  }
}
