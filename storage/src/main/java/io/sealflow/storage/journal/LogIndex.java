package io.sealflow.storage.journal;

import io.sealflow.protocol.id.LogId;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The live records of one log. Entries are kept in pages, so that holes cost no memory, and as
 * numbers, so that the collector has nothing to trace.
 */
final class LogIndex {
  private static final int PAGE_BITS = 6;
  private static final int PAGE_SIZE = 1 << PAGE_BITS;
  private static final long NO_PAGE = -1;

  // The words of a slot.
  private static final int LOCATION = 0;
  private static final int TAG = 1;

  /** The fixed size with which the record counts toward its log, and below it the stored size. */
  private static final int SIZES = 2;

  private static final int SLOT_WORDS = 3;

  final LogId log;
  private final JournalFiles files;
  private final TreeMap<Long, long[]> pages = new TreeMap<>();

  /** The slots of the negative keys. */
  private final long[] stateSlots = new long[(int) -JournalRecord.UNINDEXED_KEY * SLOT_WORDS];

  // The page of the latest append, and a direct-mapped cache of pages for readers that lag.
  private long lastPageNumber = NO_PAGE;
  private long @Nullable [] lastPage;
  private final long[] recentPageNumbers = {NO_PAGE, NO_PAGE, NO_PAGE, NO_PAGE};
  private final long[] @Nullable [] recentPages = new long[recentPageNumbers.length][];
  private long startOffset;
  private long endOffset;
  private long liveBytes;

  LogIndex(LogId log, JournalFiles files) {
    this.log = log;
    this.files = files;
  }

  /** Applies a new or replayed record. */
  void apply(JournalRecord record) {
    switch (record.type) {
      case ENTRY -> putEntry(record);
      case ATTACHMENT, WATERMARK -> replaceSlot(stateSlots, record);
      case DROP_PREFIX -> {
        removeEntries(startOffset, record.offset);
        startOffset = record.offset;
        endOffset = Math.max(endOffset, startOffset);
        replaceSlot(stateSlots, record);
      }
      case DROP_SUFFIX -> removeEntries(record.offset, Long.MAX_VALUE);
      case DROP_LOG -> {
        removeEntries(0, Long.MAX_VALUE);
        clearSlot(stateSlots, getSlot(JournalRecord.DROP_PREFIX_KEY));
        clearSlot(stateSlots, getSlot(JournalRecord.WATERMARK_KEY));
        clearSlot(stateSlots, getSlot(JournalRecord.ATTACHMENT_KEY));
      }
    }
  }

  /** Moves {@code record} to its present location, if it was live at {@code oldLocation}. */
  void relocateRecord(JournalRecord record, long oldLocation) {
    long[] slots = findSlots(record.getKey());
    int slot = getSlot(record.getKey());
    if (slots != null && slots[slot + LOCATION] == oldLocation) {
      files.addLiveBytes(oldLocation, -getStoredBytes(slots, slot));
      storeLocation(slots, slot, record, getAccountedBytes(slots, slot));
    }
  }

  /** Forgets a live entry, attachment or watermark that is corrupt. */
  void remove(JournalRecord record) {
    if (record.type != JournalRecord.Type.ENTRY) {
      clearSlot(stateSlots, getSlot(record.getKey()));
    } else {
      removeEntries(record.offset, record.offset + 1);
    }
  }

  /** Returns the live record with {@code key}, without its contents, or null. */
  @Nullable JournalRecord findRecord(long key) {
    long[] slots = findSlots(key);
    int slot = getSlot(key);
    if (slots == null || slots[slot + LOCATION] == Locations.ABSENT) {
      return null;
    }
    JournalRecord.Type type = JournalRecord.Type.ENTRY;
    long offset = key;
    if (key == JournalRecord.ATTACHMENT_KEY) {
      type = JournalRecord.Type.ATTACHMENT;
      offset = 0;
    } else if (key == JournalRecord.WATERMARK_KEY) {
      type = JournalRecord.Type.WATERMARK;
      offset = 0;
    } else if (key == JournalRecord.DROP_PREFIX_KEY) {
      type = JournalRecord.Type.DROP_PREFIX;
      offset = startOffset;
    }
    int payloadLength = getStoredBytes(slots, slot) - RecordFormat.HEADER_BYTES;
    JournalRecord record = new JournalRecord(type, log, offset, slots[slot + TAG], payloadLength);
    record.location = slots[slot + LOCATION];
    return record;
  }

  long getTag(long offset, long absentTag) {
    long[] page = offset < 0 ? null : findSlots(offset);
    int slot = getSlot(offset);
    return page == null || page[slot + LOCATION] == Locations.ABSENT ? absentTag : page[slot + TAG];
  }

  long getStartOffset() {
    return startOffset;
  }

  long getEndOffset() {
    return endOffset;
  }

  long getLiveBytes() {
    return liveBytes;
  }

  /** Returns the part of the live bytes that no truncation frees, such as the attachment. */
  long getStateBytes() {
    return sumAccountedBytes(stateSlots, 0);
  }

  /** Returns whether the entries below {@code offset} take less than {@code limitBytes}. */
  boolean hasFewerBytesBelow(long offset, long limitBytes) {
    long byteCount = liveBytes - getStateBytes();
    return byteCount < limitBytes || byteCount - sumBytesFrom(offset) < limitBytes;
  }

  /** Returns the size of the entries at and after {@code offset}. */
  long sumBytesFrom(long offset) {
    long byteCount = 0;
    if (offset < endOffset) {
      for (Map.Entry<Long, long[]> page : pages.tailMap(offset >> PAGE_BITS, true).entrySet()) {
        byteCount += sumAccountedBytes(page.getValue(), clampToSlot(page.getKey(), offset));
      }
    }
    return byteCount;
  }

  private void putEntry(JournalRecord record) {
    if (record.offset < startOffset) {
      return;
    }
    long pageNumber = record.offset >> PAGE_BITS;
    long[] page = findPage(pageNumber);
    if (page == null) {
      page = new long[PAGE_SIZE * SLOT_WORDS];
      pages.put(pageNumber, page);
      Arrays.fill(recentPageNumbers, NO_PAGE);
    }
    lastPageNumber = pageNumber;
    lastPage = page;
    if (record.offset < endOffset) {
      replaceSlot(page, record);
    } else {
      fillSlot(page, record);
      endOffset = record.offset + 1;
    }
  }

  private long @Nullable [] findSlots(long key) {
    if (key < 0) {
      return key < JournalRecord.UNINDEXED_KEY ? null : stateSlots;
    }
    return key < startOffset || key >= endOffset ? null : findPage(key >> PAGE_BITS);
  }

  private long @Nullable [] findPage(long pageNumber) {
    if (pageNumber == lastPageNumber) {
      return lastPage;
    }
    int index = (int) pageNumber & (recentPages.length - 1);
    if (pageNumber != recentPageNumbers[index]) {
      recentPageNumbers[index] = pageNumber;
      recentPages[index] = pages.get(pageNumber);
    }
    return recentPages[index];
  }

  private void removeEntries(long fromOffset, long toOffset) {
    if (fromOffset >= toOffset) {
      return;
    }
    Iterator<Map.Entry<Long, long[]>> affected =
        pages
            .subMap(fromOffset >> PAGE_BITS, true, toOffset >> PAGE_BITS, true)
            .entrySet()
            .iterator();
    while (affected.hasNext()) {
      Map.Entry<Long, long[]> page = affected.next();
      int endSlot = clampToSlot(page.getKey(), toOffset);
      for (int slot = clampToSlot(page.getKey(), fromOffset); slot < endSlot; slot += SLOT_WORDS) {
        clearSlot(page.getValue(), slot);
      }
      if (findEndIndex(page.getValue()) == 0) {
        affected.remove();
      }
    }
    Arrays.fill(recentPageNumbers, NO_PAGE);
    lastPageNumber = NO_PAGE;
    lastPage = null;
    if (toOffset >= endOffset) {
      endOffset =
          pages.isEmpty()
              ? startOffset
              : (pages.lastKey() << PAGE_BITS) + findEndIndex(pages.lastEntry().getValue());
    }
  }

  private void replaceSlot(long[] slots, JournalRecord record) {
    clearSlot(slots, getSlot(record.getKey()));
    fillSlot(slots, record);
  }

  private void fillSlot(long[] slots, JournalRecord record) {
    int slot = getSlot(record.getKey());
    slots[slot + TAG] = record.tag;
    storeLocation(slots, slot, record, record.getSize());
    liveBytes += record.getSize();
  }

  private void storeLocation(long[] slots, int slot, JournalRecord record, long accountedBytes) {
    slots[slot + LOCATION] = record.location;
    slots[slot + SIZES] = accountedBytes << Integer.SIZE | record.getSize();
    files.addLiveBytes(record.location, record.getSize());
  }

  private void clearSlot(long[] slots, int slot) {
    if (slots[slot + LOCATION] != Locations.ABSENT) {
      files.addLiveBytes(slots[slot + LOCATION], -getStoredBytes(slots, slot));
      liveBytes -= getAccountedBytes(slots, slot);
      slots[slot + LOCATION] = Locations.ABSENT;
      slots[slot + SIZES] = 0;
    }
  }

  /** Returns the position of the slot of {@code key} in its array. */
  private static int getSlot(long key) {
    return (int) (key < 0 ? ~key : key & (PAGE_SIZE - 1)) * SLOT_WORDS;
  }

  /** Returns the slot of {@code offset}, or the bound of the page if it lies outside. */
  private static int clampToSlot(long pageNumber, long offset) {
    return Math.clamp(offset - (pageNumber << PAGE_BITS), 0, PAGE_SIZE) * SLOT_WORDS;
  }

  /** Returns the index after the last entry of {@code page}. */
  private static int findEndIndex(long[] page) {
    int endIndex = PAGE_SIZE;
    while (endIndex > 0 && page[(endIndex - 1) * SLOT_WORDS + LOCATION] == Locations.ABSENT) {
      endIndex--;
    }
    return endIndex;
  }

  private static long sumAccountedBytes(long[] slots, int firstSlot) {
    long byteCount = 0;
    for (int slot = firstSlot; slot < slots.length; slot += SLOT_WORDS) {
      byteCount += getAccountedBytes(slots, slot);
    }
    return byteCount;
  }

  private static long getAccountedBytes(long[] slots, int slot) {
    return slots[slot + SIZES] >>> Integer.SIZE;
  }

  private static int getStoredBytes(long[] slots, int slot) {
    return (int) slots[slot + SIZES];
  }
}
