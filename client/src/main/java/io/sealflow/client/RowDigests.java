package io.sealflow.client;

import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import org.jspecify.annotations.Nullable;

/**
 * Computes the digest of each event. Logs store sums of them, so the function must not change. It
 * depends on the names of the fields that are not null, and so survives an added optional field.
 */
final class RowDigests {
  private static final long MULTIPLIER = 0x9fb21c651e98df25L;
  private static final long HASH_MASK = -1L << Integer.SIZE;

  private static final int STRING_CACHE_SIZE = 32;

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

  /** Most rows repeat a few strings, so their hashes are kept in a direct-mapped cache. */
  private static long[] hashStrings(Column column, int rowCount) {
    long[] hashes = new long[rowCount];
    int[] cachedIndexesPlusOne = new int[STRING_CACHE_SIZE];
    long[] cachedHashes = new long[STRING_CACHE_SIZE];
    long[] indexes = column.values();
    for (int row = 0; row < rowCount; row++) {
      int index = (int) indexes[row];
      int slot = index & (STRING_CACHE_SIZE - 1);
      if (cachedIndexesPlusOne[slot] != index + 1) {
        cachedIndexesPlusOne[slot] = index + 1;
        cachedHashes[slot] = hashString(column.dictionary()[index]);
      }
      hashes[row] = cachedHashes[slot];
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
