package io.sealflow.controller.replacement;

import io.sealflow.protocol.control.ReshardingMessages.ParentStatus;
import io.sealflow.protocol.control.ReshardingMessages.ParentStatus.State;
import io.sealflow.protocol.engine.ShardRange;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.Replication;
import io.sealflow.protocol.log.RecordEnd;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.IdRange;
import io.sealflow.protocol.metadata.LogEnd;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.metadata.Resharding;
import io.sealflow.protocol.metadata.ShardGeneration;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.metadata.ShardPosition;
import io.sealflow.protocol.topology.Stage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Evaluates what the replicas of the parents have reported in one attempt of a resharding. */
final class ParentShards {
  /** Each key group stores a position, which has an offset for every producer. */
  private static final int MAX_KEY_GROUP_COUNT = 16;

  private final ClusterMetadata metadata;
  private final PipelineVersions versions;
  private final ReshardingReports reports;
  private final Resharding resharding;
  private final IdRange shards;
  private final List<ShardPlacement> placements = new ArrayList<>();

  ParentShards(ClusterMetadata metadata, ReshardingReports reports, Resharding resharding) {
    this.metadata = metadata;
    this.reports = reports;
    this.resharding = resharding;
    versions = metadata.getVersions();
    shards = versions.getShards(resharding.stages().getFirst()).getLatestShards();
    for (int stage : resharding.stages()) {
      for (int shard : shards.toList()) {
        placements.add(
            Objects.requireNonNullElse(
                metadata.getRecord(ShardPlacement.getKey(stage, shard), ShardPlacement.class),
                new ShardPlacement(stage, shard, List.of())));
      }
    }
  }

  /** Returns the placements by stage and shard. */
  List<ShardPlacement> getPlacements() {
    return placements;
  }

  IdRange getChildren() {
    return new IdRange(shards.end(), shards.end() + resharding.shardCount());
  }

  /** Returns a parent with fewer than {@code maxCount} replicas in {@code state}, or null. */
  private @Nullable ShardPlacement findParentBefore(State state, int maxCount) {
    return placements.stream()
        .filter(parent -> state != State.PAUSED || !inheritsOrder(parent))
        .filter(
            parent ->
                getStatuses(parent, state).size()
                    < Math.clamp(
                        parent.nodes().stream().filter(metadata::isLive).count(),
                        Replication.QUORUM,
                        maxCount))
        .findFirst()
        .orElse(null);
  }

  /** Describes a parent that lacks two replicas in {@code state}, or returns null. */
  @Nullable String findAwaited(State state) {
    ShardPlacement parent = findParentBefore(state, Replication.QUORUM);
    return parent == null ? null : describeWait(parent, state);
  }

  /** Returns whether every live replica has reached {@code state}. */
  boolean haveAllReached(State state) {
    return findParentBefore(state, Replication.REPLICA_COUNT) == null;
  }

  String describeWait(ShardPlacement parent, State state) {
    return "%s did not reach the state %s on two replicas"
        .formatted(BarrierDrain.describeShard(versions.topology(), parent), state);
  }

  /** Returns whether each live worker of a child holds or has copied the files that it needs. */
  boolean areFilesCopied() {
    for (ShardPlacement child : resharding.children()) {
      ShardRange keys = new ShardRange(child.shard() - shards.end(), resharding.shardCount());
      for (ShardPlacement parent : placements) {
        if (parent.stage() == child.stage()
            && keys.overlaps(new ShardRange(parent.shard() - shards.start(), shards.size()))
            && child.nodes().stream()
                .anyMatch(
                    id ->
                        metadata.isLive(id)
                            && !parent.nodes().contains(id)
                            && !reports.hasCopy(id, parent))) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Returns, for each key group, the greatest position at which one of its replicas has paused. A
   * shard with a backlog thus delays only the parents with which it has a child in common.
   */
  List<ShardPosition> selectBarriers() {
    int groupCount = MAX_KEY_GROUP_COUNT;
    while (shards.size() % groupCount != 0 || resharding.shardCount() % groupCount != 0) {
      groupCount--;
    }
    return mergePositions(resharding.stages().getFirst(), groupCount, State.PAUSED);
  }

  /** Returns, for each key group, the position at which the children of {@code stage} start. */
  List<ShardPosition> getStarts(int stage) {
    List<ShardPosition> ends =
        mergePositions(stage, resharding.barriers().size(), State.CHECKPOINTED);
    if (stage == resharding.stages().getFirst()) {
      return ends;
    }
    // Each child reads a new log. The parents' steps differ only by those that the stage skips.
    return ends.stream()
        .map(
            end ->
                new ShardPosition(
                    List.of(GroupPosition.atStart(end.feeds().getFirst().group())), 0, end.step()))
        .toList();
  }

  private List<ShardPosition> mergePositions(int stage, int groupCount, State state) {
    Map<Integer, ShardPosition> positions = new TreeMap<>();
    for (ShardPlacement parent : placements) {
      if (parent.stage() == stage) {
        int group = ShardGeneration.getKeyGroup(shards, parent.shard(), groupCount);
        getStatuses(parent, state)
            .forEach(
                status ->
                    positions.merge(
                        group,
                        Objects.requireNonNull(status.position()),
                        ShardPosition::mergeWith));
      }
    }
    return List.copyOf(positions.values());
  }

  /**
   * Adds to {@code ends} those on which two drained replicas of each parent agree. Returns the
   * first parent that lacks them, or null.
   */
  @Nullable ShardPlacement collectOutputEnds(List<LogEnd> ends) {
    Map<LogId, LogEnd> endsByLog = new HashMap<>();
    for (ShardPlacement parent : placements) {
      List<ParentStatus> drained =
          reports.getStatuses(resharding, parent, State.DRAINED).stream()
              .filter(status -> hasAllInput(parent, status, endsByLog))
              .toList();
      List<ParentStatus> agreeing =
          drained.stream()
              .filter(
                  status ->
                      drained.stream().filter(other -> hasEnds(other, status.outputs())).count()
                          >= Replication.QUORUM)
              .toList();
      if (agreeing.isEmpty()) {
        return parent;
      }
      for (int index = 0; index < agreeing.getFirst().outputs().size(); index++) {
        int outputIndex = index;
        LogEnd end =
            agreeing.stream()
                .map(status -> status.outputs().get(outputIndex))
                .min(Comparator.comparing(LogEnd::getRecordEndOrDefault, RecordEnd.BY_PRECISION))
                .orElseThrow();
        ends.add(end);
        endsByLog.put(end.log(), end);
      }
    }
    return null;
  }

  /** Returns a number that changes while a replica reads. */
  long measureProgress() {
    return placements.stream()
        .flatMap(parent -> getStatuses(parent, State.RUNNING).stream())
        .flatMap(status -> Stream.ofNullable(status.position()))
        .flatMap(position -> position.feeds().stream())
        .flatMapToLong(feed -> Arrays.stream(feed.offsets()))
        .sum();
  }

  /** A replica of the first stage reports DRAINED only at its barrier. */
  private boolean hasAllInput(ShardPlacement parent, ParentStatus status, Map<LogId, LogEnd> ends) {
    if (!inheritsOrder(parent)) {
      return true;
    }
    GroupPosition input = Objects.requireNonNull(status.position()).feeds().getFirst();
    return input.getOffset(parent.shard())
        == Objects.requireNonNull(ends.get(input.group().getLog(parent.shard()))).offset();
  }

  private static boolean hasEnds(ParentStatus status, List<LogEnd> ends) {
    return status.outputs().stream()
        .allMatch(
            own ->
                ends.stream()
                    .anyMatch(
                        end ->
                            end.log().equals(own.log())
                                && end.offset() == own.offset()
                                && end.hash() == own.hash()));
  }

  /** Returns whether the input from the starts of the children of {@code stage} on is retained. */
  boolean isInputRetained(int stage) {
    Stage planned = versions.topology().stages().get(stage);
    LogId cutLog = new LogGroup(LogGroup.Kind.CUTS, stage).getLog(0);
    return getStarts(stage).stream()
        .allMatch(
            start ->
                (planned.stepSources().isEmpty() || start.step() >= metadata.getTrimmedStep())
                    && start.cutOffset() >= metadata.getTruncationOffset(cutLog)
                    && (planned.mode().readsOneLog()
                        || start.feeds().stream()
                            .allMatch(
                                feed ->
                                    feed.hasReached(
                                        metadata.getTruncation(feed.group()).offsets()))));
  }

  private List<ParentStatus> getStatuses(ShardPlacement parent, State state) {
    return reports.getStatuses(resharding, parent, state).stream()
        .filter(status -> state != State.CHECKPOINTED || hasEnds(status, resharding.outputEnds()))
        .toList();
  }

  private boolean inheritsOrder(ShardPlacement parent) {
    return parent.stage() != resharding.stages().getFirst();
  }
}
