package io.sealflow.operators.state;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The slots of all windows of a table, in small pages. A slot's number stays the same while it is
 * live, and pages are filled densely (journal/operator-state.md).
 */
final class SlotStore {
  /** A slot that is always zero, and that stands for an absent key. */
  static final int NO_SLOT = 0;

  private static final int MAX_PAGE_WORD_COUNT = 1 << 13;
  private static final int MAX_PAGE_SLOT_COUNT = 1 << 9;
  private static final int INDEX_BYTES_PER_SLOT = 10;
  private static final int ESTIMATED_OBJECT_BYTES = 64;
  private static final long[] NO_PAGE = {};

  final SlotFormat format;
  final int stride;
  final int pageShift;
  final int slotMask;
  long[][] pages;

  /** A page of objects is allocated when its first object is stored. */
  private @Nullable Object[] @Nullable [] objectPages = new Object[1][];

  private @Nullable WindowTable[] owners = new WindowTable[1];
  private final int objectStride;
  private final Deque<Integer> freePageNumbers = new ArrayDeque<>();

  /** Full pages of removed windows. Reusing them leaves no garbage in the old generation. */
  private final Deque<long[]> sparePages = new ArrayDeque<>();

  private int pageCount = 1;
  private long slotCount;
  private long objectCount;

  SlotStore(SlotFormat format) {
    this.format = format;
    stride = format.stride();
    objectStride = format.objectCount();
    int maxSlotCount =
        Math.clamp(MAX_PAGE_WORD_COUNT / Math.max(stride, objectStride), 1, MAX_PAGE_SLOT_COUNT);
    pageShift = Integer.numberOfTrailingZeros(Integer.highestOneBit(maxSlotCount));
    slotMask = (1 << pageShift) - 1;
    pages = new long[][] {new long[stride]};
  }

  long[] getPage(int slot) {
    return pages[slot >>> pageShift];
  }

  /** Returns the index of the first word of {@code slot} in its page. */
  int getOffset(int slot) {
    return (slot & slotMask) * stride;
  }

  WindowTable getOwner(int slot) {
    return Objects.requireNonNull(owners[slot >>> pageShift]);
  }

  /**
   * Returns the number of a new page. Unless {@code isFull}, it grows with {@link #reserveSlot}.
   */
  int addPage(WindowTable owner, boolean isFull) {
    int page = freePageNumbers.isEmpty() ? addPageNumber() : freePageNumbers.pop();
    owners[page] = owner;
    if (isFull && !sparePages.isEmpty()) {
      pages[page] = sparePages.pop();
      Arrays.fill(pages[page], 0);
    } else {
      pages[page] = isFull ? new long[stride << pageShift] : NO_PAGE;
    }
    slotCount += pages[page].length / stride;
    return page;
  }

  private int addPageNumber() {
    if (pageCount == Integer.MAX_VALUE >>> pageShift) {
      throw new IllegalStateException(
          "the partitions of one component exceed the state limit of a shard; add shards");
    }
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageCount);
      objectPages = Arrays.copyOf(objectPages, 2 * pageCount);
      owners = Arrays.copyOf(owners, 2 * pageCount);
    }
    return pageCount++;
  }

  /** Grows the page of {@code slot} if it ends just before that slot. */
  void reserveSlot(int slot) {
    int page = slot >>> pageShift;
    if (getOffset(slot) == pages[page].length) {
      int newCount = Math.min(slotMask + 1, Math.max(2, 2 * (slot & slotMask)));
      slotCount += newCount - (slot & slotMask);
      pages[page] = Arrays.copyOf(pages[page], newCount * stride);
      @Nullable Object[] objects = objectPages[page];
      objectPages[page] = objects == null ? null : Arrays.copyOf(objects, newCount * objectStride);
      objectCount += objects == null ? 0 : (long) newCount * objectStride - objects.length;
    }
  }

  void freePage(int page) {
    slotCount -= pages[page].length / stride;
    objectCount -= objectPages[page] == null ? 0 : objectPages[page].length;
    if (pages[page].length == stride << pageShift) {
      sparePages.push(pages[page]);
    }
    pages[page] = NO_PAGE;
    objectPages[page] = null;
    owners[page] = null;
    freePageNumbers.push(page);
  }

  long estimateBytes() {
    return slotCount * ((long) Long.BYTES * stride + INDEX_BYTES_PER_SLOT)
        + objectCount * ESTIMATED_OBJECT_BYTES;
  }

  void dropSparePages() {
    sparePages.clear();
  }

  /** Returns false if all objects in the page of {@code slot} are null. */
  boolean mayHaveObjects(int slot) {
    return objectPages[slot >>> pageShift] != null;
  }

  @Nullable Object getObject(int slot, int index) {
    @Nullable Object[] objects = objectPages[slot >>> pageShift];
    return objects == null ? null : objects[(slot & slotMask) * objectStride + index];
  }

  void setObject(int slot, int index, @Nullable Object value) {
    int page = slot >>> pageShift;
    @Nullable Object[] objects = objectPages[page];
    if (objects == null) {
      if (value == null) {
        return;
      }
      objects = new Object[pages[page].length / stride * objectStride];
      objectPages[page] = objects;
      objectCount += objects.length;
    }
    objects[(slot & slotMask) * objectStride + index] = value;
  }

  void clearSlot(int slot) {
    Arrays.fill(getPage(slot), getOffset(slot), getOffset(slot) + stride, 0);
    for (int index = 0; index < objectStride && mayHaveObjects(slot); index++) {
      setObject(slot, index, null);
    }
  }

  void copySlot(int source, int target) {
    System.arraycopy(
        getPage(source), getOffset(source), getPage(target), getOffset(target), stride);
    for (int index = 0; index < objectStride && mayHaveObjects(source); index++) {
      setObject(target, index, getObject(source, index));
    }
  }

  /** Returns the hash of the key in {@code slot}, as {@link EncodedKeys#computeHashes} does. */
  long computeHash(int slot) {
    long[] page = getPage(slot);
    int offset = getOffset(slot);
    long hash = 0;
    for (int word = 0; word < format.keyWordCount(); word++) {
      hash = EncodedKeys.mixHash(hash, page[offset + word]);
    }
    return EncodedKeys.scrambleHash(hash);
  }

  boolean hasKey(int slot, EncodedKeys keys, int row) {
    long[] page = getPage(slot);
    int offset = getOffset(slot);
    for (long[] words : keys.words()) {
      if (page[offset++] != words[row]) {
        return false;
      }
    }
    return hasKeyStrings(slot, keys, row);
  }

  boolean hasKeyStrings(int slot, EncodedKeys keys, int row) {
    int object = format.firstKeyObject();
    for (Column column : keys.strings()) {
      if (!EncodedKeys.getStringKey(column, row).equals(getObject(slot, object++))) {
        return false;
      }
    }
    return true;
  }

  /** Makes the zeroed {@code slot} live. */
  void setKey(int slot, EncodedKeys keys, int row) {
    long[] page = getPage(slot);
    int offset = getOffset(slot);
    for (long[] words : keys.words()) {
      page[offset++] = words[row];
    }
    page[offset] = StateLayout.LIVE;
    int object = format.firstKeyObject();
    for (Column column : keys.strings()) {
      setObject(slot, object++, EncodedKeys.getStringKey(column, row));
    }
  }

  /**
   * Appends the live slots of {@code page}, at the positions {@code from} to {@code to - 1}, whose
   * header has none of {@code excludedFlags} to the {@code oldCount} of {@code slots}, which needs
   * room for one more. Returns the new count.
   */
  int findLiveSlots(int page, int from, int to, long excludedFlags, int[] slots, int oldCount) {
    long[] words = pages[page];
    int count = oldCount;
    int slot = (page << pageShift) + from;
    int end = Math.min(words.length, to * stride);
    for (int offset = from * stride + format.keyWordCount(); offset < end; offset += stride) {
      slots[count] = slot++;
      long excluded = words[offset] & excludedFlags;
      count +=
          (int) (words[offset] & StateLayout.LIVE & ~((excluded | -excluded) >>> (Long.SIZE - 1)));
    }
    return count;
  }

  /** Copies the word {@code word} of each of {@code slots} to {@code values}. */
  void gatherWord(int[] slots, int word, long[] values) {
    for (int row = 0; row < slots.length; row++) {
      values[row] = getPage(slots[row])[getOffset(slots[row]) + word];
    }
  }

  /** Returns the key columns of {@code slots}, without the window's. */
  Batch readKeys(int[] slots) {
    List<Column> columns = new ArrayList<>();
    int word = 0;
    int object = format.firstKeyObject();
    for (Field field : format.keyFields()) {
      VectorBuilder column = new VectorBuilder(field.type(), slots.length);
      boolean isString = field.type() == FieldType.STRING;
      if (!isString) {
        gatherWord(slots, word, column.getValues());
      }
      for (int row = 0; (isString || field.optional()) && row < slots.length; row++) {
        if (field.optional() && getPage(slots[row])[getOffset(slots[row]) + word + 1] != 0) {
          column.setNull(row);
        } else if (isString) {
          column.setObject(row, getObject(slots[row], object));
        }
      }
      columns.add(column.build().column());
      word += field.optional() ? 2 : 1;
      object += isString ? 1 : 0;
    }
    return new Batch(slots.length, columns);
  }
}
