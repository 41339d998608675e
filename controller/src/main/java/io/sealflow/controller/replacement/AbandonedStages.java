package io.sealflow.controller.replacement;

import static io.sealflow.protocol.id.Replication.QUORUM;

import io.sealflow.controller.shard.ShardReports;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ControlException.Code;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.topology.Feed;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Topology;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Selects the stages that a replacement ends without a barrier: those with a diverged shard, and
 * those that read them (journal/bug-diverged-shard-blocks-replacement.md).
 */
final class AbandonedStages {
  private AbandonedStages() {}

  /**
   * Returns the stages in ascending order.
   *
   * @throws ControlException if one of their components is among {@code newComponents}, because it
   *     would lose its state and skip input, or if a sink of {@code newSinks} would lose records
   *     that no abandoned component has computed
   */
  static List<Integer> selectStages(
      ClusterMetadata metadata,
      ShardReports reports,
      Set<String> newComponents,
      List<Sink> newSinks) {
    Topology topology = metadata.getVersions().topology();
    List<ShardPlacement> divergedShards =
        metadata.getActivePlacements().stream()
            .filter(placement -> countDivergedReplicas(reports, placement) >= QUORUM)
            .toList();
    Set<Integer> stages = new TreeSet<>();
    divergedShards.forEach(placement -> addWithReaders(topology, placement.stage(), stages));
    Stream<String> keptComponents =
        stages.stream()
            .flatMap(stage -> topology.stages().get(stage).components().stream())
            .filter(newComponents::contains);
    Stream<String> keptSinks =
        topology.sinks().stream()
            .filter(sink -> hasUnaffectedRecords(topology, sink, stages))
            .map(Sink::name)
            .filter(name -> newSinks.stream().map(Sink::name).anyMatch(name::equals));
    List<String> keptNames = Stream.concat(keptComponents, keptSinks).distinct().toList();
    if (!keptNames.isEmpty()) {
      throw new ControlException(
          Code.CONFLICT,
          "the output of %s is not deterministic, so its components and those behind it cannot continue. Remove or rename %s, which discards their state and their undelivered output"
              .formatted(
                  BarrierDrain.describeShard(topology, divergedShards.getFirst()), keptNames));
    }
    return List.copyOf(stages);
  }

  /** Returns whether one of {@code abandonedStages} copies other stages' records to the sink. */
  private static boolean hasUnaffectedRecords(
      Topology topology, Sink sink, Set<Integer> abandonedStages) {
    return !sink.name().equals(Sink.ERRORS)
        && sink.outputs().stream()
            .map(output -> topology.outputs().get(output).stage())
            .filter(abandonedStages::contains)
            .map(topology.stages()::get)
            .filter(stage -> stage.components().isEmpty())
            .flatMap(stage -> stage.feeds().stream())
            .map(feed -> topology.feeds().get(feed).origin())
            .anyMatch(
                origin ->
                    origin.kind() != LogGroup.Kind.OUTPUT
                        || !abandonedStages.contains(
                            topology.outputs().get(origin.index()).stage()));
  }

  private static long countDivergedReplicas(ShardReports reports, ShardPlacement placement) {
    return reports.getReports(placement).stream()
        .filter(report -> report.status().isDiverged())
        .count();
  }

  private static void addWithReaders(Topology topology, int stage, Set<Integer> stages) {
    if (!stages.add(stage)) {
      return;
    }
    for (Feed feed : topology.feeds()) {
      if (feed.origin().kind() == LogGroup.Kind.OUTPUT
          && topology.outputs().get(feed.origin().index()).stage() == stage) {
        addWithReaders(topology, feed.stage(), stages);
      }
    }
  }
}
