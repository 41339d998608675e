package io.sealflow.operators;

import io.sealflow.model.Component;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.NamedExpression;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replaceable parts of a component, as they apply to the records whose version is below {@code
 * endVersion}.
 *
 * @param condition the {@code when}, {@code having} or {@code where}
 * @param results the {@code select}, {@code compute} or {@code add}
 * @param table that of a lookup; null for its present one
 * @param inputConditions by input of a stateless built-in, the condition of removed filters
 */
public record EarlierDefinition(
    long endVersion,
    @Nullable Expression condition,
    List<NamedExpression> results,
    Map<String, Object> parameters,
    @Nullable EarlierTable table,
    Map<Integer, Expression> inputConditions) {
  public EarlierDefinition {
    inputConditions = new TreeMap<>(Objects.requireNonNullElse(inputConditions, Map.of()));
  }

  public EarlierDefinition(
      long endVersion,
      @Nullable Expression condition,
      List<NamedExpression> results,
      Map<String, Object> parameters) {
    this(endVersion, condition, results, parameters, null, Map.of());
  }

  public EarlierDefinition withEndVersion(long version) {
    return new EarlierDefinition(version, condition, results, parameters, table, inputConditions);
  }

  public EarlierDefinition withExpressions(
      @Nullable Expression newCondition, List<NamedExpression> newResults) {
    return new EarlierDefinition(
        endVersion, newCondition, newResults, parameters, table, inputConditions);
  }

  public EarlierDefinition withTable(@Nullable EarlierTable newTable) {
    return new EarlierDefinition(
        endVersion, condition, results, parameters, newTable, inputConditions);
  }

  public EarlierDefinition withInputConditions(Map<Integer, Expression> conditions) {
    return new EarlierDefinition(endVersion, condition, results, parameters, table, conditions);
  }

  public static EarlierDefinition of(long endVersion, Component component) {
    return switch (component) {
      case Component.Threshold threshold ->
          new EarlierDefinition(endVersion, threshold.when(), threshold.select(), Map.of());
      case Component.Aggregate aggregate ->
          new EarlierDefinition(endVersion, aggregate.having(), aggregate.compute(), Map.of());
      case Component.Mapping mapping ->
          new EarlierDefinition(endVersion, null, mapping.fields(), Map.of());
      case Component.Filter filter ->
          new EarlierDefinition(endVersion, filter.where(), List.of(), Map.of());
      case Component.Custom custom ->
          new EarlierDefinition(endVersion, null, List.of(), custom.parameters());
      default -> new EarlierDefinition(endVersion, null, List.of(), Map.of());
    };
  }

  /** Returns {@code earlier}, and then the parts of {@code component} itself. */
  public static Versioned<EarlierDefinition> appendCurrent(
      List<EarlierDefinition> earlier, Component component) {
    return new Versioned<>(
        Stream.concat(earlier.stream(), Stream.of(of(Long.MAX_VALUE, component))).toList(),
        earlier.stream().map(EarlierDefinition::endVersion).toList());
  }

  /** Returns {@code component} with the parts of this definition. */
  public Component applyTo(Component component) {
    return switch (component) {
      case Component.Threshold(var signature, var by, _, _, var rules) ->
          new Component.Threshold(signature, by, Objects.requireNonNull(condition), results, rules);
      case Component.Aggregate aggregate -> aggregate.withResults(results, condition);
      case Component.Mapping(var signature, _) -> new Component.Mapping(signature, results);
      case Component.Filter(var signature, _) ->
          new Component.Filter(signature, Objects.requireNonNull(condition));
      case Component.Custom(var signature, var className, _, var rules) ->
          new Component.Custom(signature, className, parameters, rules);
      case Component.Lookup lookup when table != null ->
          new Component.Lookup(lookup.signature(), table.getTable(lookup), lookup.on());
      default -> component;
    };
  }
}
