package io.sealflow.worker.shard;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.topology.Feed;
import io.sealflow.protocol.topology.Topology;
import java.util.HashSet;
import java.util.Set;

/** Finds the feeds and outputs that lie on a cycle of stages. */
public final class Cycles {
  private Cycles() {}

  /** Returns whether the output of the stage of {@code feed} can come back through that feed. */
  public static boolean containsFeed(Topology topology, Feed feed) {

    Set<Integer> upstreamStages = new HashSet<>();
    addUpstreamStages(topology, feed, upstreamStages);
    return upstreamStages.contains(feed.stage());
  }

  public static boolean containsOutput(Topology topology, LogGroup output) {
    return topology.feeds().stream()
        .anyMatch(feed -> feed.origin().equals(output) && containsFeed(topology, feed));
  }

  private static void addUpstreamStages(Topology topology, Feed feed, Set<Integer> stages) {
    if (feed.origin().kind() == LogGroup.Kind.OUTPUT) {
      int stage = topology.outputs().get(feed.origin().index()).stage();
      if (stages.add(stage)) {
        for (int input : topology.stages().get(stage).feeds()) {
          addUpstreamStages(topology, topology.feeds().get(input), stages);
        }
      }
    }
  }
}
