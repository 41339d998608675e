package io.sealflow.operators.aggregate;

import io.sealflow.api.FieldType;
import io.sealflow.model.Component;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.expression.Expression;
import io.sealflow.operators.InputTimes;
import io.sealflow.operators.expression.Failures;
import io.sealflow.operators.keyed.Gate;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.keyed.OperatorLogic;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.ChunkLimiter;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.SlicedIo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A sliding aggregate. If its states can be merged, a record updates only its pane, and {@link
 * PaneMerger} computes the windows. Otherwise a record updates each of its windows.
 *
 * <p>A replacement can change which applies, so both tables exist. Inherited panes are added to
 * their windows, and inherited windows to the merged panes.
 */
final class SlidingLogic implements OperatorLogic {
  /** A scan of all groups runs only for at least one closing group in this many. */
  private static final int MAX_SCANNED_GROUPS_PER_CLOSE = 8;

  /**
   * Up to this many windows of a record, a distinct value is stored in each. That costs at most
   * this factor in state, and a step that closes only some keys then merges nothing
   * (journal/sliding-distinct.md).
   */
  private static final int MAX_WINDOWS_PER_DISTINCT_VALUE = 8;

  /** The heap of a partition with a short key. */
  private static final long PARTITION_BYTES = 128;

  /** Bounds the rows of one call of an engine, whose growth the disk must be able to take. */
  private static final long MAX_ROWS_PER_CALL = 1 << 16;

  private final OperatorContext context;
  private final Panes panes;
  private final AggregateState aggregates;
  private final Map<Expression.Aggregate, SlidingDistinctCount> distinctCounts =
      new LinkedHashMap<>();
  private final SlidingResults results;
  private final PartitionTable table;

  /** The table that records do not update. */
  private final PartitionTable inheritedTable;

  private final @Nullable PaneMerger merger;
  private final @Nullable KeyRangeMerger rangeMerger;
  private final GroupIndex groupIndex;
  private WindowAdvance advance;
  private @Nullable ChunkLimiter limiter;

  /** The groups that have closed windows since the last scan of the tables of distinct values. */
  private long deferredGroupCount;

  /** Creates the logic; {@code context} has the signature of {@link Panes#extendSignature}. */
  SlidingLogic(
      Component.Aggregate component, AggregateList list, Panes panes, OperatorContext context) {
    this.context = context;
    this.panes = panes;
    StateLayout layout = new StateLayout();
    RuleVersion rules = context.getOptions().rules();
    boolean usesPanes = canUsePanes(list, panes, rules);
    list.getDistinctCounts()
        .forEach(each -> distinctCounts.put(each, new SlidingDistinctCount(context, each, panes)));
    aggregates =
        new AggregateState(
            each -> {
              SlidingDistinctCount count = Objects.requireNonNull(distinctCounts.get(each));
              return usesPanes ? count.getPaneValues() : count.getWindowValues();
            },
            list,
            layout,
            "",
            rules);
    results = new SlidingResults(component, list, panes, context);
    // A pane's state must not be restored as a window's.
    inheritedTable = context.createTable(usesPanes ? "windows" : "panes", layout, null);
    table =
        usesPanes
            ? context.createTable("panes", layout, null)
            : context.createTable("windows", layout, this::emitWindow);
    layout.setMerger(aggregates.createMerger(() -> table));
    merger =
        usesPanes
            ? new PaneMerger(
                component, list, panes, table, inheritedTable, aggregates, distinctCounts, results)
            : null;
    rangeMerger =
        merger == null ? null : new KeyRangeMerger(component, list, panes, merger, results);
    groupIndex =
        new GroupIndex(Gate.of(component.signature()).getSchema(), List.of(table, inheritedTable));
    advance = new WindowAdvance(panes, InputTimes.OPEN, InputTimes.OPEN);
  }

  private static boolean canUsePanes(AggregateList list, Panes panes, RuleVersion rules) {
    boolean mergesDistinctCounts =
        rules.isAtLeast(RuleVersion.V4)
            && panes.sliding().getPaneCount() > MAX_WINDOWS_PER_DISTINCT_VALUE;
    return list.accumulated().stream()
        .allMatch(
            each ->
                AggregateList.isMergeable(each)
                    || (mergesDistinctCounts && list.getDistinctCounts().contains(each)));
  }

  @Override
  public void processChunk(int input, Rows rows) {
    if (context.getSignature().paths().getFirst().commutative()) {
      addRows(rows);
      return;
    }
    // A window gets its earlier panes' rows first, which keeps their order only while the panes
    // ascend.
    long[] numbers = panes.appendPane(rows, 0).getColumn(rows.getColumnCount()).values();
    for (int from = 0, to = 1; from < rows.getRowCount(); to++) {
      if (to == rows.getRowCount() || numbers[to] < numbers[to - 1]) {
        addRows(rows.slice(from, to));
        from = to;
      }
    }
  }

  /** A row of each window evicts between its windows, so it counts only if that may fail. */
  @Override
  public long getCreatedRowBytes() {
    long rowBytes =
        PARTITION_BYTES * (1 + distinctCounts.size()) * (panes.sliding().getPaneCount() - 1);
    return merger != null || getLimiter().canEvict(MAX_ROWS_PER_CALL * rowBytes) ? 0 : rowBytes;
  }

  /** Is for the tables by window. They get their cache after the constructor. */
  private ChunkLimiter getLimiter() {
    if (limiter == null) {
      List<PartitionTable> tables = new ArrayList<>(List.of(table));
      distinctCounts.values().forEach(count -> tables.add(count.getWindowValues().getTable()));
      limiter = new ChunkLimiter(tables);
    }
    return limiter;
  }

  private void addRows(Rows rows) {
    Failures failures =
        context.getOptions().rules().isAtLeast(RuleVersion.V3)
            ? panes.findOverflows(rows)
            : new Failures(rows.getRowCount());
    AggregateState.Arguments arguments = aggregates.evaluateArguments(rows, failures);
    int updateCount = merger == null ? panes.sliding().getPaneCount() : 1;
    for (int offset = 0; offset < updateCount && arguments.rows().getRowCount() > 0; offset++) {
      Rows numbered = panes.appendPane(arguments.rows(), offset);
      Batch keys = context.getGate().getKeys(0, numbered).toBatch();
      if (offset == 0) {
        groupIndex.addGroups(keys);
      }
      Slots slots = table.findOrInsert(keys);
      aggregates.addRows(slots, arguments.withRows(numbered), false);
      if (offset < updateCount - 1) {
        getLimiter().evictGrowth();
      }
    }
    if (!failures.isEmpty()) {
      context.reportFailures(0, panes.appendPane(rows, 0), failures);
    }
  }

  @Override
  public void mergeChunk(Rows partials) {
    Batch batch = partials.toBatch();
    groupIndex.addGroups(batch);
    aggregates.mergePartials(
        table.findOrInsert(batch), batch, context.getGate().fields().size(), false);
  }

  @Override
  public BooleanSupplier advanceInput(int input, InputTimes previous, InputTimes times) {
    advance = new WindowAdvance(panes, previous, times);
    if (advance.getCommonStart() == advance.getMaxEnd()) {
      return () -> true;
    }
    Queue<BooleanSupplier> phases = new ArrayDeque<>();
    if (advance.getMaxEnd() == advance.getCommonEnd()) {
      groupIndex.recordUnusedStep();
      if (merger != null) {
        phases.add(merger.emitWindows(advance.getCommonStart(), advance.getCommonEnd(), advance));
      }
      planClose(phases);
    } else {
      phases.add(groupIndex.planBuild());
      phases.add(
          () -> {
            planKeyRanges(phases);
            planClose(phases);
            return true;
          });
    }
    return () -> {
      while (!phases.isEmpty() && phases.element().getAsBoolean()) {
        phases.remove();
      }
      return phases.isEmpty();
    };
  }

  /** Plans the merges of a step that closes some window for only a part of the keys. */
  private void planKeyRanges(Queue<BooleanSupplier> phases) {
    Batch groups = advance.selectClosingGroups(groupIndex.findGroups(advance.findAdvances()));
    long scanThreshold = groupIndex.getGroupCount() / MAX_SCANNED_GROUPS_PER_CLOSE;
    deferredGroupCount += groups.rowCount();
    advance.restrictSelection(groups, deferredGroupCount < scanThreshold);
    if (!advance.isScanDeferred()) {
      deferredGroupCount = 0;
    }
    if (merger == null || rangeMerger == null) {
      return;
    }
    long minWindow = advance.getCommonStart();
    if (groups.rowCount() >= scanThreshold) {
      phases.add(merger.emitWindows(minWindow, advance.getCommonEnd(), advance));
      minWindow = advance.getCommonEnd();
    } else if (minWindow < advance.getCommonEnd()) {
      merger.clearTotals();
    }
    phases.add(rangeMerger.emitWindows(advance, groups, minWindow));
    phases.add(
        () -> {
          // The close that follows may remove values of earlier closed groups from merged panes.
          distinctCounts.values().forEach(SlidingDistinctCount::clearCounts);
          return true;
        });
  }

  private void planClose(Queue<BooleanSupplier> phases) {
    phases.add(context.releaseErrorsBefore(panes::getFirstOpenWindow));
    phases.add(context.closePartitions(advance, false));
    phases.add(
        () -> {
          groupIndex.clearIfStale();
          return true;
        });
  }

  @Override
  public SlicedIo onRestore() {
    if (merger != null) {
      return SlicedIo.DONE;
    }
    return expandPanes(
            inheritedTable, (slots, keys) -> aggregates.mergeSlots(table.findOrInsert(keys), slots))
        .andThen(
            () ->
                SlicedIo.forEach(
                    List.copyOf(distinctCounts.entrySet()),
                    entry -> expandValues(entry.getKey(), entry.getValue())));
  }

  private SlicedIo expandValues(Expression.Aggregate aggregate, SlidingDistinctCount count) {
    return expandPanes(
        count.getPaneValues().getTable(),
        (_, keys) -> {
          int[] newRows = count.getWindowValues().insertValues(keys);
          if (newRows.length > 0) {
            aggregates.countNewValues(
                aggregate, table.findOrInsert(keys.gather(newRows, 0, newRows.length)));
          }
        });
  }

  /**
   * Empties {@code paneTable}; {@code target} gets its slots with their keys in each open window.
   */
  private SlicedIo expandPanes(PartitionTable paneTable, BiConsumer<Slots, Batch> target) {
    return SlicedIo.forEach(
            paneTable.listWindows(),
            pane ->
                paneTable.planVisit(pane, (slots, keys) -> expandPane(slots, keys.get(), target))
                    ::getAsBoolean)
        .andThen(() -> SlicedIo.of(paneTable::clear));
  }

  private void expandPane(Slots paneSlots, Batch keys, BiConsumer<Slots, Batch> target) {
    int numberColumn = context.getGate().fields().size() - 1;
    long pane = keys.getColumn(numberColumn).values()[0];
    long[] firstOpenWindows = advance.getEnds(keys);
    for (int offset = 0; offset < panes.sliding().getPaneCount(); offset++) {
      long window = pane - offset;
      int[] rows =
          IntStream.range(0, keys.rowCount())
              .filter(row -> window >= firstOpenWindows[row])
              .toArray();
      if (rows.length == 0) {
        return;
      }
      List<Column> columns = new ArrayList<>(keys.gather(rows, 0, rows.length).columns());
      long[] windows = new long[rows.length];
      Arrays.fill(windows, window);
      columns.set(numberColumn, Column.of(FieldType.TIMESTAMP, windows));
      target.accept(paneSlots.select(rows), new Batch(rows.length, columns));
      getLimiter().evictGrowth();
    }
  }

  private void emitWindow(Slots slots, Batch keys) {
    List<Column> columns = keys.columns();
    results.emitRows(
        columns.getLast().values()[0],
        new Batch(keys.rowCount(), columns.subList(0, columns.size() - 1)),
        aggregates.readValues(slots));
  }
}
