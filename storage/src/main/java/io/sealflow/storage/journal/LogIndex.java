package io.sealflow.storage.journal;

import io.sealflow.protocol.log.LogId;
import java.util.Arrays;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The live records of one log. Entries are kept in pages, so that holes cost no memory. */
final class LogIndex {
  private static final int PAGE_BITS = 7;
  private static final int PAGE_SIZE = 1 << PAGE_BITS;

  final LogId log;
  private final TreeMap<Long, @Nullable JournalRecord[]> pages = new TreeMap<>();

  // The page of the latest append, and a direct-mapped cache of pages for readers that lag.
  private long lastPageNumber = -1;
  private @Nullable JournalRecord @Nullable [] lastPage;
  private final long[] recentPageNumbers = {-1, -1, -1, -1};
  private final @Nullable JournalRecord[] @Nullable [] recentPages =
      new JournalRecord[recentPageNumbers.length][];

  private @Nullable JournalRecord prefixDrop;
  private @Nullable JournalRecord attachment;
  private long startOffset;
  private long endOffset;
  private long liveBytes;

  LogIndex(LogId log) {
    this.log = log;
  }

  /** Applies a new or replayed record. */
  void apply(JournalRecord record) {
    switch (record.type) {
      case ENTRY -> putEntry(record);
      case ATTACHMENT -> attachment = replaceRecord(attachment, record);
      case DROP_PREFIX -> {
        removeEntries(startOffset, record.offset);
        startOffset = record.offset;
        endOffset = Math.max(endOffset, startOffset);
        prefixDrop = replaceRecord(prefixDrop, record);
      }
      case DROP_SUFFIX -> removeEntries(record.offset, Long.MAX_VALUE);
      case DROP_LOG -> {
        removeEntries(0, Long.MAX_VALUE);
        prefixDrop = replaceRecord(prefixDrop, null);
        attachment = replaceRecord(attachment, null);
      }
    }
  }

  /** Forgets a live entry or attachment that is corrupt. */
  void remove(JournalRecord record) {
    if (record.type == JournalRecord.Type.ATTACHMENT) {
      attachment = replaceRecord(attachment, null);
    } else {
      removeEntries(record.offset, record.offset + 1);
    }
  }

  @Nullable JournalRecord findEntry(long offset) {
    @Nullable JournalRecord[] page =
        offset < startOffset || offset >= endOffset ? null : findPage(offset >> PAGE_BITS);
    return page == null ? null : page[(int) (offset % PAGE_SIZE)];
  }

  @Nullable JournalRecord getAttachment() {
    return attachment;
  }

  long getStartOffset() {
    return startOffset;
  }

  long getLiveBytes() {
    return liveBytes;
  }

  /** Returns whether the entries below {@code offset} take less than {@code limitBytes}. */
  boolean hasFewerBytesBelow(long offset, long limitBytes) {
    long byteCount = liveBytes - getAccountedBytes(prefixDrop) - getAccountedBytes(attachment);
    if (offset < endOffset && byteCount >= limitBytes) {
      for (@Nullable JournalRecord[] page : pages.tailMap(offset >> PAGE_BITS, true).values()) {
        for (JournalRecord record : page) {
          byteCount -= record != null && record.offset >= offset ? record.accountedBytes : 0;
        }
      }
    }
    return byteCount < limitBytes;
  }

  private static int getAccountedBytes(@Nullable JournalRecord record) {
    return record == null ? 0 : record.accountedBytes;
  }

  long getEndOffset() {
    return endOffset;
  }

  private void putEntry(JournalRecord record) {
    if (record.offset < startOffset) {
      return;
    }
    @Nullable JournalRecord[] page = findPage(record.offset >> PAGE_BITS);
    if (page == null) {
      page = new JournalRecord[PAGE_SIZE];
      pages.put(record.offset >> PAGE_BITS, page);
      Arrays.fill(recentPageNumbers, -1);
    }
    lastPageNumber = record.offset >> PAGE_BITS;
    lastPage = page;
    int slot = (int) (record.offset % PAGE_SIZE);
    page[slot] = replaceRecord(record.offset < endOffset ? page[slot] : null, record);
    endOffset = Math.max(endOffset, record.offset + 1);
  }

  private @Nullable JournalRecord @Nullable [] findPage(long pageNumber) {
    if (pageNumber == lastPageNumber) {
      return lastPage;
    }
    int slot = (int) pageNumber & (recentPages.length - 1);
    if (pageNumber != recentPageNumbers[slot]) {
      recentPageNumbers[slot] = pageNumber;
      recentPages[slot] = pages.get(pageNumber);
    }
    return recentPages[slot];
  }

  private void removeEntries(long fromOffset, long toOffset) {
    if (fromOffset >= toOffset) {
      return;
    }
    var affected = pages.subMap(fromOffset >> PAGE_BITS, true, toOffset >> PAGE_BITS, true);
    affected.values().removeIf(page -> removeEntries(page, fromOffset, toOffset));
    Arrays.fill(recentPageNumbers, -1);
    lastPageNumber = -1;
    lastPage = null;
    if (toOffset >= endOffset) {
      endOffset = startOffset;
      if (!pages.isEmpty()) {
        for (JournalRecord record : pages.lastEntry().getValue()) {
          endOffset = record == null ? endOffset : record.offset + 1;
        }
      }
    }
  }

  /** Returns whether {@code page} is empty afterwards. */
  private boolean removeEntries(@Nullable JournalRecord[] page, long fromOffset, long toOffset) {
    boolean empty = true;
    for (int slot = 0; slot < page.length; slot++) {
      JournalRecord record = page[slot];
      if (record != null && record.offset >= fromOffset && record.offset < toOffset) {
        page[slot] = replaceRecord(record, null);
      }
      empty &= page[slot] == null;
    }
    return empty;
  }

  private @Nullable JournalRecord replaceRecord(
      @Nullable JournalRecord previous, @Nullable JournalRecord next) {
    if (previous != null) {
      previous.setLive(false);
      liveBytes -= previous.accountedBytes;
    }
    if (next != null) {
      next.setLive(true);
      liveBytes += next.accountedBytes;
    }
    return next;
  }
}
