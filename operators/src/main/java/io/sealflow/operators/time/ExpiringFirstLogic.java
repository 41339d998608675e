package io.sealflow.operators.time;

import io.sealflow.model.Signature;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.keyed.OperatorLogic;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import java.util.function.BooleanSupplier;

/**
 * A {@code deduplicate} or {@code distinct} with a {@code ttl}. It stores only each key's last
 * time.
 */
public final class ExpiringFirstLogic implements OperatorLogic {
  private final OperatorContext context;
  private final int[] outputColumns;
  private final EventTimes times;
  private final KeyActivity activity;
  private final PartitionTable table;
  private final ExpirySweep sweep;

  public ExpiringFirstLogic(OperatorContext context) {
    this.context = context;
    Signature signature = context.getSignature();
    outputColumns =
        signature.outputs().getFirst().schema().getNames().stream()
            .mapToInt(context.getInputSchema(0)::requireIndex)
            .toArray();
    times = EventTimes.of(context);
    StateLayout layout = new StateLayout();
    activity = new KeyActivity(layout, times.convertMillis(signature.ttlMillis()));
    table = context.createTable(layout, null);
    sweep = new ExpirySweep(times, signature.ttlMillis());
    sweep.enableDiskDeadline();
    sweep.addTable(table, (slots, _, time) -> activity.removeIdlePartitions(slots, time));
  }

  @Override
  public void processChunk(int input, Rows rows) {
    Slots slots = table.findOrInsert(context.getGate().getKeys(0, rows).toBatch());
    long[] rowTimes = times.readTimes(0, rows).values();
    int[] firstRows = new int[rows.getRowCount()];
    int firstRowCount = 0;
    for (int row = 0; row < firstRows.length; row++) {
      firstRows[firstRowCount] = row;
      firstRowCount += activity.recordTime(slots, row, rowTimes[row]) ? 1 : 0;
    }
    context.emitFinalRows(
        0, rows.project(outputColumns).filter(firstRows, firstRowCount).toBatch());
  }

  @Override
  public boolean advanceTime(long timeMillis) {
    return sweep.advanceTime(timeMillis);
  }

  @Override
  public BooleanSupplier settleState(long timeMillis) {
    return sweep.settleState(timeMillis);
  }
}
