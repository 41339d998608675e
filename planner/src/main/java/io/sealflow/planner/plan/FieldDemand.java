package io.sealflow.planner.plan;

import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.Signature;
import io.sealflow.operators.RecordVersions;
import io.sealflow.operators.StatelessOperator;
import io.sealflow.operators.factory.Operators;
import io.sealflow.plan.OperatorCatalog;
import io.sealflow.plan.StreamGraph;
import io.sealflow.plan.Task;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Finds the fields of a stream that are needed, directly or through inline components. */
final class FieldDemand {
  private final StreamGraph graph;
  private final Function<String, List<String>> getDirectFields;
  private final Map<String, BitSet> columnsByStream = new HashMap<>();

  private FieldDemand(StreamGraph graph, Function<String, List<String>> getDirectFields) {
    this.graph = graph;
    this.getDirectFields = getDirectFields;
  }

  /** Returns the fields of {@code stream} whose values can reach a log or a stage. */
  static List<String> findUsedFields(StreamGraph graph, String stream) {
    return new FieldDemand(
            graph, each -> isUsedWhole(graph, each) ? graph.getSchema(each).getNames() : List.of())
        .findFields(stream);
  }

  /** Returns the fields of {@code origin} from which feeds compute the inputs of {@code tasks}. */
  static List<String> findShippedFields(AnalyzedGraph graph, List<Task> tasks, String origin) {
    Function<String, List<String>> getInputFields =
        stream ->
            tasks.stream()
                .flatMap(task -> task.inputs().stream())
                .filter(input -> graph.getUnfilteredStream(input.stream()).equals(stream))
                .flatMap(input -> input.getShippedFields().stream())
                .filter(field -> !field.equals(RecordVersions.FIELD.name()))
                .toList();
    return new FieldDemand(graph.getStreams(), getInputFields).findFields(origin);
  }

  /** An error record quotes the whole input of its component. */
  private static boolean isUsedWhole(StreamGraph graph, String stream) {
    return graph.getPipeline().sinks().stream().anyMatch(sink -> sink.stream().equals(stream))
        || graph.getPipeline().components().stream()
            .filter(
                reader ->
                    reader.getInputs().stream().anyMatch(input -> input.stream().equals(stream)))
            .map(Component::getName)
            .anyMatch(
                name ->
                    graph.findInline(name) == null || OperatorCatalog.canInlineFail(graph, name));
  }

  private List<String> findFields(String stream) {
    Schema schema = graph.getSchema(stream);
    return findColumns(stream).stream().mapToObj(column -> schema.getField(column).name()).toList();
  }

  private BitSet findColumns(String stream) {
    BitSet known = columnsByStream.get(stream);
    if (known != null) {
      return known;
    }
    BitSet columns = new BitSet();
    getDirectFields
        .apply(stream)
        .forEach(field -> columns.set(graph.getSchema(stream).requireIndex(field)));
    for (Component reader : graph.getPipeline().components()) {
      List<Signature.Input> inputs = reader.getInputs();
      for (int input = 0; input < inputs.size(); input++) {
        if (inputs.get(input).stream().equals(stream)
            && graph.findInline(reader.getName()) != null) {
          for (StatelessOperator operator :
              Operators.createStateless(reader, graph.getRecordVersions()).values()) {
            columns.or(operator.getRequiredColumns(input, findColumns(reader.getName())));
          }
        }
      }
    }
    columnsByStream.put(stream, columns);
    return columns;
  }
}
