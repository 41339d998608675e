package io.sealflow.store;

import io.sealflow.columnar.bytes.WireWriter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Entries with distinct keys in any order, which {@link SortedStore#writeBatch} stores as one run.
 * After that call one thread sorts them while another searches them, so none may be added.
 */
public final class WriteBatch {
  private static final int HEAP_BYTES_PER_ENTRY = 40;

  private final WireWriter encoded = new WireWriter();
  private int[] offsets = new int[64];
  private long[] hashes = new long[64];
  private int entryCount;
  private int maxValueBytes;

  /**
   * A hash table of the entries, once one was searched. A word has the high half of the hash and
   * the offset plus 1.
   */
  private long @Nullable [] buckets;

  /** Adds a copy of the contents of {@code key} and {@code value}. */
  public void putValue(WireWriter key, WireWriter value) {
    beginEntry(key, value.size(), SortedStore.NO_EXPIRY);
    encoded.writeRaw(value.getBuffer(), 0, value.size());
    maxValueBytes = Math.max(maxValueBytes, value.size());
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

  /** Returns the heap that this batch takes while it is sorted and searched. */
  long estimateHeapBytes() {
    return encoded.getBuffer().length + (long) HEAP_BYTES_PER_ENTRY * entryCount;
  }

  void addEntry(Entry entry) {
    addOffset(entry.computeKeyHash());
    encoded.writeRaw(entry.bytes, entry.start, entry.end - entry.start);
    maxValueBytes = Math.max(maxValueBytes, entry.end - entry.start);
  }

  int getMaxValueBytes() {
    return maxValueBytes;
  }

  /** Makes {@code target} the entry of {@code key}, which has {@code hash}, or returns false. */
  boolean findEntry(Entry key, long hash, Entry target) {
    long[] table = buckets == null ? createBuckets() : buckets;
    for (int bucket = (int) hash & (table.length - 1);
        table[bucket] != 0;
        bucket = (bucket + 1) & (table.length - 1)) {
      if ((table[bucket] ^ hash) >>> Integer.SIZE == 0) {
        target.readEntry(encoded.getBuffer(), (int) table[bucket] - 1);
        if (target.compareKeys(key) == 0) {
          return true;
        }
      }
    }
    return false;
  }

  private long[] createBuckets() {
    long[] table = new long[2 * Integer.highestOneBit(entryCount + entryCount / 2)];
    for (int index = 0; index < entryCount; index++) {
      int bucket = (int) hashes[index] & (table.length - 1);
      while (table[bucket] != 0) {
        bucket = (bucket + 1) & (table.length - 1);
      }
      table[bucket] = (hashes[index] & (-1L << Integer.SIZE)) | (offsets[index] + 1);
    }
    buckets = table;
    return table;
  }

  private void addOffset(long hash) {
    if (entryCount == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * entryCount);
      hashes = Arrays.copyOf(hashes, 2 * entryCount);
    }
    hashes[entryCount] = hash;
    offsets[entryCount++] = encoded.size();
  }

  private void beginEntry(WireWriter key, int valueLength, long expiryTime) {
    addOffset(Keys.computeHash(key.getBuffer(), 0, key.size()));
    Entry.writeHeader(encoded, key.size(), valueLength, expiryTime);
    encoded.writeRaw(key.getBuffer(), 0, key.size());
  }

  /** Passes the entries to {@code visitor} in key order. */
  void visitEntries(Consumer<Entry> visitor) {
    Entry entry = new Entry();
    for (long word : sortEntries()) {
      entry.readEntry(encoded.getBuffer(), (int) word);
      visitor.accept(entry);
    }
  }

  /** Entries whose keys agree in their first {@code depth} bytes. */
  private record Group(int from, int to, int depth) {}

  /**
   * Sorts words of four key bytes and an offset, and repeats that for each group of equal bytes.
   */
  private long[] sortEntries() {
    long[] words = new long[entryCount];
    Arrays.setAll(words, index -> offsets[index]);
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
    return words;
  }

  /** Returns false if all keys end before the group's depth, so that their lengths have decided. */
  private boolean sortGroup(Group group, long[] words) {
    Entry entry = new Entry();
    boolean hasKeyBytes = false;
    for (int index = group.from; index < group.to; index++) {
      entry.readEntry(encoded.getBuffer(), (int) words[index]);
      hasKeyBytes |= entry.keyStart + group.depth < entry.keyEnd;
      long word = Keys.readWord(entry.bytes, entry.keyStart + group.depth, entry.keyEnd);
      words[index] = ((word ^ Long.MIN_VALUE) & (-1L << Integer.SIZE)) | entry.start;
    }
    for (int index = group.from; !hasKeyBytes && index < group.to; index++) {
      entry.readEntry(encoded.getBuffer(), (int) words[index]);
      words[index] = ((long) (entry.keyEnd - entry.keyStart) << Integer.SIZE) | entry.start;
    }
    Arrays.sort(words, group.from, group.to);
    return hasKeyBytes;
  }
}
