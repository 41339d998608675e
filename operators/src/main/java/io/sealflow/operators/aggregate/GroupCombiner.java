package io.sealflow.operators.aggregate;

import io.sealflow.api.Schema;
import io.sealflow.operators.Combiner;
import io.sealflow.operators.expression.Failures;
import io.sealflow.operators.keyed.Gate;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Aggregates a batch into one partial row per group. */
final class GroupCombiner implements Combiner {
  private final Gate gate;
  private final AggregateState aggregates;
  private final StateLayout.Flag isSeen;
  private final int[] timeColumns;
  private final PartitionTable generalTable;

  /** Has shorter keys; for the usual batch, whose rows all have the same timestamps in the gate. */
  private final PartitionTable singleWindowTable;

  private final Schema partialSchema;
  private final UnaryOperator<Rows> prefilter;
  private final Predicate<Rows> isCombinable;

  GroupCombiner(Gate gate, AggregateList list, UnaryOperator<Rows> prefilter) {
    this(gate, list, prefilter, _ -> true);
  }

  GroupCombiner(
      Gate gate, AggregateList list, UnaryOperator<Rows> prefilter, Predicate<Rows> isCombinable) {
    this.isCombinable = isCombinable;
    this.gate = gate;
    this.prefilter = prefilter;
    StateLayout layout = new StateLayout();
    aggregates = new AggregateState(list, layout, "", null);
    isSeen = layout.addFlag("seen");
    timeColumns =
        IntStream.range(0, gate.fields().size())
            .filter(index -> gate.fields().get(index).type().isTimestamp())
            .toArray();
    generalTable = new PartitionTable(gate.fields(), new int[0], layout);
    singleWindowTable = new PartitionTable(gate.fields(), timeColumns, layout);
    partialSchema =
        new Schema(
            Stream.concat(gate.fields().stream(), aggregates.getPartialFields().stream()).toList());
  }

  @Override
  public Schema getPartialSchema() {
    return partialSchema;
  }

  @Override
  public OptionalInt findCountColumn() {
    return aggregates.findCountColumn(gate.fields().size());
  }

  @Override
  public boolean canCombine(Rows rows) {
    return isCombinable.test(rows);
  }

  @Override
  public Batch combine(Rows input) {
    Rows rows = prefilter.apply(input);
    int rowCount = rows.getRowCount();
    if (rowCount == 0) {
      return new BatchBuilder(partialSchema).build();
    }
    Batch keys = gate.getKeys(0, rows).toBatch();
    PartitionTable table = hasConstantTimes(keys) ? singleWindowTable : generalTable;
    try {
      Slots slots = table.findOrInsert(keys);
      aggregates.addRows(slots, aggregates.evaluateArguments(rows, new Failures(rowCount)), false);
      int[] firstRows = slots.findFirstRows(isSeen);
      List<Column> columns = new ArrayList<>(keys.gather(firstRows, 0, firstRows.length).columns());
      columns.addAll(aggregates.readPartials(slots.select(firstRows)));
      return new Batch(firstRows.length, columns);
    } finally {
      // The combiner is used again after an argument has thrown a CharacterLimitException.
      table.clear();
    }
  }

  private boolean hasConstantTimes(Batch keys) {
    for (int column : timeColumns) {
      long[] times = keys.getColumn(column).values();
      if (!Arrays.equals(times, 0, keys.rowCount() - 1, times, 1, keys.rowCount())) {
        return false;
      }
    }
    return true;
  }
}
