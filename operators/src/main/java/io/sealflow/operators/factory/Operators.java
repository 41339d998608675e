package io.sealflow.operators.factory;

import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.Signature;
import io.sealflow.model.Source;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.operators.OperatorFactory;
import io.sealflow.operators.RecordVersions;
import io.sealflow.operators.StateHistory;
import io.sealflow.operators.StatelessOperator;
import io.sealflow.operators.Versioned;
import io.sealflow.operators.aggregate.AggregateFactories;
import io.sealflow.operators.custom.CustomFactory;
import io.sealflow.operators.expression.ExpressionProperties;
import io.sealflow.operators.keyed.BuiltInFactory;
import io.sealflow.operators.relational.DeduplicateLogic;
import io.sealflow.operators.relational.JoinLogic;
import io.sealflow.operators.relational.SequenceLogic;
import io.sealflow.operators.relational.TopLogic;
import io.sealflow.operators.stateless.FilterOperator;
import io.sealflow.operators.stateless.FilteredInputOperator;
import io.sealflow.operators.stateless.LookupOperator;
import io.sealflow.operators.stateless.MapOperator;
import io.sealflow.operators.stateless.UnionOperator;
import io.sealflow.operators.time.ExpiringFirstLogic;
import io.sealflow.operators.time.ExpiringLogic;
import java.util.ArrayList;
import java.util.List;

/** Creates the operators of a pipeline's components. */
public final class Operators {
  private Operators() {}

  /** Returns true for a filter, map, union or lookup. Other components have a factory. */
  public static boolean isStateless(Component component) {
    return component instanceof Component.Filter
        || component instanceof Component.Mapping
        || component instanceof Component.Union
        || component instanceof Component.Lookup;
  }

  public static StatelessOperator createStateless(Component component) {
    return switch (component) {
      case Component.Filter filter -> new FilterOperator(filter);
      case Component.Mapping mapping ->
          new MapOperator(
              mapping.getName(),
              mapping.getInputs().getFirst().schema(),
              mapping.fields().stream().map(NamedExpression::expression).toList());
      case Component.Union union -> new UnionOperator(union.signature());
      case Component.Lookup lookup -> new LookupOperator(lookup);
      default -> throw new IllegalArgumentException("'" + component.getName() + "' is stateful");
    };
  }

  /** Returns the operators of a stateless built-in for all record versions. */
  public static Versioned<StatelessOperator> createStateless(
      Component component, RecordVersions versions) {
    return versions
        .getReplaceableParts(component)
        .mapValues(
            parts -> {
              StatelessOperator operator = createStateless(parts.applyTo(component));
              return parts.inputConditions().isEmpty()
                  ? operator
                  : new FilteredInputOperator(
                      component.signature(), parts.inputConditions(), operator);
            });
  }

  /** Returns the operator from a source's sent fields to its whole schema. */
  public static StatelessOperator createDerivedFields(Source source) {
    Schema sent = source.sentSchema();
    List<Expression> expressions = new ArrayList<>();
    for (int index = 0; index < sent.size(); index++) {
      expressions.add(new Expression.FieldReference(sent.getField(index), index));
    }
    source.derived().forEach(field -> expressions.add(field.expression()));
    return new MapOperator(
        source.name(),
        sent,
        expressions,
        index ->
            ExpressionProperties.canFail(expressions.get(index))
                && !source.isSealedTime(source.schema().getField(index).name()));
  }

  /**
   * Returns the factory of a component that is not stateless. For a custom component, this loads
   * the class from {@code classLoader} and runs its constructor and {@code configure}.
   *
   * @throws InvalidComponentException if the class is missing or cannot be configured
   */
  public static OperatorFactory createFactory(Component component, ClassLoader classLoader) {
    return createFactory(component, classLoader, StateHistory.NONE);
  }

  /** As {@link #createFactory(Component, ClassLoader)}, for state with {@code history}. */
  public static OperatorFactory createFactory(
      Component component, ClassLoader classLoader, StateHistory history) {
    OperatorFactory factory = createLastingFactory(component, classLoader, history);
    if (component.signature().ttlMillis() == 0) {
      return factory;
    }
    BuiltInFactory builtIn = (BuiltInFactory) factory;
    return builtIn.withOrderedLogic(
        component instanceof Component.Deduplicate || component instanceof Component.Distinct
            ? ExpiringFirstLogic::new
            : context -> new ExpiringLogic(context, builtIn.logic()));
  }

  /** Returns the factory of {@code component} without its {@code ttl}. */
  private static OperatorFactory createLastingFactory(
      Component component, ClassLoader classLoader, StateHistory history) {
    Signature signature = component.signature();
    Versioned<Component> definitions = history.recordVersions().getDefinitions(component);
    return switch (component) {
      case Component.Aggregate _ ->
          AggregateFactories.createAggregate(
              definitions.mapValues(Component.Aggregate.class::cast),
              history.getAddedAggregates(component.getName()));
      case Component.Threshold _ ->
          AggregateFactories.createThreshold(
              definitions.mapValues(Component.Threshold.class::cast), history);
      case Component.Distinct distinct -> AggregateFactories.createDistinct(distinct);
      case Component.Join join -> JoinLogic.createFactory(join);
      case Component.Top top ->
          BuiltInFactory.createCopying(signature, context -> new TopLogic(context, top.limit()));
      case Component.Deduplicate _ ->
          BuiltInFactory.createCopying(signature, DeduplicateLogic::new);
      case Component.Sequence _ -> BuiltInFactory.createCopying(signature, SequenceLogic::new);
      case Component.Custom _ ->
          CustomFactory.load(definitions.mapValues(Component.Custom.class::cast), classLoader);
      default -> throw new IllegalArgumentException("'" + component.getName() + "' is stateless");
    };
  }
}
