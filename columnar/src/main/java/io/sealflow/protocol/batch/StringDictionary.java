package io.sealflow.protocol.batch;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Numbers distinct strings in the order of their first occurrence. */
final class StringDictionary {
  /** Beyond this size, a search costs more than a smaller dictionary saves its readers. */
  static final int MAX_SEARCHED_SIZE = 1024;

  private static final int MULTIPLIER = 0x9e3779b9;

  /** Open addressing. An entry has a hash code in its high half, and an index plus 1; or is 0. */
  private long[] entries;

  private int entryCount;
  private String[] strings;
  private int size;

  /**
   * The strings whose hash code an earlier one has. A HashMap stays fast however many those are.
   */
  private @Nullable Map<String, Integer> collisions;

  StringDictionary() {
    this(4);
  }

  StringDictionary(int expectedSize) {
    entries = new long[Integer.highestOneBit(Math.max(1, expectedSize)) << 2];
    strings = new String[Math.max(1, expectedSize)];
  }

  int getOrAddIndex(String value) {
    int hashCode = value.hashCode();
    int position = findPosition(hashCode);
    if (entries[position] == 0) {
      entries[position] = ((long) hashCode << Integer.SIZE) | (size + 1);
      if (++entryCount > entries.length / 2) {
        growEntries();
      }
      return append(value);
    }
    int index = (int) entries[position] - 1;
    if (strings[index].equals(value)) {
      return index;
    }
    if (collisions == null) {
      collisions = new HashMap<>();
    }
    return collisions.computeIfAbsent(value, this::append);
  }

  int size() {
    return size;
  }

  /** Adds {@code value} without a search, so that it may occur twice. */
  int append(String value) {
    if (size == strings.length) {
      strings = Arrays.copyOf(strings, 2 * size);
    }
    strings[size] = value;
    return size++;
  }

  /** Returns the strings by index; never empty, so that the index 0 of a null is valid. */
  String[] toArray() {
    return size == 0 ? new String[] {""} : Arrays.copyOf(strings, size);
  }

  /** Returns the position of the entry with {@code hashCode}, or the empty one where it belongs. */
  private int findPosition(int hashCode) {
    int mask = entries.length - 1;
    int position = (hashCode * MULTIPLIER) >>> Integer.numberOfLeadingZeros(mask);
    while (entries[position] != 0 && (int) (entries[position] >>> Integer.SIZE) != hashCode) {
      position = (position + 1) & mask;
    }
    return position;
  }

  private void growEntries() {
    long[] oldEntries = entries;
    entries = new long[2 * oldEntries.length];
    for (long entry : oldEntries) {
      if (entry != 0) {
        entries[findPosition((int) (entry >>> Integer.SIZE))] = entry;
      }
    }
  }
}
