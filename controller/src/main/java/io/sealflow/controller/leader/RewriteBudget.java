package io.sealflow.controller.leader;

import io.sealflow.protocol.log.WrittenLog;

/**
 * Spreads the rewrites of many logs' records over time. Each record has its log's digests and goes
 * to every node, so a burst would delay the seal steps behind it (journal/wide-balancing.md).
 */
public final class RewriteBudget {
  private final long clusterBytesPerPeriod;
  private long remainingBytes;

  /** {@code clusterBytesPerPeriod} is the sum of what all nodes may receive. */
  public RewriteBudget(long clusterBytesPerPeriod) {
    this.clusterBytesPerPeriod = clusterBytesPerPeriod;
  }

  public void beginPeriod(int nodeCount) {
    remainingBytes = Math.min(remainingBytes, 0) + clusterBytesPerPeriod / Math.max(1, nodeCount);
  }

  /** Returns whether {@code log} may be written now. Any excess counts toward the next periods. */
  public boolean tryAcquire(WrittenLog log) {
    if (remainingBytes <= 0) {
      return false;
    }
    remainingBytes -= log.baseState().estimateBytes();
    return true;
  }
}
