package io.sealflow.operators.relational;

import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.keyed.OperatorLogic;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;

/** The built-in {@code deduplicate}. */
public final class DeduplicateLogic implements OperatorLogic {
  private final OperatorContext context;
  private final StateLayout.Flag isSeen;
  private final PartitionTable table;

  public DeduplicateLogic(OperatorContext context) {
    this.context = context;
    StateLayout layout = new StateLayout();
    isSeen = layout.addFlag("seen");
    layout.setMerger((target, source, _) -> isSeen.mergeFlag(target, source));
    table = context.createTable(layout, null);
  }

  @Override
  public void processChunk(int input, Rows rows) {
    Slots slots = table.findOrInsert(context.getGate().getKeys(0, rows).toBatch());
    Rows output = rows.filter(slots.findFirstRows(isSeen));
    if (output.getRowCount() > 0) {
      context.emitRows(0, output.toBatch(), context.getGate().getKeys(0, output));
    }
  }
}
