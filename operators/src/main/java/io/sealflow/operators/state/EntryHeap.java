package io.sealflow.operators.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A 4-ary min-heap of the entries of a {@link TimedKeyQueue}, in unsigned byte order. The time and
 * the first bytes of each key are copied to one array, so that comparisons rarely load an entry.
 */
final class EntryHeap {
  private static final int ARITY = 4;
  private static final int MIN_CAPACITY = 16;

  /** The time precedes a shard hash, which is 0 in every entry. */
  private static final int KEY_OFFSET = Long.BYTES + Integer.BYTES;

  private long[] prefixes = new long[2 * MIN_CAPACITY];
  private byte[][] entries = new byte[MIN_CAPACITY][];
  private int size;

  boolean isEmpty() {
    return size == 0;
  }

  byte @Nullable [] peekEntry() {
    return size == 0 ? null : entries[0];
  }

  void addEntry(byte[] entry) {
    if (size == entries.length) {
      setCapacity(size + size / 2);
    }
    long keyPrefix = 0;
    for (int index = KEY_OFFSET; index < KEY_OFFSET + Long.BYTES; index++) {
      keyPrefix = (keyPrefix << Byte.SIZE) | (index < entry.length ? entry[index] & 0xFF : 0);
    }
    siftUp(
        size++,
        ByteBuffer.wrap(entry).getLong() ^ Long.MIN_VALUE,
        keyPrefix ^ Long.MIN_VALUE,
        entry);
  }

  /** Removes the least entry. The heap must not be empty. */
  @SuppressWarnings("NullAway") // Only the elements beyond the size are null.
  byte[] removeEntry() {
    byte[] least = entries[0];
    size--;
    // The last entry usually belongs near the leaves, so it is not compared on the way down.
    int hole = 0;
    for (int child = 1; child < size; child = ARITY * hole + 1) {
      int best = child;
      for (int other = child + 1; other < Math.min(size, child + ARITY); other++) {
        best =
            isLess(prefixes[2 * other], prefixes[2 * other + 1], entries[other], best)
                ? other
                : best;
      }
      setEntry(hole, prefixes[2 * best], prefixes[2 * best + 1], entries[best]);
      hole = best;
    }
    siftUp(hole, prefixes[2 * size], prefixes[2 * size + 1], entries[size]);
    entries[size] = null;
    if (size > MIN_CAPACITY && size < entries.length / 4) {
      setCapacity(2 * size);
    }
    return least;
  }

  private void siftUp(int start, long time, long keyPrefix, byte[] entry) {
    int hole = start;
    for (int parent = (hole - 1) / ARITY;
        hole > 0 && isLess(time, keyPrefix, entry, parent);
        parent = (hole - 1) / ARITY) {
      setEntry(hole, prefixes[2 * parent], prefixes[2 * parent + 1], entries[parent]);
      hole = parent;
    }
    setEntry(hole, time, keyPrefix, entry);
  }

  private boolean isLess(long time, long keyPrefix, byte[] entry, int index) {
    if (time != prefixes[2 * index]) {
      return time < prefixes[2 * index];
    }
    return keyPrefix == prefixes[2 * index + 1]
        ? Arrays.compareUnsigned(entry, entries[index]) < 0
        : keyPrefix < prefixes[2 * index + 1];
  }

  private void setEntry(int index, long time, long keyPrefix, byte[] entry) {
    prefixes[2 * index] = time;
    prefixes[2 * index + 1] = keyPrefix;
    entries[index] = entry;
  }

  private void setCapacity(int capacity) {
    prefixes = Arrays.copyOf(prefixes, 2 * capacity);
    entries = Arrays.copyOf(entries, capacity);
  }
}
