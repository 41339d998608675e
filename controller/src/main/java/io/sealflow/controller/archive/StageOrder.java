package io.sealflow.controller.archive;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Orders the stages of the active version from the sinks to the sources. */
final class StageOrder {
  /**
   * Stages whose readers are all in earlier levels, or on a cycle with them.
   *
   * @param orderedCycleStages those among them that have a cut log and are on a cycle
   */
  record Level(List<Integer> stages, List<Integer> orderedCycleStages) {}

  private StageOrder() {}

  static List<Level> computeLevels(PipelineVersions versions) {
    Topology topology = versions.topology();
    Map<Integer, BitSet> upstreamByStage = new TreeMap<>();
    for (int stage : versions.getActive().stages().toList()) {
      BitSet upstream = new BitSet();
      addUpstreamStages(topology, stage, upstream);
      upstreamByStage.put(stage, upstream);
    }
    List<Level> levels = new ArrayList<>();
    while (!upstreamByStage.isEmpty()) {
      BitSet blocked = new BitSet();
      upstreamByStage.forEach(
          (reader, upstream) ->
              upstream.stream()
                  .filter(stage -> !isUpstream(upstreamByStage, reader, stage))
                  .forEach(blocked::set));
      List<Integer> stages =
          upstreamByStage.keySet().stream().filter(stage -> !blocked.get(stage)).toList();
      levels.add(
          new Level(
              stages,
              stages.stream()
                  .filter(stage -> topology.stages().get(stage).mode().readsCuts())
                  .filter(stage -> isUpstream(upstreamByStage, stage, stage))
                  .toList()));
      stages.forEach(upstreamByStage::remove);
    }
    return levels;
  }

  private static boolean isUpstream(Map<Integer, BitSet> upstreamByStage, int stage, int reader) {
    BitSet upstream = upstreamByStage.get(reader);
    return upstream != null && upstream.get(stage);
  }

  private static void addUpstreamStages(Topology topology, int stage, BitSet upstream) {
    for (int feed : topology.stages().get(stage).feeds()) {
      LogGroup origin = topology.feeds().get(feed).origin();
      if (origin.kind() == LogGroup.Kind.OUTPUT) {
        int writer = topology.outputs().get(origin.index()).stage();
        if (!upstream.get(writer)) {
          upstream.set(writer);
          addUpstreamStages(topology, writer, upstream);
        }
      }
    }
  }
}
