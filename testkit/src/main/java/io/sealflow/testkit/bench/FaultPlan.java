package io.sealflow.testkit.bench;

import java.time.Duration;
import java.util.List;

/**
 * The faults of a run. They are injected one at a time, in seeded permutations of {@code kinds}, or
 * in their order if there are several {@code outages}.
 *
 * @param outages how long a target stays down; the faults take these in rotation
 * @param recovery the least time from a target's return to the next fault
 * @param sparesLeader whether a zone fault hits a zone without the controller leader
 * @param replacesPipeline whether the pipeline is replaced, with one fault at most; see {@link
 *     ReplacementDriver}
 */
public record FaultPlan(
    List<FaultKind> kinds,
    List<Duration> outages,
    Duration recovery,
    boolean sparesLeader,
    boolean replacesPipeline) {
  public static final FaultPlan NONE =
      new FaultPlan(List.of(), List.of(Duration.ZERO), Duration.ZERO, false, false);

  Duration getOutage(int faultIndex) {
    return outages.get(faultIndex % outages.size());
  }

  boolean hasFaults() {
    return !kinds.isEmpty();
  }
}
