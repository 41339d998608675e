package io.sealflow.operators.aggregate;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.model.expression.Expression;
import io.sealflow.operators.expression.ValueVector;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Batch;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One {@code count(distinct)} of a sliding aggregate. Its values are stored by pane or by window,
 * as {@link SlidingLogic} decides. To merge panes, it counts for each value the panes of the
 * current window that have it, so the next window costs one pane's addition and one's removal.
 * These counts are only a cache, and are in no snapshot.
 */
final class SlidingDistinctCount {
  /** A count for each key. A key whose count is 0 has no partition. */
  private record Counts(PartitionTable table, int word) {
    static Counts create(PartitionTable owner, List<Field> keyFields) {
      StateLayout layout = new StateLayout();
      int word = layout.addWord("count");
      return new Counts(owner.createScratchTable(keyFields, layout), word);
    }

    /**
     * Adds {@code sign} for each row of {@code keys}, and returns those that this inserts or
     * removes.
     */
    Batch addRows(Batch keys, int sign) {
      Slots slots = table.findOrInsert(keys);
      int[] changedRows = new int[keys.rowCount()];
      int changedCount = 0;
      for (int row = 0; row < keys.rowCount(); row++) {
        long count = slots.getWords(row)[slots.getOffset(row) + word] += sign;
        if (count == 0) {
          slots.removePartition(row);
        }
        if (count == Math.max(0, sign)) {
          changedRows[changedCount++] = row;
        }
      }
      return keys.gather(changedRows, 0, changedCount);
    }
  }

  private final DistinctFilter paneValues;
  private final DistinctFilter windowValues;
  private final int paneCount;
  private final int[] groupColumns;

  /** The key columns of the stored values, without the number of the pane or window. */
  private final int[] groupAndValueColumns;

  private final Counts paneCountsByValue;
  private final Counts valueCountsByGroup;
  private boolean hasWindow;
  private long currentWindow;

  SlidingDistinctCount(OperatorContext context, Expression.Aggregate aggregate, Panes panes) {
    paneValues = DistinctFilter.createFilter(context, aggregate, "panes of ");
    windowValues = DistinctFilter.createFilter(context, aggregate, "");
    paneCount = panes.sliding().getPaneCount();
    List<Field> fields = paneValues.getTable().getFields();
    int numberColumn = fields.size() - 2;
    groupColumns = IntStream.range(0, numberColumn).toArray();
    groupAndValueColumns =
        IntStream.range(0, fields.size()).filter(column -> column != numberColumn).toArray();
    paneCountsByValue =
        Counts.create(
            paneValues.getTable(),
            Arrays.stream(groupAndValueColumns).mapToObj(fields::get).toList());
    valueCountsByGroup = Counts.create(paneValues.getTable(), fields.subList(0, numberColumn));
  }

  DistinctFilter getPaneValues() {
    return paneValues;
  }

  DistinctFilter getWindowValues() {
    return windowValues;
  }

  /** Must be called if merged panes change, or before an earlier window. */
  void clearCounts() {
    paneCountsByValue.table.clear();
    valueCountsByGroup.table.clear();
    hasWindow = false;
  }

  /** Adds to {@code slices} the work after which {@link #readCounts} describes {@code window}. */
  void planAddition(long window, Consumer<BooleanSupplier> slices) {
    if (hasWindow && window != currentWindow + 1) {
      // The panes of skipped windows may have values of groups that had closed before.
      clearCounts();
    }
    PartitionTable table = paneValues.getTable();
    for (long pane = Panes.findNumberFrom(table, hasWindow ? currentWindow + paneCount : window);
        pane < window + paneCount;
        pane = Panes.findNumberFrom(table, pane + 1)) {
      planMerge(paneValues, pane, 1, slices);
    }
    planMerge(windowValues, window, 1, slices);
    hasWindow = true;
    currentWindow = window;
  }

  /** Adds to {@code slices} the removal of the values that only the current window has. */
  void planRemoval(Consumer<BooleanSupplier> slices) {
    planMerge(paneValues, currentWindow, -1, slices);
    planMerge(windowValues, currentWindow, -1, slices);
  }

  private void planMerge(
      DistinctFilter values, long number, int sign, Consumer<BooleanSupplier> slices) {
    slices.accept(
        values
            .getTable()
            .planVisit(
                Panes.createWindowValues(number),
                (_, keys) -> {
                  Batch changed =
                      paneCountsByValue.addRows(keys.get().project(groupAndValueColumns), sign);
                  if (changed.rowCount() > 0) {
                    valueCountsByGroup.addRows(changed.project(groupColumns), sign);
                  }
                }));
  }

  /** Returns the number of distinct values of each of {@code groups}. */
  ValueVector readCounts(Batch groups) {
    VectorBuilder counts = new VectorBuilder(FieldType.INT64, groups.rowCount());
    valueCountsByGroup.table.find(groups).gatherWord(valueCountsByGroup.word, counts.getValues());
    return counts.build();
  }
}
