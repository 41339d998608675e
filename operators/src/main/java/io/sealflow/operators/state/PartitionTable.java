package io.sealflow.operators.state;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.CanonicalOrder;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.SlicedIo;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * State by key, in one hash table per value of the window fields. The window is therefore not
 * stored with each key, and closing it frees its state without inspecting keys.
 */
public final class PartitionTable {
  private static final int RECENT_WINDOW_COUNT = 8;

  private final TreeMap<Batch, WindowTable> windows =
      new TreeMap<>(CanonicalOrder::compareFirstRows);
  private final StateLayout layout;
  private final int[] windowColumns;
  private final int[] keyColumns;
  private final List<Field> windowFields;
  private final SlotFormat format;
  private final SlotArray.Allocator allocator;
  private final ChunkProber prober;
  private final WindowTable absentWindow;
  private Slots result = new Slots(0);
  private long[] hashes = {};

  private boolean hasLanes;

  /** The size of the last removed window, which the next new window is likely to reach. */
  private int expectedCount;

  /**
   * Creates an empty table.
   *
   * @param windowColumns the indexes of the window fields in {@code fields}; none is a string
   * @param layout must be complete
   */
  public PartitionTable(List<Field> fields, int[] windowColumns, StateLayout layout) {
    this.layout = layout;
    this.windowColumns = windowColumns;
    keyColumns =
        IntStream.range(0, fields.size())
            .filter(index -> Arrays.stream(windowColumns).noneMatch(column -> column == index))
            .toArray();
    windowFields = Arrays.stream(windowColumns).mapToObj(fields::get).toList();
    format = SlotFormat.of(Arrays.stream(keyColumns).mapToObj(fields::get).toList(), layout);
    allocator = new SlotArray.Allocator(format.stride(), format.codecs().size());
    prober = new ChunkProber(format);
    absentWindow = createWindow(Batch.of(1), 0);
    absentWindow.array.allocateRemainingPages();
  }

  /** Arranges the table, which must be empty, for keys that arrive sorted by their lane. */
  public void expectLanes() {
    hasLanes = true;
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
    return windows.values().stream().mapToLong(WindowTable::getLiveCount).sum();
  }

  /** Calls {@code visitor} with the slots and keys of all partitions, in chunks, in hash order. */
  public void visitPartitions(BiConsumer<Slots, Supplier<Batch>> visitor) {
    visitPartitions(0, 1, visitor);
  }

  /** Visits the partitions in a range of each window's slots, given as fractions from 0 to 1. */
  public void visitPartitions(
      double fromFraction, double toFraction, BiConsumer<Slots, Supplier<Batch>> visitor) {
    for (WindowTable window : getWindows()) {
      int capacity = window.hashing.getCapacity();
      int end = (int) (toFraction * capacity);
      for (int from = (int) (fromFraction * capacity), to; from < end; from = to) {
        to = window.array.findRangeEnd(from, Math.min(Slots.CHUNK_ROW_COUNT, end - from));
        int[] chunk = window.getLiveSlots(from, to);
        if (chunk.length > 0) {
          visitor.accept(Slots.ofWindow(window, chunk), () -> readKeys(window, chunk));
        }
      }
      if (toFraction == 1) {
        window.shrinkIfSparse();
      }
    }
  }

  public void clear() {
    getWindows().forEach(this::removeWindow);
  }

  public SlicedIo writeSnapshot(DataOutput output) throws IOException {
    output.writeInt(layout.getWordCount());
    output.writeInt(layout.getObjectCount());
    output.writeInt(windows.size());
    return SlicedIo.forEach(getWindows(), window -> WindowSnapshots.writeWindow(window, output));
  }

  public SlicedIo readSnapshot(DataInput input) throws IOException {
    int wordCount = input.readInt();
    int objectCount = input.readInt();
    if (wordCount != layout.getWordCount() || objectCount != layout.getObjectCount()) {
      throw new IOException(
          "the snapshot has %d words and %d objects per partition; expected %d and %d"
              .formatted(wordCount, objectCount, layout.getWordCount(), layout.getObjectCount()));
    }
    return SlicedIo.repeat(
        input.readInt(), () -> WindowSnapshots.readWindow(input, this::addWindow));
  }

  /** Returns a copy of the list of windows, in canonical order. */
  List<WindowTable> getWindows() {
    return List.copyOf(windows.values());
  }

  /** Removes a window. Its pages are kept for the next new window, in place of an earlier one's. */
  void removeWindow(WindowTable window) {
    windows.remove(window.windowValues);
    allocator.dropFreePages();
    window.freePages();
    Arrays.fill(result.words, null);
    expectedCount = Math.max(expectedCount, window.getLiveCount());
  }

  /** Returns all key columns of {@code windowSlots}, in the order of the table's fields. */
  Batch readKeys(WindowTable window, int[] windowSlots) {
    Column[] columns = new Column[windowColumns.length + keyColumns.length];
    Batch windowValues =
        window.windowValues.gather(new int[windowSlots.length], 0, windowSlots.length);
    for (int index = 0; index < windowColumns.length; index++) {
      columns[windowColumns[index]] = windowValues.getColumn(index);
    }
    Batch keys = window.readKeys(windowSlots);
    for (int index = 0; index < keyColumns.length; index++) {
      columns[keyColumns[index]] = keys.getColumn(index);
    }
    return Batch.of(windowSlots.length, columns);
  }

  private Slots probeKeys(Batch keys, boolean isInserting) {
    int rowCount = keys.rowCount();
    if (hashes.length < rowCount) {
      result = new Slots(rowCount);
      hashes = new long[rowCount];
    }
    result.count = rowCount;
    result.windows = resolveWindows(keys.project(windowColumns), isInserting);
    Batch keyValues = keys.project(keyColumns);
    if (result.windows.length == 1 && hasSmallDictionary(keyValues)) {
      probeDictionary(keyValues, isInserting);
    } else {
      probeRows(keyValues, isInserting);
    }
    return result;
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
  private void probeDictionary(Batch keys, boolean isInserting) {
    long[] entries = keys.getColumn(0).values();
    int[] entryRows = new int[keys.getColumn(0).dictionary().length];
    Arrays.fill(entryRows, -1);
    for (int row = 0; row < keys.rowCount(); row++) {
      entryRows[(int) entries[row]] = row;
    }
    int[] probedRows = Arrays.stream(entryRows).filter(row -> row >= 0).toArray();
    probeRows(keys.gather(probedRows, 0, probedRows.length), isInserting);
    Slots probed = result.select(IntStream.range(0, probedRows.length).toArray());
    int[] entryIndexes = new int[entryRows.length];
    for (int index = 0; index < probedRows.length; index++) {
      entryIndexes[(int) entries[probedRows[index]]] = index;
    }
    for (int row = 0; row < keys.rowCount(); row++) {
      result.copyRow(row, probed, entryIndexes[(int) entries[row]]);
    }
  }

  private void probeRows(Batch keys, boolean isInserting) {
    EncodedKeys encoded = EncodedKeys.encode(format.keyFields(), keys, hashes);
    encoded.computeHashes(keys.rowCount());
    prober.findSlots(encoded, keys.rowCount(), isInserting, result);
  }

  /** Returns the distinct windows of the rows, and sets each row's index among them. */
  private WindowTable[] resolveWindows(Batch values, boolean isInserting) {
    int rowCount = values.rowCount();
    int[] windowIndexes = result.windowIndexes;
    EncodedKeys encoded =
        values.columns().stream().allMatch(Column::isConstant)
            ? null
            : EncodedKeys.encode(windowFields, values, hashes);
    if (encoded == null || encoded.isConstant(rowCount)) {
      Arrays.fill(windowIndexes, 0, rowCount, 0);
      return new WindowTable[] {getWindow(values, 0, isInserting)};
    }
    List<WindowTable> rowWindows = new ArrayList<>();
    Map<WindowTable, Integer> indexes = new HashMap<>();
    int[] recentRows = new int[RECENT_WINDOW_COUNT];
    int lookupCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int recent = Math.min(lookupCount, RECENT_WINDOW_COUNT) - 1;
      while (recent >= 0 && !encoded.haveEqualWords(row, recentRows[recent])) {
        recent--;
      }
      if (recent >= 0) {
        windowIndexes[row] = windowIndexes[recentRows[recent]];
        continue;
      }
      recentRows[lookupCount++ % RECENT_WINDOW_COUNT] = row;
      WindowTable window = getWindow(values, row, isInserting);
      windowIndexes[row] = indexes.computeIfAbsent(window, _ -> rowWindows.size());
      if (windowIndexes[row] == rowWindows.size()) {
        rowWindows.add(window);
      }
    }
    return rowWindows.toArray(WindowTable[]::new);
  }

  private WindowTable createWindow(Batch windowValues, long capacity) {
    return new WindowTable(windowValues, format, allocator, new SlotHashing(hasLanes), capacity);
  }

  private WindowTable addWindow(Batch windowValues, long capacity) {
    WindowTable window = createWindow(windowValues, capacity);
    windows.put(windowValues, window);
    return window;
  }

  private WindowTable getWindow(Batch values, int row, boolean isInserting) {
    Batch windowValues = values.gather(new int[] {row}, 0, 1);
    WindowTable window = windows.get(windowValues);
    if (window == null && isInserting) {
      window = addWindow(windowValues, expectedCount * (hasLanes ? 4L : 3L) / 2);
      window.array.allocateRemainingPages();
      expectedCount = 0;
    }
    return window == null ? absentWindow : window;
  }
}
