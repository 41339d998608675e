package io.sealflow.engine.parallel;

import io.sealflow.protocol.batch.EncodedBatch;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.FeedEvaluator;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Evaluates the feeds of logs, and divides their rows among the shards. Not thread-safe. */
final class FeedRouter {
  /** Enough for about a thousand rows in each of 16 shards, and still within the L2 cache. */
  static final int SPAN_ROW_COUNT = 1 << 14;

  private final CompiledPipeline pipeline;
  private final Topology topology;
  private final Map<LogGroup, FeedEvaluator> evaluators = new HashMap<>();
  private final Map<LogGroup, List<Integer>> feedsByOrigin = new HashMap<>();

  FeedRouter(CompiledPipeline pipeline) {
    this.pipeline = pipeline;
    topology = pipeline.getTopology();
  }

  /** Returns the feeds of {@code origin}, other than those of tables. */
  List<Integer> getFeeds(LogGroup origin) {
    return feedsByOrigin.computeIfAbsent(
        origin,
        _ ->
            IntStream.range(0, topology.feeds().size())
                .filter(feed -> topology.feeds().get(feed).origin().equals(origin))
                .filter(topology::hasRowFeed)
                .boxed()
                .toList());
  }

  /**
   * Returns the rows that the shards get from {@code batches}, which are entries of {@code log}.
   */
  List<Delivery.Rows> routeBatches(LogId log, List<byte[]> batches) {
    List<Delivery.Rows> deliveries = new ArrayList<>();
    int startIndex = 0;
    int rowCount = 0;
    for (int index = 0; index < batches.size() && !getFeeds(log.group()).isEmpty(); index++) {
      rowCount += EncodedBatch.readRowCount(batches.get(index));
      if (rowCount >= SPAN_ROW_COUNT || (rowCount > 0 && index == batches.size() - 1)) {
        routeSpan(log, batches.subList(startIndex, index + 1), deliveries);
        startIndex = index + 1;
        rowCount = 0;
      }
    }
    return deliveries;
  }

  private void routeSpan(LogId log, List<byte[]> batches, List<Delivery.Rows> deliveries) {
    FeedEvaluator.Evaluation evaluation =
        evaluators.computeIfAbsent(log.group(), pipeline::createEvaluator).evaluate(batches);
    for (int feed : getFeeds(log.group())) {
      int stageIndex = topology.feeds().get(feed).stage();
      Stage stage = topology.stages().get(stageIndex);
      for (int shard = 0; shard < stage.shardCount(); shard++) {
        if (stage.readsLog(shard, log.index())) {
          FeedEvaluator.ShardRows rows = evaluation.getRows(feed, shard);
          if (rows.rowCount() > 0) {
            deliveries.add(new Delivery.Rows(stageIndex, shard, feed, rows.batch()));
          }
        }
      }
    }
  }
}
