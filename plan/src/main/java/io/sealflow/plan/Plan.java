package io.sealflow.plan;

import io.sealflow.protocol.topology.Topology;
import java.util.List;

/**
 * The topology, and for each of its stages and feeds the details that the runtime need not know.
 */
public record Plan(
    StreamGraph graph,
    OperatorCatalog catalog,
    Topology topology,
    List<StagePlan> stages,
    List<FeedPlan> feeds) {
  /**
   * What a feed computes.
   *
   * @param origin the name of the stream in the feed's logs
   * @param shuffle an index into the shuffles of the feed's stage
   */
  public record FeedPlan(String origin, int shuffle) {}
}
