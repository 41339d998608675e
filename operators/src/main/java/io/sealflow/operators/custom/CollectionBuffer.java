package io.sealflow.operators.custom;

import io.sealflow.operators.collection.PageTable;
import io.sealflow.operators.collection.TreePageCodec;
import io.sealflow.operators.collection.TreeStorage;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.protocol.batch.Batch;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One map or list slot as the running callback sees it. The root and the counters are in the
 * partition's slot, under its undo log. Other written pages wait here until the callback succeeds,
 * so a failure costs no more than its writes.
 */
final class CollectionBuffer implements TreeStorage {
  private static final int RECENT_PAGE_COUNT = 8;

  /** The name of a declared collection, and its fields in the slot. */
  record Declaration(String name, TreePageCodec codec, int rootObject, int firstCounterWord) {}

  private final Declaration declaration;
  private final PageTable<byte[]> table;
  private final StateView state;
  private final Invocation invocation;

  /** A null value is a deletion. */
  private final Map<Long, byte @Nullable []> writtenPages = new TreeMap<>();

  // The pages that the callback has read last, because a write repeats the path of its read.
  private final long[] recentNumbers = new long[RECENT_PAGE_COUNT];
  private final byte[][] recentPages = new byte[RECENT_PAGE_COUNT][];
  private int nextRecentIndex;

  /** The root before the callback; valid if {@link #isWritten}. */
  private byte @Nullable [] committedRoot;

  private boolean isWritten;
  private boolean isCleared;
  private long version;

  /** The gate values of the partition, once the callback has used the table. */
  private @Nullable Batch key;

  /**
   * A failed read depends on the node, so it stops the replica even if the component catches it.
   */
  private @Nullable Throwable readFailure;

  CollectionBuffer(
      Declaration declaration, PageTable<byte[]> table, StateView state, Invocation invocation) {
    this.declaration = declaration;
    this.table = table;
    this.state = state;
    this.invocation = invocation;
  }

  static PageTable<byte[]> createPageTable(OperatorContext context, Declaration declaration) {
    return new PageTable<>(
        context,
        declaration.name,
        List.of(),
        layout -> declaration.codec.addPageObject(layout, "page"));
  }

  @Override
  public byte @Nullable [] readPage(long number) {
    if (number == ROOT) {
      return (byte[]) state.getStoredObject(declaration.rootObject);
    }
    if (writtenPages.containsKey(number)) {
      return writtenPages.get(number);
    }
    for (int index = 0; index < RECENT_PAGE_COUNT; index++) {
      if (recentNumbers[index] == number) {
        return recentPages[index];
      }
    }
    try {
      byte[] page = table.readPage(getKey(), number);
      recentPages[nextRecentIndex] = page;
      recentNumbers[nextRecentIndex] = number;
      nextRecentIndex = (nextRecentIndex + 1) % RECENT_PAGE_COUNT;
      return page;
    } catch (RuntimeException | Error failure) {
      readFailure = failure;
      throw failure;
    }
  }

  @Override
  public void writePage(long number, byte @Nullable [] page) {
    version++;
    if (number != ROOT) {
      writtenPages.put(number, page);
      return;
    }
    beginWrite();
    state.putObject(declaration.rootObject, page);
  }

  @Override
  public long getCounter(Counter counter) {
    return state.getWord(declaration.firstCounterWord + counter.ordinal());
  }

  @Override
  public void addToCounter(Counter counter, long delta) {
    beginWrite();
    state.putWord(declaration.firstCounterWord + counter.ordinal(), getCounter(counter) + delta);
  }

  /** The undo log gets the root and the counters once, however many writes follow. */
  private void beginWrite() {
    if (!isWritten) {
      for (Counter counter : Counter.values()) {
        state.setWord(declaration.firstCounterWord + counter.ordinal(), getCounter(counter));
      }
      committedRoot = readPage(ROOT);
      state.replaceObject(declaration.rootObject, committedRoot);
      isWritten = true;
    }
    state.recordWrite();
  }

  @Override
  public void clear() {
    for (Counter counter : Counter.values()) {
      addToCounter(counter, -getCounter(counter));
    }
    writePage(ROOT, null);
    writtenPages.clear();
    isCleared = true;
  }

  @Override
  public long getVersion() {
    return version;
  }

  /** Applies the written pages to the table if {@code isCommitted}, and otherwise discards them. */
  void endCallback(boolean isCommitted) {
    if (readFailure instanceof RuntimeException exception) {
      throw exception;
    } else if (readFailure instanceof Error error) {
      throw error;
    }
    if (isCommitted && isCleared && committedRoot != null) {
      TreeStorage.deleteDescendants(table, getKey(), committedRoot);
    }
    if (isCommitted && !writtenPages.isEmpty()) {
      writtenPages.forEach((number, page) -> table.writePage(getKey(), number, page));
    }
    if (key != null) {
      key = null;
      Arrays.fill(recentNumbers, ROOT);
    }
    writtenPages.clear();
    isWritten = false;
    isCleared = false;
    version++;
  }

  /** Returns whether a commit would change the table. */
  boolean hasPageChanges() {
    return isCleared || !writtenPages.isEmpty();
  }

  private Batch getKey() {
    if (key == null) {
      key = PageTable.copyKey(invocation.key.getRows(), invocation.row);
    }
    return key;
  }
}
