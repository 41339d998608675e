package io.sealflow.operators.state;

import io.sealflow.protocol.wire.Checksums;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Appends the partitions of a window to a scratch file, as a hash table.
 *
 * <pre>
 * spill:  record(block)... record({@link SpillBucket})...
 * record: byteCount(4) checksum(4) byte...
 * </pre>
 */
final class SpillWriter {
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  // A lookup decodes a whole bucket. These bound its mean size.
  private static final int BUCKET_PARTITION_COUNT = 64;
  private static final int BUCKET_HEAP_BYTES = 16 << 10;

  private static final int BUFFER_BYTES = 128 << 10;

  private final ScratchFile file;
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();

  SpillWriter(ScratchFile file) {
    this.file = file;
  }

  /** Writes the partitions of {@code window} that are in memory; there must be one. */
  SpilledPartitions writeWindow(List<NamedTable> sharers, WindowTable window) {
    SlotStore store = sharers.getFirst().table().getStore();
    long heapBytes = window.estimateBytes();
    int count = window.getLiveCount();
    int bucketCount =
        Math.clamp(
            heapBytes / BUCKET_HEAP_BYTES, Math.ceilDiv(count, BUCKET_PARTITION_COUNT), count);
    // Each entry has a bucket index in its high half, and a slot in its low half.
    long[] entries =
        Arrays.stream(window.getLiveSlots(0))
            .mapToLong(
                slot ->
                    ((long) SpillBucket.computeIndex(store.computeHash(slot), bucketCount)
                            << Integer.SIZE)
                        + slot)
            .toArray();
    Arrays.sort(entries);
    BlockEncoder encoder = new BlockEncoder(sharers);
    List<SpillBucket> buckets = new ArrayList<>();
    for (int from = 0, to = 0; buckets.size() < bucketCount; from = to) {
      while (to < count && entries[to] >>> Integer.SIZE == buckets.size()) {
        to++;
      }
      int[] slots = Arrays.stream(entries, from, to).mapToInt(entry -> (int) entry).toArray();
      long start = getPosition();
      try {
        encoder.writeBlocks(window, slots, this::appendRecord);
      } catch (IOException exception) {
        throw new IllegalStateException("the state cannot be encoded: " + exception, exception);
      }
      buckets.add(
          SpillBucket.of(
              start,
              getPosition(),
              from,
              Arrays.stream(slots).mapToLong(store::computeHash).toArray()));
    }
    long directoryPosition = getPosition();
    buckets.forEach(bucket -> appendRecord(bucket.toBytes()));
    flushBuffer();
    file.addReference();
    return new SpilledPartitions(
        new SpilledPartitions.Contents(
            sharers, file, directoryPosition, bucketCount, count, heapBytes));
  }

  private long getPosition() {
    return file.getSizeBytes() + buffer.size();
  }

  private void appendRecord(byte[] bytes) {
    if (buffer.size() >= BUFFER_BYTES) {
      flushBuffer();
    }
    buffer.writeBytes(
        ByteBuffer.allocate(HEADER_BYTES)
            .putInt(bytes.length)
            .putInt(Checksums.computeCrc32c(bytes))
            .array());
    buffer.writeBytes(bytes);
  }

  private void flushBuffer() {
    file.appendBytes(buffer.toByteArray());
    buffer.reset();
  }
}
