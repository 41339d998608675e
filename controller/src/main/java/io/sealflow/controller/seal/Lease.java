package io.sealflow.controller.seal;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The renewals of an undeclared member since it joined or this term began, in monotonic
 * nanoseconds. A client's own session renews the lease with each heartbeat. A gateway's session
 * outlasts its client, so only new events and seals renew that lease.
 */
final class Lease {
  /** Bounds the memory of a lease that lasts through many restarts and rolls. */
  private static final int MAX_REPLICA_COUNT = 32;

  private final long grantNanos;
  private long firstAppendNanos = ProducerEntry.NEVER;
  private long lastAppendNanos = ProducerEntry.NEVER;

  /** By incarnation of a replica, its first contact with the holder, on that replica's clock. */
  private final Map<Long, Long> firstContactMillis = new HashMap<>();

  // The longest span of contacts that a replica has had, that replica, and the longest of any
  // other.
  private long longestSpanMillis;
  private long longestSpanIncarnation;
  private long confirmedSpanMillis;

  Lease(long grantNanos) {
    this.grantNanos = grantNanos;
  }

  void recordAppend(long nowNanos) {
    firstAppendNanos = firstAppendNanos == ProducerEntry.NEVER ? nowNanos : firstAppendNanos;
    lastAppendNanos = nowNanos;
  }

  /**
   * A slow replica reads heartbeats late, and a slow leader gets reports late. So a span of
   * contacts is measured on a replica's clock, and counts once a second replica has had one as
   * long.
   *
   * @param contactNanos the time of the contact on the leader's clock, at the latest
   */
  void recordContact(long incarnation, long contactNanos, long replicaMillis) {
    if (contactNanos < grantNanos) {
      return;
    }
    if (firstContactMillis.size() == MAX_REPLICA_COUNT) {
      firstContactMillis.clear();
    }
    long spanMillis =
        replicaMillis - firstContactMillis.computeIfAbsent(incarnation, _ -> replicaMillis);
    if (incarnation != longestSpanIncarnation) {
      confirmedSpanMillis = Math.max(confirmedSpanMillis, Math.min(longestSpanMillis, spanMillis));
    }
    if (spanMillis > longestSpanMillis) {
      longestSpanMillis = spanMillis;
      longestSpanIncarnation = incarnation;
    }
  }

  /** Returns whether the renewals of {@code holder} span more than {@code timeoutMillis}. */
  boolean isRenewedBeyond(ProducerEntry holder, long timeoutMillis) {
    return holder.record.isProxied()
        ? lastAppendNanos - firstAppendNanos > TimeUnit.MILLISECONDS.toNanos(timeoutMillis)
        : isHeldBeyond(timeoutMillis);
  }

  /** Returns whether sessions have been heard for longer than {@code timeoutMillis}. */
  boolean isHeldBeyond(long timeoutMillis) {
    return confirmedSpanMillis > timeoutMillis;
  }
}
