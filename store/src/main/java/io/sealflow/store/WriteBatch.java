package io.sealflow.store;

import io.sealflow.protocol.bytes.WireWriter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Entries with distinct keys in any order, which {@link SortedStore#writeBatch} stores as one run.
 */
public final class WriteBatch {
  private final WireWriter encoded = new WireWriter();
  private int[] offsets = new int[64];
  private int entryCount;

  /** Adds a copy of the contents of {@code key} and {@code value}. */
  public void putValue(WireWriter key, WireWriter value) {
    beginEntry(key, value.size(), SortedStore.NO_EXPIRY);
    encoded.writeRaw(value.getBuffer(), 0, value.size());
  }

  public void deleteKey(WireWriter key) {
    beginEntry(key, 0, Entry.DELETED);
  }

  public int getEntryCount() {
    return entryCount;
  }

  public int getByteCount() {
    return encoded.size();
  }

  private void beginEntry(WireWriter key, int valueLength, long expiryTime) {
    if (entryCount == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * entryCount);
    }
    offsets[entryCount++] = encoded.size();
    Entry.writeHeader(encoded, key.size(), valueLength, expiryTime);
    encoded.writeRaw(key.getBuffer(), 0, key.size());
  }

  /** Passes the entries to {@code visitor} in key order. */
  void visitEntries(Consumer<Entry> visitor) {
    sortEntries();
    Entry entry = new Entry();
    for (int index = 0; index < entryCount; index++) {
      entry.readEntry(encoded.getBuffer(), offsets[index]);
      visitor.accept(entry);
    }
  }

  /** Entries whose keys agree in their first {@code depth} bytes. */
  private record Group(int from, int to, int depth) {}

  /**
   * Sorts words of four key bytes and an offset, and repeats that for each group of equal bytes.
   */
  private void sortEntries() {
    long[] words = new long[entryCount];
    Deque<Group> groups = new ArrayDeque<>(List.of(new Group(0, entryCount, 0)));
    while (!groups.isEmpty()) {
      Group group = groups.pop();
      boolean hasKeyBytes = sortGroup(group, words);
      for (int from = group.from, to = from + 1; hasKeyBytes && from < group.to; to++) {
        if (to == group.to || (words[to] ^ words[from]) >>> Integer.SIZE != 0) {
          if (to - from > 1) {
            groups.push(new Group(from, to, group.depth + Integer.BYTES));
          }
          from = to;
        }
      }
    }
  }

  /** Returns false if all keys end before the group's depth, so that their lengths have decided. */
  private boolean sortGroup(Group group, long[] words) {
    Entry entry = new Entry();
    boolean hasKeyBytes = false;
    for (int index = group.from; index < group.to; index++) {
      entry.readEntry(encoded.getBuffer(), offsets[index]);
      hasKeyBytes |= entry.keyStart + group.depth < entry.keyEnd;
      long word = Keys.readWord(entry.bytes, entry.keyStart + group.depth, entry.keyEnd);
      words[index] = ((word ^ Long.MIN_VALUE) & (-1L << Integer.SIZE)) | offsets[index];
    }
    for (int index = group.from; !hasKeyBytes && index < group.to; index++) {
      entry.readEntry(encoded.getBuffer(), offsets[index]);
      words[index] = ((long) (entry.keyEnd - entry.keyStart) << Integer.SIZE) | offsets[index];
    }
    Arrays.sort(words, group.from, group.to);
    for (int index = group.from; index < group.to; index++) {
      offsets[index] = (int) words[index];
    }
    return hasKeyBytes;
  }
}
