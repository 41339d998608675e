package io.sealflow.engine.feed;

import io.sealflow.api.Schema;
import io.sealflow.engine.batch.Batches;
import io.sealflow.model.Component;
import io.sealflow.operators.RecordVersions;
import io.sealflow.operators.StatelessOperator;
import io.sealflow.operators.Versioned;
import io.sealflow.operators.factory.Operators;
import io.sealflow.operators.row.Rows;
import io.sealflow.plan.OperatorCatalog;
import io.sealflow.plan.StreamGraph;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The inline components that read one origin, directly or through each other. */
public final class InlineProgram {
  /** The name of the records as they are stored, before a source's derived fields. */
  private static final String STORED = "";

  /** Computes a stream from {@code inputs}: by position, the streams with rows of the origin. */
  private record Node(Versioned<StatelessOperator> operators, Map<Integer, String> inputs) {}

  private final StreamGraph graph;
  private final String storedStream;
  private final Schema originSchema;

  /** The column of the origin that has the record version, or -1. */
  private final int versionColumn;

  private final Map<String, Node> nodes = new LinkedHashMap<>();
  private final List<String> failingStreams = new ArrayList<>();

  public InlineProgram(StreamGraph graph, String origin) {
    this.graph = graph;
    RecordVersions versions = graph.getRecordVersions();
    originSchema =
        versions.isStreamVersioned(origin)
            ? RecordVersions.appendField(graph.getSchema(origin))
            : graph.getSchema(origin);
    versionColumn = originSchema.indexOf(RecordVersions.FIELD.name());
    for (String stream : graph.getDerivedStreams(origin)) {
      StatelessOperator operator = OperatorCatalog.createInline(graph, stream);
      if (operator != null) {
        Component component = graph.findInline(stream);
        Versioned<StatelessOperator> operators =
            component == null
                    || versionColumn < 0
                    || versions.getEarlierDefinitions(stream).isEmpty()
                ? Versioned.of(operator)
                : Operators.createStateless(component, versions);
        nodes.put(stream, new Node(operators, findInputs(component, origin)));
        if (operators.values().stream().anyMatch(StatelessOperator::canFail)) {
          failingStreams.add(stream);
        }
      }
    }
    storedStream = nodes.containsKey(origin) ? STORED : origin;
  }

  private Map<Integer, String> findInputs(@Nullable Component component, String origin) {
    if (component == null) {
      return Map.of(0, STORED);
    }
    Map<Integer, String> inputs = new LinkedHashMap<>();
    for (int input = 0; input < component.getInputs().size(); input++) {
      String stream = component.getInputs().get(input).stream();
      if (graph.getOrigins(stream).contains(origin)) {
        inputs.put(input, stream);
      }
    }
    return inputs;
  }

  /** Returns the fields of the origin, and then its record version if it has one. */
  public Schema getOriginSchema() {
    return originSchema;
  }

  /** Returns the stored columns that are needed for the failures and for {@code demands}. */
  public BitSet getRequiredColumns(List<Map.Entry<String, List<String>>> demands) {
    Map<String, BitSet> required = new HashMap<>();
    failingStreams.forEach(stream -> required.put(stream, new BitSet()));
    for (Map.Entry<String, List<String>> demand : demands) {
      Schema schema = graph.getSchema(demand.getKey());
      BitSet columns = required.computeIfAbsent(demand.getKey(), _ -> new BitSet());
      demand.getValue().forEach(field -> columns.set(schema.requireIndex(field)));
    }
    addInputColumns(required);
    BitSet columns = required.getOrDefault(storedStream, new BitSet());
    if (versionColumn >= 0) {
      columns.set(versionColumn);
    }
    return columns;
  }

  /** Propagates the required columns from each stream to its inputs, readers first. */
  private void addInputColumns(Map<String, BitSet> required) {
    for (String stream : sortInputsFirst().reversed()) {
      BitSet columns = required.get(stream);
      Node node = getNode(stream);
      if (columns != null) {
        for (StatelessOperator operator : node.operators().values()) {
          node.inputs()
              .forEach(
                  (input, upstream) ->
                      required
                          .computeIfAbsent(upstream, _ -> new BitSet())
                          .or(operator.getRequiredColumns(input, columns)));
        }
      }
    }
  }

  /** The analyzer's order of streams is arbitrary within a cycle. */
  private List<String> sortInputsFirst() {
    Map<String, Node> sorted = new LinkedHashMap<>();
    nodes.keySet().forEach(stream -> addAfterInputs(stream, sorted));
    return List.copyOf(sorted.keySet());
  }

  private void addAfterInputs(String stream, Map<String, Node> sorted) {
    Node node = nodes.get(stream);
    if (node != null && !sorted.containsKey(stream)) {
      node.inputs().values().forEach(input -> addAfterInputs(input, sorted));
      sorted.put(stream, node);
    }
  }

  private Node getNode(String stream) {
    return Objects.requireNonNull(nodes.get(stream));
  }

  public boolean canFail() {
    return !failingStreams.isEmpty();
  }

  public Evaluation evaluate(Rows stored) {
    return new Evaluation(stored);
  }

  /** The streams for one batch of the origin, each computed when it is first requested. */
  public final class Evaluation {
    private final Rows stored;
    private final StreamRows root;
    private final Map<String, StreamRows> streams = new HashMap<>();
    private final Map<String, int[]> storedIndexes = new HashMap<>();
    private final Map<String, List<Batch>> errors = new HashMap<>();

    private Evaluation(Rows stored) {
      this.stored = stored;
      root =
          new StreamRows(
              versionColumn < 0 ? stored : stored.project(Batches.getRange(0, versionColumn)),
              null,
              null);
      streams.put(storedStream, root);
    }

    public Rows getRows(String stream) {
      return getStream(stream).rows();
    }

    /** Returns the rows of {@code stream} with their record version as a further column. */
    Rows getVersionedRows(String stream) {
      return getRows(stream).appendColumn(() -> getVersions(getStream(stream)));
    }

    private Column getVersions(StreamRows stream) {
      int rowCount = stream.rows().getRowCount();
      return versionColumn < 0
          ? RecordVersions.createColumn(graph.getRecordVersions().current(), rowCount)
          : stored.select(stream.getIndexesIn(root), rowCount).getColumn(versionColumn);
    }

    /** Returns the failures of all components, in an order that depends only on the batch. */
    public List<Batch> getErrors() {
      failingStreams.forEach(this::getStream);
      return failingStreams.stream()
          .flatMap(stream -> errors.getOrDefault(stream, List.of()).stream())
          .toList();
    }

    /** Returns for each row of {@code stream} the index of the stored row that it stems from. */
    int[] getStoredIndexes(String stream) {
      return storedIndexes.computeIfAbsent(stream, _ -> getStream(stream).getIndexesIn(root));
    }

    /** Returns for each row of {@code subset}, a filter of {@code stream}, its index there. */
    int[] getIndexes(String subset, String stream) {
      return getStream(subset).getIndexesIn(getStream(stream));
    }

    private StreamRows getStream(String stream) {
      StreamRows result = streams.get(stream);
      if (result == null) {
        Node node = getNode(stream);
        List<StreamRows> branches = new ArrayList<>();
        node.inputs()
            .forEach((input, name) -> branches.add(apply(stream, node, input, getStream(name))));
        result = branches.size() == 1 ? branches.getFirst() : StreamRows.merge(branches, root);
        streams.put(stream, result);
      }
      return result;
    }

    private StreamRows apply(String stream, Node node, int input, StreamRows parent) {
      Versioned<StatelessOperator> operators = node.operators();
      int rowCount = parent.rows().getRowCount();
      if (operators.endVersions().isEmpty() || rowCount == 0) {
        return apply(stream, operators.getCurrent(), input, parent);
      }
      int[] operatorIndexes =
          Arrays.stream(getVersions(parent).values(), 0, rowCount)
              .mapToInt(operators::findIndex)
              .toArray();
      BitSet usedIndexes = new BitSet();
      Arrays.stream(operatorIndexes).forEach(usedIndexes::set);
      List<StreamRows> branches = new ArrayList<>();
      for (int index : usedIndexes.stream().toArray()) {
        int[] rows =
            IntStream.range(0, rowCount).filter(row -> operatorIndexes[row] == index).toArray();
        branches.add(
            apply(
                stream,
                operators.values().get(index),
                input,
                new StreamRows(parent.rows().filter(rows), parent, rows)));
      }
      return branches.size() == 1 ? branches.getFirst() : StreamRows.merge(branches, parent);
    }

    private StreamRows apply(
        String stream, StatelessOperator operator, int input, StreamRows parent) {
      StatelessOperator.Result result =
          operator.apply(
              input,
              parent.rows(),
              batch -> errors.computeIfAbsent(stream, _ -> new ArrayList<>()).add(batch));
      return new StreamRows(result.rows(), parent, result.inputRows());
    }
  }
}
