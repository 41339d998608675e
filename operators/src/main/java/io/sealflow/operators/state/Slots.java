package io.sealflow.operators.state;

import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.ArrayArena;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The location of each row's partition state. Valid until the next call to the table. */
public final class Slots {
  /** Rows per probe: their slots stay in the processor cache for the loops that follow. */
  public static final int CHUNK_ROW_COUNT = 1024;

  final int[] slots;
  private final int[] offsets;
  private final SlotStore store;
  private final long[][] pages;
  private final int count;
  private final int pageShift;

  /** Consumes the loads that only fetch state into the cache, so that the compiler keeps them. */
  long prefetchSink;

  Slots(SlotStore store, int[] slots) {
    this(store, slots, getHeaderOffsets(store, slots), slots.length);
  }

  Slots(SlotStore store, int[] slots, int[] offsets, int count) {
    this.offsets = offsets;
    this.store = store;
    this.slots = slots;
    this.count = count;
    pages = store.pages;
    pageShift = store.pageShift;
  }

  private static int[] getHeaderOffsets(SlotStore store, int[] slots) {
    int[] offsets = new int[slots.length];
    for (int row = 0; row < slots.length; row++) {
      offsets[row] = store.getOffset(slots[row]) + store.format.keyWordCount();
    }
    return offsets;
  }

  public int getCount() {
    return count;
  }

  /**
   * Returns false if a lookup found no partition. Its state reads as zero, and must not be written.
   */
  public boolean isPresent(int row) {
    return slots[row] != SlotStore.NO_SLOT;
  }

  /** Returns the array that holds the row's state words, from {@link #getOffset} on. */
  public long[] getWords(int row) {
    return pages[slots[row] >>> pageShift];
  }

  public int getOffset(int row) {
    return offsets[row];
  }

  public @Nullable Object getObject(int row, int index) {
    return store.getObject(slots[row], index);
  }

  public void setObject(int row, int index, @Nullable Object value) {
    store.setObject(slots[row], index, value);
  }

  /** Records that the component of {@code layout} has a partition in each row's slot. */
  public Slots markPresent(StateLayout layout) {
    StateLayout.Flag flag = layout.getPresenceFlag();
    if (flag != null) {
      setFlag(flag);
    }
    return this;
  }

  /** Sets {@code flag} in each row's partition. */
  public void setFlag(StateLayout.Flag flag) {
    for (int row = 0; row < count; row++) {
      getWords(row)[getOffset(row) + flag.word()] |= flag.mask();
    }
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
      rowCount += Long.bitCount(~getWords(row)[getOffset(row) + word] & mask);
    }
    return rowCount;
  }

  /** Returns the bitmap of the rows whose partition has {@code flag}. */
  public long[] findRowsWith(StateLayout.Flag flag) {
    long[] rows = Bitmaps.createEmpty(count);
    for (int row = 0; row < count; row++) {
      rows[row / Long.SIZE] |=
          (long) Long.bitCount(getWords(row)[getOffset(row) + flag.word()] & flag.mask()) << row;
    }
    return rows;
  }

  /** Returns the slots of {@code rows}. */
  public Slots select(int[] rows) {
    return select(rows, rows.length, ArrayArena.HEAP);
  }

  /**
   * Returns the slots of the first {@code rowCount} of {@code rows}, in an array of {@code arena}.
   */
  public Slots select(int[] rows, int rowCount, ArrayArena arena) {
    return new Slots(
        store,
        Rows.composeIndexes(slots, rows, rowCount, arena),
        Rows.composeIndexes(offsets, rows, rowCount, arena),
        rowCount);
  }

  /** Copies the state word {@code word} of each row to {@code values}. */
  public void gatherWord(int word, long[] values) {
    for (int row = 0; row < count; row++) {
      values[row] = getWords(row)[getOffset(row) + word];
    }
  }

  /** Sets the bits {@code values & masks} in the state word {@code word} of each row. */
  void mergeWord(int word, long[] values, long[] masks) {
    for (int row = 0; row < count; row++) {
      pages[slots[row] >>> pageShift][offsets[row] + word] |= values[row] & masks[row];
    }
  }

  /** Loads the state word {@code word} of each row into the cache. */
  public void prefetchWord(int word) {
    long sum = 0;
    for (int row = 0; row < count; row++) {
      sum += getWords(row)[getOffset(row) + word];
    }
    prefetchSink = sum;
  }

  /** Loads the reference to each row's object at {@code index} into the cache. */
  public void prefetchObject(int index) {
    int nullCount = 0;
    for (int row = 0; row < count; row++) {
      nullCount += getObject(row, index) == null ? 1 : 0;
    }
    prefetchSink = nullCount;
  }

  /** Loads each row's {@link RowList} at {@code index} into the cache. */
  public void prefetchRowLists(int index) {
    prefetchObject(index);
    long sum = 0;
    for (int row = 0; row < count; row++) {
      if (getObject(row, index) instanceof RowList rows) {
        sum += rows.loadEnds();
      }
    }
    prefetchSink = sum;
  }

  /** Removes the row's partition. Its state must not be written afterwards, through any row. */
  public void removePartition(int row) {
    store.getOwner(slots[row]).removeSlot(slots[row]);
  }

  /** Records the present size of the encoding of a component's object. */
  public void recordEncodedSize(int row, int index, long encodedBytes) {
    store.largeObjects.recordSize(slots[row], index, encodedBytes);
  }

  /** Records that a callback may have added {@code allocatedBytes} to a component's object. */
  public void recordAllocation(int row, int index, long allocatedBytes) {
    store.largeObjects.recordAllocation(slots[row], index, allocatedBytes);
  }

  /** Records that an object of the row's partition has grown in place. */
  void addObjectBytes(int row, long deltaBytes) {
    store.addObjectBytes(slots[row] >>> pageShift, deltaBytes);
  }
}
