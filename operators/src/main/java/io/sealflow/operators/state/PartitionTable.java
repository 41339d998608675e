package io.sealflow.operators.state;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * State by key, in one hash table per value of the window fields. The window is therefore not
 * stored with each key, and closing it frees its state without inspecting keys. Short windows can
 * be coalesced instead; see {@link WindowIndex}.
 */
public final class PartitionTable {
  /** The slots that one slice of a longer visit covers. */
  public static final int SLOTS_PER_SLICE = 16 * Slots.CHUNK_ROW_COUNT;

  private static final int RECENT_WINDOW_COUNT = 8;

  /** The heap of a window apart from its slots, also while it is on disk. */
  private static final long WINDOW_BYTES = 640;

  /** A search for idle windows inspects at most this many for each accessed row. */
  private static final int SCANNED_WINDOWS_PER_ROW = 2;

  /** A probe for one key costs about as much as a visit of this many partitions. */
  private static final int VISITS_PER_PROBE = 2;

  private final PartitionLoader loader = new PartitionLoader(this);
  private final WindowIndex windows;
  private final List<Field> fields;
  private final int[] windowColumns;
  private final int[] keyColumns;
  private final List<Field> windowFields;
  private SlotStore store;
  private ChunkProber prober;
  private WindowTable absentWindow;
  private int[] slots = {};
  private int[] offsets = {};
  private long[] hashes = {};

  /** The rows that have been probed or closed; the clock by which windows become idle. */
  private long accessCount;

  private long nextScanAccessCount;

  /**
   * The bytes of whole windows that probes have loaded and that later rows have not yet paid for.
   * Until they have, a probe loads only its own partitions.
   */
  private long loadDebtBytes;

  // The heap that spilled open windows took, and that retained windows take.
  private long spilledBytes;
  private long retainedBytes;

  /**
   * Creates an empty table.
   *
   * @param windowColumns the indexes of the window fields in {@code fields}; none is a string
   * @param layout must be complete
   */
  public PartitionTable(List<Field> fields, int[] windowColumns, StateLayout layout) {
    this(fields, windowColumns, false, layout);
  }

  /** If {@code coalescesWindows}, the key in each slot starts with the window fields. */
  public PartitionTable(
      List<Field> fields, int[] windowColumns, boolean coalescesWindows, StateLayout layout) {
    this.fields = fields;
    this.windowColumns = windowColumns;
    windows = new WindowIndex(coalescesWindows);
    keyColumns =
        IntStream.concat(Arrays.stream(windowColumns), IntStream.range(0, fields.size()))
            .distinct()
            .skip(coalescesWindows ? 0 : windowColumns.length)
            .toArray();
    windowFields = Arrays.stream(windowColumns).mapToObj(fields::get).toList();
    applyLayout(layout);
  }

  /**
   * Makes room in the slots for all fields of {@code layout} and of those that it shares them with.
   * The table must be empty.
   */
  public void applyLayout(StateLayout layout) {
    store =
        new SlotStore(
            SlotFormat.of(Arrays.stream(keyColumns).mapToObj(fields::get).toList(), layout),
            new ObjectSizes(layout.getCodecs()));
    prober = new ChunkProber(store);
    absentWindow = new WindowTable(Batch.of(1), store);
  }

  /** Returns the slots of at least one key, creating the partitions that are absent. */
  public Slots findOrInsert(Batch keys) {
    return probeKeys(keys, true);
  }

  /** Returns the slots of at least one key; see {@link Slots#isPresent}. */
  public Slots find(Batch keys) {
    return probeKeys(keys, false);
  }

  public long getPartitionCount() {
    return windows.getTables().stream().mapToLong(WindowTable::getPartitionCount).sum();
  }

  /** Calls {@code visitor} with the slots and keys of all partitions, in chunks, in any order. */
  public void visitPartitions(BiConsumer<Slots, Supplier<Batch>> visitor) {
    visitPartitions(0, 1, visitor);
  }

  /** Visits the partitions in a range of each window's slots, given as fractions from 0 to 1. */
  public void visitPartitions(
      double fromFraction, double toFraction, BiConsumer<Slots, Supplier<Batch>> visitor) {
    visitPartitions(fromFraction, toFraction, _ -> true, visitor);
  }

  /** A spilled window is visited as a whole, at the end of a round. */
  void visitPartitions(
      double fromFraction,
      double toFraction,
      Predicate<Batch> windowFilter,
      BiConsumer<Slots, Supplier<Batch>> visitor) {
    for (WindowTable window : getWindows()) {
      if (!windowFilter.test(window.getRange().minimums())) {
        continue;
      }
      if (window.spills.isEmpty()) {
        // It stays in memory until the round has ended.
        accessWindow(window, 0);
        visitWindow(window, fromFraction, toFraction, visitor);
      } else if (toFraction == 1) {
        visitSpilledWindow(window, visitor);
      }
      if (windowColumns.length > 0 && window.getPartitionCount() == 0) {
        removeWindow(window);
      }
    }
  }

  /** Each part that has been visited is written again, so that the window need not fit. */
  private void visitSpilledWindow(WindowTable window, BiConsumer<Slots, Supplier<Batch>> visitor) {
    accessPartitions(window, 0);
    for (Runnable load : loader.planLoad(window, _ -> _ -> true)) {
      if (window.estimateBytes() > loader.getPartBytes()) {
        visitWindow(window, 0, 1, visitor);
        spillWindow(window);
      }
      load.run();
    }
    visitWindow(window, 0, 1, visitor);
    spillWindow(window);
  }

  /**
   * Returns the values of the first window that is not before {@code values}, or null if there is
   * none.
   */
  public @Nullable Batch findWindowFrom(Batch values) {
    return windows.findWindowFrom(values);
  }

  /**
   * Returns slices of a few milliseconds each, which together visit the partitions of one window. A
   * window that does not fit the heap is visited in the first slice.
   */
  public List<Runnable> planVisit(Batch windowValues, BiConsumer<Slots, Supplier<Batch>> visitor) {
    WindowTable window = windows.findTable(windowValues);
    if (window == null) {
      return List.of();
    }
    int count =
        Math.ceilDiv(Math.max(window.getCapacity(), window.getPartitionCount()), SLOTS_PER_SLICE);
    AtomicBoolean isVisited = new AtomicBoolean();
    return IntStream.range(0, count)
        .<Runnable>mapToObj(
            slice ->
                () -> {
                  if (slice == 0 && !loader.canLoadWindow(window)) {
                    visitSpilledWindow(window, visitor);
                    isVisited.set(true);
                  } else if (!isVisited.get()) {
                    accessWindow(window, Math.ceilDiv(window.getPartitionCount(), count));
                    visitWindow(window, (double) slice / count, (slice + 1.0) / count, visitor);
                  }
                })
        .toList();
  }

  /**
   * As {@link #planVisit(Batch, BiConsumer)}, but may omit the partitions that are not among {@code
   * keys}, which lack the window fields.
   */
  public List<Runnable> planVisit(
      Batch windowValues, Batch keys, BiConsumer<Slots, Supplier<Batch>> visitor) {
    WindowTable window = windows.findTable(windowValues);
    if (window == null || !isProbeCheaper(window, keys)) {
      return planVisit(windowValues, visitor);
    }
    return List.of(
        () -> {
          accessPartitions(window, window.getPartitionCount());
          int[] found = findLiveSlots(window, keys, 0);
          for (int from = 0; from < found.length; from += Slots.CHUNK_ROW_COUNT) {
            int[] chunk =
                Arrays.copyOfRange(
                    found, from, Math.min(found.length, from + Slots.CHUNK_ROW_COUNT));
            store.preserveSlots(chunk, chunk.length);
            visitor.accept(new Slots(store, chunk), () -> readKeys(window, chunk));
          }
        });
  }

  static boolean isProbeCheaper(WindowTable window, Batch keys) {
    return keys.rowCount() <= window.getPartitionCount() / VISITS_PER_PROBE;
  }

  /** Loads {@code keys}, and returns their distinct slots that have no {@code excludedFlags}. */
  int[] findLiveSlots(WindowTable window, Batch keys, long excludedFlags) {
    IntStream.Builder found = IntStream.builder();
    for (int from = 0; from < keys.rowCount(); from += Slots.CHUNK_ROW_COUNT) {
      Batch chunk = keys.slice(from, Math.min(keys.rowCount(), from + Slots.CHUNK_ROW_COUNT));
      reserveRows(chunk.rowCount());
      loader.loadKeys(new WindowTable[] {window}, chunk);
      probeRows(new WindowTable[] {window}, chunk, false);
      for (int row = 0; row < chunk.rowCount(); row++) {
        if (slots[row] != SlotStore.NO_SLOT
            && (store.getPage(slots[row])[offsets[row]] & excludedFlags) == 0) {
          found.add(slots[row]);
        }
      }
    }
    return found.build().sorted().distinct().toArray();
  }

  private void visitWindow(
      WindowTable window,
      double fromFraction,
      double toFraction,
      BiConsumer<Slots, Supplier<Batch>> visitor) {
    int end = (int) (toFraction * window.getCapacity());
    for (int from = (int) (fromFraction * window.getCapacity());
        from < end;
        from += Slots.CHUNK_ROW_COUNT) {
      int[] chunk = window.getLiveSlots(from, Math.min(end, from + Slots.CHUNK_ROW_COUNT), 0);
      if (chunk.length > 0) {
        store.preserveSlots(chunk, chunk.length);
        visitor.accept(new Slots(store, chunk), () -> readKeys(window, chunk));
      }
    }
    if (toFraction == 1) {
      window.shrinkIfSparse();
    }
  }

  /** Returns an estimate of the heap of the partitions, except those of {@link #retainWindows}. */
  public long estimateBytes() {
    return Math.max(
        0, store.estimateBytes() + WINDOW_BYTES * windows.getTableCount() - retainedBytes);
  }

  /** Returns what {@link #estimateBytes} would add if the spilled windows were loaded. */
  public long getSpilledBytes() {
    return spilledBytes;
  }

  /** Declares that the windows which {@code selector} matches completely will never be freed. */
  public void retainWindows(PartitionSelector selector) {
    retainedBytes = 0;
    for (WindowTable window : windows.getTables()) {
      if (!window.isRetained
          && window.getRange().matchSelector(selector) == PartitionSelector.Match.ALL) {
        countSpills(window, -1);
        window.isRetained = true;
      }
      retainedBytes += window.isRetained ? WINDOW_BYTES + window.estimateBytes() : 0;
    }
  }

  /**
   * Returns the windows that have partitions in memory and can spill, least recently used first.
   */
  List<WindowTable> findSpillableWindows() {
    if (accessCount < nextScanAccessCount) {
      return List.of();
    }
    nextScanAccessCount = accessCount + windows.getTableCount() / SCANNED_WINDOWS_PER_ROW;
    return windows.getTables().stream()
        .filter(window -> !window.isRetained && window.getLiveCount() > 0)
        .sorted(Comparator.comparingLong(window -> window.lastAccessCount))
        .toList();
  }

  /**
   * Returns whether no access has reached {@code window} while others got half as many rows as it
   * has partitions. No sliced task holds its slot numbers then.
   */
  boolean isIdle(WindowTable window) {
    return accessCount - window.lastAccessCount > window.getLiveCount() / 2;
  }

  /** Moves the partitions of {@code window} that are in memory to a new spill. */
  void spillWindow(WindowTable window) {
    if (window.getLiveCount() == 0) {
      return;
    }
    store.sharesArrays = false;
    SpillTarget target = loader.getTarget();
    SpilledPartitions spilled =
        new SpillWriter(target.files().get()).writeWindow(target.sharers(), window);
    window.spills.add(spilled);
    if (window.isRetained) {
      retainedBytes -= spilled.estimateHeapBytes();
    } else {
      spilledBytes += spilled.estimateHeapBytes();
    }
    window.freePages();
    store.dropSparePages();
  }

  /**
   * Loads {@code window} if it is on disk, and records an access to {@code rowCount} of its rows.
   */
  void accessWindow(WindowTable window, int rowCount) {
    if (!window.spills.isEmpty()) {
      loader.loadWindow(window);
    }
    accessPartitions(window, rowCount);
  }

  /** As {@link #accessWindow}, but a window that does not fit the heap stays on disk. */
  void accessPartitions(WindowTable window, int rowCount) {
    if (!window.spills.isEmpty() && loader.canLoadWindow(window)) {
      loader.loadWindow(window);
    }
    accessCount += rowCount;
    window.recordAccess(accessCount);
  }

  /**
   * Runs {@code load}, which moves partitions of {@code window} into memory and counts as no
   * access.
   */
  void recordLoad(WindowTable window, Runnable load) {
    boolean isFinished = window.isFinished;
    long previousAccessCount = accessCount;
    long previousBytes = store.estimateBytes();
    countSpills(window, -1);
    load.run();
    countSpills(window, 1);
    window.isFinished = isFinished;
    accessCount = previousAccessCount;
    window.recordAccess(accessCount);
    retainedBytes += window.isRetained ? store.estimateBytes() - previousBytes : 0;
  }

  /**
   * Encodes the key fields of {@code keys}, whose first columns are those of {@link #getFields}.
   */
  EncodedKeys encodeKeys(Batch keys) {
    return encodeKeyValues(keys.project(keyColumns));
  }

  /** Returns the indexes of the fields that a slot stores, in the sort order of a close. */
  int[] getKeyColumns() {
    return keyColumns.clone();
  }

  EncodedKeys encodeKeyValues(Batch keyValues) {
    return EncodedKeys.encode(store.format.keyFields(), keyValues, hashes);
  }

  void countSpills(WindowTable window, int sign) {
    if (!window.isRetained) {
      spilledBytes += sign * window.estimateSpilledBytes();
    }
  }

  /**
   * Returns the window fields of up to {@code count} first windows in canonical order, as one row
   * each. Coalesced windows count as one, with their greatest values.
   */
  public List<Batch> getFirstWindows(int count) {
    return windows.getTables().stream()
        .limit(count)
        .map(window -> window.getRange().maximums())
        .toList();
  }

  /** Returns the fields of a key, those of the window included. */
  public List<Field> getFields() {
    return fields;
  }

  /** Returns the indexes of the window fields in {@link #getFields}. */
  public int[] getWindowColumns() {
    return windowColumns.clone();
  }

  PartitionLoader getLoader() {
    return loader;
  }

  SlotStore getStore() {
    return store;
  }

  /**
   * As {@link #findOrInsert}, for keys of one window that are mostly absent, for which the search
   * for candidates would be in vain.
   *
   * @param expectedWindowSize the partitions to reserve if the window is new
   */
  Slots insertRestoredKeys(Batch keys, int expectedWindowSize) {
    int rowCount = keys.rowCount();
    reserveRows(rowCount);
    Batch windowValues = keys.project(windowColumns);
    EncodedKeys windowWords = EncodedKeys.encode(windowFields, windowValues, hashes);
    if (!windows.isCoalescing() && !windowWords.isConstant(rowCount)) {
      // The stored table had fewer window fields, or coalesced its windows.
      return new Slots(store, Arrays.copyOf(findOrInsert(keys).slots, rowCount));
    }
    WindowTable window = getWindow(windowValues, 0, true);
    window.reservePartitions(windows.isCoalescing() ? 0 : expectedWindowSize);
    accessCount += rowCount;
    EncodedKeys encoded = encodeKeys(keys);
    encoded.computeHashes(rowCount);
    window.prefetchBuckets(hashes, rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (windows.isCoalescing() && row > 0 && !windowWords.haveEqualWords(row - 1, row)) {
        window = getWindow(windowValues, row, true);
      }
      window.recordAccess(accessCount);
      window.isBeingRestored = true;
      slots[row] = window.findSlot(encoded, row, hashes[row], true);
    }
    return new Slots(store, Arrays.copyOf(slots, rowCount));
  }

  /** Replaces windows and renumbers slots: no close, visit or {@link Slots} may be in use. */
  public void splitOversizedRanges() {
    new RangeSplitter(this, windows).splitOversizedRanges();
  }

  public void clear() {
    getWindows().forEach(this::removeWindow);
  }

  /** Returns a copy of the list of windows, in canonical order. */
  List<WindowTable> getWindows() {
    return List.copyOf(windows.getTables());
  }

  /** Removes a window. Its pages are kept for the next new window, in place of an earlier one's. */
  void removeWindow(WindowTable window) {
    windows.removeTable(window);
    countSpills(window, -1);
    window.spills.forEach(spilled -> spilled.getFile().removeReference());
    store.dropSparePages();
    window.freePages();
  }

  /** Returns all key columns of {@code windowSlots}, in the order of the table's fields. */
  Batch readKeys(WindowTable window, int[] windowSlots) {
    Column[] columns = new Column[fields.size()];
    Batch windowValues =
        window.windowValues.gather(new int[windowSlots.length], 0, windowSlots.length);
    for (int index = 0; index < windowColumns.length; index++) {
      columns[windowColumns[index]] = windowValues.getColumn(index);
    }
    Batch keys = store.readKeys(windowSlots);
    for (int index = 0; index < keyColumns.length; index++) {
      columns[keyColumns[index]] = keys.getColumn(index);
    }
    return Batch.of(windowSlots.length, columns);
  }

  private void reserveRows(int rowCount) {
    if (hashes.length < rowCount) {
      slots = new int[rowCount];
      offsets = new int[rowCount];
      hashes = new long[rowCount];
    }
  }

  private Slots probeKeys(Batch keys, boolean isInserting) {
    int rowCount = keys.rowCount();
    reserveRows(rowCount);
    accessCount += rowCount;
    loadDebtBytes =
        Math.max(0, loadDebtBytes - (long) WindowSpiller.LOADED_BYTES_PER_ROW * rowCount);
    if (windowColumns.length > 0) {
      store.sampleObjects(rowCount);
    }
    WindowTable[] rowWindows = resolveWindows(keys.project(windowColumns), isInserting);
    Batch keyValues = keys.project(keyColumns);
    loader.loadKeys(rowWindows, keyValues);
    if (rowWindows.length == 1 && hasSmallDictionary(keyValues)) {
      probeDictionary(rowWindows, keyValues, isInserting);
    } else {
      probeRows(rowWindows, keyValues, isInserting);
    }
    store.preserveSlots(slots, rowCount);
    return new Slots(store, slots, offsets, rowCount);
  }

  private static boolean hasSmallDictionary(Batch keys) {
    if (keys.columns().size() != 1) {
      return false;
    }
    Column key = keys.getColumn(0);
    return key.type() == FieldType.STRING
        && key.nulls() == null
        && key.dictionary().length < keys.rowCount() / 2;
  }

  /** Probes one row for each dictionary entry that is in use. */
  private void probeDictionary(WindowTable[] window, Batch keys, boolean isInserting) {
    long[] entries = keys.getColumn(0).values();
    int[] entryRows = new int[keys.getColumn(0).dictionary().length];
    Arrays.fill(entryRows, -1);
    for (int row = 0; row < keys.rowCount(); row++) {
      entryRows[(int) entries[row]] = row;
    }
    int[] probedRows = Arrays.stream(entryRows).filter(row -> row >= 0).toArray();
    probeRows(window, keys.gather(probedRows, 0, probedRows.length), isInserting);
    int[] entrySlots = new int[entryRows.length];
    for (int index = 0; index < probedRows.length; index++) {
      entrySlots[(int) entries[probedRows[index]]] = slots[index];
    }
    for (int row = 0; row < keys.rowCount(); row++) {
      slots[row] = entrySlots[(int) entries[row]];
      offsets[row] = store.getOffset(slots[row]) + store.format.keyWordCount();
    }
  }

  private void probeRows(WindowTable[] rowWindows, Batch keys, boolean isInserting) {
    EncodedKeys encoded = encodeKeyValues(keys);
    prober.findSlots(rowWindows, encoded, keys.rowCount(), isInserting, slots, offsets);
  }

  /** Returns the window of each row, or only one if all rows are in it. */
  private WindowTable[] resolveWindows(Batch values, boolean isInserting) {
    int rowCount = values.rowCount();
    EncodedKeys encoded =
        values.columns().stream().allMatch(Column::isConstant)
            ? null
            : EncodedKeys.encode(windowFields, values, hashes);
    if (encoded == null || encoded.isConstant(rowCount)) {
      return new WindowTable[] {loadWindow(values, 0, isInserting)};
    }
    WindowTable[] rowWindows = new WindowTable[rowCount];
    int[] recentRows = new int[RECENT_WINDOW_COUNT];
    int lookupCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int recent = Math.min(lookupCount, RECENT_WINDOW_COUNT) - 1;
      while (recent >= 0 && !encoded.haveEqualWords(row, recentRows[recent])) {
        recent--;
      }
      if (recent >= 0) {
        rowWindows[row] = rowWindows[recentRows[recent]];
      } else {
        recentRows[lookupCount++ % RECENT_WINDOW_COUNT] = row;
        rowWindows[row] = loadWindow(values, row, isInserting);
      }
    }
    return rowWindows;
  }

  private WindowTable loadWindow(Batch values, int row, boolean isInserting) {
    WindowTable window = getWindow(values, row, isInserting);
    if (loadDebtBytes == 0) {
      long previousSpilledBytes = spilledBytes;
      accessPartitions(window, 0);
      loadDebtBytes = previousSpilledBytes - spilledBytes;
    }
    window.recordAccess(accessCount);
    return window;
  }

  private WindowTable getWindow(Batch values, int row, boolean isInserting) {
    Batch windowValues = values.gather(new int[] {row}, 0, 1);
    WindowTable window =
        isInserting
            ? windows.findOrCreateTable(windowValues, store)
            : windows.findTable(windowValues);
    return window == null ? absentWindow : window;
  }
}
