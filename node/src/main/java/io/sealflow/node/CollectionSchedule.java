package io.sealflow.node;

import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * Schedules full collections. A few MiB of garbage are promoted each minute, and the JVM would let
 * them make the whole old generation resident (journal/flat-memory.md).
 */
final class CollectionSchedule {
  private static final Duration MIN_INTERVAL = Duration.ofMinutes(4);

  /** Beyond this the pause is long, so the interval grows with the square of the used bytes. */
  private static final double SMALL_HEAP_BYTES = 512 << 20;

  /** Replicas start together, and must not pause together. */
  private static final double MAX_JITTER_FACTOR = 1.4;

  private final RandomGenerator random;
  private long lastCollectionNanos;
  private double jitterFactor;

  CollectionSchedule(RandomGenerator random, long nowNanos) {
    this.random = random;
    recordCollection(nowNanos);
  }

  boolean isCollectionDue(long usedBytes, long nowNanos) {
    double sizeFactor = Math.max(1, usedBytes / SMALL_HEAP_BYTES);
    return nowNanos - lastCollectionNanos
        >= MIN_INTERVAL.toNanos() * jitterFactor * sizeFactor * sizeFactor;
  }

  void recordCollection(long nowNanos) {
    lastCollectionNanos = nowNanos;
    jitterFactor = random.nextDouble(1, MAX_JITTER_FACTOR);
  }
}
