package io.sealflow.planner.change;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.model.Component;
import io.sealflow.model.LookupTable;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expressions;
import io.sealflow.operators.EarlierDefinition;
import io.sealflow.operators.expression.ExpressionProperties;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Describes what the stateless built-ins compute from the waiting records of one record version. A
 * stream is a multiset of paths, each of which yields at most one row for a record of its origin.
 * The ids do not depend on how the components are named, split or merged.
 */
final class WaitingRecordPaths {
  static final Expression TRUE = new Expression.Literal(FieldType.BOOL, true);

  /**
   * A function of the fields of the origin.
   *
   * @param id equal only for equal functions
   * @param expression null for a field of the origin or of a table
   * @param operands the values of the operands of {@code expression}, or of the key of a table
   */
  record Value(int id, FieldType type, @Nullable Expression expression, List<Value> operands) {}

  /** One component of a path, which reads {@code fields} at its input {@code input}. */
  record Step(
      Component component, EarlierDefinition definition, int input, Map<String, Value> fields) {}

  /**
   * The row that one sequence of built-ins computes.
   *
   * @param conditions by id, the conjuncts that a record must satisfy
   * @param failingValues by id, the first evaluation of each value that is computed for each row
   *     that arrives, and that can fail other than by an overflow
   * @param evaluations the same for the values that can fail in any way
   */
  record Path(
      String origin,
      List<Step> steps,
      Map<String, Value> fields,
      Map<Integer, Value> conditions,
      Map<Integer, Evaluation> failingValues,
      Map<Integer, Evaluation> evaluations) {}

  /**
   * The rows for which a value is computed, by the ids of conditions.
   *
   * @param trueConditions those of the preceding filters
   * @param nonFalseConditions those, and the preceding conjuncts that can be null
   * @param conditionId the condition that contains the value; null for a field
   */
  record Evaluation(
      Set<Integer> trueConditions, Set<Integer> nonFalseConditions, @Nullable Integer conditionId) {
    boolean hasGuardsOf(Evaluation other) {
      return findMissingGuards(other).isEmpty();
    }

    /** Returns the ids that only {@code other} has, once for each of the two sets. */
    List<Integer> findMissingGuards(Evaluation other) {
      return Stream.concat(
              other.trueConditions.stream().filter(id -> !trueConditions.contains(id)),
              other.nonFalseConditions.stream().filter(id -> !nonFalseConditions.contains(id)))
          .toList();
    }
  }

  /**
   * Where the paths of one pipeline start.
   *
   * @param cuts the streams of built-ins that are not expanded for their readers
   * @param findOrigin returns, for a stream that is not expanded, its name in the running pipeline;
   *     or null if no waiting record reaches it
   */
  record Scope(
      PlannedVersion pipeline, Set<String> cuts, Function<String, @Nullable String> findOrigin) {}

  private final Scope scope;
  private final Function<Component, EarlierDefinition> selectDefinition;
  private final Map<Object, Integer> ids;
  private final Map<String, List<Path>> paths = new HashMap<>();

  /**
   * Creates the descriptions for one pipeline.
   *
   * @param selectDefinition returns the definition of a component for the record version
   * @param ids as for {@link Definitions}
   */
  WaitingRecordPaths(
      Scope scope,
      Function<Component, EarlierDefinition> selectDefinition,
      Map<Object, Integer> ids) {
    this.scope = scope;
    this.selectDefinition = selectDefinition;
    this.ids = ids;
  }

  /** Returns the paths that end in {@code stream}, which is expanded also if it is a cut. */
  List<Path> findPaths(String stream) {
    List<Path> result = paths.get(stream);
    if (result == null) {
      result = scope.pipeline.isBuiltIn(stream) ? expandStream(stream) : startPath(stream);
      paths.put(stream, result);
    }
    return result;
  }

  private List<Path> expandStream(String stream) {
    Component component = scope.pipeline.getComponent(stream);
    EarlierDefinition definition = selectDefinition.apply(component);
    List<Path> result = new ArrayList<>();
    for (int index = 0; index < component.getInputs().size(); index++) {
      String input = component.getInputs().get(index).stream();
      for (Path path : scope.cuts.contains(input) ? startPath(input) : findPaths(input)) {
        result.add(extendPath(path, new Step(component, definition, index, path.fields)));
      }
    }
    return result;
  }

  private List<Path> startPath(String stream) {
    String origin = scope.findOrigin.apply(stream);
    if (origin == null) {
      return List.of();
    }
    Map<String, Value> fields = new HashMap<>();
    for (Field field : scope.pipeline.plan().graph().getSchema(stream).fields()) {
      fields.put(
          field.name(),
          new Value(
              getId(List.of(origin, field.name(), field.type())), field.type(), null, List.of()));
    }
    return List.of(new Path(origin, List.of(), fields, Map.of(), Map.of(), Map.of()));
  }

  private Path extendPath(Path path, Step step) {
    Map<Integer, Value> conditions = new LinkedHashMap<>(path.conditions);
    Map<Integer, Evaluation> failingValues = new HashMap<>(path.failingValues);
    Map<Integer, Evaluation> evaluations = new HashMap<>(path.evaluations);
    BiConsumer<Expression, Evaluation> addEvaluation =
        (expression, evaluation) -> {
          findFailingValues(expression, step.fields, FailingOperations::hasRestrictedDomain)
              .forEach(id -> failingValues.putIfAbsent(id, evaluation));
          findFailingValues(expression, step.fields, WaitingRecordPaths::canFailForSomeRows)
              .forEach(id -> evaluations.putIfAbsent(id, evaluation));
        };
    addConditions(
        step.definition.inputConditions().get(step.input), step, conditions, addEvaluation);
    addConditions(step.definition.condition(), step, conditions, addEvaluation);
    Set<Integer> guards = Set.copyOf(conditions.keySet());
    Evaluation evaluation = new Evaluation(guards, guards, null);
    step.definition
        .results()
        .forEach(result -> addEvaluation.accept(result.expression(), evaluation));
    Map<String, Value> fields = new HashMap<>(path.fields);
    Component component = step.definition.applyTo(step.component);
    if (component instanceof Component.Mapping mapping) {
      fields.clear();
      mapping
          .fields()
          .forEach(
              field ->
                  fields.put(field.name(), describeExpression(field.expression(), path.fields)));
    } else if (component instanceof Component.Lookup lookup) {
      List<Value> keys = lookup.on().stream().map(key -> getValue(path.fields, key)).toList();
      for (Field field : lookup.table().schema().fields()) {
        if (!lookup.on().contains(field.name())) {
          int id = getId(List.of(getIds(keys), field.type(), findTableId(lookup, field.name())));
          fields.put(field.name(), new Value(id, field.type(), null, keys));
        }
      }
    }
    List<Step> steps = Stream.concat(path.steps.stream(), Stream.of(step)).toList();
    return new Path(path.origin, steps, fields, conditions, failingValues, evaluations);
  }

  private void addConditions(
      @Nullable Expression condition,
      Step step,
      Map<Integer, Value> conditions,
      BiConsumer<Expression, Evaluation> addEvaluation) {
    Set<Integer> trueConditions = new HashSet<>(conditions.keySet());
    for (Expression conjunct : splitConjunction(condition).toList()) {
      Value value = describeExpression(conjunct, step.fields);
      var evaluation =
          new Evaluation(Set.copyOf(trueConditions), Set.copyOf(conditions.keySet()), value.id);
      addEvaluation.accept(conjunct, evaluation);
      conditions.putIfAbsent(value.id, value);
      if (!Expressions.isNullable(conjunct)) {
        trueConditions.add(value.id);
      }
    }
  }

  private static boolean canFailForSomeRows(Expression operation) {
    return ExpressionProperties.canNodeFail(operation)
        && !Expressions.getFieldNames(operation).isEmpty();
  }

  /** An operand that is evaluated only under a condition counts as a part of its parent. */
  private Set<Integer> findFailingValues(
      Expression expression, Map<String, Value> fields, Predicate<Expression> canOperationFail) {
    Set<Integer> failingValues = new HashSet<>();
    boolean canFail = canOperationFail.test(expression);
    List<Expression> operands = expression.getOperands();
    for (int index = 0; index < operands.size(); index++) {
      Set<Integer> operandValues = findFailingValues(operands.get(index), fields, canOperationFail);
      if (FailingOperations.findConditions(expression, index).isEmpty()) {
        failingValues.addAll(operandValues);
      } else {
        canFail |= !operandValues.isEmpty();
      }
    }
    if (canFail) {
      failingValues.add(describeExpression(expression, fields).id);
    }
    return failingValues;
  }

  /** Returns the value of {@code expression}, which reads {@code fields}. */
  Value describeExpression(Expression expression, Map<String, Value> fields) {
    if (expression instanceof Expression.FieldReference reference) {
      return getValue(fields, reference.field().name());
    }
    // Since V2, the loader adds such a cast to remove -0.0.
    if (expression instanceof Expression.Cast cast && cast.type() == cast.operand().type()) {
      return describeExpression(cast.operand(), fields);
    }
    Object operation =
        Definitions.describeSyntax(
            Expressions.mapOperands(expression, each -> new Expression.Literal(each.type(), null)));
    List<Value> operands =
        expression.getOperands().stream().map(each -> describeExpression(each, fields)).toList();
    return new Value(
        getId(List.of(operation, getIds(operands))), expression.type(), expression, operands);
  }

  private static List<Integer> getIds(List<Value> values) {
    return values.stream().map(Value::id).toList();
  }

  static Value getValue(Map<String, Value> fields, String name) {
    return Objects.requireNonNull(fields.get(name), name);
  }

  /** Returns the conjuncts other than the literal true; none for null. */
  static Stream<Expression> splitConjunction(@Nullable Expression condition) {
    if (condition == null || condition.equals(TRUE)) {
      return Stream.empty();
    }
    return condition instanceof Expression.And(var operands)
        ? operands.stream().flatMap(WaitingRecordPaths::splitConjunction)
        : Stream.of(condition);
  }

  private int getId(Object description) {
    return ids.computeIfAbsent(description, _ -> ids.size());
  }

  /**
   * Returns the id of the keys and the values of {@code field}, which it reads once for each table.
   */
  private int findTableId(Component.Lookup lookup, String field) {
    LookupTable table = lookup.table();
    var columns =
        Stream.concat(lookup.on().stream(), Stream.of(field))
            .map(name -> table.columns().get(table.schema().requireIndex(name)))
            .toList();
    Integer id = ids.get(columns);
    if (id == null) {
      // A row with null yields the same as no row.
      int[] rows =
          IntStream.range(0, table.rowCount())
              .filter(row -> columns.getLast().getObject(row) != null)
              .toArray();
      var cells =
          new AbstractList<@Nullable Object>() {
            @Override
            public @Nullable Object get(int index) {
              return columns.get(index % columns.size()).getObject(rows[index / columns.size()]);
            }

            @Override
            public int size() {
              return columns.size() * rows.length;
            }
          };
      id = getId(cells);
      ids.put(columns, id);
    }
    return id;
  }
}
