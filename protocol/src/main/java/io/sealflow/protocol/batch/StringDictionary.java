package io.sealflow.protocol.batch;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Numbers distinct strings in the order of their first occurrence. */
final class StringDictionary {
  private static final int MAX_CACHED_BYTES = 2 * Long.BYTES - 1;
  private static final int CACHE_INDEX_BITS = 6;
  private static final int CACHE_ENTRY_WORDS = 3;
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final Map<String, Integer> indexes = new HashMap<>();
  private final List<String> strings = new ArrayList<>();

  /** A direct-mapped cache of short strings: two words of bytes and length, then the index. */
  private long @Nullable [] cache;

  /**
   * Returns the index of a string in UTF-8. The dictionaries of consecutive entries mostly repeat,
   * so a short string is found by its bytes, without creating it. Reads up to 8 bytes beyond it.
   */
  int getOrAddIndex(byte[] bytes, int position, int length) {
    if (length > MAX_CACHED_BYTES) {
      return getOrAddIndex(new String(bytes, position, length, StandardCharsets.UTF_8));
    }
    if (cache == null) {
      cache = new long[CACHE_ENTRY_WORDS << CACHE_INDEX_BITS];
    }
    long low = BitPacking.readBytes(bytes, position, length);
    long high = (length + 1L) << (Long.SIZE - Byte.SIZE);
    if (length > Long.BYTES) {
      high |= BitPacking.readBytes(bytes, position + Long.BYTES, length - Long.BYTES);
    }
    int entry = CACHE_ENTRY_WORDS * (int) (((low + high) * MULTIPLIER) >>> -CACHE_INDEX_BITS);
    if (cache[entry] != low || cache[entry + 1] != high) {
      cache[entry] = low;
      cache[entry + 1] = high;
      cache[entry + 2] = getOrAddIndex(new String(bytes, position, length, StandardCharsets.UTF_8));
    }
    return (int) cache[entry + 2];
  }

  int getOrAddIndex(String value) {
    Integer index = indexes.get(value);
    if (index == null) {
      index = strings.size();
      indexes.put(value, index);
      strings.add(value);
    }
    return index;
  }

  /** Returns the strings by index; never empty, so that the index 0 of a null is valid. */
  String[] toArray() {
    return strings.isEmpty() ? new String[] {""} : strings.toArray(String[]::new);
  }
}
