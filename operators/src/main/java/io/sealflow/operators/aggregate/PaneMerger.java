package io.sealflow.operators.aggregate;

import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.expression.Expression;
import io.sealflow.operators.expression.ValueVector;
import io.sealflow.operators.keyed.Gate;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.SortedKeys;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Computes the windows of a sliding aggregate from its panes, in a table of totals. If the
 * aggregates are invertible, the next window subtracts one pane and adds one; otherwise it merges
 * all its panes. The totals are only a cache, and are in no snapshot.
 */
final class PaneMerger {
  private static final Batch NO_WINDOW = Batch.of(1);

  private final Panes panes;
  private final PartitionTable paneTable;
  private final PartitionTable inheritedWindows;
  private final AggregateState paneAggregates;
  private final Map<Expression.Aggregate, SlidingDistinctCount> distinctCounts;
  private final SlidingResults results;
  private final AggregateState aggregates;

  /** The number of merged panes that have the group. */
  private final int paneCountWord;

  private final PartitionTable totals;
  private final Deque<Runnable> slices = new ArrayDeque<>();

  /** The totals hold the panes from the next window's first to the one before this. */
  private long mergedEnd = Long.MIN_VALUE;

  private long nextWindow;

  PaneMerger(
      Component.Aggregate component,
      AggregateList list,
      Panes panes,
      PartitionTable paneTable,
      PartitionTable inheritedWindows,
      AggregateState paneAggregates,
      Map<Expression.Aggregate, SlidingDistinctCount> distinctCounts,
      SlidingResults results) {
    this.distinctCounts = distinctCounts;
    this.panes = panes;
    this.paneTable = paneTable;
    this.inheritedWindows = inheritedWindows;
    this.paneAggregates = paneAggregates;
    this.results = results;
    Schema keySchema = Gate.of(component.signature()).getSchema();
    StateLayout layout = new StateLayout();
    aggregates = AggregateState.createMergeTarget(list, layout);
    paneCountWord = layout.addWord("pane count");
    totals = inheritedWindows.createScratchTable(keySchema.fields(), layout);
  }

  PartitionTable getPaneTable() {
    return paneTable;
  }

  PartitionTable getInheritedWindows() {
    return inheritedWindows;
  }

  AggregateState getPaneAggregates() {
    return paneAggregates;
  }

  Map<Expression.Aggregate, SlidingDistinctCount> getDistinctCounts() {
    return distinctCounts;
  }

  /** Must be called if merged panes change, or the next window does not follow the last. */
  void clearTotals() {
    distinctCounts.values().forEach(SlidingDistinctCount::clearCounts);
    totals.clear();
    mergedEnd = Long.MIN_VALUE;
  }

  /**
   * Returns the work of emitting the windows from {@code fromWindow} to before {@code toWindow},
   * for the groups for which {@code advance} closes them.
   */
  BooleanSupplier emitWindows(long fromWindow, long toWindow, WindowAdvance advance) {
    nextWindow = fromWindow;
    return () -> {
      if (slices.isEmpty() && !planNextWindow(toWindow, advance)) {
        return true;
      }
      slices.remove().run();
      return false;
    };
  }

  /** Returns false if no window before {@code toWindow} has a record. */
  private boolean planNextWindow(long toWindow, WindowAdvance advance) {
    long inheritedWindow = Panes.findNumberFrom(inheritedWindows, nextWindow);
    long firstPane = findPaneFrom(nextWindow);
    long window =
        firstPane == Long.MAX_VALUE
            ? inheritedWindow
            : Math.clamp(
                firstPane - panes.sliding().getPaneCount() + 1, nextWindow, inheritedWindow);
    if (window >= toWindow) {
      return false;
    }
    long end = window + panes.sliding().getPaneCount();
    for (long pane = findPaneFrom(Math.max(window, mergedEnd));
        pane < end;
        pane = findPaneFrom(pane + 1)) {
      planMerge(paneTable, pane, 1);
    }
    planMerge(inheritedWindows, window, 1);
    distinctCounts.values().forEach(count -> count.planAddition(window, this::addWork));
    // The scan can be planned only when the totals have their final size.
    slices.add(() -> planScan(window, advance));
    mergedEnd = aggregates.isInvertible() ? end : Long.MIN_VALUE;
    nextWindow = window + 1;
    return true;
  }

  /** Returns {@code Long.MAX_VALUE} if there is no such pane. */
  private long findPaneFrom(long pane) {
    return Panes.findNumberFrom(paneTable, pane);
  }

  /**
   * Adds the pane or window {@code number} to the totals, or subtracts it for a {@code sign} of -1.
   */
  private void planMerge(PartitionTable table, long number, int sign) {
    addWork(
        table.planVisit(
            Panes.createWindowValues(number),
            (paneSlots, keys) -> {
              Slots slots = totals.findOrInsert(keys.get());
              List<Column> partials =
                  sign > 0
                      ? paneAggregates.readPartials(paneSlots)
                      : paneAggregates.readNegatedPartials(paneSlots);
              aggregates.mergePartials(slots, new Batch(slots.getCount(), partials), 0, false);
              for (int row = 0; row < slots.getCount(); row++) {
                long[] words = slots.getWords(row);
                words[slots.getOffset(row) + paneCountWord] += sign;
                if (words[slots.getOffset(row) + paneCountWord] == 0) {
                  slots.removePartition(row);
                }
              }
            }));
  }

  /**
   * Only the groups that pass {@code having} are sorted, which a risk rule's few results make
   * cheap.
   */
  private void planScan(long window, WindowAdvance advance) {
    SortedKeys visibleKeys = new SortedKeys(totals);
    addWork(
        totals.planVisit(
            NO_WINDOW,
            (slots, keySupplier) -> {
              Batch keys = keySupplier.get();
              int[] visible = results.findVisibleRows(window, keys, readValues(slots, keys));
              visibleKeys.addKeys(keys, advance.selectClosingRows(window, keys, visible));
            }));
    slices.add(() -> planOutput(window, visibleKeys));
  }

  private List<ValueVector> readValues(Slots slots, Batch keys) {
    Map<Expression.Aggregate, ValueVector> counts = new HashMap<>();
    distinctCounts.forEach((aggregate, count) -> counts.put(aggregate, count.readCounts(keys)));
    return aggregates.readValues(slots, counts);
  }

  private void planOutput(long window, SortedKeys keys) {
    BooleanSupplier output =
        keys.visitKeys(
            sorted -> results.emitRows(window, sorted, readValues(totals.find(sorted), sorted)));
    addWork(output);
    distinctCounts.values().forEach(count -> count.planRemoval(this::addWork));
    if (aggregates.isInvertible()) {
      planMerge(paneTable, window, -1);
      planMerge(inheritedWindows, window, -1);
    } else {
      slices.add(totals::clear);
    }
  }

  private void addWork(BooleanSupplier work) {
    slices.add(() -> repeatSlice(work));
  }

  private void repeatSlice(BooleanSupplier work) {
    if (!work.getAsBoolean()) {
      slices.addFirst(() -> repeatSlice(work));
    }
  }
}
