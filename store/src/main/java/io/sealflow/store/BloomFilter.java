package io.sealflow.store;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A Bloom filter in which a key sets one bit in each of seven words of one cache line. The eighth
 * word is a checksum of the line, so a filter is used from its file without a verifying scan.
 */
final class BloomFilter {
  static final int LINE_BYTES = 64;

  static final int LINE_WORD_COUNT = LINE_BYTES / Long.BYTES;
  private static final int DATA_WORD_COUNT = LINE_WORD_COUNT - 1;
  private static final int BITS_PER_INDEX = 6;

  /** Gives about 1% of false positives, for 1.6 bytes for each key. */
  private static final int KEYS_PER_LINE = 40;

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final long[] words;

  /** Hashes are added in groups, so that their cache misses overlap. */
  private final long[] pendingHashes = new long[256];

  private int pendingCount;

  BloomFilter(int keyCount) {
    words = new long[Math.max(1, Math.ceilDiv(keyCount, KEYS_PER_LINE)) * LINE_WORD_COUNT];
  }

  int getLineCount() {
    return words.length / LINE_WORD_COUNT;
  }

  static int getLine(long hash, int lineCount) {
    return (int) (((hash >>> Integer.SIZE) * lineCount) >>> Integer.SIZE);
  }

  void addHash(long hash) {
    pendingHashes[pendingCount++] = hash;
    if (pendingCount == pendingHashes.length) {
      setPendingBits();
    }
  }

  private void setPendingBits() {
    int lineCount = getLineCount();
    for (int index = 0; index < pendingCount; index++) {
      long hash = pendingHashes[index];
      int start = getLine(hash, lineCount) * LINE_WORD_COUNT;
      for (int word = 0; word < DATA_WORD_COUNT; word++) {
        words[start + word] |= 1L << (hash >>> (word * BITS_PER_INDEX));
      }
    }
    pendingCount = 0;
  }

  ByteBuffer encodeLines() {
    setPendingBits();
    for (int line = 0; line < getLineCount(); line++) {
      long checksum = (line + 1L) * MULTIPLIER;
      for (int word = 0; word < DATA_WORD_COUNT; word++) {
        checksum = Long.rotateLeft(checksum, 1) + words[line * LINE_WORD_COUNT + word];
      }
      words[line * LINE_WORD_COUNT + DATA_WORD_COUNT] = checksum;
    }
    ByteBuffer bytes =
        ByteBuffer.allocate(words.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    bytes.asLongBuffer().put(words);
    return bytes;
  }

  /** Tests the {@code words} of {@code line}. A corrupt line excludes no key. */
  static boolean mayContain(long[] words, int line, long hash) {
    long checksum = (line + 1L) * MULTIPLIER;
    long matches = 1;
    for (int word = 0; word < DATA_WORD_COUNT; word++) {
      checksum = Long.rotateLeft(checksum, 1) + words[word];
      matches &= words[word] >>> (hash >>> (word * BITS_PER_INDEX));
    }
    return matches != 0 || checksum != words[DATA_WORD_COUNT];
  }
}
