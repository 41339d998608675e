package io.sealflow.controller.agent;

import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.protocol.control.ActivityRequests;
import io.sealflow.protocol.control.ActivityRequests.NodeActivity;
import io.sealflow.protocol.control.ActivityRequests.ReportActivity;
import io.sealflow.protocol.control.ActivityRequests.ShardActivity;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.control.WorkerStatusSource;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.wire.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Measures the delay and the CPU of a node's replicas, for the leader, the status and metrics. */
final class ActivityReporter {
  private static final long MIN_REPORTED_DELAY_MILLIS = 1000;

  /** Above the second by which a stage may defer steps that release no output. */
  private static final long CURRENT_DELAY_MILLIS = 1500;

  private static final double BUSY_AVERAGE_NANOS = 5e9;

  private record ShardKey(int stage, int shard) {
    static ShardKey of(ShardStatus status) {
      return new ShardKey(status.stage(), status.shard());
    }
  }

  private record CpuUsage(long busyNanos, long sampleNanos, double busyShare) {}

  private final NodeContext context;
  private final ClusterMetadata metadata;
  private final ControllerClient controllers;
  private final Supplier<Map<LogId, Double>> eventRates;
  private final ShardDelays delays;
  private WorkerStatusSource worker = List::of;
  private Map<ShardKey, CpuUsage> usages = Map.of();

  /** The replicas that have been current since their placement, or since their last long delay. */
  private final Set<ShardKey> currentShards = new HashSet<>();

  ActivityReporter(
      NodeContext context,
      ClusterMetadata metadata,
      ControllerClient controllers,
      Supplier<Map<LogId, Double>> eventRates) {
    this.context = context;
    this.metadata = metadata;
    this.controllers = controllers;
    this.eventRates = eventRates;
    delays = new ShardDelays(context.loop(), metadata);
    context.metrics().addCollector(this::collectMetrics);
    scheduleReport();
  }

  void setWorker(WorkerStatusSource source) {
    worker = source;
  }

  NodeActivity getActivity(Principal reader) {
    List<ShardActivity> shards = measureShards(getActiveStatuses());
    return new NodeActivity(
        shards, worker.getComponentStates(reader.hasRole(Principal.Role.ADMIN)), !hasCaughtUp());
  }

  private boolean hasCaughtUp() {
    NodeRecord node = metadata.getNode(context.node().id());
    return node != null
        && node.incarnation() == context.incarnation()
        && currentShards.containsAll(getPlacedShards());
  }

  private Set<ShardKey> getPlacedShards() {
    return metadata.getActivePlacements().stream()
        .filter(placement -> placement.nodes().contains(context.node().id()))
        .map(placement -> new ShardKey(placement.stage(), placement.shard()))
        .collect(Collectors.toSet());
  }

  private List<ShardStatus> getActiveStatuses() {
    List<ShardStatus> statuses = worker.getShardStatuses();
    Set<ShardKey> placed = statuses.isEmpty() ? Set.of() : getPlacedShards();
    return statuses.stream().filter(status -> placed.contains(ShardKey.of(status))).toList();
  }

  /** Also decides which replicas have caught up. One with an alarm never would. */
  private List<ShardActivity> measureShards(List<ShardStatus> statuses) {
    currentShards.retainAll(statuses.stream().map(ShardKey::of).collect(Collectors.toSet()));
    List<ShardActivity> shards = new ArrayList<>();
    for (ShardStatus status : statuses) {
      if (status.alarm() != null) {
        currentShards.add(ShardKey.of(status));
        continue;
      }
      ShardActivity shard = measureShard(status);
      shards.add(shard);
      if (shard.delayMillis() >= ActivityRequests.PROBLEM_DELAY.toMillis()) {
        currentShards.remove(ShardKey.of(status));
      } else if (shard.delayMillis() <= CURRENT_DELAY_MILLIS
          && delays.hasPassedInitialBacklog(status)) {
        currentShards.add(ShardKey.of(status));
      }
    }
    return shards;
  }

  private ShardActivity measureShard(ShardStatus status) {
    CpuUsage usage = usages.get(ShardKey.of(status));
    return new ShardActivity(
        status.stage(),
        status.shard(),
        delays.getDelayMillis(status),
        usage == null ? 0 : usage.busyShare());
  }

  private void updateUsages(List<ShardStatus> statuses) {
    long nowNanos = context.loop().getMonotonicNanos();
    Map<ShardKey, CpuUsage> updated = new HashMap<>();
    for (ShardStatus status : statuses) {
      CpuUsage last = usages.get(ShardKey.of(status));
      double busyShare =
          last == null
              ? 0
              : (last.busyShare() * BUSY_AVERAGE_NANOS
                      + (double) Math.max(0, status.busyNanos() - last.busyNanos()))
                  / (BUSY_AVERAGE_NANOS + (double) (nowNanos - last.sampleNanos()));
      updated.put(ShardKey.of(status), new CpuUsage(status.busyNanos(), nowNanos, busyShare));
    }
    usages = updated;
  }

  private Duration getPeriod() {
    return ActivityRequests.getReportPeriod(metadata.getNodes().size());
  }

  private void scheduleReport() {
    context.loop().schedule(getPeriod(), this::sendReport);
  }

  private void sendReport() {
    scheduleReport();
    List<ShardStatus> statuses = getActiveStatuses();
    updateUsages(statuses);
    List<ShardActivity> delayed =
        measureShards(statuses).stream()
            .filter(shard -> shard.delayMillis() >= MIN_REPORTED_DELAY_MILLIS)
            .toList();
    List<LogGroup> groups = statuses.stream().flatMap(delays::getInputGroups).distinct().toList();
    Map<LogId, Double> rates = eventRates.get();
    if (!delayed.isEmpty() || !groups.isEmpty() || !rates.isEmpty()) {
      controllers.call(
          new ReportActivity(context.node().id(), delayed, rates, groups),
          getPeriod(),
          ends -> delays.recordEnds(ends.groups()),
          _ -> {});
    }
  }

  private void collectMetrics(Metrics.Samples samples) {
    for (ShardActivity shard : measureShards(getActiveStatuses())) {
      String stage =
          Objects.requireNonNull(metadata.getTopology()).stages().get(shard.stage()).name();
      Map<String, String> labels = Map.of("stage", stage, "shard", String.valueOf(shard.shard()));
      samples.add("sealflow_shard_delay_seconds", labels, (double) shard.delayMillis() / 1000);
      samples.add("sealflow_shard_busy_ratio", labels, shard.busyShare());
    }
    samples.add("sealflow_node_catching_up", Map.of(), hasCaughtUp() ? 0 : 1);
  }
}
