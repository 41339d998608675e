package io.sealflow.operators.keyed;

import io.sealflow.api.Schema;
import io.sealflow.model.Signature;
import io.sealflow.operators.OperatorOutput;
import io.sealflow.operators.expression.CanonicalOrder;
import io.sealflow.operators.row.ErrorSink;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.RowList;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import java.util.Arrays;
import java.util.List;

/** Output and errors that wait for the close of their partition. */
final class HeldOutput {
  private final List<Schema> schemas;
  private final OperatorOutput output;
  private final PartitionTable table;

  HeldOutput(OperatorContext context, OperatorOutput output) {
    this.output = output;
    schemas = context.getSignature().outputs().stream().map(Signature.Output::schema).toList();
    StateLayout layout = new StateLayout();
    // One list for each output, and the last for errors.
    for (Signature.Output each : context.getSignature().outputs()) {
      layout.addRowList("held output " + each.name(), each.schema().fields());
    }
    layout.addRowList("held errors", ErrorSink.SCHEMA.fields());
    table = context.createTable("held", layout, (slots, _) -> releasePartitions(slots));
  }

  void holdRows(int list, Batch rows, Batch keys) {
    Slots slots = table.findOrInsert(keys);
    for (int row = 0; row < rows.rowCount(); row++) {
      RowList.appendToSlot(slots, list, rows, row);
    }
  }

  void holdErrors(Batch errors, Batch keys) {
    if (!output.holdErrors(keys, errors)) {
      holdRows(schemas.size(), errors, keys);
    }
  }

  /**
   * Earlier releases kept all errors in the table. They must be sorted together with later ones.
   */
  void handOverErrors() {
    StateLayout.Flag isFinished =
        new StateLayout.Flag(0, StateLayout.FINISHED_FIELD.getBits().mask());
    table.visitPartitions(
        (slots, keySupplier) -> {
          Batch keys = keySupplier.get();
          for (int row = 0; row < slots.getCount(); row++) {
            if (slots.getObject(row, schemas.size()) instanceof RowList errors
                && !isFinished.isSet(slots.getWords(row), slots.getOffset(row))) {
              int[] keyRows = new int[errors.size()];
              Arrays.fill(keyRows, row);
              if (output.holdErrors(
                  keys.gather(keyRows, 0, keyRows.length), errors.toBatch(ErrorSink.SCHEMA))) {
                slots.setObject(row, schemas.size(), null);
              }
            }
          }
        });
  }

  private void releasePartitions(Slots slots) {
    for (int list = 0; list < schemas.size(); list++) {
      BatchBuilder builder = new BatchBuilder(schemas.get(list));
      for (int row = 0; row < slots.getCount(); row++) {
        RowList rows = (RowList) slots.getObject(row, list);
        for (int index = 0; rows != null && index < rows.size(); index++) {
          rows.copyRow(index, builder);
        }
      }
      if (builder.getRowCount() > 0) {
        output.emit(list, builder.build());
      }
    }
    for (int row = 0; row < slots.getCount(); row++) {
      if (slots.getObject(row, schemas.size()) instanceof RowList rows) {
        Batch errors = rows.toBatch(ErrorSink.SCHEMA);
        output.emitErrors(errors.gather(CanonicalOrder.sortRows(errors), 0, rows.size()));
      }
    }
  }
}
