package io.sealflow.operators.relational;

import io.sealflow.api.FieldType;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.keyed.OperatorLogic;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The built-in {@code sequence}. */
public final class SequenceLogic implements OperatorLogic {
  private final OperatorContext context;
  private final int countWord;
  private final PartitionTable table;
  private long[] zeros = new long[0];

  public SequenceLogic(OperatorContext context) {
    this.context = context;
    StateLayout layout = new StateLayout();
    countWord = layout.addWord("count");
    layout.setMerger(
        (target, source, _) ->
            target.getWords(0)[target.getOffset(0) + countWord] +=
                source.getWords(0)[source.getOffset(0) + countWord]);
    table = context.createTable(layout, null);
  }

  @Override
  public void processChunk(int input, Rows rows) {
    Rows keys = context.getGate().getKeys(0, rows);
    long[] numbers = new long[rows.getRowCount()];
    if (keys.getColumnCount() == 0) {
      Slots slots = table.findOrInsert(Batch.of(1));
      long first = slots.getWords(0)[slots.getOffset(0) + countWord] + 1;
      slots.getWords(0)[slots.getOffset(0) + countWord] += numbers.length;
      Arrays.setAll(numbers, row -> first + row);
    } else {
      Slots slots = table.findOrInsert(keys.toBatch());
      for (int row = 0; row < numbers.length; row++) {
        numbers[row] = ++slots.getWords(row)[slots.getOffset(row) + countWord];
      }
    }
    zeros = zeros.length < numbers.length ? new long[numbers.length] : zeros;
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < rows.getColumnCount(); index++) {
      columns.add(rows.hasColumn(index) ? rows.getColumn(index) : getPlaceholder(index));
    }
    columns.add(Column.of(FieldType.INT64, numbers));
    context.emitRows(0, new Batch(numbers.length, columns), keys);
  }

  /** Stands for an input column that the planner has pruned because no reader uses it. */
  private Column getPlaceholder(int index) {
    FieldType type = context.getInputSchema(0).getField(index).type();
    return new Column(
        type, zeros, null, type == FieldType.STRING ? new String[] {""} : Column.NO_DICTIONARY);
  }
}
