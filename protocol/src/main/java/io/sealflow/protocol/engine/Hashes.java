package io.sealflow.protocol.engine;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.wire.Checksums;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** 64-bit hashes by which replicas compare their output. They are part of the disk format. */
public final class Hashes {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long NULL_VALUE = 0xD6E8FEB86659FD93L;

  private Hashes() {}

  /**
   * Returns the hash of a sequence with hash {@code previous} that continues with {@code value}.
   */
  public static long combine(long previous, long value) {
    // The finalizer of SplitMix64.
    long hash = (previous + 1) * MULTIPLIER + value;
    hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
    return hash ^ (hash >>> 31);
  }

  /** Returns the length of {@code bytes} in the high half and their CRC-32C in the low half. */
  public static long hashBytes(byte[] bytes) {
    return ((long) bytes.length << 32) | Integer.toUnsignedLong(Checksums.computeCrc32c(bytes));
  }

  /** Returns a hash of each row that depends only on the row's values. */
  public static long[] hashRows(Batch batch) {
    long[] hashes = new long[batch.rowCount()];
    for (Column column : batch.columns()) {
      long[] values =
          column.type() == FieldType.STRING ? hashStrings(column, hashes.length) : column.values();
      for (int row = 0; row < hashes.length; row++) {
        hashes[row] = combine(hashes[row], column.isNull(row) ? NULL_VALUE : values[row]);
      }
    }
    return hashes;
  }

  private static long[] hashStrings(Column column, int rowCount) {
    String[] dictionary = column.dictionary();
    long[] hashes = new long[rowCount];
    if (dictionary.length > rowCount) {
      Arrays.setAll(hashes, row -> column.isNull(row) ? 0 : hashString(column.getString(row)));
    } else {
      long[] dictionaryHashes = Arrays.stream(dictionary).mapToLong(Hashes::hashString).toArray();
      Arrays.setAll(
          hashes, row -> column.isNull(row) ? 0 : dictionaryHashes[(int) column.values()[row]]);
    }
    return hashes;
  }

  /** Hashes the UTF-8 form, which is what a replica reads back from the log. */
  private static long hashString(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    long hash = bytes.length;
    long word = 0;
    for (int index = 0; index < bytes.length; index++) {
      word = (word << Byte.SIZE) | (bytes[index] & 0xFF);
      if (index % Long.BYTES == Long.BYTES - 1) {
        hash = combine(hash, word);
      }
    }
    return combine(hash, word);
  }
}
