package io.sealflow.controller.replacement;

import static io.sealflow.protocol.id.Replication.QUORUM;

import io.sealflow.protocol.control.BarrierStatus;
import io.sealflow.protocol.control.ShardStatus.GroupOffsets;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.RecordEnd;
import io.sealflow.protocol.metadata.Barrier;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.LogEnd;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the active version has processed all input before a barrier.
 *
 * <p>A drained replica states that certain inputs lead to certain output ends. If every shard has
 * read every log exactly to the end that its writer states, no entry is in flight and none can
 * follow. The statements need not be simultaneous, and the stages may form cycles.
 */
final class BarrierDrain {

  private final ClusterMetadata metadata;
  private final Topology topology;
  private final BarrierReports reports;
  private final Barrier barrier;
  private final List<ShardPlacement> placements;
  private final Map<LogId, LogEnd> ends = new TreeMap<>();

  /** Takes the output ends from {@code replacement} if it has fixed them, else from the reports. */
  BarrierDrain(ClusterMetadata metadata, BarrierReports reports, Replacement replacement) {
    this.metadata = metadata;
    this.reports = reports;
    topology = metadata.getVersions().topology();
    barrier = replacement.barrier();
    placements = getDrainedPlacements(metadata, replacement);
    Stream<LogEnd> known =
        replacement.phase() == Replacement.Phase.CHECKPOINTING
            ? replacement.outputEnds().stream()
            : placements.stream()
                .flatMap(placement -> reports.getStatuses(placement).stream())
                .filter(status -> status.state() != BarrierStatus.State.PAUSED)
                .flatMap(status -> status.outputs().stream());
    Comparator<LogEnd> order =
        Comparator.comparingLong(LogEnd::offset)
            .thenComparing(LogEnd::getRecordEndOrDefault, RecordEnd.BY_PRECISION.reversed());
    Stream.concat(
            known,
            metadata.getVersions().getParentEnds(metadata.getVersions().getActive()).stream())
        .forEach(end -> ends.merge(end.log(), end, BinaryOperator.maxBy(order)));
  }

  /** Returns the shards that must reach the barrier of {@code replacement}. */
  static List<ShardPlacement> getDrainedPlacements(
      ClusterMetadata metadata, Replacement replacement) {
    return metadata.getActivePlacements().stream()
        .filter(placement -> !replacement.abandonsStage(placement.stage()))
        .toList();
  }

  static String describeShard(Topology topology, ShardPlacement placement) {
    return "shard %d of stage '%s'"
        .formatted(placement.shard(), topology.stages().get(placement.stage()).name());
  }

  List<LogEnd> getOutputEnds() {
    return List.copyOf(ends.values());
  }

  /** Returns whether a replica has drained, but has yet to finish its checkpoint. */
  boolean hasPendingCheckpoint() {
    return placements.stream()
        .flatMap(placement -> reports.getStatuses(placement).stream())
        .anyMatch(status -> status.state() == BarrierStatus.State.DRAINED && isAtEnds(status));
  }

  /** Returns a shard that lacks two replicas in {@code state} at the ends of all logs, or null. */
  @Nullable String findAwaited(BarrierStatus.State state) {
    for (ShardPlacement placement : placements) {
      long count =
          reports.getStatuses(placement).stream()
              .filter(status -> status.state().compareTo(state) >= 0 && isAtEnds(status))
              .count();
      if (count < QUORUM) {
        return describeShard(topology, placement)
            + (state == BarrierStatus.State.DRAINED
                ? " did not reach the barrier on two replicas"
                : " did not write its checkpoint on two replicas");
      }
    }
    return null;
  }

  private boolean isAtEnds(BarrierStatus status) {
    Stage stage = topology.stages().get(status.stage());
    return (stage.stepSources().isEmpty() || status.step() == barrier.step())
        && status.outputs().stream().allMatch(this::matchesEnd)
        && status.inputs().stream().allMatch(input -> isAtEnds(stage, status.shard(), input));
  }

  private boolean isAtEnds(Stage stage, int shard, GroupOffsets input) {
    LogGroup group = input.group();
    return switch (group.kind()) {
      case SOURCE ->
          IntStream.range(0, Math.max(input.offsets().length, barrier.getOffsets(group).length))
              .allMatch(index -> input.getOffset(index) == barrier.getOffset(group.getLog(index)));
      case OUTPUT ->
          IntStream.range(0, metadata.getVersions().getWriters(group).getLogCount())
              .filter(index -> !stage.mode().readsOneLog() || index == shard)
              .allMatch(index -> hasEnd(group.getLog(index), input.getOffset(index)));
      // The base offset is the end of the log once the controllers have closed it.
      case CUTS -> input.getOffset(0) >= metadata.getWrittenLog(group.getLog(0)).baseOffset();
    };
  }

  private boolean matchesEnd(LogEnd reported) {
    LogEnd end = ends.get(reported.log());
    return end != null && end.offset() == reported.offset() && end.hash() == reported.hash();
  }

  private boolean hasEnd(LogId log, long offset) {
    LogEnd end = ends.get(log);
    return end != null && end.offset() == offset;
  }
}
