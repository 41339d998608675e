package io.sealflow.testkit.bench;

import io.sealflow.testkit.workload.WorkloadSettings;

/** The size of a local cluster that sustains a workload, if each node has a core. */
public record NodeCounts(int ingestCount, int workerCount) {
  private static final int REPLICA_COUNT = 3;
  private static final int MAX_GROUP_COUNT = 5;

  /** With marks further apart, the rows between two of them need the memory of more workers. */
  private static final long MAX_SHORT_SEAL_INTERVAL_MILLIS = 1000;

  public static NodeCounts of(WorkloadSettings settings) {
    long rate = settings.rate();
    boolean hasRareMarks = settings.sealIntervalMillis() > MAX_SHORT_SEAL_INTERVAL_MILLIS;
    return switch (settings.kind()) {
      case MAIN ->
          new NodeCounts(
              countNodes(rate, 7_000_000), countNodes(rate, hasRareMarks ? 700_000 : 5_000_000));
      case REALTIME -> new NodeCounts(countNodes(rate, 2_000_000), countNodes(rate, 500_000));
      case PIVARA, HISTORY ->
          new NodeCounts(countNodes(rate, 2_000_000), countNodes(rate, 700_000));
      case VELOCITY -> new NodeCounts(countNodes(rate, 2_000_000), countNodes(rate, 400_000));
      case SEQUENCE -> new NodeCounts(countNodes(rate, 2_500_000), REPLICA_COUNT);
    };
  }

  private static int countNodes(long rate, long ratePerGroup) {
    return REPLICA_COUNT * Math.clamp(Math.ceilDiv(rate, ratePerGroup), 1, MAX_GROUP_COUNT);
  }
}
