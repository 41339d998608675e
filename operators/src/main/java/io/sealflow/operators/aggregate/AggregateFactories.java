package io.sealflow.operators.aggregate;

import io.sealflow.api.FieldType;
import io.sealflow.model.Component;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SlidingWindow;
import io.sealflow.model.expression.AggregateFunction;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.operators.OperatorFactory;
import io.sealflow.operators.StateHistory;
import io.sealflow.operators.Versioned;
import io.sealflow.operators.expression.ExpressionProperties;
import io.sealflow.operators.keyed.BuiltInFactory;
import io.sealflow.operators.keyed.Gate;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.keyed.OperatorLogic;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** Decides what an aggregate or a threshold reads, whether it can fail, and if it can combine. */
public final class AggregateFactories {
  private AggregateFactories() {}

  /** Returns the names by which state identifies the aggregates of {@code component}. */
  public static List<String> getAggregateNames(Component.Aggregate component) {
    return AggregateList.of(getExpressions(component.compute())).declared().stream()
        .map(ExpressionText::format)
        .toList();
  }

  /**
   * Returns the names of the aggregates of {@code expression} whose argument or filter can fail.
   */
  public static List<String> getFailingAggregateNames(Expression expression) {
    return AggregateList.of(List.of(expression)).declared().stream()
        .filter(ExpressionProperties::canFail)
        .map(ExpressionText::format)
        .toList();
  }

  /** Creates a factory whose aggregates {@code addedNames} were added to existing state. */
  public static OperatorFactory createAggregate(
      Versioned<Component.Aggregate> definitions, List<String> addedNames) {
    Component.Aggregate component = definitions.getCurrent();
    Gate gate = Gate.of(component.signature());
    List<Expression> compute =
        getExpressions(
            definitions.values().stream().flatMap(each -> each.compute().stream()).toList());
    AggregateList list = AggregateList.of(compute, addedNames);
    SlidingWindow sliding = component.sliding();
    if (sliding != null) {
      return new SlidingFactory(component, sliding, list, getReadColumns(gate, compute));
    }
    boolean hasSessions = component.timing().hasSessions();
    // The end of a session can overflow.
    boolean canFail =
        hasSessions
            || canEmissionFail(compute, component.rules())
            || definitions.values().stream()
                .flatMap(each -> Stream.ofNullable(each.having()))
                .anyMatch(ExpressionProperties::canFail);
    return new BuiltInFactory(
        component.signature(),
        List.of(getReadColumns(gate, compute)),
        canFail,
        false,
        !component.running() && !hasSessions && list.isCombinable()
            ? () -> new GroupCombiner(gate, list.withRecordCount(component.rules()), rows -> rows)
            : null,
        context -> createLogic(definitions, list, context));
  }

  private static OperatorLogic createLogic(
      Versioned<Component.Aggregate> definitions, AggregateList list, OperatorContext context) {
    Component.Aggregate component = definitions.getCurrent();
    if (component.timing().hasSessions()) {
      return new SessionLogic(component, list, context);
    }
    return component.running()
        ? new RunningLogic(definitions, list, context)
        : new AggregateLogic(definitions, list, context);
  }

  public static OperatorFactory createThreshold(
      Versioned<Component.Threshold> definitions, StateHistory history) {
    Component.Threshold component = definitions.getCurrent();
    Gate gate = Gate.of(component.signature());
    Expression when = uniteConditions(definitions);
    List<Expression> select =
        getExpressions(
            definitions.values().stream().flatMap(each -> each.select().stream()).toList());
    List<Expression> all = Stream.concat(Stream.of(when), select.stream()).toList();
    AggregateList list = AggregateList.of(all);
    boolean canFail =
        canEmissionFail(select, component.rules()) || canEvaluationFail(when, component.rules());
    boolean isCombinable =
        !canFail
            && definitions.endVersions().isEmpty()
            && toleratesSkippedValues(component.when())
            && list.isCombinable()
            && isSelectConstant(component)
            && readsOnlyGate(gate, all);
    // An earlier deployment that can fail has committed such overflows to its errors.
    boolean hasWideFunctions = !canFail || component.rules().isAtLeast(RuleVersion.V3);
    // A speculation applies the rows of all versions alike.
    boolean hasEqualInputs =
        DefinitionInputs.of(definitions, list).values().stream().distinct().count() == 1;
    return new BuiltInFactory(
        component.signature(),
        List.of(getReadColumns(gate, all)),
        canFail,
        hasEqualInputs && list.isCombinable() && RelaxedCondition.of(when).isPresent(),
        isCombinable
            ? () ->
                new GroupCombiner(
                    gate,
                    list.withRecordCount(component.rules()),
                    new ThresholdPrefilter(definitions.values()))
            : null,
        context -> new ThresholdLogic(definitions, list, hasWideFunctions, history, context));
  }

  /** Returns a condition that holds if the {@code when} of any of {@code definitions} does. */
  static Expression uniteConditions(Versioned<Component.Threshold> definitions) {
    List<Expression> conditions = definitions.mapValues(Component.Threshold::when).values();
    return conditions.size() == 1 ? conditions.getFirst() : new Expression.Or(conditions);
  }

  static boolean isSelectConstant(Component.Threshold component) {
    List<Expression> select = getExpressions(component.select());
    return AggregateList.of(select).declared().isEmpty()
        && readsOnlyGate(Gate.of(component.signature()), select);
  }

  /** A distinct is a threshold that every record satisfies. */
  public static OperatorFactory createDistinct(Component.Distinct component) {
    Expression always = new Expression.Literal(FieldType.BOOL, true);
    return createThreshold(
        Versioned.of(
            new Component.Threshold(
                component.signature(), component.by(), always, List.of(), RuleVersion.CURRENT)),
        StateHistory.NONE);
  }

  /**
   * Partial results skip values of an aggregate. So a confluent {@code when} that is true only for
   * some of them, such as {@code count(*) = 5}, needs each record.
   */
  private static boolean toleratesSkippedValues(Expression when) {
    return switch (when) {
      case Expression.And _, Expression.Or _ ->
          when.getOperands().stream().allMatch(AggregateFactories::toleratesSkippedValues);
      case Expression.Comparison(var operator, Expression.Aggregate aggregate, var bound) ->
          Expressions.getAggregates(bound).isEmpty()
              && switch (operator) {
                case GREATER, GREATER_OR_EQUAL -> true;
                case LESS, LESS_OR_EQUAL -> aggregate.function() != AggregateFunction.COUNT;
                case EQUAL, NOT_EQUAL -> false;
              };
      default -> Expressions.getAggregates(when).isEmpty();
    };
  }

  static List<Expression> getExpressions(List<NamedExpression> fields) {
    return fields.stream().map(NamedExpression::expression).toList();
  }

  /** Returns whether {@code expression} can fail where its value may have 128 bits. */
  static boolean canEvaluationFail(Expression expression, RuleVersion rules) {
    return ExpressionProperties.canFail(expression) || rules.hasCheckedFloatSum(expression);
  }

  static boolean canEmissionFail(List<Expression> expressions, RuleVersion rules) {
    return expressions.stream()
        .anyMatch(
            each ->
                canEvaluationFail(each, rules) || ExpressionProperties.containsIntegerSum(each));
  }

  static BitSet getReadColumns(Gate gate, List<Expression> expressions) {
    BitSet columns = gate.getColumns(0);
    expressions.forEach(each -> columns.or(ExpressionProperties.getReadColumns(each)));
    return columns;
  }

  private static boolean readsOnlyGate(Gate gate, List<Expression> expressions) {
    BitSet columns = gate.getColumns(0);
    expressions.forEach(each -> columns.or(ExpressionProperties.getUngroupedColumns(each)));
    return columns.equals(gate.getColumns(0));
  }
}
