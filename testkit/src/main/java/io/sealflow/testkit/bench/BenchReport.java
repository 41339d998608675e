package io.sealflow.testkit.bench;

import io.sealflow.testkit.history.HistoryRecord;
import io.sealflow.testkit.history.Verdict;
import io.sealflow.testkit.workload.WorkloadSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Merges the results of all processes of a run into the report, whose keys are stable. */
public final class BenchReport {
  private static final double SUSTAINED_RATE_SHARE = 0.99;
  private static final long SUSTAINED_ACK_MICROS = 1_000_000;
  private static final long SUSTAINED_OUTPUT_MICROS = 5_000_000;

  /** Outputs count as current while none is later than this. */
  private static final long CURRENT_OUTPUT_MICROS = 3_000_000;

  private static final long MEBIBYTE = 1 << 20;

  private final List<PartialReport> parts;
  private final WorkloadSettings settings;
  private final Measurements measurements;
  private final Verdict verdict;
  private final Map<String, Object> values = new LinkedHashMap<>();

  public BenchReport(List<PartialReport> parts) {
    this(parts, Map.of());
  }

  BenchReport(List<PartialReport> parts, Map<String, Object> lookupValues) {
    if (parts.stream().map(part -> List.of(part.settings(), part.startTime())).distinct().count()
        != 1) {
      throw new IllegalArgumentException(
          "the partial reports differ in their workload options or start time");
    }
    this.parts = parts;
    settings = parts.getFirst().settings();
    measurements = Measurements.mergeAll(parts.stream().map(PartialReport::measurements).toList());
    verdict = VerdictMerger.mergeVerdicts(parts);
    // The acknowledgements of a backlog from the warm-up must not raise the result.
    double eventsPerSecond =
        Math.min(
            (double) settings.rate(),
            measurements.acknowledgedEvents() * 1e3 / settings.durationMillis());
    values.put("workload", settings.kind().toString());
    values.put("verified", verdict.verified());
    values.put("sustained", isSustained(eventsPerSecond));
    values.put("offered_events_per_second", settings.rate());
    values.put("events_per_second", Math.round(eventsPerSecond));
    addUsage(eventsPerSecond);
    addLatencies();
    values.putAll(lookupValues);
    addFaults();
    values.put("saved_events", verdict.savedEvents());
    values.put("sink_records", verdict.sinkRecords());
    values.put("violation_count", verdict.violationCount());
    values.put("violations", verdict.violations());
    values.put("settings", settings);
  }

  public Verdict getVerdict() {
    return verdict;
  }

  /** Returns the headline values by key. */
  public Map<String, Object> getValues() {
    return Collections.unmodifiableMap(values);
  }

  /** Returns the headline values, followed by the series over time. */
  public Map<String, Object> getValuesWithSeries() {
    Map<String, Object> all = new LinkedHashMap<>(values);
    all.put("ack_stall_ms_by_second", convertTimeline(measurements.ackStallMicros()));
    all.put("output_stall_ms_by_second", convertTimeline(measurements.outputStallMicros()));
    all.put("hold_stall_ms_by_second", convertTimeline(measurements.holdStallMicros()));
    findUsage().ifPresent(usage -> all.put("server_samples", usage.samples()));
    return all;
  }

  private boolean isSustained(double eventsPerSecond) {
    return verdict.verified()
        && eventsPerSecond >= SUSTAINED_RATE_SHARE * settings.rate()
        && measurements.decodeHistogram(Latency.ACK).getValueAtPercentile(99) < SUSTAINED_ACK_MICROS
        && Stream.of(Latency.values())
            .filter(Latency::startsAtSeal)
            .allMatch(
                latency ->
                    measurements.decodeHistogram(latency).getValueAtPercentile(99)
                        < SUSTAINED_OUTPUT_MICROS);
  }

  private Optional<ServerUsage> findUsage() {
    return parts.stream().flatMap(part -> Stream.ofNullable(part.serverUsage())).findFirst();
  }

  private void addUsage(double eventsPerSecond) {
    double clientCores = parts.stream().mapToDouble(PartialReport::clientCpuCores).sum();
    values.put("client_cpu_cores", roundValue(clientCores));
    ServerUsage usage = findUsage().orElse(null);
    if (usage == null || usage.coresByRole().isEmpty()) {
      return;
    }
    double serverCores =
        usage.coresByRole().values().stream().mapToDouble(Double::doubleValue).sum();
    values.put("server_cpu_cores", roundValue(serverCores));
    usage
        .coresByRole()
        .forEach((role, cores) -> values.put(role + "_cpu_cores", roundValue(cores)));
    values.put("busiest_node_cpu_cores", roundValue(usage.busiestNodeCores()));
    values.put("events_per_server_cpu_second", Math.round(eventsPerSecond / serverCores));
    values.put(
        "events_per_total_cpu_second", Math.round(eventsPerSecond / (serverCores + clientCores)));
    values.put("nodes", usage.nodeCount());
    values.put("unmeasured_nodes", usage.unmeasuredNodeCount());
    values.put(
        "peak_server_memory_mib",
        usage.samples().stream().mapToLong(ServerUsage.Sample::memoryBytes).max().orElse(0)
            / MEBIBYTE);
    values.put(
        "peak_server_disk_mib",
        usage.samples().stream().mapToLong(ServerUsage.Sample::diskBytes).max().orElse(0)
            / MEBIBYTE);
  }

  private void addLatencies() {
    for (Latency latency : Latency.values()) {
      Histogram histogram = measurements.decodeHistogram(latency);
      if (histogram.getTotalCount() > 0) {
        values.put(latency + "_p50_ms", convertToMillis(histogram.getValueAtPercentile(50)));
        values.put(latency + "_p99_ms", convertToMillis(histogram.getValueAtPercentile(99)));
        values.put(latency + "_p999_ms", convertToMillis(histogram.getValueAtPercentile(99.9)));
      }
    }
    values.put("longest_ack_stall_ms", findMaxMillis(measurements.ackStallMicros()));
    values.put("longest_output_stall_ms", findMaxMillis(measurements.outputStallMicros()));
  }

  /** Attributes to each fault the stalls that end between it and the next fault. */
  private void addFaults() {
    List<PartialReport.InjectedFault> faults =
        parts.stream().flatMap(part -> part.faults().stream()).toList();
    List<FaultEffect> effects = new ArrayList<>();
    for (int index = 0; index < faults.size(); index++) {
      HistoryRecord.Fault fault = faults.get(index).fault();
      PartialReport.Repair repair = faults.get(index).repair();
      long start = TimeUnit.NANOSECONDS.toSeconds(fault.nanos());
      long end =
          index + 1 < faults.size()
              ? TimeUnit.NANOSECONDS.toSeconds(faults.get(index + 1).fault().nanos())
              : Long.MAX_VALUE;
      effects.add(
          new FaultEffect(
              fault.kind(),
              fault.target(),
              start,
              TimeUnit.NANOSECONDS.toMillis(faults.get(index).returnNanos() - fault.nanos()),
              findMaxMillis(measurements.ackStallMicros().subMap(start, end)),
              findMaxMillis(measurements.outputStallMicros().subMap(start, end)),
              findMaxMillis(measurements.holdStallMicros().subMap(start, end)),
              measureTimeUntilCurrent(start, end),
              repair == null ? null : repair.millis(),
              repair == null ? null : repair.usedSpare()));
    }
    values.put("faults", effects);
  }

  /**
   * Returns the milliseconds from {@code startSecond} to the end of the last second in which an
   * output was late, or null if outputs were late until the load ended.
   */
  private @Nullable Long measureTimeUntilCurrent(long startSecond, long endSecond) {
    long currentSecond =
        Stream.of(measurements.outputStallMicros(), measurements.holdStallMicros())
            .flatMap(stalls -> stalls.subMap(startSecond, endSecond).entrySet().stream())
            .filter(stall -> stall.getValue() > CURRENT_OUTPUT_MICROS)
            .mapToLong(stall -> stall.getKey() + 1)
            .max()
            .orElse(startSecond);
    return TimeUnit.SECONDS.toNanos(currentSecond) > settings.getEndNanos()
        ? null
        : TimeUnit.SECONDS.toMillis(currentSecond - startSecond);
  }

  /** A fault, the longest stalls that followed it, and the times from its start to recovery. */
  public record FaultEffect(
      String kind,
      String target,
      long second,
      long outageMs,
      double ackStallMs,
      double outputStallMs,
      double holdStallMs,
      @Nullable Long outputsCurrentMs,
      @Nullable Long threeReplicasMs,
      @Nullable Boolean usedSpare) {}

  private static Map<Long, Double> convertTimeline(Map<Long, Long> micros) {
    Map<Long, Double> millis = new TreeMap<>();
    micros.forEach((second, value) -> millis.put(second, convertToMillis(value)));
    return millis;
  }

  private static double findMaxMillis(Map<Long, Long> micros) {
    return convertToMillis(micros.values().stream().max(Long::compare).orElse(0L));
  }

  private static double convertToMillis(long micros) {
    return Math.round(micros / 100.0) / 10.0;
  }

  private static double roundValue(double value) {
    return Math.round(value * 1e3) / 1e3;
  }
}
