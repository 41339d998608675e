package io.sealflow.operators.time;

import io.sealflow.api.Codec;
import io.sealflow.operators.collection.PageTable;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.state.LongArrayCodec;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Batch;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A first-in, first-out queue of times, each with an optional number, for each partition of a
 * table. It has fewer cache misses than a {@link RowQueue} (journal/rolling-windows.md).
 *
 * <p>The first row is in the slot's words, so a key with one record allocates nothing. The others
 * are in a ring buffer. A long queue keeps only both its ends there, and the rows between them in
 * pages of another table.
 */
public final class NumberQueue {
  private static final int PAGE_ROW_COUNT = 256;
  private static final int MIN_RING_ROW_COUNT = 2;

  /** Holds up to twice {@link #PAGE_ROW_COUNT}. */
  private static final int INDEX_BIT_COUNT = 10;

  private static final Codec<long[]> CODEC = new LongArrayCodec(array -> array.length);

  /** The words of a row. */
  private final int width;

  private final StateLayout.Flag hasFirstRow;
  private final StateLayout.BitField ringStart;
  private final StateLayout.BitField ringSize;

  /** The rows of the ring that precede the pages, if there are any. It is then not 0. */
  private final StateLayout.BitField headSize;

  private final int firstRowWord;

  /** The number of the first page in the high half, which wraps around, and the page count. */
  private final int pagesWord;

  private final int ringObject;
  private final PageTable<long[]> pages;

  /** Consumes the loads of {@link #prefetchEnds}, so that the compiler keeps them. */
  long prefetchSink;

  /** Adds fields to {@code layout}, whose table is keyed by the gate. */
  public NumberQueue(OperatorContext context, StateLayout layout, String name, boolean hasValues) {
    width = hasValues ? 2 : 1;
    hasFirstRow = layout.addFlag(name + " has a row");
    ringStart = layout.addBitField(name + " ring start", INDEX_BIT_COUNT);
    ringSize = layout.addBitField(name + " ring size", INDEX_BIT_COUNT);
    headSize = layout.addBitField(name + " head size", INDEX_BIT_COUNT);
    firstRowWord = layout.addWords(name + " first row", width);
    pagesWord = layout.addWord(name + " pages");
    ringObject = layout.addObject(name + " ring", CODEC);
    pages =
        new PageTable<>(
            context, name, List.of(), pageLayout -> pageLayout.addObject("rows", CODEC));
  }

  /** Loads both ends of each ring into the processor's cache, in loops that overlap the misses. */
  public void prefetchEnds(Slots slots) {
    slots.prefetchObject(ringObject);
    long sum = 0;
    for (int row = 0; row < slots.getCount(); row++) {
      sum += slots.getObject(row, ringObject) instanceof long[] ring ? ring.length : 0;
    }
    for (int row = 0; row < slots.getCount(); row++) {
      if (slots.getObject(row, ringObject) instanceof long[] ring) {
        long[] words = slots.getWords(row);
        int start = getField(words, slots.getOffset(row), ringStart);
        sum +=
            ring[getIndex(ring, start)]
                + ring[getIndex(ring, start + getField(words, slots.getOffset(row), ringSize))];
      }
    }
    prefetchSink = sum;
  }

  /** {@code words} and {@code offset} locate the partition, here and in other methods. */
  public boolean isEmpty(long[] words, int offset) {
    return !hasFirstRow.isSet(words, offset);
  }

  public long getSize(long[] words, int offset) {
    return (isEmpty(words, offset) ? 0 : 1)
        + getField(words, offset, ringSize)
        + (long) PAGE_ROW_COUNT * (int) words[offset + pagesWord];
  }

  public long getFirstTime(long[] words, int offset) {
    return words[offset + firstRowWord];
  }

  /** In a queue without values, it returns the time. */
  public long getFirstValue(long[] words, int offset) {
    return words[offset + firstRowWord + width - 1];
  }

  public void addLast(RowQueue.Partitions partitions, int row, long time, long value) {
    Slots slots = partitions.slots();
    long[] words = slots.getWords(row);
    int offset = slots.getOffset(row);
    if (hasFirstRow.setIfClear(words, offset)) {
      writeRow(words, offset + firstRowWord, time, value);
      return;
    }
    long[] ring = (long[]) slots.getObject(row, ringObject);
    int size = getField(words, offset, ringSize);
    if (ring != null
        && size >= PAGE_ROW_COUNT
        && size
            == PAGE_ROW_COUNT
                + ((int) words[offset + pagesWord] == 0
                    ? PAGE_ROW_COUNT
                    : getField(words, offset, headSize))) {
      size -= PAGE_ROW_COUNT;
      storePage(
          partitions,
          row,
          copyRows(
              ring, getField(words, offset, ringStart) + size, PAGE_ROW_COUNT, PAGE_ROW_COUNT));
      setField(words, offset, headSize, size);
    } else if (ring == null || size * width == ring.length) {
      ring = resizeRing(slots, row, ring, Math.max(MIN_RING_ROW_COUNT, 2 * size));
    }
    writeRow(ring, getIndex(ring, getField(words, offset, ringStart) + size), time, value);
    setField(words, offset, ringSize, size + 1);
  }

  /** The queue must not be empty. */
  public void removeFirst(RowQueue.Partitions partitions, int row) {
    Slots slots = partitions.slots();
    long[] words = slots.getWords(row);
    int offset = slots.getOffset(row);
    int size = getField(words, offset, ringSize) - 1;
    if (size < 0) {
      words[offset + hasFirstRow.word()] &= ~hasFirstRow.mask();
      slots.setObject(row, ringObject, null);
      return;
    }
    long[] ring = (long[]) Objects.requireNonNull(slots.getObject(row, ringObject));
    int start = getField(words, offset, ringStart);
    int index = getIndex(ring, start);
    writeRow(words, offset + firstRowWord, ring[index], ring[index + width - 1]);
    setField(words, offset, ringStart, (start + 1) % (2 * PAGE_ROW_COUNT));
    setField(words, offset, ringSize, size);
    if ((int) words[offset + pagesWord] > 0) {
      int remainingCount = getField(words, offset, headSize) - 1;
      setField(words, offset, headSize, remainingCount);
      if (remainingCount == 0) {
        loadPage(partitions, row, ring);
      }
    } else if (4 * (size + MIN_RING_ROW_COUNT) * width <= ring.length) {
      resizeRing(slots, row, ring, ring.length / width / 2);
    }
  }

  private void storePage(RowQueue.Partitions partitions, int row, long[] page) {
    Slots slots = partitions.slots();
    long range = slots.getWords(row)[slots.getOffset(row) + pagesWord]++;
    pages.writePage(
        PageTable.copyKey(partitions.keys(), row),
        (int) (range >>> Integer.SIZE) + (int) range,
        page);
  }

  /** Moves the first page to the front of {@code ring}, which has the greatest capacity. */
  private void loadPage(RowQueue.Partitions partitions, int row, long[] ring) {
    long[] words = partitions.slots().getWords(row);
    int offset = partitions.slots().getOffset(row);
    int number = (int) (words[offset + pagesWord] >>> Integer.SIZE);
    Batch key = PageTable.copyKey(partitions.keys(), row);
    long[] page = pages.readPage(key, number);
    pages.writePage(key, number, null);
    words[offset + pagesWord] += (1L << Integer.SIZE) - 1;
    int start = (getField(words, offset, ringStart) + PAGE_ROW_COUNT) % (2 * PAGE_ROW_COUNT);
    int index = getIndex(ring, start);
    int firstLength = Math.min(page.length, ring.length - index);
    System.arraycopy(page, 0, ring, index, firstLength);
    System.arraycopy(page, firstLength, ring, 0, page.length - firstLength);
    setField(words, offset, ringStart, start);
    setField(words, offset, ringSize, getField(words, offset, ringSize) + PAGE_ROW_COUNT);
    setField(words, offset, headSize, PAGE_ROW_COUNT);
  }

  /** {@code capacity} is a power of two. */
  private long[] resizeRing(Slots slots, int row, long @Nullable [] ring, int capacity) {
    long[] words = slots.getWords(row);
    int offset = slots.getOffset(row);
    long[] resized =
        ring == null
            ? new long[capacity * width]
            : copyRows(
                ring,
                getField(words, offset, ringStart),
                getField(words, offset, ringSize),
                capacity);
    setField(words, offset, ringStart, 0);
    slots.setObject(row, ringObject, resized);
    return resized;
  }

  private long[] copyRows(long[] ring, int start, int count, int capacity) {
    long[] copy = new long[capacity * width];
    int index = getIndex(ring, start);
    int firstLength = Math.min(count * width, ring.length - index);
    System.arraycopy(ring, index, copy, 0, firstLength);
    System.arraycopy(ring, 0, copy, firstLength, count * width - firstLength);
    return copy;
  }

  private void writeRow(long[] array, int index, long time, long value) {
    array[index + width - 1] = value;
    array[index] = time;
  }

  private int getIndex(long[] ring, int position) {
    return (position * width) & (ring.length - 1);
  }

  private static int getField(long[] words, int offset, StateLayout.BitField field) {
    return (int) field.getValue(words[offset + field.word()]);
  }

  private static void setField(long[] words, int offset, StateLayout.BitField field, int value) {
    words[offset + field.word()] = field.withValue(words[offset + field.word()], value);
  }
}
