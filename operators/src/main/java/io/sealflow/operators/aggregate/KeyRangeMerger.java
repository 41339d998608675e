package io.sealflow.operators.aggregate;

import io.sealflow.model.Component;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Batch;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Emits the windows of a sliding aggregate that a step closes for only some groups. It looks up the
 * panes of those groups. If they are a small share of the state, the windows are merged from a copy
 * of them, so that the other groups are not merged again for each window.
 */
final class KeyRangeMerger {
  /** The copy has at most one in this many partitions, because it cannot spill. */
  private static final int PARTITIONS_PER_COPY = 8;

  private final int paneCount;
  private final PartitionTable paneTable;
  private final PartitionTable inheritedWindows;
  private final AggregateState paneAggregates;
  private final PaneMerger merger;
  private final PartitionTable copiedPanes;
  private final AggregateState copiedAggregates;
  private final PaneMerger copyMerger;

  /** Creates a merger for the tables of {@code merger}. */
  KeyRangeMerger(
      Component.Aggregate component,
      AggregateList list,
      Panes panes,
      PaneMerger merger,
      SlidingResults results) {
    this.merger = merger;
    paneCount = panes.sliding().getPaneCount();
    paneTable = merger.getPaneTable();
    inheritedWindows = merger.getInheritedWindows();
    paneAggregates = merger.getPaneAggregates();
    StateLayout layout = new StateLayout();
    copiedAggregates = AggregateState.createMergeTarget(list, layout);
    copiedPanes = new PartitionTable(paneTable.getFields(), paneTable.getWindowColumns(), layout);
    copyMerger =
        new PaneMerger(
            component,
            list,
            panes,
            copiedPanes,
            inheritedWindows,
            copiedAggregates,
            merger.getDistinctCounts(),
            results);
  }

  /**
   * Returns the work of emitting the closing windows of {@code groups} from {@code minWindow} on.
   */
  BooleanSupplier emitWindows(WindowAdvance advance, Batch groups, long minWindow) {
    return new Emission(advance, groups, minWindow);
  }

  private final class Emission implements BooleanSupplier {
    private final WindowAdvance advance;
    private final Batch groups;
    private final long minWindow;
    private final Queue<BooleanSupplier> scan = new ArrayDeque<>();

    /** Negative once the panes are too many to copy. */
    private long remainingCopyCount = paneTable.getPartitionCount() / PARTITIONS_PER_COPY;

    private long fromWindow = Long.MAX_VALUE;
    private long toWindow = Long.MIN_VALUE;
    private @Nullable BooleanSupplier merge;

    Emission(WindowAdvance advance, Batch groups, long minWindow) {
      this.advance = advance;
      this.groups = groups;
      this.minWindow =
          Math.max(
              minWindow, Arrays.stream(advance.getStarts(groups)).min().orElse(Long.MAX_VALUE));
      planScan(paneTable, paneCount, this::copyClosingPanes);
      planScan(inheritedWindows, 1, (_, keys) -> addClosingWindows(keys, 1));
    }

    /** Visits the partitions of {@code table}, of which each is in {@code windowCount} windows. */
    private void planScan(PartitionTable table, int windowCount, BiConsumer<Slots, Batch> visitor) {
      for (Batch values : table.listWindows()) {
        long number = values.getColumn(0).values()[0];
        if (number >= minWindow && number - windowCount + 1 < advance.getMaxEnd()) {
          scan.add(
              table.planVisit(values, groups, (slots, keys) -> visitor.accept(slots, keys.get())));
        }
      }
    }

    private void copyClosingPanes(Slots slots, Batch keys) {
      int[] rows = addClosingWindows(keys, paneCount);
      remainingCopyCount -= rows.length;
      if (rows.length > 0 && remainingCopyCount >= 0) {
        Batch partials = new Batch(keys.rowCount(), paneAggregates.readPartials(slots));
        copiedAggregates.mergePartials(
            copiedPanes.findOrInsert(keys.gather(rows, 0, rows.length)),
            partials.gather(rows, 0, rows.length),
            0,
            false);
      }
    }

    /** Returns the rows that are in a closing window, and extends the range of windows to those. */
    private int[] addClosingWindows(Batch keys, int windowCount) {
      long number = keys.columns().getLast().values()[0];
      long firstWindow = Math.max(number - windowCount + 1, minWindow);
      long[] starts = advance.getStarts(keys);
      long[] ends = advance.getEnds(keys);
      IntStream.Builder rows = IntStream.builder();
      for (int row = 0; row < keys.rowCount(); row++) {
        long start = Math.max(starts[row], firstWindow);
        long end = Math.min(ends[row], number + 1);
        if (start < end) {
          fromWindow = Math.min(fromWindow, start);
          toWindow = Math.max(toWindow, end);
          rows.add(row);
        }
      }
      return rows.build().toArray();
    }

    @Override
    public boolean getAsBoolean() {
      if (!scan.isEmpty()) {
        if (scan.element().getAsBoolean()) {
          scan.remove();
        }
        return false;
      }
      if (fromWindow >= toWindow) {
        return true;
      }
      if (merge == null) {
        merger.clearTotals();
        merge =
            (remainingCopyCount < 0 ? merger : copyMerger)
                .emitWindows(fromWindow, toWindow, advance);
      }
      if (!merge.getAsBoolean()) {
        return false;
      }
      // The totals have panes that are still open for other groups.
      merger.clearTotals();
      copyMerger.clearTotals();
      copiedPanes.clear();
      fromWindow = toWindow;
      return true;
    }
  }
}
