package io.sealflow.controller.agent;

import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.control.ShardStatus.GroupOffsets;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Measures how long ago a worker learned of the steps and the input that a replica still lacks. */
final class ShardDelays {
  private record Check<T>(TimedTargets<T> targets, Predicate<T> isReached) {
    boolean hasReachedFirst() {
      return targets.hasReachedFirst(isReached);
    }

    long getDelayMillis(long nowNanos) {
      return targets.getDelayMillis(isReached, nowNanos);
    }
  }

  private final EventLoop loop;
  private final ClusterMetadata metadata;
  private final Map<Integer, TimedTargets<Long>> stepsBySource = new HashMap<>();
  private final Map<Integer, Long> lastSteps = new HashMap<>();
  private final Map<LogGroup, TimedTargets<long[]>> endsByGroup = new HashMap<>();
  private final Map<LogGroup, long[]> lastEnds = new HashMap<>();

  ShardDelays(EventLoop loop, ClusterMetadata metadata) {
    this.loop = loop;
    this.metadata = metadata;
    metadata.addListener(_ -> recordSteps());
  }

  /** Returns the groups whose ends a replica must reach, because no step stands for them. */
  Stream<LogGroup> getInputGroups(ShardStatus status) {
    Stage stage = getStage(status);
    return stage.stepSources().isEmpty() || stage.mode() == Stage.Mode.ARRIVAL
        ? stage.feeds().stream()
            .map(feed -> Objects.requireNonNull(metadata.getTopology()).feeds().get(feed).origin())
            .filter(group -> GroupOffsets.findOffsets(status.inputs(), group) != null)
        : Stream.empty();
  }

  /** Also forgets the groups that {@code ends} omits. */
  void recordEnds(List<GroupOffsets> ends) {
    lastEnds.keySet().retainAll(ends.stream().map(GroupOffsets::group).toList());
    endsByGroup.keySet().retainAll(lastEnds.keySet());
    for (GroupOffsets end : ends) {
      // A new leader knows lower ends at first.
      long[] previous = lastEnds.getOrDefault(end.group(), new long[0]);
      long[] offsets = Arrays.copyOf(previous, Math.max(previous.length, end.offsets().length));
      Arrays.setAll(offsets, index -> Math.max(offsets[index], end.getOffset(index)));
      if (!Arrays.equals(lastEnds.put(end.group(), offsets), offsets)) {
        getEnds(end.group()).addTarget(offsets, loop.getMonotonicNanos());
      }
    }
  }

  long getDelayMillis(ShardStatus status) {
    long nowNanos = loop.getMonotonicNanos();
    return getChecks(status).mapToLong(check -> check.getDelayMillis(nowNanos)).max().orElse(0);
  }

  /** The backlog from before this process has no known age, and shows only here. */
  boolean hasPassedInitialBacklog(ShardStatus status) {
    return getChecks(status).allMatch(Check::hasReachedFirst);
  }

  private Stream<Check<?>> getChecks(ShardStatus status) {
    return Stream.concat(
        getStage(status).stepSources().stream()
            .map(source -> new Check<>(getSteps(source), step -> status.appliedStep() >= step)),
        getInputGroups(status)
            .map(group -> new Check<>(getEnds(group), ends -> hasRead(status, group, ends))));
  }

  private boolean hasRead(ShardStatus status, LogGroup group, long[] ends) {
    return IntStream.range(0, ends.length)
        .filter(index -> getStage(status).readsLog(status.shard(), index))
        .allMatch(
            index ->
                GroupOffsets.getMinOffset(status.inputs(), group.getLog(index)) >= ends[index]);
  }

  private void recordSteps() {
    Topology topology = metadata.getTopology();
    for (int source = 0; topology != null && source < topology.sources().size(); source++) {
      Long step = metadata.getClosure(source).lastStep();
      if (!step.equals(lastSteps.put(source, step))) {
        getSteps(source).addTarget(step, loop.getMonotonicNanos());
      }
    }
  }

  private TimedTargets<Long> getSteps(int source) {
    return stepsBySource.computeIfAbsent(source, _ -> new TimedTargets<>());
  }

  private TimedTargets<long[]> getEnds(LogGroup group) {
    return endsByGroup.computeIfAbsent(group, _ -> new TimedTargets<>());
  }

  private Stage getStage(ShardStatus status) {
    return Objects.requireNonNull(metadata.getTopology()).stages().get(status.stage());
  }
}
