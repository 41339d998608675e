package io.sealflow.client;

import io.sealflow.protocol.control.AdminRequests.NodeStatus;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides from rounds of status queries whether a pipeline has drained. In one round, two replicas
 * of every shard must have processed all their steps, and all input that they do not defer to a
 * later step. The answers of a round are not simultaneous, so a later round must find the same log
 * ends; this also covers cycles.
 */
final class DrainCheck {

  private record Ends(Map<LogId, Long> offsets, long lastStep) {}

  private @Nullable Ends drainedEnds;

  static Set<Integer> getQueriedNodes(ClusterStatus cluster) {
    return cluster.nodes().stream()
        .filter(node -> node.record().live() && node.shardCount() + node.segmentCount() > 0)
        .map(node -> node.record().spec().id())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  PollResult<List<LogPosition>> examineRound(
      ClusterStatus cluster, Map<Integer, NodeStatus> nodes) {
    Deployment deployment = cluster.requireDeployment();
    Ends ends = new Ends(collectEnds(cluster, nodes), cluster.lastStep());
    String reason = findPendingShard(deployment.topology(), cluster, nodes, ends.offsets());
    reason = reason == null ? findPendingSource(cluster, nodes) : reason;
    if (reason != null) {
      drainedEnds = null;
      return PollResult.ofPending(reason);
    }
    if (!ends.equals(drainedEnds)) {
      drainedEnds = ends;

      return PollResult.ofPending("logs are still growing");
    }

    return PollResult.ofValue(getOutputEnds(ends.offsets()));
  }

  static List<LogPosition> getOutputEnds(Map<LogId, Long> ends) {
    return ends.entrySet().stream()
        .filter(end -> end.getKey().group().kind() == LogGroup.Kind.OUTPUT)
        .map(end -> new LogPosition(end.getKey(), end.getValue()))
        .toList();
  }

  private static Map<LogId, Long> collectEnds(
      ClusterStatus cluster, Map<Integer, NodeStatus> nodes) {
    Map<LogId, Long> ends = new TreeMap<>();
    cluster.parentEnds().forEach(end -> ends.put(end.log(), end.offset()));
    Stream.concat(
            cluster.sources().stream().flatMap(source -> source.logs().stream()),
            nodes.values().stream().flatMap(node -> node.sourceLogs().stream()))
        .forEach(log -> ends.merge(log.log(), log.committedOffset(), Math::max));
    nodes.values().stream()
        .flatMap(node -> node.shards().stream())
        .flatMap(shard -> shard.outputs().stream())
        .forEach(end -> ends.merge(end.log(), end.offset(), Math::max));
    return ends;
  }

  private static @Nullable String findPendingSource(
      ClusterStatus cluster, Map<Integer, NodeStatus> nodes) {
    return IntStream.range(0, cluster.sources().size())
        .mapToObj(
            source -> new SavedInputCheck(source, cluster, false).examineRound(cluster, nodes))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private static @Nullable String findPendingShard(
      Topology topology,
      ClusterStatus cluster,
      Map<Integer, NodeStatus> nodes,
      Map<LogId, Long> ends) {
    String reason = cluster.isAwaitingPlacement() ? "the shards are not placed" : null;
    for (ShardPlacement placement : cluster.placements()) {
      Stage stage = topology.stages().get(placement.stage());
      long lastStep =
          stage.stepSources().stream()
              .mapToLong(source -> cluster.sources().get(source).lastStep())
              .max()
              .orElse(0);
      long drainedCount =
          getRunningReplicas(topology, placement, nodes).stream()
              .filter(status -> status.appliedStep() >= lastStep)
              .filter(
                  status ->
                      status.isDeferringInput()
                          || (!status.hasPendingWork()
                              && hasReadInputs(topology, placement, status.inputs(), ends)))
              .count();
      if (drainedCount < 2 && reason == null) {
        reason = describePendingShard(topology, placement);
      }
    }
    return reason;
  }

  static String describePendingShard(Topology topology, ShardPlacement placement) {
    return describeShard(topology, placement) + " has unprocessed input or uncommitted output";
  }

  static String describeShard(Topology topology, ShardPlacement placement) {
    return "shard %d of stage '%s'"
        .formatted(placement.shard(), topology.stages().get(placement.stage()).name());
  }

  /** Returns the replicas without an alarm; throws CONFLICT if alarms have stopped the shard. */
  static List<ShardStatus> getRunningReplicas(
      Topology topology, ShardPlacement placement, Map<Integer, NodeStatus> nodes) {
    List<ShardStatus> replicas = getReplicas(placement, nodes);
    List<String> alarms =
        replicas.stream().map(ShardStatus::alarm).filter(Objects::nonNull).toList();
    if (alarms.size() >= 2) {
      throw new ControlException(
          ControlException.Code.CONFLICT,
          describeShard(topology, placement) + " has stopped: " + alarms.get(0));
    }
    return replicas.stream().filter(status -> status.alarm() == null).toList();
  }

  static boolean hasReadInputs(
      Topology topology,
      ShardPlacement placement,
      List<ShardStatus.GroupOffsets> inputs,
      Map<LogId, Long> ends) {
    Stage stage = topology.stages().get(placement.stage());
    Set<LogGroup> origins =
        stage.feeds().stream()
            .map(feed -> topology.feeds().get(feed).origin())
            .collect(Collectors.toSet());
    return ends.entrySet().stream()
        .filter(end -> origins.contains(end.getKey().group()))
        .filter(end -> stage.readsLog(placement.shard(), end.getKey().index()))
        .allMatch(
            end -> ShardStatus.GroupOffsets.getMinOffset(inputs, end.getKey()) >= end.getValue());
  }

  static List<ShardStatus> getReplicas(ShardPlacement placement, Map<Integer, NodeStatus> nodes) {
    return placement.nodes().stream()
        .filter(nodes::containsKey)
        .flatMap(nodeId -> Objects.requireNonNull(nodes.get(nodeId)).shards().stream())
        .filter(
            status -> status.stage() == placement.stage() && status.shard() == placement.shard())
        .toList();
  }
}
