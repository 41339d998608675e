package io.sealflow.operators.state;

import io.sealflow.protocol.batch.Batch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Moves spilled partitions of one table into memory. */
final class PartitionLoader {
  private interface Load {
    void run() throws IOException;
  }

  private static final int BUCKETS_PER_SLICE = 16;

  private final PartitionTable table;
  private @Nullable SpillTarget target;

  PartitionLoader(PartitionTable table) {
    this.table = table;
  }

  void setTarget(SpillTarget target) {
    this.target = target;
  }

  /** Only a table that has spilled is certain to have a target. */
  SpillTarget getTarget() {
    return Objects.requireNonNull(target);
  }

  /** Returns whether spills may hold the state of more than {@code sharerCount} components. */
  boolean hasMoreSharers(int sharerCount) {
    return target != null && target.sharers().size() > sharerCount;
  }

  /** Returns the size of the parts in which a window is loaded if it does not fit. */
  long getPartBytes() {
    return getTarget().budget().getWindowPartBytes();
  }

  /** Returns whether the heap has room for the spilled partitions of {@code window}. */
  boolean canLoadWindow(WindowTable window) {
    return window.spills.isEmpty()
        || window.estimateSpilledBytes() <= getTarget().budget().getLoadableWindowBytes();
  }

  void loadWindow(WindowTable window) {
    window.reservePartitions(window.getPartitionCount());
    try (SpillReader reader = new SpillReader()) {
      while (!window.spills.isEmpty()) {
        runLoad(window, () -> window.spills.getFirst().loadPartitions(reader));
      }
    }
  }

  /**
   * Loads the newest spills while they are at most twice as large as the part in memory. The next
   * spill merges them, so a lookup reads a logarithmic number of spills, apart from those that are
   * too large to merge in the heap.
   */
  void loadSmallSpills(WindowTable window) {
    long remainingBytes = getTarget().budget().getLoadableWindowBytes();
    try (SpillReader reader = new SpillReader()) {
      while (!window.spills.isEmpty()
          && window.spills.getLast().getPartitionCount() <= 2L * window.getLiveCount()
          && window.spills.getLast().estimateHeapBytes() <= remainingBytes) {
        remainingBytes -= window.spills.getLast().estimateHeapBytes();
        runLoad(window, () -> window.spills.getLast().loadPartitions(reader));
      }
    }
  }

  /**
   * Returns slices that load those partitions of the current spills that {@code rowFilter} selects.
   * It takes the result of {@link BlockFilter#appendObjectSizes}.
   */
  List<Runnable> planLoad(WindowTable window, Function<Batch, IntPredicate> rowFilter) {
    return planScan(
        window, rowFilter, reader -> block -> reader.restoreBlock(getTarget().sharers(), block));
  }

  /** As {@link #planLoad}, but deletes the partitions without loading them. */
  List<Runnable> planRemoval(WindowTable window, Function<Batch, IntPredicate> rowFilter) {
    return planScan(window, rowFilter, _ -> _ -> {});
  }

  private List<Runnable> planScan(
      WindowTable window,
      Function<Batch, IntPredicate> rowFilter,
      Function<SpillReader, TableSnapshot.BlockSink> sinkFactory) {
    List<Runnable> slices = new ArrayList<>();
    for (SpilledPartitions spilled : window.spills) {
      for (int start = 0; start < spilled.getBucketCount(); start += BUCKETS_PER_SLICE) {
        int from = start;
        int to = Math.min(spilled.getBucketCount(), from + BUCKETS_PER_SLICE);
        Load load =
            () -> {
              try (SpillReader reader = new SpillReader()) {
                for (int index = from; index < to && spilled.getPartitionCount() > 0; index++) {
                  spilled.drainBucket(reader, index, rowFilter, sinkFactory.apply(reader));
                }
              }
            };
        slices.add(() -> runLoad(window, load));
      }
    }
    return slices;
  }

  /** Returns whether {@code row} of the keys and words of a block is known to be finished. */
  IntPredicate findFinishedRows(Batch block) {
    // The first word is the header, which a row without the first sharer copies from another row.
    long[] headers = block.getColumn(table.getFields().size()).values();
    boolean hasHeaders = getTarget().sharers().getFirst().layout().getPresenceFlag() == null;
    return row -> hasHeaders && (headers[row] & StateLayout.FINISHED) != 0;
  }

  /**
   * Loads the partitions of {@code keys}, which lack the window fields.
   *
   * @param rowWindows the window of each row, or only one if all rows are in it
   */
  void loadKeys(WindowTable[] rowWindows, Batch keys) {
    if (!hasSpills(rowWindows)) {
      return;
    }
    EncodedKeys encoded = table.encodeKeyValues(keys);
    Map<WindowTable, LongStream.Builder> missingHashes = new LinkedHashMap<>();
    for (int row = 0; row < keys.rowCount(); row++) {
      WindowTable window = rowWindows[rowWindows.length == 1 ? 0 : row];
      if (!window.spills.isEmpty() && window.findSlot(encoded, row, false) == SlotStore.NO_SLOT) {
        missingHashes
            .computeIfAbsent(window, _ -> LongStream.builder())
            .add(encoded.computeHash(row));
      }
    }
    try (SpillReader reader = new SpillReader()) {
      missingHashes.forEach(
          (window, missing) ->
              runLoad(
                  window,
                  () -> {
                    long[] hashes = missing.build().sorted().distinct().toArray();
                    for (SpilledPartitions spilled : window.spills) {
                      spilled.loadPartitions(reader, hashes);
                    }
                  }));
    }
  }

  private static boolean hasSpills(WindowTable[] windows) {
    for (WindowTable window : windows) {
      if (!window.spills.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private void runLoad(WindowTable window, Load load) {
    table.recordLoad(
        window,
        () -> {
          try {
            load.run();
          } catch (IOException exception) {
            throw new IllegalStateException("the state cannot be decoded: " + exception, exception);
          }
        });
    for (SpilledPartitions spilled : List.copyOf(window.spills)) {
      if (spilled.getPartitionCount() == 0) {
        window.spills.remove(spilled);
        spilled.getFile().removeReference();
      }
    }
  }
}
