package io.sealflow.logclient.writer;

import java.time.Duration;

/**
 * Spaces a writer's rolls away from silent replicas. A new replica must first be connected, which
 * under overload takes longer than the time after which it counts as silent, so a writer without
 * backoff can roll for ever and never commit (journal/control-plane-scale.md).
 */
final class RollBackoff {
  private static final long MIN_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_NANOS = Duration.ofSeconds(8).toNanos();

  /** After this long without a roll, the next one starts at the minimum again. */
  private static final long RESET_NANOS = 3 * MAX_NANOS;

  private long lastRollNanos;
  private long backoffNanos;

  boolean hasElapsed(long nowNanos) {
    return backoffNanos == 0 || nowNanos - lastRollNanos >= backoffNanos;
  }

  void recordRoll(long nowNanos) {
    boolean isFirst = backoffNanos == 0 || nowNanos - lastRollNanos >= RESET_NANOS;
    backoffNanos = isFirst ? MIN_NANOS : Math.min(MAX_NANOS, 2 * backoffNanos);
    lastRollNanos = nowNanos;
  }
}
