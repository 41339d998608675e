package io.sealflow.planner.plan;

import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.Signature;
import io.sealflow.operators.StatelessOperator;
import io.sealflow.plan.OperatorCatalog;
import io.sealflow.plan.StreamGraph;
import java.util.BitSet;
import java.util.List;

/** Finds the fields of a stream whose values can reach a log. */
final class FieldDemand {
  private FieldDemand() {}

  /** Returns the fields of {@code stream} that are stored, or that its inline readers need. */
  static List<String> findUsedFields(StreamGraph graph, String stream) {
    Schema schema = graph.getSchema(stream);
    return findUsedColumns(graph, stream).stream()
        .mapToObj(column -> schema.getField(column).name())
        .toList();
  }

  private static BitSet findUsedColumns(StreamGraph graph, String stream) {
    BitSet allColumns = new BitSet();
    allColumns.set(0, graph.getSchema(stream).size());
    if (graph.getPipeline().sinks().stream().anyMatch(sink -> sink.stream().equals(stream))) {
      return allColumns;
    }
    BitSet columns = new BitSet();
    for (Component reader : graph.getPipeline().components()) {
      List<Signature.Input> inputs = reader.getInputs();
      for (int input = 0; input < inputs.size(); input++) {
        if (!inputs.get(input).stream().equals(stream)) {
          continue;
        }
        StatelessOperator operator =
            graph.findInline(reader.getName()) == null
                ? null
                : OperatorCatalog.createInline(graph, reader.getName());
        // A stage reads the stream from a log, and an error record quotes its input.
        if (operator == null || operator.canFail()) {
          return allColumns;
        }
        columns.or(operator.getRequiredColumns(input, findUsedColumns(graph, reader.getName())));
      }
    }
    return columns;
  }
}
