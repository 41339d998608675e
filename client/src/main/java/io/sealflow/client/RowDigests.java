package io.sealflow.client;

import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Computes the digest of each event. Logs store sums of them, so the function must not change. It
 * depends on the names of the fields that are not null, and so survives an added optional field.
 */
final class RowDigests {
  private static final long MULTIPLIER = 0x9fb21c651e98df25L;
  private static final long HASH_MASK = -1L << Integer.SIZE;

  private RowDigests() {}

  /** Returns a hash of the values of each row, for {@link #convertToDigests}. */
  static long[] hashRows(Schema schema, Batch batch) {
    return hashFields(schema, batch, schema.size());
  }

  private static long[] hashFields(Schema schema, Batch batch, int fieldCount) {
    long[] digests = new long[batch.rowCount()];
    long[] seeds = computeSeeds(schema);
    for (int index = 0; index < fieldCount; index++) {
      Column column = batch.getColumn(index);
      long seed = seeds[index];
      if (column.type() == FieldType.STRING) {
        addStrings(column, seed, digests);
      } else {
        addNumbers(column.values(), column.nulls(), seed, digests);
      }
    }
    return digests;
  }

  /** Makes each of {@code hashes} a digest: a hash in the high half, and the count 1 in the low. */
  static long[] convertToDigests(long[] hashes, EventsRequest request) {
    for (int row = 0; row < hashes.length; row++) {
      hashes[row] = convertToDigest(hashes[row], request.getSequence(row));
    }
    return hashes;
  }

  /**
   * Returns a test for a row that has {@code digest} under {@code sequence}, in its first {@code
   * fieldCount} fields. Returns null if {@code digest} is not that of one event.
   */
  static @Nullable Predicate<Batch> findMatcher(
      Schema schema, int fieldCount, long sequence, long digest) {
    if ((int) digest != 1) {
      return null;
    }
    return batch ->
        Arrays.stream(
                hashFields(
                    schema,
                    batch,
                    Math.min(batch.columns().size(), fieldCount < 0 ? schema.size() : fieldCount)))
            .anyMatch(hash -> convertToDigest(hash, sequence) == digest);
  }

  /** Returns the seed of each field's hash. */
  static long[] computeSeeds(Schema schema) {
    long[] seeds = new long[schema.size()];
    Arrays.setAll(seeds, index -> hashString(schema.getField(index).name()));
    return seeds;
  }

  /** Returns the digests of {@code row} over its first maxCount, down to minCount, fields. */
  static long[] computePrefixDigests(
      long[] seeds, EventsRequest request, int row, int minCount, int maxCount) {
    long[] digests = new long[maxCount - minCount + 1];
    long hash = 0;
    for (int count = 0; count <= maxCount; count++) {
      if (count >= minCount) {
        digests[maxCount - count] = convertToDigest(hash, request.getSequence(row));
      }
      if (count < maxCount) {
        hash += hashValue(request.batch.getColumn(count), row, seeds[count]);
      }
    }
    return digests;
  }

  /**
   * Returns whether the first {@code fieldCount} fields of {@code row} would have {@code digest}
   * with nulls in any subset of {@code nullableFields}.
   */
  static boolean matchesWithNulls(
      long[] seeds,
      EventsRequest request,
      int row,
      int fieldCount,
      int[] nullableFields,
      long digest) {
    long[] terms = new long[fieldCount];
    Arrays.setAll(terms, index -> hashValue(request.batch.getColumn(index), row, seeds[index]));
    long hash = Arrays.stream(terms).sum();
    // In the order of a Gray code, each subset differs from the previous one in one field.
    for (int step = 1; convertToDigest(hash, request.getSequence(row)) != digest; step++) {
      if (step == 1 << nullableFields.length) {
        return false;
      }
      int field = nullableFields[Integer.numberOfTrailingZeros(step)];
      hash -= terms[field];
      terms[field] = -terms[field];
    }
    return true;
  }

  private static long hashValue(Column column, int row, long seed) {
    if (column.isNull(row)) {
      return 0;
    }
    long value =
        column.type() == FieldType.STRING
            ? hashString(column.getString(row))
            : column.values()[row];
    return mixBits(value + seed);
  }

  private static long convertToDigest(long hash, long sequence) {
    return (mixBits(hash + sequence) & HASH_MASK) | 1;
  }

  private static void addNumbers(
      long[] values, boolean @Nullable [] nulls, long seed, long[] digests) {
    for (int row = 0; row < digests.length; row++) {
      digests[row] += mixBits(values[row] + seed);
    }
    for (int row = 0; nulls != null && row < digests.length; row++) {
      digests[row] -= nulls[row] ? mixBits(values[row] + seed) : 0;
    }
  }

  private static void addStrings(Column column, long seed, long[] digests) {
    String[] dictionary = column.dictionary();
    long[] indexes = column.values();
    if (dictionary.length > digests.length) {
      for (int row = 0; row < digests.length; row++) {
        digests[row] += column.isNull(row) ? 0 : mixBits(hashString(column.getString(row)) + seed);
      }
      return;
    }
    long[] entryDigests = new long[dictionary.length];
    for (int index = 0; index < dictionary.length; index++) {
      entryDigests[index] = mixBits(hashString(dictionary[index]) + seed);
    }
    for (int row = 0; row < digests.length; row++) {
      digests[row] += column.isNull(row) ? 0 : entryDigests[(int) indexes[row]];
    }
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
