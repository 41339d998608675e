package io.sealflow.operators.state;

import java.nio.ByteBuffer;
import java.util.BitSet;

/**
 * The directory entry of one hash bucket of {@link SpilledPartitions}.
 *
 * @param startPosition that of the bucket's first block in the file
 * @param firstOrdinal the number of partitions in the earlier buckets
 * @param bloomFilter of the hashes of the bucket's keys
 */
record SpillBucket(long startPosition, long endPosition, int firstOrdinal, BitSet bloomFilter) {
  private static final int FILTER_INDEX_BITS = 10;
  private static final int FILTER_PROBE_COUNT = 3;

  static final int ENCODED_BYTES =
      2 * Long.BYTES + Integer.BYTES + (1 << FILTER_INDEX_BITS) / Byte.SIZE;

  static SpillBucket of(long startPosition, long endPosition, int firstOrdinal, long[] hashes) {
    BitSet bloomFilter = new BitSet(1 << FILTER_INDEX_BITS);
    for (long hash : hashes) {
      for (int probe = 0; probe < FILTER_PROBE_COUNT; probe++) {
        bloomFilter.set(computeFilterBit(hash, probe));
      }
    }
    return new SpillBucket(startPosition, endPosition, firstOrdinal, bloomFilter);
  }

  static SpillBucket fromBytes(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new SpillBucket(
        buffer.getLong(), buffer.getLong(), buffer.getInt(), BitSet.valueOf(buffer));
  }

  byte[] toBytes() {
    return ByteBuffer.allocate(ENCODED_BYTES)
        .putLong(startPosition)
        .putLong(endPosition)
        .putInt(firstOrdinal)
        .put(bloomFilter.toByteArray())
        .array();
  }

  /** Rehashes, because keys that are loaded in hash order would cluster in a {@link KeyIndex}. */
  static int computeIndex(long hash, int bucketCount) {
    return (int) Math.unsignedMultiplyHigh(EncodedKeys.scrambleHash(hash), bucketCount);
  }

  boolean mayContain(long hash) {
    for (int probe = 0; probe < FILTER_PROBE_COUNT; probe++) {
      if (!bloomFilter.get(computeFilterBit(hash, probe))) {
        return false;
      }
    }
    return true;
  }

  private static int computeFilterBit(long hash, int probe) {
    return (int) ((hash << (probe * FILTER_INDEX_BITS)) >>> (Long.SIZE - FILTER_INDEX_BITS));
  }
}
