package io.sealflow.operators.collection;

import static io.sealflow.operators.collection.TreeStorage.ROOT;

import io.sealflow.operators.collection.TreeStorage.Counter;
import io.sealflow.operators.guard.AbortPoints;
import org.jspecify.annotations.Nullable;

/**
 * A B+ tree of byte strings. An operation needs only the pages on one path in memory, and a small
 * tree is its root alone. Pages are deleted when they become empty, and are never merged.
 */
final class PageTree {
  /**
   * A change copies its page, and a larger tree looks up more pages (journal/collection-slots.md).
   */
  private static final int MAX_PAGE_BYTES = 2048;

  /** Keeps the height logarithmic if keys are longer than a page. */
  private static final int MIN_SPLIT_CHILD_COUNT = 4;

  private static final TreePage EMPTY_LEAF = TreePage.createEmpty(0);

  /** An entry of a leaf. */
  record Position(TreePage leaf, int index) {}

  /** The new page that has taken the upper entries of another. */
  private record Split(byte[] lowerBound, long pageNumber) {}

  private final TreeStorage storage;

  PageTree(TreeStorage storage) {
    this.storage = storage;
  }

  /** Returns at most {@code Integer.MAX_VALUE}, as {@link java.util.Collection#size} does. */
  int getEntryCount() {
    return (int) Math.min(Integer.MAX_VALUE, storage.getCounter(Counter.ENTRY_COUNT));
  }

  byte @Nullable [] findValue(byte[] key) {
    TreePage page = readPage(ROOT);
    while (page.getLevel() > 0) {
      page = readPage(page.getChildNumber(page.findChild(key)));
    }
    int index = page.findKey(key);
    return index < 0 ? null : page.getValue(index);
  }

  /** Returns the first entry after {@code key}, or the first of all if that is null. */
  @Nullable Position findNextEntry(byte @Nullable [] key) {
    return findNextEntry(readPage(ROOT), key);
  }

  private @Nullable Position findNextEntry(TreePage page, byte @Nullable [] key) {
    if (page.getLevel() == 0) {
      int found = key == null ? ~0 : page.findKey(key);
      int index = found < 0 ? ~found : found + 1;
      return index < page.getEntryCount() ? new Position(page, index) : null;
    }
    Position next = null;
    for (int index = key == null ? 0 : page.findChild(key);
        next == null && index < page.getEntryCount();
        index++) {
      next = findNextEntry(readPage(page.getChildNumber(index)), key);
    }
    return next;
  }

  void putEntry(byte[] key, byte[] value) {
    putEntry(ROOT, key, value);
  }

  private @Nullable Split putEntry(long number, byte[] key, byte[] value) {
    TreePage page = readPage(number);
    if (page.getLevel() == 0) {
      int found = page.findKey(key);
      int index = found < 0 ? ~found : found;
      storage.addToCounter(Counter.ENTRY_COUNT, found < 0 ? 1 : 0);
      return writeOrSplitPage(
          number,
          page.replaceEntries(index, found < 0 ? index : index + 1, key, value),
          index == page.getEntryCount());
    }
    int index = page.findChild(key);
    Split split = putEntry(page.getChildNumber(index), key, value);
    return split == null
        ? null
        : writeOrSplitPage(
            number, page.insertChild(index + 1, split.lowerBound, split.pageNumber), false);
  }

  /**
   * If {@code isAppended}, a split moves only the last entry, so that ascending keys fill pages.
   */
  private @Nullable Split writeOrSplitPage(long number, TreePage page, boolean isAppended) {
    int count = page.getEntryCount();
    if (page.bytes().length <= MAX_PAGE_BYTES
        || count < (page.getLevel() == 0 ? 2 : MIN_SPLIT_CHILD_COUNT)) {
      storage.writePage(number, page.bytes());
      return null;
    }
    int middle = isAppended ? count - 1 : count / 2;
    TreePage lower = page.replaceEntries(middle, count);
    Split split = new Split(page.getKey(middle), addPage(page.replaceEntries(0, middle)));
    if (number != ROOT) {
      storage.writePage(number, lower.bytes());
      return split;
    }
    TreePage root =
        TreePage.createEmpty(page.getLevel() + 1)
            .insertChild(0, new byte[0], addPage(lower))
            .insertChild(1, split.lowerBound, split.pageNumber);
    storage.writePage(ROOT, root.bytes());
    return null;
  }

  private long addPage(TreePage page) {
    storage.addToCounter(Counter.LAST_PAGE_NUMBER, 1);
    long number = storage.getCounter(Counter.LAST_PAGE_NUMBER);
    storage.writePage(number, page.bytes());
    return number;
  }

  void removeEntry(byte[] key) {
    removeEntry(ROOT, key);
    for (TreePage root = readPage(ROOT); root.getLevel() > 0 && root.getEntryCount() == 1; ) {
      long childNumber = root.getChildNumber(0);
      root = readPage(childNumber);
      storage.writePage(childNumber, null);
      storage.writePage(ROOT, root.bytes());
    }
  }

  /** Returns whether the page {@code number} has been deleted. */
  private boolean removeEntry(long number, byte[] key) {
    TreePage page = readPage(number);
    boolean isLeaf = page.getLevel() == 0;
    int index = isLeaf ? page.findKey(key) : page.findChild(key);
    if (isLeaf ? index < 0 : !removeEntry(page.getChildNumber(index), key)) {
      return false;
    }
    storage.addToCounter(Counter.ENTRY_COUNT, isLeaf ? -1 : 0);
    boolean isEmpty = page.getEntryCount() == 1;
    storage.writePage(number, isEmpty ? null : page.replaceEntries(index, index + 1).bytes());
    return isEmpty;
  }

  private TreePage readPage(long number) {
    // The JDK's loops over a collection, and its own, run no instrumented code.
    AbortPoints.poll();
    byte[] bytes = storage.readPage(number);

    return bytes == null ? EMPTY_LEAF : new TreePage(bytes);
  }
}
