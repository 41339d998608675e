package io.sealflow.client;

import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Computes the digest of each event. Logs store sums of them, so the function must not change. It
 * depends on the names of the fields that are not null, and so survives an added optional field.
 */
final class RowDigests {
  private static final long MULTIPLIER = 0x9fb21c651e98df25L;
  private static final long HASH_MASK = -1L << Integer.SIZE;

  private RowDigests() {}

  /** Returns a digest for each row: a hash in the high half, and the count 1 in the low half. */
  static long[] computeDigests(Schema schema, EventsRequest request) {
    Batch batch = request.batch;
    long[] digests = new long[batch.rowCount()];
    for (int index = 0; index < schema.size(); index++) {
      Column column = batch.getColumn(index);
      long[] values =
          column.type() == FieldType.STRING ? hashStrings(column, digests.length) : column.values();
      addColumn(values, column.nulls(), hashString(schema.getField(index).name()), digests);
    }
    for (int row = 0; row < digests.length; row++) {
      digests[row] = (mixBits(digests[row] + request.getSequence(row)) & HASH_MASK) | 1;
    }
    return digests;
  }

  private static void addColumn(
      long[] values, boolean @Nullable [] nulls, long seed, long[] digests) {
    for (int row = 0; row < digests.length; row++) {
      digests[row] += mixBits(values[row] + seed);
    }
    for (int row = 0; nulls != null && row < digests.length; row++) {
      digests[row] -= nulls[row] ? mixBits(values[row] + seed) : 0;
    }
  }

  private static long[] hashStrings(Column column, int rowCount) {
    long[] hashes = new long[rowCount];
    String[] dictionary = column.dictionary();
    if (dictionary.length > rowCount) {
      Arrays.setAll(hashes, row -> hashString(column.getString(row)));
      return hashes;
    }
    long[] entryHashes = new long[dictionary.length];
    Arrays.setAll(entryHashes, index -> hashString(dictionary[index]));
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = entryHashes[(int) column.values()[row]];
    }
    return hashes;
  }

  private static long hashString(String text) {
    long hash = text.length();
    for (int index = 0; index < text.length(); index++) {
      hash = (hash ^ text.charAt(index)) * MULTIPLIER;
    }
    return hash;
  }

  private static long mixBits(long value) {
    long mixed = (value ^ (value >>> Integer.SIZE)) * MULTIPLIER;
    return (mixed ^ (mixed >>> Integer.SIZE)) * MULTIPLIER;
  }
}
