package io.sealflow.controller.seal;

import java.util.concurrent.TimeUnit;

/**
 * The renewals of an undeclared member since it joined or this term began, in monotonic
 * nanoseconds. A client's own session renews the lease with each heartbeat. A gateway's session
 * outlasts its client, so only new events and seals renew that lease.
 */
final class Lease {
  private final long grantNanos;
  private long firstAppendNanos = ProducerEntry.NEVER;
  private long lastAppendNanos = ProducerEntry.NEVER;

  Lease(long grantNanos) {
    this.grantNanos = grantNanos;
  }

  void recordAppend(long nowNanos) {
    firstAppendNanos = firstAppendNanos == ProducerEntry.NEVER ? nowNanos : firstAppendNanos;
    lastAppendNanos = nowNanos;
  }

  /** Returns whether the renewals of {@code holder} span more than {@code timeoutMillis}. */
  boolean isRenewedBeyond(ProducerEntry holder, long timeoutMillis) {
    return holder.record.isProxied()
        ? lastAppendNanos - firstAppendNanos > TimeUnit.MILLISECONDS.toNanos(timeoutMillis)
        : isHeldBeyond(holder, timeoutMillis);
  }

  /**
   * Returns whether a session of {@code holder} was heard {@code timeoutMillis} after the grant.
   */
  boolean isHeldBeyond(ProducerEntry holder, long timeoutMillis) {
    return holder.lastContactNanos != ProducerEntry.NEVER
        && holder.lastContactNanos - grantNanos > TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
  }
}
