package io.sealflow.planner.change;

import io.sealflow.analyzer.Analysis;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.Signature;
import io.sealflow.model.Source;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.model.load.RegexpCaseFolding;
import io.sealflow.operators.EarlierDefinition;
import java.lang.reflect.RecordComponent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Describes what the streams of a pipeline mean, by values that are equal across pipelines if the
 * meaning is. The names of stateless components do not count. The output of a stateful component is
 * described by its name, because a change of that component is judged by itself.
 */
final class Definitions {
  /** Whether the constants of expressions are part of a definition. */
  enum Constants {
    COMPARED,
    IGNORED
  }

  /** The definition of a field that producers send. */
  record SentField(String source, String name) {}

  private record FieldKey(String stream, String field, Constants constants) {}

  /** Record components with the rules of a release or a time zone, which an upgrade may change. */
  private static final Set<String> RULE_PARTS = Set.of("rules", "hasStrictSyntax");

  private final Analysis analysis;
  private final boolean identifiesBranches;
  private final Map<Object, Integer> ids;
  private final Map<Object, Object> definitions = new HashMap<>();

  /**
   * Creates the definitions of one pipeline.
   *
   * @param ids shared by the compared pipelines. It numbers the definitions, which would otherwise
   *     grow exponentially along a chain of components.
   */
  Definitions(Analysis analysis, Map<Object, Integer> ids) {
    this(analysis, ids, true);
  }

  private Definitions(Analysis analysis, Map<Object, Integer> ids, boolean identifiesBranches) {
    this.identifiesBranches = identifiesBranches;
    this.analysis = analysis;
    this.ids = ids;
  }

  /**
   * Returns definitions in which a field depends neither on the rows of a union's branches nor on
   * its side of a join.
   */
  Definitions ignoreBranchRows() {
    return new Definitions(analysis, ids, false);
  }

  /**
   * Returns, with their rows and how often they occur, the operations from the nearest sources or
   * stateful components to {@code stream} that can fail, and so remove a row. Those that yield
   * timestamps fail only at the limits of that type, and are left out.
   */
  Map<Object, Integer> countFailures(String stream) {
    Map<Object, Integer> counts = new HashMap<>();
    Set<String> visited = new HashSet<>(Set.of(stream));
    for (Deque<String> pending = new ArrayDeque<>(visited); !pending.isEmpty(); ) {
      String current = pending.remove();
      List<Object> failures = new ArrayList<>();
      Component component = findStatelessProducer(current);
      String producerName = analysis.getStream(current).component();
      if (producerName == null) {
        analysis
            .pipeline()
            .getSource(current)
            .derived()
            .forEach(field -> addFailures(field.expression(), current, failures));
      } else {
        Component producer = analysis.getComponent(producerName).component();
        String input = producer.getInputs().getFirst().stream();
        EarlierDefinition.of(0, producer)
            .results()
            .forEach(field -> addFailures(field.expression(), input, failures));
      }
      failures.forEach(
          failure -> counts.merge(List.of(failure, describeRows(current)), 1, Integer::sum));
      if (component != null) {
        component.getInputs().stream()
            .map(Signature.Input::stream)
            .filter(visited::add)
            .forEach(pending::add);
      }
    }
    return counts;
  }

  private void addFailures(Expression expression, String input, List<Object> failures) {
    failures.addAll(
        new FailingOperations(
                (value, constants) ->
                    describeValue(
                        value, constants, field -> describeField(input, field, constants)))
            .describeFailures(expression, List.of()));
  }

  /** Returns the definition of the set of rows that {@code stream} has. */
  Object describeRows(String stream) {
    return getDefinition(stream, () -> computeRows(stream));
  }

  /** Returns the definition of the value of {@code field} in the rows of {@code stream}. */
  Object describeField(String stream, String field, Constants constants) {
    return getDefinition(
        new FieldKey(stream, field, constants), () -> computeField(stream, field, constants));
  }

  /** Returns the definitions of the fields that {@code field} copies, through unions and joins. */
  Set<Object> findOriginals(String stream, String field) {
    Set<Object> originals = new HashSet<>();
    Set<FieldKey> visited = new HashSet<>(Set.of(new FieldKey(stream, field, Constants.IGNORED)));
    for (Deque<FieldKey> pending = new ArrayDeque<>(visited); !pending.isEmpty(); ) {
      FieldKey key = pending.remove();
      List<FieldKey> copied = findCopiedFields(key);
      if (copied.isEmpty()) {
        originals.add(describeField(key.stream, key.field, key.constants));
      }
      copied.stream().filter(visited::add).forEach(pending::add);
    }
    return originals;
  }

  /** Returns the input fields that the producer of a stream copies into a field. */
  private List<FieldKey> findCopiedFields(FieldKey key) {
    String producer = analysis.getStream(key.stream).component();
    if (producer == null) {
      return List.of();
    }
    Component component = analysis.getComponent(producer).component();
    List<Signature.Input> inputs = component.getInputs();
    if (component instanceof Component.Join join && !join.on().contains(key.field)) {
      String right = join.getRightCopies().get(key.field);
      return List.of(
          right == null
              ? new FieldKey(inputs.getFirst().stream(), key.field, key.constants)
              : new FieldKey(inputs.getLast().stream(), right, key.constants));
    }
    List<FieldKey> copied = new ArrayList<>();
    for (ComponentPath path : component.signature().paths()) {
      String original = path.preserves().get(key.field);
      boolean isOfStream =
          component.getOutputs().stream()
              .anyMatch(
                  output -> output.name().equals(path.to()) && output.stream().equals(key.stream));
      if (isOfStream && original != null) {
        copied.add(
            new FieldKey(
                component.signature().getInput(path.from()).stream(), original, key.constants));
      }
    }
    return copied;
  }

  /** Returns the form of a part of a component, in which each field is its name. */
  static Object describeSyntax(@Nullable Object value) {
    return describeValue(value, Constants.COMPARED, name -> name);
  }

  /** Returns the form of {@code expression} without the values of its constants. */
  static Object describeShape(Expression expression) {
    return describeValue(expression, Constants.IGNORED, name -> name);
  }

  /** Returns the form of {@code value} without the record components {@code ignoredNames}. */
  static Object describeSyntax(Record value, Set<String> ignoredNames) {
    return describeRecord(value, ignoredNames, Definitions::describeSyntax);
  }

  private Object getDefinition(Object key, Supplier<Object> computeDefinition) {
    // On a cycle, the key stands for its own definition.
    Object known = definitions.putIfAbsent(key, key);
    if (known != null) {
      return known;
    }
    Object definition = computeDefinition.get();
    if (definition instanceof Collection || definition instanceof Map) {
      definition = ids.computeIfAbsent(definition, _ -> ids.size());
    }
    definitions.put(key, definition);
    return definition;
  }

  private Object computeRows(String stream) {
    Component component = findStatelessProducer(stream);
    if (component == null) {
      return stream;
    }
    String input = component.getInputs().getFirst().stream();
    return switch (component) {
      case Component.Filter filter ->
          List.of(
              describeRows(input),
              describeValue(
                  filter.where(),
                  Constants.COMPARED,
                  field -> describeField(input, field, Constants.IGNORED)));
      case Component.Mapping _, Component.Lookup _ -> describeRows(input);
      case Component.Union _ -> countInputRows(component);
      default -> List.of(stream, countInputRows(component));
    };
  }

  Map<Object, Long> countInputRows(Component component) {
    return component.getInputs().stream()
        .map(input -> describeRows(input.stream()))
        .collect(Collectors.groupingBy(rows -> rows, Collectors.counting()));
  }

  private Object computeField(String stream, String field, Constants constants) {
    String producer = analysis.getStream(stream).component();
    if (producer == null) {
      Source source = analysis.pipeline().getSource(stream);
      Expression derived = findExpression(source.derived(), field);
      return derived == null
          ? new SentField(stream, field)
          : describeValue(derived, constants, name -> describeField(stream, name, constants));
    }
    Component component = analysis.getComponent(producer).component();
    Signature.Input first = component.getInputs().getFirst();
    Function<String, Object> describeInput = name -> describeField(first.stream(), name, constants);
    return switch (component) {
      case Component.Mapping mapping ->
          describeValue(findExpression(mapping.fields(), field), constants, describeInput);
      case Component.Lookup lookup when first.schema().indexOf(field) < 0 ->
          List.of(field, lookup.on().stream().map(describeInput).toList());
      case Component.Filter _, Component.Lookup _ -> describeInput.apply(field);
      case Component.Union _ -> describeUnionField(component, field, constants);
      case Component.Aggregate aggregate ->
          describeResult(stream, field, aggregate.compute(), constants, describeInput);
      case Component.Threshold threshold ->
          describeResult(stream, field, threshold.select(), constants, describeInput);
      case Component.Join join
          when identifiesBranches && join.getRightCopies().containsKey(field) ->
          // Both inputs may copy the same source field, from different records.
          List.of(stream, describeCopy(stream, field, constants));
      default -> describeCopy(stream, field, constants);
    };
  }

  /**
   * Pairs each definition with the rows of its branch. Branches with equal rows keep their order.
   */
  private Object describeUnionField(Component union, String field, Constants constants) {
    Set<Object> branches = new HashSet<>();
    Map<Object, List<Object>> branchesByRows = new HashMap<>();
    for (Signature.Input input : union.getInputs()) {
      Object definition = describeField(input.stream(), field, constants);
      branches.add(definition);
      branchesByRows
          .computeIfAbsent(describeRows(input.stream()), _ -> new ArrayList<>())
          .add(definition);
    }
    if (branches.size() == 1) {
      return branches.iterator().next();
    }
    return identifiesBranches ? branchesByRows : branches;
  }

  /** The constants within aggregates always count, because they select the state. */
  private static Object describeResult(
      String stream,
      String field,
      List<NamedExpression> results,
      Constants constants,
      Function<String, Object> describeInput) {
    Expression result = findExpression(results, field);
    return List.of(
        stream,
        field,
        describeValue(
            result, constants, constants == Constants.COMPARED ? describeInput : name -> name),
        describeSyntax(result == null ? null : List.copyOf(Expressions.getAggregates(result))));
  }

  /** A field that all emitting paths copy has the meaning of the originals. */
  private Object describeCopy(String stream, String field, Constants constants) {
    Set<Object> originals = new HashSet<>();
    findCopiedFields(new FieldKey(stream, field, constants))
        .forEach(key -> originals.add(describeField(key.stream, key.field, constants)));
    return originals.size() == 1 ? originals.iterator().next() : List.of(stream, field, originals);
  }

  private @Nullable Component findStatelessProducer(String stream) {
    String producer = analysis.getStream(stream).component();
    return producer != null && analysis.getComponent(producer).isStateless()
        ? analysis.getComponent(producer).component()
        : null;
  }

  static @Nullable Expression findExpression(List<NamedExpression> fields, String name) {
    return fields.stream()
        .filter(field -> field.name().equals(name))
        .map(NamedExpression::expression)
        // Since V2, the loader adds such a cast to remove -0.0.
        .map(
            value ->
                value instanceof Expression.Cast cast && cast.type() == cast.operand().type()
                    ? cast.operand()
                    : value)
        .findFirst()
        .orElse(null);
  }

  static Object describeValue(
      @Nullable Object value, Constants constants, Function<String, Object> describeField) {
    Function<@Nullable Object, Object> describePart =
        part -> describeValue(part, constants, describeField);
    return switch (value) {
      case null -> Optional.empty();
      case Expression.FieldReference reference -> describeField.apply(reference.field().name());
      case Expression.Literal literal when constants == Constants.IGNORED -> literal.type();

      case Component.Custom custom ->
          List.of(
              describeRecord(custom, Set.of("parameters"), describePart),
              Component.Custom.describeParameters(custom.parameters()));
      case Expression.Call call ->
          describeRecord(RegexpCaseFolding.restorePattern(call), Set.of(), describePart);
      case Record record -> describeRecord(record, Set.of(), describePart);
      case List<?> list -> list.stream().map(describePart).toList();
      default -> value;
    };
  }

  /** Reflection makes every component of a record count, also one that is added later. */
  private static Object describeRecord(
      Record value, Set<String> ignoredNames, Function<@Nullable Object, Object> describePart) {
    List<Object> parts = new ArrayList<>(List.of(value.getClass()));
    for (RecordComponent part : value.getClass().getRecordComponents()) {
      try {
        if (!ignoredNames.contains(part.getName()) && !RULE_PARTS.contains(part.getName())) {
          parts.add(describePart.apply(part.getAccessor().invoke(value)));
        }
      } catch (ReflectiveOperationException exception) {
        throw new IllegalStateException(exception);
      }
    }
    return parts;
  }
}
