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

  /** Below this, the caches are hardly what fills the heap, and state becomes very slow. */
  private static final double MIN_SCALE = 1.0 / 32;

  /** Above this share of the old generation, the process is about to run out of memory. */
  private static final double CRITICAL_LIVE_RATIO = 0.95;

  /** The minimum then, since a custom object can take thousands of times its encoding. */
  private static final double MIN_CRITICAL_SCALE = 1.0 / 4096;

  /** The cause may have gone, and a smaller heap has too few full collections to show that. */
  private static final double GROWTH_FACTOR_PER_SECOND = 1.01;

  /** Applies below {@link #MIN_SCALE}, which it reaches within a minute. */
  private static final double CRITICAL_GROWTH_FACTOR_PER_SECOND = 1.1;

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
      boolean isCritical = (double) liveBytes > CRITICAL_LIVE_RATIO * (double) oldGenerationBytes;
      double minScale = isCritical ? MIN_CRITICAL_SCALE : MIN_SCALE;
      setScale(Math.min(scale, Math.max(minScale, allowedBytes / (double) maxBytes)));
    }
  }

  synchronized void growCaches(Duration elapsed) {
    double factor =
        scale < MIN_SCALE ? CRITICAL_GROWTH_FACTOR_PER_SECOND : GROWTH_FACTOR_PER_SECOND;
    setScale(scale * Math.pow(factor, (double) elapsed.toNanos() / 1e9));
  }

  private void setScale(double newScale) {
    scale = Math.min(newScale, 1);
    maxBytesByPool.forEach(
        (pool, maxBytes) -> pool.setCapacityBytes(Math.max(1, (long) (scale * (double) maxBytes))));
  }
}
