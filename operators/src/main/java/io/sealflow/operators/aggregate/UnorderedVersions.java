package io.sealflow.operators.aggregate;

import io.sealflow.api.FieldType;
import io.sealflow.model.Component;
import io.sealflow.model.expression.Expression;
import io.sealflow.operators.Versioned;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.ConditionEvaluator;
import io.sealflow.operators.expression.ExpressionCompiler;
import io.sealflow.operators.expression.ExpressionProperties;
import io.sealflow.operators.expression.Scope;
import io.sealflow.operators.expression.TruthVector;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateField;
import io.sealflow.operators.state.StateLayout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Keeps a threshold confluent while it gets records of several definitions in any order. Each
 * definition aggregates its own and all earlier records. A group crosses once it has satisfied a
 * definition and has a record of that definition, and neither fact depends on the order.
 */
final class UnorderedVersions {
  private record Definition(
      AggregateState aggregates,
      ConditionEvaluator groupCondition,
      StateLayout.Flag isSatisfied,
      StateLayout.Flag hasRecord) {}

  private final List<Definition> definitions = new ArrayList<>();

  UnorderedVersions(
      Versioned<Component.Threshold> components,
      AggregateList list,
      StateLayout layout,
      OperatorContext context) {
    List<String> prefixes = new ArrayList<>();
    components.endVersions().forEach(version -> prefixes.add(StateField.getCopyPrefix(version)));
    prefixes.add("");
    for (AggregateState aggregates : AggregateState.createCopies(list, layout, prefixes, context)) {
      int index = definitions.size();
      long startVersion = index == 0 ? 0 : components.endVersions().get(index - 1);
      Expression condition =
          removeRecordConditions(
              components.values().get(index).getStrictCondition(), context.getGate().getColumns(0));
      definitions.add(
          new Definition(
              aggregates,
              new ExpressionCompiler(list.declared(), true).compileCondition(condition),
              layout.addFlag(StateField.INTERNAL_PREFIX + "satisfies " + startVersion),
              layout.addFlag(StateField.INTERNAL_PREFIX + "has record of " + startVersion)));
    }
  }

  /** Replaces by FALSE the parts of a confluent {@code when} that read the current record. */
  private static Expression removeRecordConditions(Expression when, BitSet gateColumns) {
    if (ExpressionProperties.getUngroupedColumns(when).stream().allMatch(gateColumns::get)) {
      return when;
    }
    List<Expression> operands =
        when.getOperands().stream().map(each -> removeRecordConditions(each, gateColumns)).toList();
    return switch (when) {
      case Expression.And _ -> new Expression.And(operands);
      case Expression.Or _ -> new Expression.Or(operands);
      default -> new Expression.Literal(FieldType.BOOL, false);
    };
  }

  AggregateState getCurrentAggregates() {
    return definitions.getLast().aggregates;
  }

  /** Adds rows of the definition {@code index}, and returns their running values under it. */
  Scope addRows(int index, Slots slots, AggregateState.Arguments arguments) {
    definitions
        .subList(index + 1, definitions.size())
        .forEach(later -> addRows(later, slots, arguments));
    setFlag(definitions.get(index).hasRecord, slots, Bitmaps.createFull(slots.getCount()));
    return addRows(definitions.get(index), slots, arguments);
  }

  private static Scope addRows(
      Definition definition, Slots slots, AggregateState.Arguments arguments) {
    markSatisfiedGroups(
        definition, slots, new Scope(arguments.rows(), definition.aggregates.readValues(slots)));
    Scope scope =
        new Scope(arguments.rows(), definition.aggregates.addRows(slots, arguments, true));
    markSatisfiedGroups(definition, slots, scope);
    return scope;
  }

  /** Returns the bitmap of the rows whose group crosses by a definition from {@code index} on. */
  long[] findSatisfiedRows(int index, Slots slots) {

    return definitions.subList(index, definitions.size()).stream()
        .map(
            each ->
                Bitmaps.intersect(
                    slots.findRowsWith(each.isSatisfied), slots.findRowsWith(each.hasRecord)))
        .reduce(Bitmaps::unite)
        .orElseThrow();
  }

  private static void markSatisfiedGroups(Definition definition, Slots slots, Scope scope) {
    TruthVector truth = definition.groupCondition.evaluate(scope);
    setFlag(
        definition.isSatisfied, slots, truth.failures().removeFailedRows(truth.trueRows().clone()));
  }

  private static void setFlag(StateLayout.Flag flag, Slots slots, long[] rows) {
    for (int row : Bitmaps.toIndexes(rows, slots.getCount())) {
      flag.setIfClear(slots.getWords(row), slots.getOffset(row));
    }
  }
}
