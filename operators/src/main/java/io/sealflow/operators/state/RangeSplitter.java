package io.sealflow.operators.state;

import io.sealflow.operators.expression.CanonicalOrder;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.Column;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Divides oversized ranges of coalesced windows at their median, so that a step which closes part
 * of a range scans a bounded amount of open state. Spilled partitions are neither loaded nor
 * rewritten: both parts refer to the same spill, and each marks the other's partitions as removed.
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
      List<WindowTable> parts = source.getPartitionCount() == 0 ? List.of() : splitRange(source);
      table.removeWindow(source);
      for (WindowTable part : parts) {
        windows.addTable(part);
        table.countSpills(part, 1);
      }
    }
  }

  /** Returns tables with copies of the partitions of {@code source}, which does not change. */
  private List<WindowTable> splitRange(WindowTable source) {
    int[] slots = source.getLiveSlots(0);
    Batch residentValues = table.readKeys(source, slots).project(table.getWindowColumns());
    List<WindowTable> parts = createParts(appendSpilledValues(residentValues, source));
    for (WindowTable part : parts) {
      part.copySlots(
          IntStream.range(0, slots.length)
              .filter(row -> part.getRange().containsRow(residentValues, row))
              .map(row -> slots[row])
              .toArray());
      source.spills.forEach(spilled -> shareSpill(spilled, part));
      part.isFinished = source.isFinished;
      part.lastAccessCount = source.lastAccessCount;
      part.isBeingRestored = source.isBeingRestored;
    }
    return parts;
  }

  private Batch appendSpilledValues(Batch residentValues, WindowTable source) {
    BatchBuilder builder =
        new BatchBuilder(residentValues.columns().stream().map(Column::type).toList());
    builder.addRange(residentValues, 0, residentValues.rowCount());
    for (SpilledPartitions spilled : source.spills) {
      scanSpill(
          spilled,
          values ->
              row -> {
                builder.addRange(values, row, row + 1);
                return false;
              });
    }
    return builder.build();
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

  private void shareSpill(SpilledPartitions spilled, WindowTable part) {
    SpilledPartitions copy = spilled.createCopy();
    scanSpill(copy, values -> row -> !part.getRange().containsRow(values, row));
    if (copy.getPartitionCount() == 0) {
      copy.getFile().removeReference();
    } else {
      part.spills.add(copy);
    }
  }

  /** Removes the partitions that {@code removalFilter} selects by a block's window fields. */
  private void scanSpill(SpilledPartitions spilled, Function<Batch, IntPredicate> removalFilter) {
    int[] windowColumns = table.getWindowColumns();
    try (SpillReader reader = new SpillReader()) {
      for (int index = 0; index < spilled.getBucketCount(); index++) {
        spilled.drainBucket(
            reader, index, block -> removalFilter.apply(block.project(windowColumns)), _ -> {});
      }
    } catch (IOException exception) {
      throw new IllegalStateException("the state cannot be decoded: " + exception, exception);
    }
  }
}
