package io.sealflow.controller.replacement;

import static io.sealflow.protocol.id.Replication.QUORUM;

import io.sealflow.controller.shard.ShardReports;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ControlException.Code;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.topology.Feed;
import io.sealflow.protocol.topology.Topology;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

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
   *     would lose its state and skip input
   */
  static List<Integer> selectStages(
      ClusterMetadata metadata, ShardReports reports, Set<String> newComponents) {
    Topology topology = metadata.getVersions().topology();
    List<ShardPlacement> divergedShards =
        metadata.getActivePlacements().stream()
            .filter(placement -> countDivergedReplicas(reports, placement) >= QUORUM)
            .toList();
    Set<Integer> stages = new TreeSet<>();
    divergedShards.forEach(placement -> addWithReaders(topology, placement.stage(), stages));
    List<String> keptComponents =
        stages.stream()
            .flatMap(stage -> topology.stages().get(stage).components().stream())
            .filter(newComponents::contains)
            .toList();
    if (!keptComponents.isEmpty()) {
      throw new ControlException(
          Code.CONFLICT,
          "the output of %s is not deterministic, so its components and those behind it cannot continue. Remove or rename %s, which discards their state and their undelivered output"
              .formatted(
                  BarrierDrain.describeShard(topology, divergedShards.getFirst()), keptComponents));
    }
    return List.copyOf(stages);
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
