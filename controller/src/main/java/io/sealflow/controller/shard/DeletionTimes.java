package io.sealflow.controller.shard;

import io.sealflow.protocol.metadata.RecordKey;
import java.util.LinkedHashMap;

/** Upper bounds of the monotonic times at which subscriptions were last deleted. */
final class DeletionTimes {
  private static final int MAX_KEY_COUNT = 16_384;

  /** By hash code, because a requested name may be long. A collision only raises a bound. */
  private final LinkedHashMap<Integer, Long> nanosByKey = new LinkedHashMap<>();

  /** The bound for evicted keys, and for deletions in earlier terms. */
  private long defaultNanos;

  DeletionTimes(long termStartNanos) {
    defaultNanos = termStartNanos;
  }

  long getDeletionNanos(RecordKey key) {
    return nanosByKey.getOrDefault(computeHash(key), defaultNanos);
  }

  /** Strictly increases the time of {@code key}. */
  void recordDeletion(RecordKey key, long nowNanos) {
    nanosByKey.putLast(computeHash(key), Math.max(nowNanos, getDeletionNanos(key) + 1));
    if (nanosByKey.size() > MAX_KEY_COUNT) {
      defaultNanos = Math.max(defaultNanos, nanosByKey.pollFirstEntry().getValue());
    }
  }

  private static int computeHash(RecordKey key) {
    // The hash code of the key's enum differs between runs of a seeded simulation.
    return key.toString().hashCode();
  }
}
