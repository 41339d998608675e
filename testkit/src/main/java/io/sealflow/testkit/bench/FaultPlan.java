package io.sealflow.testkit.bench;

import java.time.Duration;
import java.util.List;

/**
 * The faults of a run. They are injected one at a time, in seeded permutations of {@code kinds}.
 *
 * @param outage how long a target stays down
 * @param recovery the least time from a target's return to the next fault
 * @param sparesLeader whether a zone fault hits a zone without the controller leader
 * @param replacesPipeline whether the pipeline is replaced, with one fault at most; see {@link
 *     ReplacementDriver}
 */
public record FaultPlan(
    List<FaultKind> kinds,
    Duration outage,
    Duration recovery,
    boolean sparesLeader,
    boolean replacesPipeline) {
  public static final FaultPlan NONE =
      new FaultPlan(List.of(), Duration.ZERO, Duration.ZERO, false, false);

  boolean hasFaults() {
    return !kinds.isEmpty();
  }
}
