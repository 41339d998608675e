package io.sealflow.planner.change;

import io.sealflow.model.Component;
import io.sealflow.model.LookupTable;
import io.sealflow.model.Signature;
import io.sealflow.model.expression.Expression;
import io.sealflow.operators.factory.Operators;
import io.sealflow.planner.change.Definitions.Constants;
import java.util.AbstractList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Describes what the stateless built-ins compute from a record of one origin stream and one record
 * version. The descriptions do not depend on how those components are named, split or merged.
 */
final class DelayedValues {
  private final PlannedVersion pipeline;
  private final String origin;
  private final UnaryOperator<Component> selectDefinition;
  private final Map<Object, Integer> ids;
  private final Map<List<String>, Object> fields = new HashMap<>();
  private final Map<String, Set<Object>> conditions = new HashMap<>();
  private final Map<String, Boolean> reachedStreams = new HashMap<>();

  /**
   * Creates the descriptions for one pipeline.
   *
   * @param selectDefinition returns the definition of a component for the record version
   * @param ids as for {@link Definitions}
   */
  DelayedValues(
      PlannedVersion pipeline,
      String origin,
      UnaryOperator<Component> selectDefinition,
      Map<Object, Integer> ids) {
    this.pipeline = pipeline;
    this.origin = origin;
    this.selectDefinition = selectDefinition;
    this.ids = ids;
  }

  /** Returns whether {@code stream} gets rows of the origin through stateless built-ins alone. */
  boolean isReached(String stream) {
    Boolean isReached = reachedStreams.putIfAbsent(stream, false);
    if (isReached == null) {
      isReached = stream.equals(origin) || findReachedInputs(stream).findAny().isPresent();
      reachedStreams.put(stream, isReached);
    }
    return isReached;
  }

  /** Returns the conjuncts of the filters between the origin and {@code stream}. */
  Set<Object> describeConditions(String stream) {
    Set<Object> result = new HashSet<>();
    Set<Object> known = conditions.putIfAbsent(stream, result);
    if (known != null) {
      return known;
    }
    findReachedInputs(stream).forEach(input -> result.addAll(describeConditions(input)));
    if (findBuiltIn(stream) instanceof Component.Filter filter) {
      splitConjunction(filter.where())
          .forEach(conjunct -> result.add(describeExpression(filter, conjunct)));
    }
    return result;
  }

  /** Returns the value of {@code field} as a function of the fields of the origin. */
  Object describeField(String stream, String field) {
    List<String> key = List.of(stream, field);
    Object description = fields.putIfAbsent(key, key);
    if (description == null) {
      description = computeField(stream, field);
      if (!(description instanceof Integer)) {
        description = ids.computeIfAbsent(description, _ -> ids.size());
      }
      fields.put(key, description);
    }
    return description;
  }

  private Object computeField(String stream, String field) {
    return switch (findBuiltIn(stream)) {
      case null -> List.of(stream, field);
      case Component.Mapping mapping ->
          describeExpression(mapping, Definitions.findExpression(mapping.fields(), field));
      case Component.Lookup lookup when lookup.getInputs().getFirst().schema().indexOf(field) < 0 ->
          describeTableField(lookup, field);
      default -> {
        Set<Object> branches =
            findReachedInputs(stream)
                .map(input -> describeField(input, field))
                .collect(Collectors.toSet());
        yield branches.size() == 1 ? branches.iterator().next() : branches;
      }
    };
  }

  private Object describeTableField(Component.Lookup lookup, String field) {
    String input = lookup.getInputs().getFirst().stream();
    return List.of(
        field,
        lookup.on().stream().map(key -> describeField(input, key)).toList(),
        findTableId(lookup, field));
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
      var cells =
          new AbstractList<@Nullable Object>() {
            @Override
            public @Nullable Object get(int index) {
              return columns.get(index % columns.size()).getObject(index / columns.size());
            }

            @Override
            public int size() {
              return columns.size() * table.rowCount();
            }
          };
      id = ids.computeIfAbsent(cells, _ -> ids.size());
      ids.put(columns, id);
    }
    return id;
  }

  private Object describeExpression(Component component, @Nullable Expression expression) {
    String input = component.getInputs().getFirst().stream();
    return Definitions.describeValue(
        expression, Constants.COMPARED, field -> describeField(input, field));
  }

  private static Stream<Expression> splitConjunction(Expression condition) {
    return condition instanceof Expression.And(var operands)
        ? operands.stream().flatMap(DelayedValues::splitConjunction)
        : Stream.of(condition);
  }

  private Stream<String> findReachedInputs(String stream) {
    Component component = findBuiltIn(stream);
    return component == null
        ? Stream.empty()
        : component.getInputs().stream().map(Signature.Input::stream).filter(this::isReached);
  }

  private @Nullable Component findBuiltIn(String stream) {
    Component producer = pipeline.plan().graph().findProducer(stream);
    return producer != null && Operators.isStateless(producer)
        ? selectDefinition.apply(producer)
        : null;
  }
}
