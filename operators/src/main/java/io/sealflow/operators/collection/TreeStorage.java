package io.sealflow.operators.collection;

import io.sealflow.protocol.batch.Batch;
import org.jspecify.annotations.Nullable;

/** Holds the pages and the counters of one collection. No page is changed after it is stored. */
public interface TreeStorage {
  /** The number of the root page, which is absent if the collection is empty. */
  long ROOT = 0;

  /** Initially 0. The order is part of the snapshot format. */
  enum Counter {
    ENTRY_COUNT,
    LAST_PAGE_NUMBER,
    /** The key of the first element of a list. */
    FIRST_POSITION
  }

  /** Deletes all pages below {@code parent} from {@code table}. */
  static void deleteDescendants(PageTable<byte[]> table, Batch key, byte[] parent) {
    TreePage page = new TreePage(parent);
    for (int index = 0; page.getLevel() > 0 && index < page.getEntryCount(); index++) {
      if (page.getLevel() > 1) {
        deleteDescendants(table, key, table.readPage(key, page.getChildNumber(index)));
      }
      table.writePage(key, page.getChildNumber(index), null);
    }
  }

  byte @Nullable [] readPage(long number);

  /** Deletes the page if {@code page} is null. */
  void writePage(long number, byte @Nullable [] page);

  long getCounter(Counter counter);

  /** Throws if the collection is read-only, so it precedes the first write of each change. */
  void addToCounter(Counter counter, long delta);

  /** Deletes all pages and resets the counters. */
  void clear();

  /** Returns a number that changes whenever a result of {@link #readPage} may have. */
  long getVersion();
}
