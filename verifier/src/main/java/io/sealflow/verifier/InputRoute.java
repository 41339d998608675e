package io.sealflow.verifier;

import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.Pipeline;
import io.sealflow.model.Source;
import io.sealflow.model.expression.Expression;
import io.sealflow.operators.StatelessOperator;
import io.sealflow.operators.factory.Operators;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The stateless components between a source or stateful output and an input. Generated records pass
 * through them, so a component sees only records that its upstream filters and maps can produce.
 *
 * @param rootStream the stream on which records are generated
 * @param constants the literals of the route's expressions
 * @param tableKeys the key values of the route's lookup tables, by field name
 */
record InputRoute(
    String rootStream,
    Schema rootSchema,
    List<Hop> hops,
    List<Object> constants,
    Map<String, List<Object>> tableKeys) {
  private static final int MAX_ROUTE_COUNT = 16;

  /** The input {@code input} of a stateless operator. */
  record Hop(StatelessOperator operator, int input) {}

  /** Returns a route for each way to {@code stream} through unions. */
  static List<InputRoute> findRoutes(Pipeline pipeline, String stream, Set<String> sampledStreams) {
    for (Source source : pipeline.sources()) {
      if (source.name().equals(stream)) {
        InputRoute route = createRoot(stream, source.sentSchema());
        route.hops.add(new Hop(Operators.createDerivedFields(source), 0));
        return List.of(route);
      }
    }
    Optional<Component> producer =
        pipeline.components().stream()
            .filter(each -> each.getName().equals(stream) && Operators.isStateless(each))
            .findFirst();
    if (producer.isEmpty() || sampledStreams.contains(stream)) {
      return List.of(
          createRoot(stream, Objects.requireNonNull(pipeline.getStreamSchemas().get(stream))));
    }
    // A stream that is already on the route ends it, because the route would otherwise be a cycle.
    Set<String> roots = new HashSet<>(sampledStreams);
    roots.add(stream);
    Component component = producer.get();
    List<InputRoute> routes = new ArrayList<>();
    for (int input = 0;
        input < component.getInputs().size() && routes.size() < MAX_ROUTE_COUNT;
        input++) {
      for (InputRoute route :
          findRoutes(pipeline, component.getInputs().get(input).stream(), roots)) {
        route.addHop(component, input);
        routes.add(route);
      }
    }
    return routes;
  }

  /** Returns the rows that reach the input, and the index in {@code rootRows} of each. */
  StatelessOperator.Result applyHops(Batch rootRows) {
    Rows rows = Rows.of(rootRows);
    int[] origins = IntStream.range(0, rootRows.rowCount()).toArray();
    for (Hop hop : hops) {
      StatelessOperator.Result result = hop.operator().apply(hop.input(), rows, _ -> {});
      rows = result.rows();
      int[] inputRows = result.inputRows();
      if (inputRows != null) {
        int[] previous = origins;
        origins =
            Arrays.stream(inputRows, 0, rows.getRowCount()).map(row -> previous[row]).toArray();
      }
    }
    return new StatelessOperator.Result(rows, origins, new int[0]);
  }

  private static InputRoute createRoot(String stream, Schema schema) {
    return new InputRoute(stream, schema, new ArrayList<>(), new ArrayList<>(), new HashMap<>());
  }

  private void addHop(Component component, int input) {
    hops.add(new Hop(Operators.createStateless(component), input));
    switch (component) {
      case Component.Filter filter -> addLiterals(filter.where());
      case Component.Mapping mapping ->
          mapping.fields().forEach(field -> addLiterals(field.expression()));
      case Component.Lookup lookup -> {
        for (String key : lookup.on()) {
          int column = lookup.table().schema().requireIndex(key);
          tableKeys.put(
              key,
              lookup.table().rows().stream()
                  .<Object>map(row -> Objects.requireNonNull(row.get(column)))
                  .toList());
        }
      }
      default -> {}
    }
  }

  private void addLiterals(Expression expression) {
    if (expression instanceof Expression.Literal literal && literal.value() != null) {
      constants.add(literal.value());
    }
    expression.getOperands().forEach(this::addLiterals);
  }
}
