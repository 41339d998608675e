package io.sealflow.operators.state;

import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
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
  private final Deque<Runnable> slices = new ArrayDeque<>();
  private final Iterator<WindowTable> windows;

  /** Runs before {@link #slices} until it returns true. */
  private @Nullable BooleanSupplier repeatedSlice;

  /** The window whose slot numbers the slices hold. */
  private @Nullable WindowTable pinnedWindow;

  /** An index of the current window, and the keys in it that this step has advanced. */
  private record IndexedAdvance(StoredSealIndex index, SealMap keys) {}

  private @Nullable IndexedAdvance storedIndex;

  /** The last window whose indexes have begun this step. */
  private @Nullable WindowTable indexedWindow;

  /**
   * Emits the final output of partitions. The division into calls depends on the free memory, so
   * the sequence of rows of each output must not depend on it. The engine rebatches them.
   */
  public interface Finisher {
    void finishPartitions(Slots slots, Batch keys);

    /** As {@link #finishPartitions}, but may stop early. Returns the count of finished ones. */
    default int finishPrefix(Slots slots, Batch keys) {
      finishPartitions(slots, keys);
      return keys.rowCount();
    }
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
    if (repeatedSlice != null) {
      repeatedSlice = repeatedSlice.getAsBoolean() ? null : repeatedSlice;
      return false;
    }
    while (slices.isEmpty() && windows.hasNext()) {
      WindowTable window = windows.next();
      setPinnedWindow(window);
      planWindow(window);
    }
    if (slices.isEmpty()) {
      setPinnedWindow(null);
      return true;
    }
    slices.remove().run();
    return false;
  }

  private void setPinnedWindow(@Nullable WindowTable window) {
    if (pinnedWindow != null) {
      pinnedWindow.pinCount--;
    }
    pinnedWindow = window;
    if (window != null) {
      window.pinCount++;
    }
  }

  private void planWindow(WindowTable window) {
    boolean isFinishing = finisher != null && !window.isFinished;
    if (isStateRetained && !isFinishing) {
      return;
    }
    PartitionSelector.Match match = window.getRange().matchSelector(selector);
    if (match == PartitionSelector.Match.NONE || isDeferred(match)) {
      return;
    }
    boolean isWhole = match == PartitionSelector.Match.ALL;
    if (isWhole && !isFinishing) {
      slices.add(() -> beginWindowRemoval(window));
      return;
    }
    table.accessWindow(window, window.getPartitionCount());
    storedIndex = isWhole ? null : findStoredIndex(window);
    if (storedIndex != null) {
      StoredSealIndex index = storedIndex.index;
      slices.add(() -> repeatedSlice = index.beginStep(window));
    }
    if (finisher == null || !isFinishing) {
      planRemoval(window, false);
    } else if (window.uncachedCount > 0 && (isWhole || findProbedKeys(window) == null)) {
      slices.add(() -> planStoredOutput(window, isWhole, finisher));
    } else {
      planFinalOutput(window, isWhole, finisher);
    }
  }

  /** Sorts the matching keys of a window that is partly on disk, and loads them in that order. */
  private void planStoredOutput(WindowTable window, boolean isWhole, Finisher target) {
    KeySorter sorter = new KeySorter(table.getStoredPartitions());
    int[] cachedSlots =
        isWhole
            ? window.getLiveSlots(StateLayout.FINISHED)
            : findCandidates(window, StateLayout.FINISHED);
    for (int[] chunk : splitIntoChunks(window, cachedSlots)) {
      slices.add(
          () ->
              collectKeys(
                  new Slots(table.getStore(), chunk),
                  table.readKeys(window, chunk),
                  isWhole,
                  sorter));
    }
    slices.add(
        () ->
            startScan(
                window,
                isStateRetained,
                (slots, keys) -> collectKeys(slots, keys.get(), isWhole, sorter)));
    slices.add(
        () -> {
          setPinnedWindow(null);
          finishSortedKeys(window, sorter, target);
        });
    slices.add(
        () -> {
          setPinnedWindow(window);
          window.isFinished = isWhole;
          planRemoval(window, isWhole);
        });
  }

  private void collectKeys(Slots slots, Batch keys, boolean isWhole, KeySorter sorter) {
    IntPredicate isMatch = matchRows(keys, isWhole);
    for (int row = 0; row < slots.getCount(); row++) {
      if ((slots.getWords(row)[slots.getOffset(row)] & StateLayout.FINISHED) == 0
          && isMatch.test(row)) {
        sorter.addKey(keys, row, table.getStore().estimateSlotBytes(slots.slots[row]));
      }
    }
  }

  /** Puts the work for the next keys of {@code sorter}, and for all later ones, first. */
  private void finishSortedKeys(WindowTable window, KeySorter sorter, Finisher target) {
    slices.addFirst(
        () -> {
          List<Batch> batches = new ArrayList<>(1);
          if (!sorter.visitNextKeys(batches::add)) {
            finishSortedKeys(window, sorter, target);
          }
          batches.forEach(keys -> finishKeys(window, keys, target));
        });
  }

  /** If {@code target} stops early, the next slice loads the remaining keys again. */
  private void finishKeys(WindowTable window, Batch keys, Finisher target) {
    int[] slots = Arrays.copyOf(table.find(keys).slots, keys.rowCount());
    window.pinCount++;
    int finishedCount = 0;
    for (int[] chunk : splitIntoChunks(window, slots)) {
      int count = finishSlots(window, chunk, target);
      finishedCount += count;
      if (count < chunk.length) {
        Batch remainingKeys = keys.slice(finishedCount, keys.rowCount());
        slices.addFirst(() -> finishKeys(window, remainingKeys, target));
        break;
      }
    }
    window.pinCount--;
  }

  /**
   * Returns null unless the step seals ranges of one key in a large window that is partly stored.
   */
  private @Nullable IndexedAdvance findStoredIndex(WindowTable window) {
    if (window.uncachedCount < MIN_INDEXED_PARTITION_COUNT || table.isCoalescing()) {
      return null;
    }
    Map<List<Integer>, SealMap> advances = selector.findAdvancedKeys(window.windowValues);
    List<Map.Entry<List<Integer>, SealMap>> keyed =
        advances.entrySet().stream().filter(advance -> !advance.getKey().isEmpty()).toList();
    if (keyed.size() != 1 || advances.containsValue(SealMap.FULL)) {
      return null;
    }
    SealKeyIndex.Owner owner = new SealKeyIndex.Owner(selector, keyed.getFirst().getKey());
    return new IndexedAdvance(
        table.getStoredPartitions().getSealIndex(window, owner, gateColumns),
        keyed.getFirst().getValue());
  }

  /** Visits at least the matches. With {@code isLastVisit}, no later close needs those. */
  private void startScan(
      WindowTable window, boolean isLastVisit, BiConsumer<Slots, Supplier<Batch>> visitor) {
    StoredPartitions stored = table.getStoredPartitions();
    StoredScan scan =
        storedIndex != null && storedIndex.index.isBuilt()
            ? new StoredScan(
                stored,
                window,
                storedIndex.index.readMatches(storedIndex.keys, isLastVisit),
                visitor)
            : new StoredScan(stored, window, stored.scanWindow(window), visitor);
    repeatedSlice = scan::visitNextChunk;
  }

  private void startStoredRemoval(WindowTable window) {
    if (window.uncachedCount > 0 && findProbedKeys(window) == null) {
      startScan(
          window,
          true,
          (slots, keys) ->
              IntStream.range(0, slots.getCount())
                  .filter(matchRows(keys.get(), false))
                  .forEach(slots::removePartition));
    }
  }

  /** Finishes the matching partitions, which must be in memory or have candidate keys. */
  private void planFinalOutput(WindowTable window, boolean isWhole, Finisher target) {
    int[] slots = selectSlots(window, StateLayout.FINISHED, isWhole);
    planChunks(window, SlotSorter.sortSlots(table.getStore(), window, slots), target);
    window.isFinished = isWhole;
    planRemoval(window, isWhole);
  }

  /** A snapshot in progress needs the window first, which can take 100 ms. */
  private void beginWindowRemoval(WindowTable window) {
    BooleanSupplier removal =
        () -> {
          TableSnapshot snapshot = table.getStore().snapshot;
          boolean isPreserved = snapshot == null || snapshot.preserveNextBlock(window);
          if (isPreserved) {
            table.removeWindow(window);
          }
          return isPreserved;
        };
    repeatedSlice = removal.getAsBoolean() ? null : removal;
  }

  private void planRemoval(WindowTable window, boolean isWhole) {
    if (isStateRetained) {
      // Ends the call even if no partition matches, so that loaded partitions can be evicted.
      slices.add(() -> {});
    } else if (isWhole) {
      slices.add(() -> beginWindowRemoval(window));
    } else {
      slices.add(() -> startStoredRemoval(window));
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

  /**
   * Divides sorted {@code slots}. No chunk spans two windows, so that the output does not depend on
   * which windows a replica has coalesced.
   */
  private List<int[]> splitIntoChunks(WindowTable window, int[] slots) {
    boolean isSingleWindow = window.getRange().isSingleWindow();
    int wordCount =
        EncodedKeys.countWords(
            Arrays.stream(table.getWindowColumns()).mapToObj(table.getFields()::get).toList());
    List<int[]> chunks = new ArrayList<>();
    for (int from = 0, to = 1; from < slots.length; to++) {
      if (to == slots.length
          || to - from == Slots.CHUNK_ROW_COUNT
          || !(isSingleWindow
              || table.getStore().haveEqualPrefix(slots[from], slots[to], wordCount))) {
        chunks.add(Arrays.copyOfRange(slots, from, to));
        from = to;
      }
    }
    return chunks;
  }

  private void planChunks(WindowTable window, int[] slots, Finisher target) {
    for (int[] chunk : splitIntoChunks(window, slots)) {
      slices.add(() -> finishChunk(window, chunk, target));
    }
  }

  private void finishChunk(WindowTable window, int[] slots, Finisher target) {
    int count = finishSlots(window, slots, target);
    if (count < slots.length) {
      slices.addFirst(
          () -> finishChunk(window, Arrays.copyOfRange(slots, count, slots.length), target));
    }
  }

  /** Returns how many of the first {@code slots} are finished. */
  private int finishSlots(WindowTable window, int[] slots, Finisher target) {
    table.getStore().preserveSlots(slots, slots.length);
    Slots finished = new Slots(table.getStore(), slots);
    int count = target.finishPrefix(finished, table.readKeys(window, slots));
    for (int row = 0; row < count; row++) {
      finished.getWords(row)[finished.getOffset(row)] |= StateLayout.FINISHED;
    }
    return count;
  }

  private void removeMatchingPartitions(WindowTable window) {
    removeSlots(window, selectSlots(window, 0, false));
    if (window.getPartitionCount() == 0) {
      table.removeWindow(window);
    } else {
      window.shrinkIfSparse();
    }
  }

  private void removeSlots(WindowTable window, int[] slots) {
    table.getStore().preserveSlots(slots, slots.length);
    for (int slot : slots) {
      window.removeSlot(slot);
    }
  }

  /** Returns the keys that include all matches, or null if a scan must find the matches. */
  private @Nullable Batch findProbedKeys(WindowTable window) {
    Batch keys = isKeyedByGate() ? selector.getCandidateKeys() : null;
    return keys != null && table.isProbeCheaper(window, keys) ? keys : null;
  }

  private int[] findCandidates(WindowTable window, long excludedFlags) {
    Batch keys = findProbedKeys(window);
    if (keys != null) {
      return table.findLiveSlots(window, keys, excludedFlags);
    }
    Map<List<Integer>, SealMap> advances =
        window.getLiveCount() < MIN_INDEXED_PARTITION_COUNT || !window.getRange().isSingleWindow()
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
    return isWhole
        ? window.getLiveSlots(excludedFlags)
        : filterSlots(
            window, findCandidates(window, excludedFlags), keys -> matchRows(keys, false));
  }

  /** Reads the keys in chunks, because their copy can be larger than the window. */
  private int[] filterSlots(
      WindowTable window, int[] slots, Function<Batch, IntPredicate> rowFilter) {
    IntStream.Builder matches = IntStream.builder();
    for (int from = 0; from < slots.length; from += PartitionTable.SLOTS_PER_SLICE) {
      int[] chunk =
          Arrays.copyOfRange(
              slots, from, Math.min(slots.length, from + PartitionTable.SLOTS_PER_SLICE));
      IntStream.range(0, chunk.length)
          .filter(rowFilter.apply(table.readKeys(window, chunk)))
          .forEach(row -> matches.add(chunk[row]));
    }
    return matches.build().toArray();
  }

  /** The first columns of {@code keys} are the gate. */
  private IntPredicate matchRows(Batch keys, boolean isWhole) {
    if (isWhole) {
      return _ -> true;
    }
    boolean[] isMatch = new boolean[keys.rowCount()];
    selector.matchPartitions(keys.project(gateColumns), isMatch);
    return row -> isMatch[row];
  }
}
