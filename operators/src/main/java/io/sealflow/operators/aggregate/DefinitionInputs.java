package io.sealflow.operators.aggregate;

import io.sealflow.model.Component;
import io.sealflow.model.expression.Expression;
import io.sealflow.operators.Versioned;
import io.sealflow.operators.keyed.Gate;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a record contributes to a threshold or an aggregate: the inputs of its own definition and of
 * all later ones.
 *
 * @param columns the input columns that those definitions read
 * @param removedAggregates the indexes in {@link AggregateList#accumulated} that they do not use
 */
public record DefinitionInputs(BitSet columns, BitSet removedAggregates) {
  /** Returns the inputs for each of {@code definitions}, which are thresholds or aggregates. */
  public static Versioned<DefinitionInputs> of(Versioned<Component> definitions) {
    return of(definitions, AggregateList.of(getExpressions(definitions.values())));
  }

  static <T extends Component> Versioned<DefinitionInputs> of(
      Versioned<T> definitions, AggregateList list) {
    Gate gate = Gate.of(definitions.getCurrent().signature());
    return definitions
        .mapSuffixes(DefinitionInputs::getExpressions)
        .mapValues(
            expressions ->
                new DefinitionInputs(
                    AggregateFactories.getReadColumns(gate, expressions),
                    list.findUnusedAccumulators(expressions)));
  }

  private static List<Expression> getExpressions(List<? extends Component> definitions) {
    return definitions.stream()
        .flatMap(
            definition ->
                definition instanceof Component.Threshold threshold
                    ? Stream.concat(
                        Stream.of(threshold.when()),
                        AggregateFactories.getExpressions(threshold.select()).stream())
                    : AggregateFactories.getExpressions(
                        ((Component.Aggregate) definition).compute())
                        .stream())
        .toList();
  }

  /** Excludes all rows of {@code arguments} from the {@code removedAggregates}. */
  void maskArguments(AggregateState.Arguments arguments) {
    List<long[]> masks = arguments.masks();
    for (int index = removedAggregates.nextSetBit(0);
        index >= 0;
        index = removedAggregates.nextSetBit(index + 1)) {
      masks.set(index, new long[masks.get(index).length]);
    }
  }
}
