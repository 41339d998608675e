package io.sealflow.operators.state;

import io.sealflow.operators.expression.CanonicalOrder;
import io.sealflow.protocol.batch.Batch;
import java.util.Arrays;
import java.util.PriorityQueue;

/**
 * Sorts slots by their distinct keys. Decoded string keys can be larger than their window, so those
 * are sorted in runs of bounded size, which are then merged.
 */
final class SlotSorter {
  private static final long RUN_BYTES = 4 << 20;
  private static final int MERGE_ROW_COUNT = 32;

  /** Sorted slots, and the keys of the block of them that contains {@code position}. */
  private static final class Run {
    final int[] slots;
    int position;
    Batch keys = Batch.of(0);

    Run(int[] slots) {
      this.slots = slots;
    }

    void readKeys(SlotStore store) {
      int end = Math.min(slots.length, position + MERGE_ROW_COUNT);
      keys = store.readKeys(Arrays.copyOfRange(slots, position, end));
    }

    int compareKeys(Run other) {
      return CanonicalOrder.compareRows(
          keys, position % MERGE_ROW_COUNT, other.keys, other.position % MERGE_ROW_COUNT);
    }
  }

  private SlotSorter() {}

  /** Returns {@code slots}, which are live in {@code window}, in canonical order. */
  static int[] sortSlots(SlotStore store, WindowTable window, int[] slots) {
    if (store.format.keyStringCount() == 0 || slots.length <= Slots.CHUNK_ROW_COUNT) {
      return sortRun(store, slots);
    }
    int runLength =
        Math.clamp(
            RUN_BYTES * window.getLiveCount() / Math.max(1, window.estimateBytes()),
            Slots.CHUNK_ROW_COUNT,
            slots.length);
    return runLength == slots.length ? sortRun(store, slots) : mergeRuns(store, slots, runLength);
  }

  private static int[] sortRun(SlotStore store, int[] slots) {
    int[] order = CanonicalOrder.sortRows(store.readKeys(slots));
    Arrays.setAll(order, index -> slots[order[index]]);
    return order;
  }

  private static int[] mergeRuns(SlotStore store, int[] slots, int runLength) {
    PriorityQueue<Run> runs = new PriorityQueue<>(Run::compareKeys);
    for (int from = 0; from < slots.length; from += runLength) {
      int to = Math.min(slots.length, from + runLength);
      Run run = new Run(sortRun(store, Arrays.copyOfRange(slots, from, to)));
      run.readKeys(store);
      runs.add(run);
    }
    int[] sorted = new int[slots.length];
    for (int index = 0; index < sorted.length; index++) {
      Run run = runs.remove();
      sorted[index] = run.slots[run.position++];
      if (run.position < run.slots.length) {
        if (run.position % MERGE_ROW_COUNT == 0) {
          run.readKeys(store);
        }
        runs.add(run);
      }
    }
    return sorted;
  }
}
