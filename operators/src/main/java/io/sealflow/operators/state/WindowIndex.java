package io.sealflow.operators.state;

import io.sealflow.operators.expression.CanonicalOrder;
import io.sealflow.protocol.batch.Batch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Maps the values of the window fields to {@link WindowTable}s, whose ranges are disjoint.
 *
 * <p>A table has a fixed cost that cannot spill. A coalescing index therefore adds a new window to
 * an adjacent table, unless that is full or its span would exceed a limit. The limit grows
 * exponentially with the number of tables that it has caused, so there are at most about 1,000 of
 * those, and an outlier does not make one table cover all later rows. The ranges depend on the
 * order of insertion, and so differ between replicas. {@link RangeSplitter} divides a range that
 * grows to more than twice the size of a full one.
 */
final class WindowIndex {
  private static final int FULL_PARTITION_COUNT = 4096;
  private static final long FULL_BYTES = 2 << 20;
  private static final double MAX_FILL_RATIO = 2;
  private static final double TABLES_PER_SPAN_DOUBLING = 16;

  private final TreeMap<Batch, WindowTable> tables =
      new TreeMap<>(CanonicalOrder::compareFirstRows);

  /** The tables that were created only because of the span limit. */
  private final Set<WindowTable> spanLimitedTables = new HashSet<>();

  /** The tables that may have grown since {@link #pollOversizedTable} checked their size. */
  private final SequencedSet<WindowTable> uncheckedTables = new LinkedHashSet<>();

  private final boolean isCoalescing;

  /** The span limit before any table has reached it. */
  private double initialSpanLimit = 1;

  WindowIndex(boolean isCoalescing) {
    this.isCoalescing = isCoalescing;
  }

  /**
   * Starts the span limit at the least distance between {@code separateWindows}, which are in
   * order.
   */
  void expectSpacing(List<WindowTable> separateWindows) {
    initialSpanLimit =
        IntStream.range(1, separateWindows.size())
            .mapToDouble(
                index ->
                    separateWindows
                        .get(index - 1)
                        .getRange()
                        .includeValues(separateWindows.get(index).windowValues)
                        .computeSpan())
            .filter(span -> span > 0)
            .min()
            .orElse(1);
  }

  boolean isCoalescing() {
    return isCoalescing;
  }

  /** Returns a view in canonical order. */
  Collection<WindowTable> getTables() {
    return tables.values();
  }

  int getTableCount() {
    return tables.size();
  }

  /** Returns the first table whose range does not end before {@code values}. */
  @Nullable WindowTable findTableFrom(Batch values) {
    for (WindowTable table : findNeighbors(values)) {
      if (CanonicalOrder.compareFirstRows(table.getRange().last(), values) >= 0) {
        return table;
      }
    }
    return null;
  }

  @Nullable WindowTable findTable(Batch values) {
    if (!isCoalescing) {
      return tables.get(values);
    }
    for (WindowTable table : findNeighbors(values)) {
      if (table.getRange().containsValues(values)) {
        return table;
      }
    }
    return null;
  }

  WindowTable findOrCreateTable(Batch values, SlotStore store) {
    WindowTable table = findTable(values);
    if (!isCoalescing) {
      return table == null ? createTable(values, store) : table;
    }
    WindowTable target = table == null ? selectOrCreateTable(values, store) : table;
    target.extendRange(values);
    uncheckedTables.add(target);
    return target;
  }

  @Nullable WindowTable findPreviousTable(WindowTable table) {
    Map.Entry<Batch, WindowTable> entry = tables.lowerEntry(table.windowValues);
    return entry == null ? null : entry.getValue();
  }

  @Nullable WindowTable findNextTable(WindowTable table) {
    Map.Entry<Batch, WindowTable> entry = tables.higherEntry(table.windowValues);
    return entry == null ? null : entry.getValue();
  }

  void removeTable(WindowTable table) {
    tables.remove(table.windowValues);
    spanLimitedTables.remove(table);
    uncheckedTables.remove(table);
  }

  /** The range of {@code table} must overlap no other. */
  void addTable(WindowTable table) {
    tables.put(table.windowValues, table);
    uncheckedTables.add(table);
  }

  /** Returns a table that must be split, or null if there is none. No step scans a retained one. */
  @Nullable WindowTable pollOversizedTable() {
    while (!uncheckedTables.isEmpty()) {
      WindowTable table = uncheckedTables.removeFirst();
      if (!table.isRetained
          && !table.getRange().isSingleWindow()
          && computeFillRatio(table) > MAX_FILL_RATIO) {
        return table;
      }
    }
    return null;
  }

  /**
   * Returns the size of {@code table}, including its part on disk, relative to that of a full one.
   */
  private static double computeFillRatio(WindowTable table) {
    return Math.max(
        (double) table.getPartitionCount() / FULL_PARTITION_COUNT,
        (double) (table.estimateBytes() + table.estimateSpilledBytes()) / FULL_BYTES);
  }

  private List<WindowTable> findNeighbors(Batch values) {
    List<WindowTable> neighbors = new ArrayList<>(2);
    Map.Entry<Batch, WindowTable> lower = tables.floorEntry(values);
    if (lower != null) {
      neighbors.add(lower.getValue());
    }
    Map.Entry<Batch, WindowTable> higher = tables.higherEntry(values);
    if (higher != null) {
      neighbors.add(higher.getValue());
    }
    return neighbors;
  }

  /** Returns the table for {@code values}, which are in no table's range. */
  private WindowTable selectOrCreateTable(Batch values, SlotStore store) {
    double spanLimit =
        initialSpanLimit * Math.pow(2, spanLimitedTables.size() / TABLES_PER_SPAN_DOUBLING);
    boolean isSpanLimited = false;
    for (WindowTable table : findNeighbors(values)) {
      if (!table.isRetained && computeFillRatio(table) < 1) {
        if (table.getRange().includeValues(values).computeSpan() < spanLimit) {
          return table;
        }
        isSpanLimited = true;
      }
    }
    WindowTable created = createTable(values, store);
    if (isSpanLimited) {
      spanLimitedTables.add(created);
    }
    return created;
  }

  private WindowTable createTable(Batch values, SlotStore store) {
    WindowTable table = new WindowTable(values, store);
    // A newest window probably gets as many keys as the one before it.
    Map.Entry<Batch, WindowTable> previous = tables.lowerEntry(values);
    if (previous != null && tables.higherKey(values) == null) {
      table.expectPartitions(previous.getValue().getLiveCount());
    }
    tables.put(values, table);
    return table;
  }
}
