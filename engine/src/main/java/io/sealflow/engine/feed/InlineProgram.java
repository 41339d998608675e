package io.sealflow.engine.feed;

import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.operators.StatelessOperator;
import io.sealflow.operators.row.Rows;
import io.sealflow.plan.OperatorCatalog;
import io.sealflow.plan.StreamGraph;
import io.sealflow.protocol.batch.Batch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The inline components that read one origin, directly or through each other. */
public final class InlineProgram {
  /** The name of the records as they are stored, before a source's derived fields. */
  private static final String STORED = "";

  /** Computes a stream from {@code inputs}: by position, the streams with rows of the origin. */
  private record Node(StatelessOperator operator, Map<Integer, String> inputs) {}

  private final StreamGraph graph;
  private final String storedStream;
  private final Map<String, Node> nodes = new LinkedHashMap<>();
  private final List<String> failingStreams = new ArrayList<>();

  public InlineProgram(StreamGraph graph, String origin) {
    this.graph = graph;
    for (String stream : graph.getDerivedStreams(origin)) {
      StatelessOperator operator = OperatorCatalog.createInline(graph, stream);
      if (operator != null) {
        nodes.put(stream, new Node(operator, findInputs(graph.findInline(stream), origin)));
        if (operator.canFail()) {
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
    return required.getOrDefault(storedStream, new BitSet());
  }

  /** Propagates the required columns from each stream to its inputs, readers first. */
  private void addInputColumns(Map<String, BitSet> required) {
    for (String stream : sortInputsFirst().reversed()) {
      BitSet columns = required.get(stream);
      Node node = getNode(stream);
      if (columns != null) {
        node.inputs()
            .forEach(
                (input, upstream) ->
                    required
                        .computeIfAbsent(upstream, _ -> new BitSet())
                        .or(node.operator().getRequiredColumns(input, columns)));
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
    private final StreamRows root;
    private final Map<String, StreamRows> streams = new HashMap<>();
    private final Map<String, int[]> storedIndexes = new HashMap<>();
    private final Map<String, List<Batch>> errors = new HashMap<>();

    private Evaluation(Rows stored) {
      root = new StreamRows(stored, null, null);
      streams.put(storedStream, root);
    }

    public Rows getRows(String stream) {
      return getStream(stream).rows();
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
      StatelessOperator.Result result =
          node.operator()
              .apply(
                  input,
                  parent.rows(),
                  batch -> errors.computeIfAbsent(stream, _ -> new ArrayList<>()).add(batch));
      return new StreamRows(result.rows(), parent, result.inputRows());
    }
  }
}
