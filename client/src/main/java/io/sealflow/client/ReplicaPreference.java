package io.sealflow.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Which replica of each shard of a table to ask first, and when to ask the next one too. */
final class ReplicaPreference {
  /** Below this, the scheduling of threads alone would cause many hedges. */
  private static final long MIN_HEDGE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final int MEDIANS_PER_HEDGE = 3;

  /** About the time that a replica needs for a key that is in its page cache. */
  private static final long HEDGE_NANOS_PER_KEY = 500;

  /** Sampling each reply would let one stall of a few milliseconds raise the estimate. */
  private static final long SAMPLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Each sample moves the estimate of the median by this fraction of it. */
  private static final int MEDIAN_STEP_DIVISOR = 32;

  /**
   * Hedges add at most half the requested keys, and this burst, so they cannot cause an overload.
   */
  private static final long MAX_HEDGE_CREDIT = 1 << 16;

  /** Without credit, a silent replica is left after this long. */
  private static final long UNHEDGED_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final int rotation;
  private final Map<Integer, Integer> firstNodesByShard = new HashMap<>();

  /** In halves of a key. */
  private long hedgeCredit = MAX_HEDGE_CREDIT;

  private long medianNanos = MIN_HEDGE_NANOS;
  private long nextSampleNanos = Long.MIN_VALUE;

  /** {@code rotation} is random, so that clients start at different replicas. */
  ReplicaPreference(int rotation) {
    this.rotation = rotation;
  }

  /** Returns {@code nodes} in the order in which to ask them. */
  List<Integer> sortNodes(int shard, List<Integer> nodes) {
    Integer firstNode = firstNodesByShard.get(shard);
    int index = firstNode == null ? -1 : nodes.indexOf(firstNode);
    List<Integer> sorted = new ArrayList<>(nodes);
    Collections.rotate(sorted, index < 0 ? rotation - shard : -index);
    return sorted;
  }

  /** Counts a new request, and returns the silence after which it asks a further replica. */
  long beginRequest(int keyCount) {
    hedgeCredit = Math.min(MAX_HEDGE_CREDIT, hedgeCredit + keyCount);
    return Math.max(
            hasHedgeCredit() ? MIN_HEDGE_NANOS : UNHEDGED_NANOS, MEDIANS_PER_HEDGE * medianNanos)
        + keyCount * HEDGE_NANOS_PER_KEY;
  }

  boolean hasHedgeCredit() {
    return hedgeCredit > 0;
  }

  void recordHedge(int keyCount) {
    hedgeCredit = Math.max(-MAX_HEDGE_CREDIT, hedgeCredit - 2L * keyCount);
  }

  /** The replica that has answered first is asked first from now on. */
  void recordWinner(int shard, int node) {
    firstNodesByShard.put(shard, node);
  }

  void recordLatency(long sentNanos, long nowNanos) {
    if (sentNanos >= nextSampleNanos) {
      nextSampleNanos = sentNanos + SAMPLE_PERIOD_NANOS;
      medianNanos +=
          Long.signum(nowNanos - sentNanos - medianNanos) * (1 + medianNanos / MEDIAN_STEP_DIVISOR);
    }
  }
}
