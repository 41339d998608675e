package io.sealflow.operators.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The location of each row's partition state. Valid until the next call to the table. */
public final class Slots {
  /** Rows per probe: their slots stay in the processor cache for the loops that follow. */
  public static final int CHUNK_ROW_COUNT = 1024;

  final int[] slots;
  final long[][] words;
  final int[] offsets;

  /** For each row, the index of its window in {@code windows}. */
  final int[] windowIndexes;

  WindowTable[] windows = {};
  int count;

  /** Consumes the loads that only fetch state into the cache, so that the compiler keeps them. */
  long prefetchSink;

  /** Creates room for {@code capacity} rows. */
  public Slots(int capacity) {
    slots = new int[capacity];
    words = new long[capacity][];
    offsets = new int[capacity];
    windowIndexes = new int[capacity];
    count = capacity;
  }

  static Slots ofWindow(WindowTable window, int[] windowSlots) {
    Slots result = new Slots(windowSlots.length);
    result.windows = new WindowTable[] {window};
    System.arraycopy(windowSlots, 0, result.slots, 0, windowSlots.length);
    result.locateSlots(window, windowSlots.length);
    return result;
  }

  /** Computes the words and offsets of the first {@code rowCount} slots, all in {@code window}. */
  void locateSlots(WindowTable window, int rowCount) {
    SlotArray array = window.array;
    int keyWordCount = window.format.keyWordCount();
    for (int row = 0; row < rowCount; row++) {
      offsets[row] = array.getOffset(slots[row]) + keyWordCount;
    }
    for (int row = 0; row < rowCount; row++) {
      words[row] = array.getPage(slots[row]);
    }
  }

  void setSlot(int row, WindowTable window, int slot) {
    slots[row] = slot;
    words[row] = window.array.getPage(slot);
    offsets[row] = window.array.getOffset(slot) + window.format.keyWordCount();
  }

  WindowTable getWindow(int row) {
    return windows[windowIndexes[row]];
  }

  public int getCount() {
    return count;
  }

  /** Returns false if a lookup found no partition. No other method accepts such a row. */
  public boolean isPresent(int row) {
    return slots[row] >= 0;
  }

  /** Returns the array that holds the row's state words, from {@link #getOffset} on. */
  public long[] getWords(int row) {
    return words[row];
  }

  public int getOffset(int row) {
    return offsets[row];
  }

  public @Nullable Object getObject(int row, int index) {
    return getWindow(row).array.getObject(slots[row], index);
  }

  public void setObject(int row, int index, @Nullable Object value) {
    getWindow(row).array.setObject(slots[row], index, value);
  }

  /** Sets {@code flag} in each row's partition, and returns the rows that found it clear. */
  public int[] findFirstRows(StateLayout.Flag flag) {
    int[] firstRows = new int[count];
    int firstRowCount = 0;
    for (int row = 0; row < count; row++) {
      firstRows[firstRowCount] = row;
      firstRowCount += flag.setIfClear(getWords(row), getOffset(row)) ? 1 : 0;
    }
    return Arrays.copyOf(firstRows, firstRowCount);
  }

  /** Writes the rows whose partition lacks {@code flag} to {@code rows}; returns their number. */
  public int findRowsWithout(StateLayout.Flag flag, int[] rows) {
    int word = flag.word();
    long mask = flag.mask();
    int rowCount = 0;
    for (int row = 0; row < count; row++) {
      rows[rowCount] = row;
      rowCount += Long.bitCount(~words[row][offsets[row] + word] & mask);
    }
    return rowCount;
  }

  /** Returns the slots of {@code rows}. */
  public Slots select(int[] rows) {
    Slots selected = new Slots(rows.length);
    selected.copyRows(this, rows, rows.length);
    return selected;
  }

  /** Replaces these slots with those of the first {@code rowCount} of {@code rows}. */
  public void copyRows(Slots source, int[] rows, int rowCount) {
    windows = source.windows;
    count = rowCount;
    for (int index = 0; index < rowCount; index++) {
      copyRow(index, source, rows[index]);
    }
  }

  void copyRow(int row, Slots source, int sourceRow) {
    slots[row] = source.slots[sourceRow];
    words[row] = source.words[sourceRow];
    offsets[row] = source.offsets[sourceRow];
    windowIndexes[row] = source.windowIndexes[sourceRow];
  }

  /** Loads the state word {@code word} of each row into the cache. */
  public void prefetchWord(int word) {
    long sum = 0;
    for (int row = 0; row < count; row++) {
      sum += words[row][offsets[row] + word];
    }
    prefetchSink = sum;
  }

  /** Loads the reference to each row's object at {@code index} into the cache. */
  public void prefetchObject(int index) {
    int nullCount = 0;
    for (int row = 0; row < count; row++) {
      nullCount += isPresent(row) && getObject(row, index) == null ? 1 : 0;
    }
    prefetchSink = nullCount;
  }

  /** Loads each row's {@link RowList} at {@code index} into the cache. */
  public void prefetchRowLists(int index) {
    prefetchObject(index);
    long sum = 0;
    for (int row = 0; row < count; row++) {
      if (isPresent(row) && getObject(row, index) instanceof RowList rows) {
        sum += rows.loadEnds();
      }
    }
    prefetchSink = sum;
  }

  /** Removes the row's partition. Its state must not be used afterwards, through any row. */
  public void removePartition(int row) {
    getWindow(row).removeSlot(slots[row]);
  }
}
