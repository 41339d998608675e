package io.sealflow.operators.state;

import io.sealflow.api.Field;
import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.StateStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * State by key, in one hash table per value of the window fields. The window is therefore not
 * stored with each key, and closing it frees its state without inspecting keys. Short windows can
 * be coalesced instead; see {@link WindowIndex}. A table that belongs to a {@link StateCache} has
 * only some of its partitions in memory.
 */
public final class PartitionTable {
  /** The slots that one slice of a longer visit covers. */
  public static final int SLOTS_PER_SLICE = 16 * Slots.CHUNK_ROW_COUNT;

  /** The heap of a window apart from its slots, also while it is on disk. */
  private static final long WINDOW_BYTES = 640;

  /** A search for evictable windows inspects at most this many for each accessed row. */
  private static final int SCANNED_WINDOWS_PER_ROW = 2;

  /** Up to this many windows are searched at any time. */
  private static final int MAX_UNTHROTTLED_WINDOW_COUNT = 64;

  /** A probe for one key costs about as much as a visit of this many partitions. */
  private static final int VISITS_PER_PROBE = 2;

  /** The caches that derive from this table, which a {@link StateCache} takes together with it. */
  private final List<NamedTable> scratchTables = new ArrayList<>();

  private WindowIndex windows;
  private StateLayout layout;
  private final List<Field> fields;
  private final int[] windowColumns;
  private int[] keyColumns;
  private final List<Field> windowFields;
  private SlotStore store;
  private SlotFinder finder;
  private WindowTable absentWindow;

  private long[] hashes = {};

  /** The rows that have been probed or closed; the clock by which windows become idle. */
  private long accessCount;

  private long probeCount;
  private long nextScanAccessCount;

  /** Whether a visit in slices needs every partition to stay where it is. */
  private boolean isPinned;

  // The partitions that are only on disk: of all windows, and of the open ones.
  private long uncachedCount;
  private long uncachedOpenCount;

  /** The heap that retained windows take. */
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
  @SuppressWarnings("NullAway.Init") // applyLayout initializes the rest.
  public PartitionTable(
      List<Field> fields, int[] windowColumns, boolean coalescesWindows, StateLayout layout) {
    this.fields = fields;
    this.windowColumns = windowColumns;
    windowFields = Arrays.stream(windowColumns).mapToObj(fields::get).toList();
    this.layout = layout;
    resetWindows(coalescesWindows);
  }

  /** Replaces the index and the slots by empty ones. */
  private void resetWindows(boolean coalescesWindows) {
    windows = new WindowIndex(coalescesWindows);
    keyColumns =
        IntStream.concat(Arrays.stream(windowColumns), IntStream.range(0, fields.size()))
            .distinct()
            .skip(coalescesWindows ? 0 : windowColumns.length)
            .toArray();
    applyLayout(layout);
  }

  /**
   * Returns a table without windows that is evicted like this one, but is neither closed nor
   * checkpointed.
   */
  public PartitionTable createScratchTable(List<Field> keyFields, StateLayout scratchLayout) {
    scratchTables.add(
        new NamedTable(
            "scratch", new PartitionTable(keyFields, new int[0], scratchLayout), scratchLayout));
    return scratchTables.getLast().table();
  }

  List<NamedTable> getScratchTables() {
    return scratchTables;
  }

  /**
   * Makes room in the slots for all fields of {@code layout} and of those that it shares them with.
   * The table must be empty.
   */
  public void applyLayout(StateLayout layout) {
    this.layout = layout;
    store =
        new SlotStore(
            SlotFormat.of(Arrays.stream(keyColumns).mapToObj(fields::get).toList(), layout),
            new ObjectSizes(layout.getCodecs()));
    finder = new SlotFinder(this, store);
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

  /** Returns whether recent lookups have read from the device. */
  public boolean isCold() {
    return store.stored != null && store.stored.entries.isCold();
  }

  /**
   * Adds those of {@code keys} that may be only on disk to the next {@link
   * StateCache#startPrefetch}, and returns whether there are any. That invalidates the table's
   * {@link Slots}.
   */
  public boolean requestKeys(Batch keys) {
    boolean isRequested = false;
    for (int from = 0; from < keys.rowCount(); from += Slots.CHUNK_ROW_COUNT) {
      Batch chunk = keys.slice(from, Math.min(keys.rowCount(), from + Slots.CHUNK_ROW_COUNT));
      reserveRows(chunk.rowCount());
      WindowTable[] rowWindows = resolveWindows(chunk.project(windowColumns), false);
      isRequested |= finder.requestMisses(rowWindows, chunk.project(keyColumns));
    }
    return isRequested;
  }

  public long getPartitionCount() {
    return windows.getTables().stream().mapToLong(WindowTable::getPartitionCount).sum();
  }

  /** Calls {@code visitor} with the slots and keys of all partitions, in chunks, in any order. */
  public void visitPartitions(BiConsumer<Slots, Supplier<Batch>> visitor) {
    visitPartitions(0, 1, visitor);
  }

  /**
   * Visits a range of each window's partitions, given as fractions from 0 to 1. Consecutive ranges
   * from 0 to 1 visit each partition once, because the table evicts nothing between them.
   */
  public void visitPartitions(
      double fromFraction, double toFraction, BiConsumer<Slots, Supplier<Batch>> visitor) {
    setPinned(true);
    visitPartitions(fromFraction, toFraction, _ -> true, visitor);
    setPinned(toFraction < 1);
  }

  void setPinned(boolean isNowPinned) {
    isPinned = isNowPinned;
  }

  void visitPartitions(
      double fromFraction,
      double toFraction,
      Predicate<Batch> windowFilter,
      BiConsumer<Slots, Supplier<Batch>> visitor) {
    for (WindowTable window : getWindows()) {
      if (windowFilter.test(window.getRange().minimums())) {
        visitWindow(window, fromFraction, toFraction, visitor);
        if (windowColumns.length > 0 && window.getPartitionCount() == 0) {
          removeWindow(window);
        }
      }
    }
  }

  /**
   * Returns the values of the first window that is not before {@code values}, or null if there is
   * none.
   */
  public @Nullable Batch findWindowFrom(Batch values) {
    WindowTable window = new RangeSplitter(this, windows).isolateWindowFrom(values);
    return window == null ? null : window.windowValues;
  }

  /** Returns the work of visiting the partitions of one window; see {@link WindowVisit}. */
  public BooleanSupplier planVisit(Batch windowValues, BiConsumer<Slots, Supplier<Batch>> visitor) {
    new RangeSplitter(this, windows).isolateWindowFrom(windowValues);
    WindowTable window = windows.findTable(windowValues);
    return window == null ? () -> true : new WindowVisit(this, window, visitor);
  }

  /**
   * As {@link #planVisit(Batch, BiConsumer)}, but may omit the partitions that are not among {@code
   * keys}, which lack the window fields.
   */
  public BooleanSupplier planVisit(
      Batch windowValues, Batch keys, BiConsumer<Slots, Supplier<Batch>> visitor) {
    WindowTable window = windows.findTable(windowValues);
    if (window == null || !isProbeCheaper(window, keys)) {
      return planVisit(windowValues, visitor);
    }
    return () -> {
      accessWindow(window, window.getPartitionCount());
      int[] found = findLiveSlots(window, keys, 0);
      for (int from = 0; from < found.length; from += Slots.CHUNK_ROW_COUNT) {
        int to = Math.min(found.length, from + Slots.CHUNK_ROW_COUNT);
        visitSlots(window, Arrays.copyOfRange(found, from, to), visitor);
      }
      return true;
    };
  }

  void visitSlots(WindowTable window, int[] slots, BiConsumer<Slots, Supplier<Batch>> visitor) {
    if (slots.length > 0) {
      store.preserveSlots(slots, slots.length);
      visitor.accept(new Slots(store, slots), () -> readKeys(window, slots));
    }
  }

  /** {@code keys} lack the window fields, which a probe of coalesced windows would need. */
  boolean isProbeCheaper(WindowTable window, Batch keys) {
    return !isCoalescing() && keys.rowCount() <= window.getPartitionCount() / VISITS_PER_PROBE;
  }

  /** Loads {@code keys}, and returns their distinct slots that have no {@code excludedFlags}. */
  int[] findLiveSlots(WindowTable window, Batch keys, long excludedFlags) {
    IntStream.Builder found = IntStream.builder();
    for (int from = 0; from < keys.rowCount(); from += Slots.CHUNK_ROW_COUNT) {
      Batch chunk = keys.slice(from, Math.min(keys.rowCount(), from + Slots.CHUNK_ROW_COUNT));
      reserveRows(chunk.rowCount());
      finder.findSlots(new WindowTable[] {window}, chunk, false);
      int[] slots = finder.slots;
      for (int row = 0; row < chunk.rowCount(); row++) {
        if (slots[row] != SlotStore.NO_SLOT
            && (store.getPage(slots[row])[finder.offsets[row]] & excludedFlags) == 0) {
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
    window.pinCount++;
    int end = (int) (toFraction * window.getCapacity());
    for (int from = (int) (fromFraction * window.getCapacity());
        from < end;
        from += Slots.CHUNK_ROW_COUNT) {
      int[] chunk = window.getLiveSlots(from, Math.min(end, from + Slots.CHUNK_ROW_COUNT), 0);
      visitSlots(window, chunk, visitor);
    }
    if (window.uncachedCount > 0) {
      StoredScan.visitRange(getStoredPartitions(), window, fromFraction, toFraction, visitor);
    }
    window.pinCount--;
    if (toFraction == 1) {
      window.shrinkIfSparse();
    }
  }

  /** Returns an estimate of the heap of the partitions, except those of {@link #retainWindows}. */
  public long estimateBytes() {
    return Math.max(0, estimateCacheBytes() - retainedBytes);
  }

  long estimateCacheBytes() {
    return store.estimateBytes()
        + WINDOW_BYTES * windows.getTableCount()
        + (store.stored == null ? 0 : store.stored.entries.getBufferBytes());
  }

  /** The heap includes that of the scratch tables. */
  public StateStatistics getStatistics() {
    StoredPartitions stored = store.stored;
    long scratchBytes =
        scratchTables.stream().mapToLong(each -> each.table().getStatistics().memoryBytes()).sum();
    return new StateStatistics(
        scratchBytes + (stored == null ? estimateCacheBytes() : stored.estimateHeapBytes()),
        stored == null ? 0 : stored.entries.getDiskBytes(),
        probeCount,
        stored == null ? 0 : stored.missCount);
  }

  /**
   * Evicts from this table if its engine has too much state in memory. That invalidates its {@link
   * Slots}, and no others.
   */
  public void evictExcess() {
    if (store.stored != null) {
      store.stored.cache.evictExcess(store.stored);
    }
  }

  /** Returns whether a sliced task must return, so that its engine can evict or wait. */
  public boolean isSliceFull() {
    return store.stored != null && store.stored.cache.isSliceFull();
  }

  boolean hasUncachedPartitions() {
    return uncachedCount > 0;
  }

  /** Returns what {@link #estimateBytes} would add if the partitions on disk were loaded. */
  public long getSpilledBytes() {
    return store.stored == null ? 0 : uncachedOpenCount * store.stored.partitionBytes;
  }

  /** Declares that the windows which {@code selector} matches completely will never be freed. */
  public void retainWindows(PartitionSelector selector) {
    retainedBytes = 0;
    for (WindowTable window : windows.getTables()) {
      if (!window.isRetained
          && window.getRange().matchSelector(selector) == PartitionSelector.Match.ALL) {
        uncachedOpenCount -= window.uncachedCount;
        window.isRetained = true;
      }
      retainedBytes += window.isRetained ? WINDOW_BYTES + window.estimateBytes() : 0;
    }
  }

  /** Returns the windows whose slots no sliced task depends on, least recently used first. */
  List<WindowTable> findEvictableWindows() {
    if (isPinned
        || (accessCount < nextScanAccessCount
            && windows.getTableCount() > MAX_UNTHROTTLED_WINDOW_COUNT)) {
      return List.of();
    }
    nextScanAccessCount = accessCount + windows.getTableCount() / SCANNED_WINDOWS_PER_ROW;
    return windows.getTables().stream()
        .filter(window -> window.pinCount == 0 && window.getLiveCount() > 0)
        .sorted(Comparator.comparingLong(window -> window.lastAccessCount))
        .toList();
  }

  /**
   * Returns whether no access has reached {@code window} while others got half as many rows as it
   * has partitions.
   */
  boolean isIdle(WindowTable window) {
    return accessCount - window.lastAccessCount > window.getLiveCount() / 2;
  }

  void addRetainedBytes(WindowTable window, long deltaBytes) {
    retainedBytes += window.isRetained ? deltaBytes : 0;
  }

  /** Records an access to {@code rowCount} rows of {@code window}. */
  void accessWindow(WindowTable window, long rowCount) {
    accessCount += rowCount;
    window.lastAccessCount = accessCount;
  }

  /**
   * Encodes the key fields of {@code keys}, whose first columns are those of {@link #getFields}.
   */
  EncodedKeys encodeKeys(Batch keys) {
    return encodeKeyValues(keys.project(keyColumns));
  }

  EncodedKeys encodeKeyValues(Batch keyValues) {
    reserveRows(keyValues.rowCount());
    return EncodedKeys.encode(store.format.keyFields(), keyValues, hashes);
  }

  /** Adds to the partitions of {@code window} that are only on disk. */
  void countUncached(WindowTable window, long deltaCount) {
    window.uncachedCount += deltaCount;
    uncachedCount += deltaCount;
    uncachedOpenCount += window.isRetained ? 0 : deltaCount;
  }

  /**
   * Returns the fields of each window as one row, in canonical order. That ends any sharing of hash
   * tables.
   */
  public List<Batch> listWindows() {
    new RangeSplitter(this, windows).isolateAllWindows();
    return windows.getTables().stream().map(window -> window.windowValues).toList();
  }

  /** Returns the fields of a key, those of the window included. */
  public List<Field> getFields() {
    return fields;
  }

  /** Returns the indexes of the window fields in {@link #getFields}. */
  public int[] getWindowColumns() {
    return windowColumns.clone();
  }

  List<Field> getWindowFields() {
    return windowFields;
  }

  /** The table must belong to a {@link StateCache}. */
  StoredPartitions getStoredPartitions() {
    return Objects.requireNonNull(store.stored);
  }

  boolean hasFiles() {
    return store.stored != null && store.stored.entries.getRunCount() > 0;
  }

  int getWindowCount() {
    return windows.getTableCount();
  }

  boolean isCoalescing() {
    return windows.isCoalescing();
  }

  SlotStore getStore() {
    return store;
  }

  /** Exchanges all partitions with {@code other}, whose slots have the same format. */
  void swapPartitions(PartitionTable other) {
    WindowIndex ownWindows = windows;
    SlotStore ownStore = store;
    setPartitions(other.windows, other.store);
    other.setPartitions(ownWindows, ownStore);
  }

  private void setPartitions(WindowIndex newWindows, SlotStore newStore) {
    windows = newWindows;
    store = newStore;
    finder = new SlotFinder(this, store);
    absentWindow = new WindowTable(Batch.of(1), store);
    windows.getTables().forEach(WindowTable::resetDerivedState);
    uncachedCount = windows.getTables().stream().mapToLong(window -> window.uncachedCount).sum();
    uncachedOpenCount = uncachedCount;
    retainedBytes = 0;
  }

  /** Replaces windows and renumbers slots: no close, visit or {@link Slots} may be in use. */
  public void splitOversizedRanges() {
    new RangeSplitter(this, windows).splitOversizedRanges();
  }

  /**
   * Starts to coalesce once the fixed cost of the windows exceeds {@code maxBytes}. The slots then
   * have another format, so all partitions move to disk. The precondition is that of {@link
   * #splitOversizedRanges}.
   */
  void limitWindowBytes(long maxBytes) {
    StoredPartitions stored = getStoredPartitions();
    if (isCoalescing()
        || isPinned
        || windows.getTableCount()
            <= Math.max(MAX_UNTHROTTLED_WINDOW_COUNT, maxBytes / WINDOW_BYTES)
        || windows.getTables().stream().anyMatch(window -> window.pinCount > 0)
        || !stored.cache.hasDiskSpace(store.estimateBytes())) {
      return;
    }
    List<WindowTable> separateWindows = getWindows();
    stored.writeWindows(separateWindows);
    separateWindows.forEach(this::freeWindow);
    retainedBytes = 0;
    resetWindows(true);
    windows.expectSpacing(separateWindows);
    stored.attachSlots();
    separateWindows.forEach(
        window -> stored.addPartitions(window.windowValues, window.storedCount));
  }

  /** Frees the heap of a table that is no longer used, but that a stopped replica refers to. */
  void discardSlots() {
    store.discardPages();
    windows = new WindowIndex(isCoalescing());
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
    if (hasFiles()) {
      // The range includes the gaps to both neighbors, so that no empty extent retains a file.
      getStoredPartitions()
          .deleteBetween(windows.findPreviousTable(window), windows.findNextTable(window));
    }
    freeWindow(window);
  }

  /** As {@link #removeWindow}, but leaves the entries on disk. */
  void freeWindow(WindowTable window) {
    windows.removeTable(window);
    if (store.stored != null) {
      store.stored.deleteSealIndexes(window);
    }
    countUncached(window, -window.uncachedCount);
    store.dropSparePages();
    window.freePages();
  }

  /** Returns all key columns of {@code windowSlots}, in the order of the table's fields. */
  Batch readKeys(WindowTable window, int[] windowSlots) {
    return joinKeys(
        window.windowValues.gather(new int[windowSlots.length], 0, windowSlots.length),
        store.readKeys(windowSlots));
  }

  /** Returns all key columns, from those of the window and those that a slot has. */
  Batch joinKeys(Batch windowValues, Batch keyValues) {
    Column[] columns = new Column[fields.size()];
    for (int index = 0; index < windowColumns.length; index++) {
      columns[windowColumns[index]] = windowValues.getColumn(index);
    }
    for (int index = 0; index < keyColumns.length; index++) {
      columns[keyColumns[index]] = keyValues.getColumn(index);
    }
    return Batch.of(keyValues.rowCount(), columns);
  }

  private void reserveRows(int rowCount) {
    if (hashes.length < rowCount) {
      hashes = new long[rowCount];
    }
  }

  private Slots probeKeys(Batch keys, boolean isInserting) {
    int rowCount = keys.rowCount();
    reserveRows(rowCount);
    accessCount += rowCount;
    probeCount += rowCount;
    if (windowColumns.length > 0 || store.stored != null) {
      store.sampleObjects(rowCount);
    }
    WindowTable[] rowWindows = resolveWindows(keys.project(windowColumns), isInserting);
    finder.findSlots(rowWindows, keys.project(keyColumns), isInserting);
    store.preserveSlots(finder.slots, rowCount);
    return new Slots(store, finder.slots, finder.offsets, rowCount);
  }

  private WindowTable[] resolveWindows(Batch values, boolean isInserting) {
    return RowWindows.findWindows(
        windowFields, values, hashes, row -> resolveWindow(values, row, isInserting));
  }

  private WindowTable resolveWindow(Batch values, int row, boolean isInserting) {
    WindowTable window = getWindow(values, row, isInserting);
    window.lastAccessCount = accessCount;
    return window;
  }

  WindowTable getWindow(Batch values, int row, boolean isInserting) {
    Batch windowValues = values.gather(new int[] {row}, 0, 1);
    WindowTable window =
        isInserting
            ? windows.findOrCreateTable(windowValues, store)
            : windows.findTable(windowValues);
    return window == null ? absentWindow : window;
  }
}
