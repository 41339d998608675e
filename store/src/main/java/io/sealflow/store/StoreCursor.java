package io.sealflow.store;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of a {@link SortedStore} in key order. The store may change between calls; the
 * cursor then continues after its last key.
 */
public final class StoreCursor {
  private final SortedStore store;
  private final @Nullable Entry end;
  private byte[] fromKey;
  private @Nullable EntryCursor entries;
  private @Nullable Entry current;
  private long modificationCount;

  StoreCursor(SortedStore store, byte[] fromKey, byte @Nullable [] toKey) {
    this.store = store;
    this.fromKey = fromKey;
    end = toKey == null ? null : Entry.ofKey(toKey);
  }

  /** Moves to the next entry. Returns false at the end, after which it must not be called. */
  public boolean moveNext() {
    if (entries == null || modificationCount != store.getModificationCount()) {
      fromKey = current == null ? fromKey : Keys.getSuccessor(current.copyKey());
      entries = store.openCursor(fromKey);
      modificationCount = store.getModificationCount();
    }
    for (Entry entry = entries.readNextEntry();
        entry != null && (end == null || entry.compareKeys(end) < 0);
        entry = entries.readNextEntry()) {
      if (store.isVisible(entry)) {
        current = entry;
        return true;
      }
    }
    current = null;
    return false;
  }

  public byte[] getKey() {
    return Objects.requireNonNull(current).copyKey();
  }

  public byte[] getValue() {
    return Objects.requireNonNull(current).copyValue();
  }
}
