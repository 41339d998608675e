package io.sealflow.node;

import io.sealflow.protocol.memory.MemoryPool;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Shrinks the state caches of a process when a full collection finds more live data than the memory
 * pools allow for. The pools count estimates, and no estimate covers what custom code retains
 * (journal/memory-pool.md). Thread-safe.
 */
final class CacheLimiter {
  /** Above this share of the old generation, full collections take most of the time. */
  private static final double MAX_LIVE_RATIO = 0.85;

  /** The error of an estimate can be a factor, so one collection at most halves the caches. */
  private static final double MIN_SHRINK_FACTOR = 0.5;

  /** Below this, the caches are not what fills the heap. */
  private static final double MIN_SCALE = 1.0 / 32;

  /** The cause may have gone, and a smaller heap has too few full collections to show that. */
  private static final double GROWTH_FACTOR_PER_SECOND = 1.01;

  /** By pool, its configured capacity. */
  private final Map<MemoryPool, Long> maxBytesByPool = new HashMap<>();

  private double scale = 1;

  synchronized void addCache(MemoryPool pool) {
    maxBytesByPool.put(pool, pool.getCapacityBytes());
  }

  synchronized void onFullCollection(long liveBytes, long oldGenerationBytes) {
    double excessBytes = (double) liveBytes - MAX_LIVE_RATIO * (double) oldGenerationBytes;
    if (excessBytes > 0 && !maxBytesByPool.isEmpty()) {
      long cachedBytes =
          maxBytesByPool.keySet().stream().mapToLong(MemoryPool::getReservedBytes).sum();
      long maxBytes = maxBytesByPool.values().stream().mapToLong(Long::longValue).sum();
      double allowedBytes =
          Math.max(MIN_SHRINK_FACTOR * (double) cachedBytes, (double) cachedBytes - excessBytes);
      setScale(Math.min(scale, allowedBytes / (double) maxBytes));
    }
  }

  synchronized void growCaches(Duration elapsed) {
    setScale(scale * Math.pow(GROWTH_FACTOR_PER_SECOND, (double) elapsed.toNanos() / 1e9));
  }

  private void setScale(double newScale) {
    scale = Math.clamp(newScale, MIN_SCALE, 1);
    maxBytesByPool.forEach(
        (pool, maxBytes) -> pool.setCapacityBytes((long) (scale * (double) maxBytes)));
  }
}
