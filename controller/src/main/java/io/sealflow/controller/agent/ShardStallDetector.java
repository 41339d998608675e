package io.sealflow.controller.agent;

import static io.sealflow.protocol.control.StallRequests.REPORT_PERIOD;
import static io.sealflow.protocol.control.StallRequests.STALL_TIME;

import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.control.StallRequests.ReportStalledShards;
import io.sealflow.protocol.control.StallRequests.StalledShard;
import io.sealflow.protocol.control.WorkerStatusSource;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tells the leader which replicas of a worker have work but make no progress. */
final class ShardStallDetector {
  /** A sum that grows with any progress, and since when it has had this value. */
  private record Observation(long progress, long startNanos) {}

  private final NodeContext context;
  private final ClusterMetadata metadata;
  private final ControllerClient controllers;
  private Map<StalledShard, Observation> observations = Map.of();

  ShardStallDetector(
      NodeContext context,
      ClusterMetadata metadata,
      ControllerClient controllers,
      WorkerStatusSource source) {
    this.context = context;
    this.metadata = metadata;
    this.controllers = controllers;
    context.loop().scheduleRepeating(REPORT_PERIOD, () -> checkReplicas(source.getShardStatuses()));
  }

  private void checkReplicas(List<ShardStatus> statuses) {
    long nowNanos = context.loop().getMonotonicNanos();
    Map<StalledShard, Observation> current = new HashMap<>();
    List<StalledShard> stalled = new ArrayList<>();
    for (ShardStatus status : statuses) {
      if (status.alarm() != null || !(status.hasPendingWork() || awaitsStep(status))) {
        continue;
      }
      StalledShard shard = new StalledShard(status.stage(), status.shard());
      Observation observation = observations.get(shard);
      long progress = sumProgress(status);
      if (observation == null || observation.progress() != progress) {
        observation = new Observation(progress, nowNanos);
      }
      current.put(shard, observation);
      if (nowNanos - observation.startNanos() >= STALL_TIME.toNanos()) {
        stalled.add(shard);
      }
    }
    observations = current;
    if (!stalled.isEmpty()) {
      controllers.call(
          new ReportStalledShards(context.node().id(), stalled), REPORT_PERIOD, _ -> {}, _ -> {});
    }
  }

  private boolean awaitsStep(ShardStatus status) {
    Topology topology = metadata.getTopology();
    return topology != null
        && topology.stages().get(status.stage()).stepSources().stream()
            .anyMatch(source -> metadata.getClosure(source).lastStep() > status.appliedStep());
  }

  /**
   * A stage that awaits a step can read on without ever completing it, so its input does not count.
   */
  private long sumProgress(ShardStatus status) {
    long inputSum =
        status.inputs().stream().flatMapToLong(input -> Arrays.stream(input.offsets())).sum();
    return status.appliedStep()
        + status.rebuildProgress()
        + status.stepSliceCount()
        + status.outputs().stream().mapToLong(LogPosition::offset).sum()
        + (awaitsStep(status) ? 0 : inputSum);
  }
}
