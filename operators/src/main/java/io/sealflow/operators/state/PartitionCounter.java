package io.sealflow.operators.state;

import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.store.HashRange;
import io.sealflow.store.SortedStore;
import io.sealflow.store.StoreCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Tells a table how many partitions it has taken over with some files, by window. A split scans
 * only the keys at the ends of its range, because large windows count theirs by hash.
 */
final class PartitionCounter {
  /** Each key can add a window, and a table starts to coalesce only between slices. */
  private static final int COUNTED_KEYS_PER_SLICE = 1 << 12;

  private final TableFiles files;
  private final SortedStore source;
  private final StoredPartitions target;
  private final HashRange hashes;

  /** {@code source} has only {@code files}, of which {@code target} has taken its own hashes. */
  PartitionCounter(TableFiles files, SortedStore source, StoredPartitions target) {
    this.files = files;
    this.source = source;
    this.target = target;
    hashes = files.hashes().intersectRange(target.shardKey.hashes());
  }

  SlicedIo countPartitions() {
    if (hashes.isEmpty()) {
      return SlicedIo.DONE;
    }
    return files.windows().isEmpty()
        ? countKeys(source.scanPrefix(new byte[0]))
        : SlicedIo.forEach(files.windows(), this::countWindow);
  }

  private SlicedIo countWindow(TableFiles.WindowSize size) {
    int[] counts = size.countsByHash();
    if (counts.length == 0 && hashes.equals(files.hashes())) {
      target.addPartitions(target.keyCodec.decodeWindow(size.prefix()), size.partitionCount());
      return SlicedIo.DONE;
    }
    if (counts.length == 0) {
      return countKeys(size.prefix(), hashes);
    }
    List<HashRange> dividedBuckets = new ArrayList<>();
    for (int bucket = 0; bucket < counts.length; bucket++) {
      HashRange stored = StoredPartitions.getBucketRange(bucket).intersectRange(files.hashes());
      HashRange own = stored.intersectRange(hashes);
      if (counts[bucket] > 0 && own.equals(stored)) {
        addPartitions(size.prefix(), own.start(), counts[bucket]);
      } else if (counts[bucket] > 0 && !own.isEmpty()) {
        dividedBuckets.add(own);
      }
    }
    return SlicedIo.forEach(dividedBuckets, range -> countKeys(size.prefix(), range));
  }

  private SlicedIo countKeys(byte[] prefix, HashRange range) {
    return countKeys(source.scanRange(range.getFirstKey(prefix), range.getEndKey(prefix)));
  }

  private SlicedIo countKeys(StoreCursor cursor) {
    int hashOffset = target.keyCodec.getHashOffset();
    return () -> {
      // Consecutive keys of one window and bucket are added together.
      byte[] first = {};
      int count = 0;
      boolean hasNext = true;
      for (int index = 0;
          index < COUNTED_KEYS_PER_SLICE && (hasNext = cursor.moveNext());
          index++) {
        byte[] key = cursor.getKey();
        if (hashes.containsKey(key, hashOffset)) {
          if (count == 0 || !haveEqualBucket(first, key)) {
            addKeys(first, count);
            first = key;
            count = 0;
          }
          count++;
        }
      }
      addKeys(first, count);
      return !hasNext;
    };
  }

  private boolean haveEqualBucket(byte[] left, byte[] right) {
    int hashOffset = target.keyCodec.getHashOffset();
    return Arrays.equals(left, 0, hashOffset, right, 0, hashOffset)
        && StoredPartitions.getBucket(target.keyCodec.readHash(left))
            == StoredPartitions.getBucket(target.keyCodec.readHash(right));
  }

  private void addKeys(byte[] firstKey, int count) {
    if (count > 0) {
      addPartitions(firstKey, target.keyCodec.readHash(firstKey), count);
    }
  }

  private void addPartitions(byte[] prefix, long hash, int count) {
    WindowTable window = target.table.getWindow(target.keyCodec.decodeWindow(prefix), 0, true);
    target.countStored(window, hash, count);
    target.table.countUncached(window, count);
  }
}
