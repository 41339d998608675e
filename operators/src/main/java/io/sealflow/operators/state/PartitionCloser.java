package io.sealflow.operators.state;

import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.CanonicalOrder;
import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Closes the matching partitions of one table, in canonical order and in bounded slices. */
public final class PartitionCloser {
  private static final int MIN_INDEXED_PARTITION_COUNT = 256;

  private final PartitionTable table;
  private final int[] gateColumns;
  private final @Nullable Finisher finisher;
  private final PartitionSelector selector;
  private final boolean isStateRetained;
  private final Queue<Runnable> slices = new ArrayDeque<>();
  private final Iterator<WindowTable> windows;

  /** The last window whose indexes have begun this step. */
  private @Nullable WindowTable indexedWindow;

  /** Emits the final output of partitions. */
  public interface Finisher {
    void finishPartitions(Slots slots, Batch keys);
  }

  /**
   * Starts a close.
   *
   * @param gateFieldCount the number of leading key fields that {@code selector} reads
   * @param finisher null if partitions have no final output
   */
  public PartitionCloser(
      PartitionTable table,
      int gateFieldCount,
      @Nullable Finisher finisher,
      PartitionSelector selector,
      boolean isStateRetained) {
    this.table = table;
    this.gateColumns = IntStream.range(0, gateFieldCount).toArray();
    this.finisher = finisher;
    this.selector = selector;
    this.isStateRetained = isStateRetained;
    windows = table.getWindows().iterator();
  }

  /** Runs one slice, or returns true if none remains. */
  public boolean continueClose() {
    while (slices.isEmpty() && windows.hasNext()) {
      planWindow(windows.next());
    }
    if (slices.isEmpty()) {
      return true;
    }
    slices.remove().run();
    return false;
  }

  private void planWindow(WindowTable window) {
    boolean isFinishing = finisher != null && !window.isFinished;
    if (isStateRetained && !isFinishing) {
      return;
    }
    PartitionSelector.Match match = selector.matchWindow(window.windowValues);
    if (match == PartitionSelector.Match.NONE || isDeferred(match)) {
      return;
    }
    boolean isWhole = match == PartitionSelector.Match.ALL;
    if (finisher != null && isFinishing) {
      table.accessWindow(window, window.getPartitionCount());
      planFinalOutput(window, selectSlots(window, StateLayout.FINISHED, isWhole), finisher);
      window.isFinished = isWhole;
      // Ends the call even if no partition matches, so that the loaded windows can spill again.
      if (slices.isEmpty() && isStateRetained) {
        slices.add(() -> {});
      }
    }
    if (!isStateRetained && isWhole) {
      slices.add(() -> table.removeWindow(window));
    } else if (!isStateRetained) {
      slices.add(() -> removeMatchingPartitions(window));
    }
  }

  private boolean isDeferred(PartitionSelector.Match match) {
    return match == PartitionSelector.Match.SOME
        && finisher == null
        && !isKeyedByGate()
        && selector.isScanDeferred();
  }

  private boolean isKeyedByGate() {
    return table.getFields().size() == gateColumns.length;
  }

  private void planFinalOutput(WindowTable window, int[] slots, Finisher target) {
    int[] order = CanonicalOrder.sortRows(table.getStore().readKeys(slots));
    for (int from = 0; from < order.length; from += Slots.CHUNK_ROW_COUNT) {
      int[] chunk =
          Arrays.copyOfRange(order, from, Math.min(order.length, from + Slots.CHUNK_ROW_COUNT));
      Arrays.setAll(chunk, index -> slots[chunk[index]]);
      slices.add(
          () -> {
            table.getStore().preserveSlots(chunk, chunk.length);
            Slots finished = new Slots(table.getStore(), chunk);
            target.finishPartitions(finished, table.readKeys(window, chunk));
            for (int row = 0; row < chunk.length; row++) {
              finished.getWords(row)[finished.getOffset(row)] |= StateLayout.FINISHED;
            }
          });
    }
  }

  private void removeMatchingPartitions(WindowTable window) {
    table.accessWindow(window, window.getPartitionCount());
    int[] slots = selectSlots(window, 0, false);
    table.getStore().preserveSlots(slots, slots.length);
    for (int slot : slots) {
      window.removeSlot(slot);
    }
    if (window.getLiveCount() == 0) {
      table.removeWindow(window);
    } else {
      window.shrinkIfSparse();
    }
  }

  private int[] findCandidates(WindowTable window, long excludedFlags) {
    Batch keys = isKeyedByGate() ? selector.getCandidateKeys() : null;
    if (keys != null && PartitionTable.isProbeCheaper(window, keys)) {
      return table.findLiveSlots(window, keys, excludedFlags);
    }
    Map<List<Integer>, SealMap> advances =
        window.getLiveCount() < MIN_INDEXED_PARTITION_COUNT
            ? Map.of()
            : selector.findAdvancedKeys(window.windowValues);
    if (advances.isEmpty() || advances.containsValue(SealMap.FULL)) {
      return window.getLiveSlots(excludedFlags);
    }
    IntStream candidates = IntStream.empty();
    for (Map.Entry<List<Integer>, SealMap> advance : advances.entrySet()) {
      int[] columns = advance.getKey().stream().mapToInt(Integer::intValue).toArray();
      if (columns.length > 0) {
        SealKeyIndex index =
            window.getSealKeyIndex(
                new SealKeyIndex.Owner(selector, advance.getKey()),
                () -> createIndex(table, window, columns));
        if (!window.equals(indexedWindow)) {
          index.beginStep(advance.getValue());
        }
        candidates = IntStream.concat(candidates, index.streamCandidates());
      }
    }
    indexedWindow = window;
    return window.selectLiveSlots(candidates, excludedFlags);
  }

  private static SealKeyIndex createIndex(PartitionTable table, WindowTable window, int[] columns) {
    return new SealKeyIndex(window, slots -> table.readKeys(window, slots).project(columns));
  }

  private int[] selectSlots(WindowTable window, long excludedFlags, boolean isWhole) {
    int[] slots =
        isWhole ? window.getLiveSlots(excludedFlags) : findCandidates(window, excludedFlags);
    if (isWhole || slots.length == 0) {
      return slots;
    }
    boolean[] isMatch = new boolean[slots.length];
    selector.matchPartitions(table.readKeys(window, slots).project(gateColumns), isMatch);
    int[] matches = Bitmaps.toIndexes(Bitmaps.fromFlags(isMatch, slots.length), slots.length);
    Arrays.setAll(matches, index -> slots[matches[index]]);
    return matches;
  }
}
