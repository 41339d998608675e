package io.sealflow.operators.state;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The storage of a hash table: slots of equal size, in pages. A table that is rebuilt reuses its
 * old pages, so growth leaves no garbage in the old generation (journal/operator-state.md).
 */
final class SlotArray {
  static final int CACHE_LINE_WORD_COUNT = 8;
  private static final int MAX_PAGE_WORD_COUNT = 1 << 18;
  private static final long[] NO_PAGE = {};

  /** The dimensions of the slots of one table, and its free pages. */
  static final class Allocator {
    private final int stride;
    private final int objectStride;
    private final int pageShift;
    private final Deque<long[]> freePages = new ArrayDeque<>();

    /** Creates an allocator of slots with {@code stride} words and {@code objectStride} objects. */
    Allocator(int stride, int objectStride) {
      this.stride = stride;
      this.objectStride = objectStride;
      int maxSlotCount = Math.max(1, MAX_PAGE_WORD_COUNT / Math.max(stride, objectStride));
      pageShift = Integer.numberOfTrailingZeros(Integer.highestOneBit(maxSlotCount));
    }

    void dropFreePages() {
      freePages.clear();
    }
  }

  final int stride;
  final int objectStride;
  final int pageShift;
  final int slotMask;
  final long[][] pages;

  /** A page of objects is allocated when its first object is stored. */
  private final @Nullable Object[] @Nullable [] objectPages;

  private final Allocator allocator;
  private final int length;

  /** Creates {@code length} slots whose pages are not allocated yet. */
  SlotArray(Allocator allocator, int length) {
    this.allocator = allocator;
    this.length = length;
    stride = allocator.stride;
    objectStride = allocator.objectStride;
    pageShift = allocator.pageShift;
    slotMask = (1 << pageShift) - 1;
    pages = new long[Math.ceilDiv(length, slotMask + 1)][];
    Arrays.fill(pages, NO_PAGE);
    objectPages = new Object[pages.length][];
  }

  long[] getPage(int slot) {
    return pages[slot >>> pageShift];
  }

  /** Returns the index of the first word of {@code slot} in its page. */
  int getOffset(int slot) {
    return (slot & slotMask) * stride;
  }

  /** Returns the end of up to {@code maxCount} slots from {@code from} that are in one page. */
  int findRangeEnd(int from, int maxCount) {
    return from + Math.min(maxCount, getSlotCount(from >>> pageShift) - (from & slotMask));
  }

  /** Returns the page of {@code slot}, which is allocated and zeroed on the first call. */
  long[] getOrAllocatePage(int slot) {
    long[] page = getPage(slot);
    return page.length > 0 ? page : allocatePage(slot >>> pageShift);
  }

  void allocateRemainingPages() {
    for (int page = 0; page < pages.length; page++) {
      getOrAllocatePage(page << pageShift);
    }
    allocator.dropFreePages();
  }

  /** Returns the page with the index {@code page} to the allocator. */
  void freePage(int page) {
    if (pages[page].length == stride << pageShift) {
      allocator.freePages.push(pages[page]);
    }
    pages[page] = NO_PAGE;
    objectPages[page] = null;
  }

  /**
   * Loads the slots {@code from} to {@code to - 1} into the cache; returns a sum of their words.
   */
  long loadSlots(int from, int to) {
    long sum = 0;
    for (int slot = from; slot < to; slot = (slot | slotMask) + 1) {
      long[] page = getPage(slot);
      int end = getOffset(Math.min(to - 1, slot | slotMask)) + stride;
      for (int offset = getOffset(slot); offset < end; offset += CACHE_LINE_WORD_COUNT) {
        sum += page[offset];
      }
    }
    return sum;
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
      objects = new Object[getSlotCount(page) * objectStride];
      objectPages[page] = objects;
    }
    objects[(slot & slotMask) * objectStride + index] = value;
  }

  private int getSlotCount(int page) {
    return Math.min(slotMask + 1, length - (page << pageShift));
  }

  private long[] allocatePage(int page) {
    if (getSlotCount(page) > slotMask && !allocator.freePages.isEmpty()) {
      pages[page] = allocator.freePages.pop();
      Arrays.fill(pages[page], 0);
    } else {
      pages[page] = new long[getSlotCount(page) * stride];
    }
    return pages[page];
  }
}
