package io.sealflow.operators.state;

import io.sealflow.protocol.batch.Batch;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Partitions of one window that are on disk, as blocks of a {@link TableSnapshot}. Each partition
 * of a window is either in memory or in exactly one of these, so reading a partition removes it.
 */
final class SpilledPartitions {
  /**
   * What {@link SpillWriter} has written.
   *
   * @param heapBytes the estimate of the heap that the partitions took
   */
  record Contents(
      List<NamedTable> sharers,
      ScratchFile file,
      long directoryPosition,
      int bucketCount,
      int partitionCount,
      long heapBytes) {}

  private final Contents contents;
  private final BitSet removedOrdinals = new BitSet(0);
  private int partitionCount;

  /** The buckets before this one have been drained. */
  private int nextBucketIndex;

  SpilledPartitions(Contents contents) {
    this.contents = contents;
    partitionCount = contents.partitionCount;
  }

  int getBucketCount() {
    return contents.bucketCount;
  }

  ScratchFile getFile() {
    return contents.file;
  }

  int getPartitionCount() {
    return partitionCount;
  }

  long estimateHeapBytes() {
    return Math.round((double) contents.heapBytes * partitionCount / contents.partitionCount);
  }

  /** Returns a copy that later removals do not affect, with its own reference to the file. */
  SpilledPartitions createCopy() {
    SpilledPartitions copy = new SpilledPartitions(contents);
    copy.removedOrdinals.or(removedOrdinals);
    copy.partitionCount = partitionCount;
    contents.file.addReference();
    return copy;
  }

  /** Moves all partitions into their table. */
  void loadPartitions(SpillReader reader) throws IOException {
    while (partitionCount > 0) {
      drainNextBucket(reader, block -> reader.restoreBlock(contents.sharers, block));
    }
  }

  /** Moves the partitions whose key has one of the ascending {@code hashes} into their table. */
  void loadPartitions(SpillReader reader, long[] hashes) throws IOException {
    PartitionTable table = contents.sharers.getFirst().table();
    BitSet decodedBuckets = new BitSet();
    for (long hash : hashes) {
      int index = SpillBucket.computeIndex(hash, contents.bucketCount);
      SpillBucket bucket = decodedBuckets.get(index) ? null : readBucket(reader, index);
      if (bucket != null && bucket.mayContain(hash)) {
        decodedBuckets.set(index);
        removePartitions(
            reader,
            bucket,
            keys -> {
              EncodedKeys encoded = table.encodeKeys(keys);
              return row -> Arrays.binarySearch(hashes, encoded.computeHash(row)) >= 0;
            },
            block -> reader.restoreBlock(contents.sharers, block));
      }
    }
  }

  /** Moves one bucket to {@code sink}, and returns its size on disk. A partition must remain. */
  long drainNextBucket(SpillReader reader, TableSnapshot.BlockSink sink) throws IOException {
    SpillBucket bucket = readBucket(reader, nextBucketIndex++);
    removePartitions(reader, bucket, _ -> _ -> true, sink);
    return SpillBucket.ENCODED_BYTES + bucket.endPosition() - bucket.startPosition();
  }

  /**
   * Moves the partitions of the bucket {@code index} that {@code rowFilter} selects to {@code
   * sink}.
   */
  void drainBucket(
      SpillReader reader,
      int index,
      Function<Batch, IntPredicate> rowFilter,
      TableSnapshot.BlockSink sink)
      throws IOException {
    removePartitions(reader, readBucket(reader, index), rowFilter, sink);
  }

  private SpillBucket readBucket(SpillReader reader, int index) {
    long offset = (long) index * (SpillWriter.HEADER_BYTES + SpillBucket.ENCODED_BYTES);
    return SpillBucket.fromBytes(
        reader.readRecord(contents.file, contents.directoryPosition + offset));
  }

  /** {@code rowFilter} takes a batch whose first columns are the table's key. */
  private void removePartitions(
      SpillReader reader,
      SpillBucket bucket,
      Function<Batch, IntPredicate> rowFilter,
      TableSnapshot.BlockSink sink)
      throws IOException {
    int nextOrdinal = bucket.firstOrdinal();
    boolean followsFragment = false;
    for (long position = bucket.startPosition(); position < bucket.endPosition(); ) {
      byte[] bytes = reader.readRecord(contents.file, position);
      position += SpillWriter.HEADER_BYTES + bytes.length;
      if (ObjectFragments.isFragment(bytes)) {
        followsFragment = true;
        sink.writeBlock(bytes);
        continue;
      }
      BlockFilter block = new BlockFilter(bytes);
      int firstOrdinal = nextOrdinal;
      nextOrdinal += block.getKeysAndWords().rowCount();
      int[] rows =
          IntStream.range(0, nextOrdinal - firstOrdinal)
              .filter(row -> !removedOrdinals.get(firstOrdinal + row))
              .filter(rowFilter.apply(block.appendObjectSizes()))
              .toArray();
      Arrays.stream(rows).forEach(row -> removedOrdinals.set(firstOrdinal + row));
      partitionCount -= rows.length;
      // Only a block ends a sequence of fragments, so it is written even if it is empty.
      if (rows.length > 0 || followsFragment) {
        sink.writeBlock(block.selectRows(rows));
      }
      followsFragment = false;
    }
  }
}
