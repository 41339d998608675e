package io.sealflow.plan;

import io.sealflow.protocol.topology.Topology;
import java.util.List;
import java.util.Map;

/**
 * The topology, and for each of its stages and feeds the details that the runtime need not know.
 *
 * @param keptShardings the components whose rows go to shards by the same hash as in the plan that
 *     this one replaces
 */
public record Plan(
    StreamGraph graph,
    OperatorCatalog catalog,
    Topology topology,
    List<StagePlan> stages,
    List<FeedPlan> feeds,
    List<String> keptShardings) {
  /**
   * What a feed computes.
   *
   * @param origin the name of the stream in the feed's logs
   * @param shuffle an index into the shuffles of the feed's stage
   */
  public record FeedPlan(String origin, int shuffle) {
    /** The shuffle of a table's feed, which delivers the stored entries. */
    public static final int NO_SHUFFLE = -1;
  }

  /** Returns this plan with the graph of {@link StreamGraph#startAfter}. */
  public Plan startAfter(Map<String, Long> lastEventTimes) {
    return new Plan(
        graph.startAfter(lastEventTimes), catalog, topology, stages, feeds, keptShardings);
  }

  public Plan withKeptShardings(List<String> components) {
    return new Plan(graph, catalog, topology, stages, feeds, components);
  }

  /** Returns this plan with {@code shardCounts}, which is by stage. */
  public Plan withShardCounts(List<Integer> shardCounts) {
    return new Plan(
        graph, catalog, topology.withShardCounts(shardCounts), stages, feeds, keptShardings);
  }

  public Plan withCatalog(OperatorCatalog newCatalog) {
    return new Plan(graph, newCatalog, topology, stages, feeds, keptShardings);
  }
}
