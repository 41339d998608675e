package io.sealflow.operators.time;

import static java.util.Objects.requireNonNull;

import io.sealflow.api.Field;
import io.sealflow.operators.collection.PageTable;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.RowList;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Batch;
import java.util.List;

/**
 * A double-ended queue of rows for each partition of a table. The first column of a row is its
 * time. The oldest and the newest rows are lists in the slot, and those between them are pages of
 * another table, so one key's queue can exceed memory, and an operation costs the same at any
 * length.
 */
public final class RowQueue {
  /** A slot that is loaded from disk brings two lists of up to this size for each queue. */
  private static final int PAGE_ROW_COUNT = 256;

  /** Only long strings reach this. */
  private static final int MAX_PAGE_BYTES = 32 << 10;

  /** Holds 0 to {@link #PAGE_ROW_COUNT}. */
  private static final int INDEX_BIT_COUNT = 9;

  private final PageTable<RowList> pages;
  private final StateLayout.BitField headIndex;
  private final int sizeWord;
  private final int firstTimeWord;

  /**
   * The first page in the high half, and the one after the last in the low half. Both wrap around.
   */
  private final int pageRangeWord;

  private final int headObject;
  private final int tailObject;

  /**
   * The partition whose queue an operation uses.
   *
   * @param keys has the key of each of {@code slots}
   */
  public record Partitions(Slots slots, Rows keys) {}

  /** Adds fields to {@code layout}, whose table is keyed by the gate. */
  public RowQueue(OperatorContext context, StateLayout layout, String name, List<Field> columns) {
    headIndex = layout.addBitField(name + " head index", INDEX_BIT_COUNT);
    sizeWord = layout.addWord(name + " size");
    firstTimeWord = layout.addWord(name + " first time");
    pageRangeWord = layout.addWord(name + " pages");
    headObject = layout.addRowList(name + " head", columns);
    tailObject = layout.addRowList(name + " tail", columns);
    pages =
        new PageTable<>(
            context, name, List.of(), pageLayout -> pageLayout.addRowList("rows", columns));
  }

  /** Loads the lists at both ends into the processor's cache. */
  public void prefetchEnds(Slots slots) {
    slots.prefetchRowLists(headObject);
    slots.prefetchRowLists(tailObject);
  }

  public long getSize(Slots slots, int row) {
    return getWord(slots, row, sizeWord);
  }

  /** The queue must not be empty, here and in the other methods that read or remove a row. */
  public long getFirstTime(Slots slots, int row) {
    return getWord(slots, row, firstTimeWord);
  }

  /** Returns the list that has the first row, at {@link #getFirstIndex}. */
  public RowList getFirstList(Partitions partitions, int row) {
    Slots slots = partitions.slots;
    if (slots.getObject(row, headObject) instanceof RowList head) {
      return head;
    }
    long range = getWord(slots, row, pageRangeWord);
    if (!hasPages(range)) {
      return (RowList) requireNonNull(slots.getObject(row, tailObject));
    }
    RowList head = takePage(partitions, row, getFirstPage(range));
    setPageRange(slots, row, getFirstPage(range) + 1, getEndPage(range));
    slots.setObject(row, headObject, head);
    return head;
  }

  public int getFirstIndex(Slots slots, int row) {
    return (int) headIndex.getValue(getWord(slots, row, headIndex.word()));
  }

  /** Returns the list that ends with the last row. */
  public RowList getLastList(Partitions partitions, int row) {
    Slots slots = partitions.slots;
    if (slots.getObject(row, tailObject) instanceof RowList tail) {
      return tail;
    }
    long range = getWord(slots, row, pageRangeWord);
    if (!hasPages(range)) {
      return (RowList) requireNonNull(slots.getObject(row, headObject));
    }
    RowList tail = takePage(partitions, row, getEndPage(range) - 1);
    setPageRange(slots, row, getFirstPage(range), getEndPage(range) - 1);
    slots.setObject(row, tailObject, tail);
    return tail;
  }

  /** Appends the row {@code row} of {@code rows} to the queue with that index. */
  public void addLast(Partitions partitions, int row, Batch rows) {
    Slots slots = partitions.slots;
    if (slots.getObject(row, tailObject) instanceof RowList tail && isFull(tail)) {
      long range = getWord(slots, row, pageRangeWord);
      slots.setObject(row, tailObject, null);
      pages.writePage(PageTable.copyKey(partitions.keys, row), getEndPage(range), tail);
      setPageRange(slots, row, getFirstPage(range), getEndPage(range) + 1);
    }
    RowList.appendToSlot(slots, tailObject, rows, row);
    if (addToSize(slots, row, 1) == 1) {
      setWord(slots, row, firstTimeWord, rows.getColumn(0).values()[row]);
    }
  }

  public void removeFirst(Partitions partitions, int row) {
    Slots slots = partitions.slots;
    RowList head = getFirstList(partitions, row);
    if (slots.getObject(row, headObject) == null) {
      slots.setObject(row, tailObject, null);
      slots.setObject(row, headObject, head);
    }
    int index = getFirstIndex(slots, row) + 1;
    setFirstIndex(slots, row, index);
    dropExhaustedHead(slots, row, head);
    if (addToSize(slots, row, -1) > 0) {
      long time =
          index < head.size()
              ? head.getLong(index, 0)
              : getFirstList(partitions, row).getLong(0, 0);
      setWord(slots, row, firstTimeWord, time);
    }
  }

  public void removeLast(Partitions partitions, int row) {
    Slots slots = partitions.slots;
    RowList last = getLastList(partitions, row);
    last.removeLastRow();
    addToSize(slots, row, -1);
    if (slots.getObject(row, tailObject) == null) {
      dropExhaustedHead(slots, row, last);
    } else if (last.size() == 0) {
      slots.setObject(row, tailObject, null);
    }
  }

  private static boolean isFull(RowList rows) {

    return rows.size() == PAGE_ROW_COUNT || rows.estimateBytes() > MAX_PAGE_BYTES;
  }

  private void dropExhaustedHead(Slots slots, int row, RowList head) {
    if (getFirstIndex(slots, row) == head.size()) {
      slots.setObject(row, headObject, null);
      setFirstIndex(slots, row, 0);
    }
  }

  private RowList takePage(Partitions partitions, int row, int number) {
    Batch key = PageTable.copyKey(partitions.keys, row);
    RowList page = pages.readPage(key, number);
    pages.writePage(key, number, null);
    return page;
  }

  private static boolean hasPages(long range) {
    return getFirstPage(range) != getEndPage(range);
  }

  private static int getFirstPage(long range) {
    return (int) (range >>> Integer.SIZE);
  }

  private static int getEndPage(long range) {
    return (int) range;
  }

  private void setPageRange(Slots slots, int row, int firstPage, int endPage) {
    setWord(
        slots,
        row,
        pageRangeWord,
        ((long) firstPage << Integer.SIZE) | Integer.toUnsignedLong(endPage));
  }

  private void setFirstIndex(Slots slots, int row, int index) {
    setWord(
        slots,
        row,
        headIndex.word(),
        headIndex.withValue(getWord(slots, row, headIndex.word()), index));
  }

  private long addToSize(Slots slots, int row, int increment) {
    return slots.getWords(row)[slots.getOffset(row) + sizeWord] += increment;
  }

  private static long getWord(Slots slots, int row, int word) {
    return slots.getWords(row)[slots.getOffset(row) + word];
  }

  private static void setWord(Slots slots, int row, int word, long value) {
    slots.getWords(row)[slots.getOffset(row) + word] = value;
  }
}
