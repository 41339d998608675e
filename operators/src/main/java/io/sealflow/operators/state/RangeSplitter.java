package io.sealflow.operators.state;

import io.sealflow.operators.expression.CanonicalOrder;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.Column;
import io.sealflow.store.StoreCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides oversized ranges of coalesced windows at their median, so that a step which closes part
 * of a range scans a bounded amount of open state. Partitions on disk are only counted.
 */
final class RangeSplitter {
  private final PartitionTable table;
  private final WindowIndex windows;

  RangeSplitter(PartitionTable table, WindowIndex windows) {
    this.table = table;
    this.windows = windows;
  }

  void splitOversizedRanges() {
    for (WindowTable source = windows.pollOversizedTable();
        source != null;
        source = windows.pollOversizedTable()) {
      replaceByParts(source);
    }
  }

  /**
   * Returns a table with only the first window from {@code values} on, or null if there is none.
   */
  @Nullable WindowTable isolateWindowFrom(Batch values) {
    WindowTable found = windows.findTableFrom(values);
    while (found != null && !found.getRange().isSingleWindow()) {
      replaceByParts(found);
      found = windows.findTableFrom(values);
    }
    return found;
  }

  void isolateAllWindows() {
    for (Queue<WindowTable> remaining = new ArrayDeque<>(windows.getTables());
        !remaining.isEmpty(); ) {
      WindowTable next = remaining.remove();
      if (!next.getRange().isSingleWindow()) {
        remaining.addAll(replaceByParts(next));
      }
    }
  }

  private List<WindowTable> replaceByParts(WindowTable source) {
    if (source.getPartitionCount() == 0) {
      table.removeWindow(source);
      return List.of();
    }
    List<WindowTable> parts = splitRange(source);
    // The parts take over the entries on disk.
    table.freeWindow(source);
    parts.forEach(windows::addTable);
    return parts;
  }

  /** Returns tables with copies of the partitions of {@code source}, which does not change. */
  private List<WindowTable> splitRange(WindowTable source) {
    int[] slots = source.getLiveSlots(0);
    Batch residentValues = table.readKeys(source, slots).project(table.getWindowColumns());
    Batch storedValues = readStoredValues(source);
    List<WindowTable> parts =
        createParts(BatchBuilder.concatenate(List.of(residentValues, storedValues)));
    for (WindowTable part : parts) {
      part.copySlots(
          IntStream.range(0, slots.length)
              .filter(row -> part.getRange().containsRow(residentValues, row))
              .map(row -> slots[row])
              .toArray());
      if (source.storedCount > 0) {
        countStoredPartitions(part, storedValues);
      }
      part.isFinished = source.isFinished;
      part.lastAccessCount = source.lastAccessCount;
    }
    return parts;
  }

  /** Returns the window fields of each partition that {@code source} has on disk. */
  private Batch readStoredValues(WindowTable source) {
    BatchBuilder builder =
        new BatchBuilder(source.windowValues.columns().stream().map(Column::type).toList());
    if (source.storedCount > 0) {
      StoredPartitions stored = table.getStoredPartitions();
      for (StoreCursor cursor = stored.scanWindow(source); cursor.moveNext(); ) {
        builder.addRange(stored.keyCodec.decodeWindow(cursor.getKey()), 0, 1);
      }
    }
    return builder.build();
  }

  private void countStoredPartitions(WindowTable part, Batch storedValues) {
    part.storedCount +=
        IntStream.range(0, storedValues.rowCount())
            .filter(row -> part.getRange().containsRow(storedValues, row))
            .count();
    long cachedCount =
        Arrays.stream(part.getLiveSlots(0))
            .filter(slot -> table.getStore().flags.hasFlag(slot, CacheFlags.STORED))
            .count();
    table.countUncached(part, part.storedCount - cachedCount);
  }

  /** Returns two empty tables whose ranges cover {@code values}, or one if all rows are equal. */
  private List<WindowTable> createParts(Batch values) {
    int[] order = CanonicalOrder.sortRows(values);
    int[] windowStarts =
        IntStream.range(0, order.length)
            .filter(
                index ->
                    index == 0
                        || CanonicalOrder.compareRows(
                                values, order[index - 1], values, order[index])
                            != 0)
            .toArray();
    int splitIndex = 0;
    for (int start : windowStarts) {
      if (Math.abs(2L * start - order.length) < Math.abs(2L * splitIndex - order.length)) {
        splitIndex = start;
      }
    }
    List<WindowTable> parts = new ArrayList<>();
    for (int start : windowStarts) {
      Batch windowValues = values.gather(new int[] {order[start]}, 0, 1);
      if (start == 0 || start == splitIndex) {
        parts.add(new WindowTable(windowValues, table.getStore()));
      } else {
        parts.getLast().extendRange(windowValues);
      }
    }
    return parts;
  }
}
