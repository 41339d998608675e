package io.sealflow.protocol.batch;

import java.nio.charset.StandardCharsets;

/** Merges the string dictionaries of encoded batches. Equal strings may get different indexes. */
final class StringDecoder {
  private static final int MAX_CACHED_BYTES = 2 * Long.BYTES - 1;
  private static final int CACHE_INDEX_BITS = 6;
  private static final int CACHE_ENTRY_WORDS = 3;
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final StringDictionary dictionary = new StringDictionary();
  private final int maxSearchedSize;

  /** A direct-mapped cache of short strings: two words of bytes and length, then the index. */
  private final long[] cache;

  /** Creates a decoder; the strings of a single batch are distinct and need no search. */
  StringDecoder(boolean isSingleBatch) {
    maxSearchedSize = isSingleBatch ? 0 : StringDictionary.MAX_SEARCHED_SIZE;
    cache = new long[isSingleBatch ? 0 : CACHE_ENTRY_WORDS << CACHE_INDEX_BITS];
  }

  /**
   * Returns the index of a string in UTF-8. The dictionaries of consecutive entries mostly repeat,
   * so a short string is found by its bytes, without creating it. Reads up to 8 bytes beyond it.
   */
  int getOrAddIndex(byte[] bytes, int position, int length) {
    if (dictionary.size() >= maxSearchedSize) {
      return dictionary.append(createString(bytes, position, length));
    }
    if (length > MAX_CACHED_BYTES) {
      return dictionary.getOrAddIndex(createString(bytes, position, length));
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
      cache[entry + 2] = dictionary.getOrAddIndex(createString(bytes, position, length));
    }
    return (int) cache[entry + 2];
  }

  String[] toArray() {
    return dictionary.toArray();
  }

  private static String createString(byte[] bytes, int position, int length) {
    return new String(bytes, position, length, StandardCharsets.UTF_8);
  }
}
