package io.sealflow.operators.aggregate;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.model.expression.Expression;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.keyed.Gate;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** The values that each group has seen, as keys of a table that closes with the groups. */
final class DistinctFilter {
  private final StateLayout.Flag isSeen;
  private final Gate gate;
  private final StateLayout layout;
  private final PartitionTable table;

  private DistinctFilter(
      StateLayout.Flag isSeen, Gate gate, StateLayout layout, PartitionTable table) {
    this.layout = layout;
    this.isSeen = isSeen;
    this.gate = gate;
    this.table = table;
  }

  /** Returns a filter with a table of its own, whose name starts with {@code tablePrefix}. */
  static DistinctFilter createFilter(
      OperatorContext context, Expression.Aggregate aggregate, String tablePrefix) {
    return createFilters(context, aggregate, tablePrefix, List.of("")).getFirst();
  }

  /** Returns a filter for each of {@code namePrefixes}. They share one table. */
  static List<DistinctFilter> createFilters(
      OperatorContext context,
      Expression.Aggregate aggregate,
      String tablePrefix,
      List<String> namePrefixes) {
    String name = ExpressionText.format(aggregate);
    FieldType type = Objects.requireNonNull(aggregate.argument()).type();
    StateLayout layout = new StateLayout();
    List<StateLayout.Flag> flags =
        namePrefixes.stream().map(prefix -> layout.addFlag(prefix + "values of " + name)).toList();
    PartitionTable table =
        context.createTable(tablePrefix + name, layout, null, Field.of("$value", type));
    return flags.stream()
        .map(flag -> new DistinctFilter(flag, context.getGate(), layout, table))
        .toList();
  }

  PartitionTable getTable() {
    return table;
  }

  /** Inserts {@code keys}, which are the gate and a value, and returns the rows that were new. */
  int[] insertValues(Batch keys) {
    return table.findOrInsert(keys).findFirstRows(isSeen);
  }

  /** Lets groups be merged; {@code onCommonValue} gets their key for each value that both have. */
  void enableMerging(Consumer<Batch> onCommonValue) {
    layout.setMerger(
        (_, _, key) ->
            onCommonValue.accept(new Batch(1, key.columns().subList(0, gate.fields().size()))));
  }

  /** Returns the rows of the bitmap {@code mask} whose value is new in their group. */
  long[] findFirstOccurrences(Rows input, Column values, long[] mask) {
    int[] rows = Bitmaps.toIndexes(mask, input.getRowCount());
    if (rows.length == 0) {
      return mask;
    }
    Slots slots =
        table.findOrInsert(
            gate.getKeys(0, input).appendColumn(() -> values).filter(rows).toBatch());
    long[] firstOccurrences = mask.clone();
    for (int index = 0; index < rows.length; index++) {
      if (!isSeen.setIfClear(slots.getWords(index), slots.getOffset(index))) {
        Bitmaps.clearBit(firstOccurrences, rows[index]);
      }
    }
    return firstOccurrences;
  }
}
