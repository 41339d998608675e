package io.sealflow.operators.state;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.Column;
import java.util.Arrays;

/** Finds the slots of a chunk of keys, in memory and then on disk. */
final class SlotFinder {
  // For each row of the last call, its slot and the offset of that slot's header.
  int[] slots = {};
  int[] offsets = {};

  private final PartitionTable table;
  private final SlotStore store;
  private final ChunkProber prober;

  SlotFinder(PartitionTable table, SlotStore store) {
    this.table = table;
    this.store = store;
    prober = new ChunkProber(store);
  }

  /** {@code rowWindows} has the window of each of {@code keys}, or only one if all are in it. */
  void findSlots(WindowTable[] rowWindows, Batch keys, boolean isInserting) {
    reserveRows(keys.rowCount());
    if (rowWindows.length == 1 && hasSmallDictionary(keys)) {
      probeDictionary(rowWindows, keys, isInserting);
    } else {
      probeRows(rowWindows, keys, isInserting);
    }
  }

  /** See {@link PartitionTable#requestKeys}; the arguments are those of {@link #findSlots}. */
  boolean requestMisses(WindowTable[] rowWindows, Batch keys) {
    reserveRows(keys.rowCount());
    EncodedKeys encoded = table.encodeKeyValues(keys);
    prober.findSlots(rowWindows, encoded, keys.rowCount(), false, slots, offsets);
    int[] rows = findUncachedRows(rowWindows, encoded.words()[0], keys.rowCount());
    if (rows.length > 0) {
      table.getStoredPartitions().requestKeys(gatherKeys(rowWindows, keys, rows));
    }
    return rows.length > 0;
  }

  private void reserveRows(int rowCount) {
    if (slots.length < rowCount) {
      slots = new int[rowCount];
      offsets = new int[rowCount];
    }
  }

  /** Returns all key columns of {@code rows}. */
  private Batch gatherKeys(WindowTable[] rowWindows, Batch keys, int[] rows) {
    Batch windowValues =
        rowWindows.length == 1
            ? rowWindows[0].windowValues.gather(new int[rows.length], 0, rows.length)
            : BatchBuilder.concatenate(
                Arrays.stream(rows).mapToObj(row -> rowWindows[row].windowValues).toList());
    return table.joinKeys(windowValues, keys.gather(rows, 0, rows.length));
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
    EncodedKeys encoded = table.encodeKeyValues(keys);
    boolean isCached = true;
    for (WindowTable window : rowWindows) {
      isCached &= window.uncachedCount == 0;
    }
    prober.findSlots(rowWindows, encoded, keys.rowCount(), isInserting && isCached, slots, offsets);
    if (!isCached) {
      resolveMisses(rowWindows, keys, encoded, isInserting);
    }
  }

  /** Reads the rows that have no slot from disk, all together, and perhaps inserts the others. */
  private void resolveMisses(
      WindowTable[] rowWindows, Batch keys, EncodedKeys encoded, boolean isInserting) {
    int windowMask = rowWindows.length > 1 ? -1 : 0;
    int[] rows = findUncachedRows(rowWindows, encoded.words()[0], keys.rowCount());
    if (rows.length > 0) {
      table
          .getStoredPartitions()
          .loadPartitions(
              gatherKeys(rowWindows, keys, rows),
              index -> rowWindows[rows[index] & windowMask].insertStoredKey(encoded, rows[index]));
    }
    if (windowMask == 0) {
      encoded.computeHashes(keys.rowCount());
      rowWindows[0].prefetchBuckets(encoded.hashes(), keys.rowCount());
    }
    for (int row = 0; row < keys.rowCount(); row++) {
      if (slots[row] == SlotStore.NO_SLOT) {
        slots[row] = rowWindows[row & windowMask].findSlot(encoded, row, isInserting);
        offsets[row] = store.getOffset(slots[row]) + store.format.keyWordCount();
      }
    }
  }

  /** Returns the rows without a slot whose partition may be on disk. */
  private int[] findUncachedRows(WindowTable[] rowWindows, long[] firstWords, int rowCount) {
    long maxFirstWord = table.getStoredPartitions().maxFirstWord;
    int[] rows = new int[rowCount];
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      if (slots[row] == SlotStore.NO_SLOT
          && firstWords[row] <= maxFirstWord
          && rowWindows[rowWindows.length > 1 ? row : 0].uncachedCount > 0) {
        rows[count++] = row;
      }
    }
    return Arrays.copyOf(rows, count);
  }
}
