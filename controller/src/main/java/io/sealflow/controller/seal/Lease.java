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

  // The latest contact with the holder, the replica that had it, and the latest of any other.
  private long latestContactNanos = ProducerEntry.NEVER;
  private int latestContactNodeId = -1;
  private long confirmedContactNanos = ProducerEntry.NEVER;

  Lease(long grantNanos) {
    this.grantNanos = grantNanos;
  }

  void recordAppend(long nowNanos) {
    firstAppendNanos = firstAppendNanos == ProducerEntry.NEVER ? nowNanos : firstAppendNanos;
    lastAppendNanos = nowNanos;
  }

  /**
   * A slow or paused replica reads heartbeats long after their session has ended, so a contact
   * counts only once a second replica has had one as late.
   */
  void recordContact(int nodeId, long contactNanos) {
    if (nodeId != latestContactNodeId) {
      confirmedContactNanos =
          Math.max(confirmedContactNanos, Math.min(latestContactNanos, contactNanos));
    }
    if (contactNanos > latestContactNanos) {
      latestContactNanos = contactNanos;
      latestContactNodeId = nodeId;
    }
  }

  /** Returns whether the renewals of {@code holder} span more than {@code timeoutMillis}. */
  boolean isRenewedBeyond(ProducerEntry holder, long timeoutMillis) {
    return holder.record.isProxied()
        ? lastAppendNanos - firstAppendNanos > TimeUnit.MILLISECONDS.toNanos(timeoutMillis)
        : isHeldBeyond(timeoutMillis);
  }

  /** Returns whether a session was heard {@code timeoutMillis} after the grant. */
  boolean isHeldBeyond(long timeoutMillis) {
    return confirmedContactNanos != ProducerEntry.NEVER
        && confirmedContactNanos - grantNanos > TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
  }
}
