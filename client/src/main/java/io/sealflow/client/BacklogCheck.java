package io.sealflow.client;

import io.sealflow.protocol.control.AdminRequests.NodeStatus;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.id.Replication;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds ends of a sink's logs that include the results of every event and seal that was saved
 * before the first round, while producers may keep sending.
 *
 * <p>A shard is complete when one replica has committed all output of the required entries of its
 * inputs. That replica's output ends are then required of the shards that read them. The check ends
 * when every shard that leads to the sink is complete; a cycle must be idle for that.
 */
final class BacklogCheck {
  private final EventLoop loop;
  private final @Nullable String sink;
  private final Duration stallTimeout;
  private final boolean omitsHeldInput;
  private final Set<Integer> stages = new TreeSet<>();
  private final Map<Integer, SavedInputCheck> sources = new TreeMap<>();
  private final Map<LogId, Long> requiredEnds = new TreeMap<>();

  /** By stage and shard, the input whose output lies below {@link #requiredEnds}. */
  private final Map<RecordKey, ShardStatus.Progress> coveredInputs = new HashMap<>();

  private int stageCount = -1;
  private long lastProgress = -1;
  private long lastProgressNanos;
  private long lastPositionSum;
  private long lastSliceCount;

  /** A null {@code sink} stands for all sinks. */
  BacklogCheck(
      EventLoop loop, @Nullable String sink, Duration stallTimeout, boolean omitsHeldInput) {
    this.omitsHeldInput = omitsHeldInput;
    this.loop = loop;
    this.sink = sink;
    this.stallTimeout = stallTimeout;
  }

  PollResult<List<LogPosition>> examineRound(
      ClusterStatus cluster, Map<Integer, NodeStatus> nodes) {
    Topology topology = cluster.requireDeployment().topology();
    if (stageCount != topology.stages().size()) {
      // After a replacement, the ends of the new version's logs also cover the earlier versions.
      stageCount = topology.stages().size();
      stages.clear();
      (sink == null ? topology.sinks() : List.of(findSink(topology)))
          .forEach(each -> each.outputs().forEach(output -> addOutput(cluster, output)));
    }
    // A child's start covers the input of its parents, whose output must be read too.
    cluster.parentEnds().stream()
        .filter(end -> stages.contains(topology.outputs().get(end.log().group().index()).stage()))
        .forEach(end -> requiredEnds.put(end.log(), end.offset()));
    String reason =
        cluster.placements().isEmpty() && !stages.isEmpty() ? "the shards are not placed" : null;
    for (SavedInputCheck source : sources.values()) {
      String sourceReason = source.examineRound(cluster, nodes);
      reason = reason == null ? sourceReason : reason;
      requiredEnds.putAll(source.getEnds());
    }
    List<ShardStatus> awaitedReplicas = List.of();
    if (reason == null) {
      List<ShardPlacement> incomplete = completeShards(topology, cluster.placements(), nodes);
      if (incomplete.isEmpty()) {
        return PollResult.ofValue(DrainCheck.getOutputEnds(requiredEnds));
      }
      reason = DrainCheck.describePendingShard(topology, incomplete.get(0));
      awaitedReplicas =
          incomplete.stream()
              .map(placement -> DrainCheck.getRunningReplicas(topology, placement, nodes))
              // One replica commits nothing, and its rebuild would count as progress for good.
              .filter(replicas -> replicas.size() >= Replication.QUORUM)
              .flatMap(List::stream)
              .toList();
    }
    checkProgress(awaitedReplicas, reason);
    return PollResult.ofPending(reason);
  }

  private Sink findSink(Topology topology) {
    return topology.sinks().stream()
        .filter(candidate -> candidate.name().equals(sink))
        .findFirst()
        .orElseThrow(
            () ->
                new ControlException(
                    ControlException.Code.NOT_FOUND, "the pipeline has no sink '" + sink + "'"));
  }

  /** Adds the stages and sources that lead to {@code output}. */
  private void addOutput(ClusterStatus cluster, int output) {
    Topology topology = cluster.requireDeployment().topology();
    int stageIndex = topology.outputs().get(output).stage();
    if (stages.add(stageIndex)) {
      Stage stage = topology.stages().get(stageIndex);
      List<Integer> sourceIndexes = new ArrayList<>(stage.stepSources());
      for (int feed : stage.feeds()) {
        LogGroup origin = topology.feeds().get(feed).origin();
        if (origin.kind() == LogGroup.Kind.SOURCE) {
          sourceIndexes.add(origin.index());
        } else {
          addOutput(cluster, origin.index());
        }
      }
      sourceIndexes.forEach(
          index -> sources.putIfAbsent(index, new SavedInputCheck(index, cluster, omitsHeldInput)));
    }
  }

  /** Raises the required ends as far as this round allows, and returns the incomplete shards. */
  private List<ShardPlacement> completeShards(
      Topology topology, List<ShardPlacement> placements, Map<Integer, NodeStatus> nodes) {
    while (true) {
      List<ShardPlacement> incomplete =
          placements.stream()
              .filter(placement -> stages.contains(placement.stage()))
              .filter(
                  placement ->
                      !isSufficient(topology, placement, coveredInputs.get(placement.getKey())))
              .toList();
      boolean hasAdvanced = false;
      for (ShardPlacement placement : incomplete) {
        for (ShardStatus replica : DrainCheck.getReplicas(placement, nodes)) {
          if (isSufficient(topology, placement, replica.committedInput())) {
            coveredInputs.put(placement.getKey(), replica.committedInput());
            replica
                .outputs()
                .forEach(end -> requiredEnds.merge(end.log(), end.offset(), Math::max));
            hasAdvanced = true;
            break;
          }
        }
      }
      if (!hasAdvanced) {
        return incomplete;
      }
    }
  }

  /** In mode SEAL only steps cause output, and a step waits for its rows by itself. */
  private boolean isSufficient(
      Topology topology, ShardPlacement placement, ShardStatus.@Nullable Progress input) {
    Stage stage = topology.stages().get(placement.stage());
    return input != null
        && stage.stepSources().stream()
            .allMatch(
                source ->
                    input.appliedStep() >= Objects.requireNonNull(sources.get(source)).getStep())
        && (stage.mode().emitsOnlyAtSteps()
            || DrainCheck.hasReadInputs(topology, placement, input.inputs(), requiredEnds));
  }

  private void checkProgress(List<ShardStatus> replicas, String reason) {
    long progress = replicas.stream().mapToLong(this::measureProgress).sum();
    long nowNanos = loop.getMonotonicNanos();
    if (recordSlices(replicas) || progress != lastProgress) {
      lastProgress = progress;
      lastProgressNanos = nowNanos;
    } else if (nowNanos - lastProgressNanos > stallTimeout.toNanos()) {
      throw new ControlException(
          ControlException.Code.UNAVAILABLE,
          "the pipeline has made no progress for %d ms: %s"
              .formatted(stallTimeout.toMillis(), reason));
    }
  }

  /**
   * Returns whether {@code replicas} have worked since the last round without taking further input
   * or steps. Slow callbacks do so, and may precede the required output.
   */
  private boolean recordSlices(List<ShardStatus> replicas) {
    long positionSum = 0;
    long sliceCount = 0;
    for (ShardStatus replica : replicas) {
      positionSum +=
          replica.appliedStep()
              + replica.inputs().stream()
                  .flatMapToLong(each -> Arrays.stream(each.offsets()))
                  .sum();
      sliceCount += replica.stepSliceCount();
    }
    boolean hasWorked = positionSum == lastPositionSum && sliceCount > lastSliceCount;
    lastPositionSum = positionSum;
    lastSliceCount = sliceCount;
    return hasWorked;
  }

  /** Ignores later input, which a replica that can commit nothing may go on reading. */
  private long measureProgress(ShardStatus replica) {
    long requiredStep =
        sources.values().stream().mapToLong(SavedInputCheck::getStep).max().orElse(0);
    long inputProgress =
        requiredEnds.entrySet().stream()
            .mapToLong(
                end ->
                    Math.min(
                        end.getValue(),
                        ShardStatus.GroupOffsets.getMinOffset(replica.inputs(), end.getKey())))
            .sum();
    return Math.min(replica.appliedStep(), requiredStep)
        + (replica.appliedStep() < requiredStep ? replica.stepSliceCount() : 0)
        + inputProgress
        + replica.rebuildProgress()
        + replica.outputs().stream().mapToLong(LogPosition::offset).sum();
  }
}
