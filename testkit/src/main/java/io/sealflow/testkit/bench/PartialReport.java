package io.sealflow.testkit.bench;

import io.sealflow.testkit.history.HistoryRecord;
import io.sealflow.testkit.history.Verdict;
import io.sealflow.testkit.workload.Slice;
import io.sealflow.testkit.workload.WorkloadSettings;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of one benchmark process.
 *
 * @param startTime the start of the load, in ISO 8601
 * @param verification null if the process only produced
 * @param serverUsage null if the process did not measure the nodes
 */
public record PartialReport(
    WorkloadSettings settings,
    String startTime,
    Measurements measurements,
    double clientCpuCores,
    List<HistoryRecord.Session> sessions,
    List<InjectedFault> faults,
    @Nullable Verification verification,
    @Nullable ServerUsage serverUsage) {

  /**
   * A fault.
   *
   * @param returnNanos when the target was resumed or restarted; for a producer, the fault's start
   * @param repair null unless the fault hit nodes and was repaired during the load
   */
  public record InjectedFault(
      HistoryRecord.Fault fault, long returnNanos, @Nullable Repair repair) {}

  /**
   * The time from a fault until every shard had three current replicas, and whether a replica moved
   * to another node.
   */
  public record Repair(long millis, boolean usedSpare) {}

  /**
   * The verdict on the outputs of {@code keys}.
   *
   * @param savedCounts by source, the saved prefixes against which the outputs were verified
   */
  public record Verification(Slice keys, Map<String, long[]> savedCounts, Verdict verdict) {}
}
