package io.sealflow.operators.time;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.model.RuleVersion;
import io.sealflow.operators.keyed.Gate;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;

/**
 * Divides the records of each key into generations: a new one starts after the key has been idle.
 * The time of its first record names a generation, and is part of the key of other tables. An
 * expiry thus resets any state, also one key's distinct values or join rows, without touching it.
 */
public final class Generations {
  /** The further field of the inputs and the gate. */
  public static final Field FIELD = Field.of("$generation", FieldType.INT64);

  private final Gate gate;
  private final EventTimes times;
  private final KeyActivity activity;
  private final int generationWord;
  private final PartitionTable table;
  private final ExpirySweep sweep;
  private final RuleVersion rules;

  /** Creates the table of {@code context}, whose gate does not have {@link #FIELD}. */
  public Generations(OperatorContext context, long timeoutMillis) {
    gate = context.getGate();
    rules = context.getOptions().rules();
    times = EventTimes.of(context);
    StateLayout layout = new StateLayout();
    activity = new KeyActivity(layout, times.convertMillis(timeoutMillis));
    generationWord = layout.addWord("generation");
    table = context.createTable("generations", layout, null);
    sweep = new ExpirySweep(times, timeoutMillis);
    sweep.addTable(table, (slots, _, time) -> activity.removeIdlePartitions(slots, time));
  }

  public ExpirySweep getSweep() {
    return sweep;
  }

  /** Lets the sweep remove the partitions of ended generations from {@code dependent}. */
  public void addDependentTable(PartitionTable dependent) {
    sweep.addTable(
        dependent, (slots, keys, time) -> removeEndedGenerations(slots, keys.get(), time));
  }

  /**
   * Appends the generation to each of {@code rows}. Only a writer's rows start or prolong one. A
   * reader of an idle key gets one that has no state.
   */
  public Rows appendGenerations(int input, Rows rows, boolean isWriter) {
    Batch keys = gate.getKeys(input, rows).toBatch();
    Slots slots = isWriter ? table.findOrInsert(keys) : table.find(keys);
    long[] rowTimes = times.readTimes(input, rows).values();
    long[] generations = rows.getArena().allocateLongs(keys.rowCount());
    for (int row = 0; row < keys.rowCount(); row++) {
      long time = rowTimes[row];
      boolean isIdle =
          isWriter ? activity.recordTime(slots, row, time) : isIdleForReader(slots, row, time);
      generations[row] = isIdle ? time : getGeneration(slots, row);
      if (isWriter) {
        slots.getWords(row)[slots.getOffset(row) + generationWord] = generations[row];
      }
    }
    return rows.appendColumn(() -> Column.of(FieldType.INT64, generations));
  }

  /** Before V5, a record at the greatest time was taken for the end of the stream. */
  private boolean isIdleForReader(Slots slots, int row, long time) {
    return rules.isAtLeast(RuleVersion.V5)
        ? activity.isIdleForRecord(slots, row, time)
        : activity.isIdle(slots, row, time);
  }

  private long getGeneration(Slots slots, int row) {
    return slots.getWords(row)[slots.getOffset(row) + generationWord];
  }

  private void removeEndedGenerations(Slots slots, Batch keys, long time) {
    int gateSize = gate.fields().size();
    Slots owners = table.find(new Batch(keys.rowCount(), keys.columns().subList(0, gateSize)));
    long[] generations = keys.getColumn(gateSize).values();
    for (int row = 0; row < keys.rowCount(); row++) {
      if (activity.isIdle(owners, row, time) || getGeneration(owners, row) != generations[row]) {
        slots.removePartition(row);
      }
    }
  }
}
