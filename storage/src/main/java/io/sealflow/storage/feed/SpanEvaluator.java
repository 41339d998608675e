package io.sealflow.storage.feed;

import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.FeedEvaluator;
import io.sealflow.protocol.engine.SpanTooLargeException;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** Computes the views of one origin's spans, on the event loop or in the background. */
final class SpanEvaluator {
  /** The rows of one span. */
  interface SpanRows {
    /**
     * Returns the rows of {@code view}, with their counts by entry if {@code countsRows}.
     *
     * @throws SpanTooLargeException if the span has to be read again with fewer entries
     */
    ViewRows getRows(FeedView.Rows view, boolean countsRows);
  }

  private final CompiledPipeline pipeline;
  private final Topology topology;
  private final LogGroup origin;

  /** By feed, the shard count of its latest reader, or else of the plan. */
  private final Map<Integer, Integer> shardCounts = new TreeMap<>();

  private final SpanLimit spanLimit = new SpanLimit();
  private final FeedEvaluator loopEvaluator;

  /** By thread index, because an evaluator reuses its buffers. */
  private final Map<Integer, FeedEvaluator> backgroundEvaluators = new HashMap<>();

  SpanEvaluator(CompiledPipeline pipeline, LogGroup origin) {
    this.pipeline = pipeline;
    this.origin = origin;
    topology = pipeline.getTopology();
    loopEvaluator = createEvaluator();
    for (int feed = 0; feed < topology.feeds().size(); feed++) {
      if (pipeline.hasFeed(feed)
          && topology.feeds().get(feed).origin().equals(origin)
          && topology.hasRowFeed(feed)) {
        normalizeView(new FeedView.Rows(feed, 0));
      }
    }
  }

  SpanLimit getSpanLimit() {
    return spanLimit;
  }

  /** Returns the distinct results of {@link #normalizeView} for the present shards. */
  List<FeedView.Rows> getViews() {
    List<FeedView.Rows> views = new ArrayList<>();
    shardCounts.forEach(
        (feed, count) ->
            IntStream.range(0, count)
                .forEach(shard -> views.add(new FeedView.Rows(feed, shard, count))));
    return views;
  }

  /** Shards that read one log each take all rows of it, so they share the view of shard 0. */
  FeedView.Rows normalizeView(FeedView.Rows view) {
    Stage stage = getStage(view.feed());
    FeedView.Rows normalized = view;
    if (stage.mode().readsOneLog()) {
      normalized = new FeedView.Rows(view.feed(), 0, 1);
    } else if (view.shardCount() == FeedEvaluator.PLANNED_SHARD_COUNT) {
      normalized = new FeedView.Rows(view.feed(), view.shard(), stage.shardCount());
    }
    shardCounts.put(view.feed(), normalized.shardCount());
    return normalized;
  }

  /** Returns whether the readers of {@code view} need to know the entry of each row. */
  boolean isOrdered(FeedView.Rows view) {
    return getStage(view.feed()).mode().isOrdered();
  }

  /** Returns rows that are computed on request, and valid until the next call. */
  SpanRows evaluate(EntrySpan entries, boolean mayCombine) {
    return evaluate(loopEvaluator, entries, mayCombine);
  }

  /**
   * Computes {@code requested} on {@code executor}.
   *
   * @param previous the last evaluation with the same {@code threadIndex}, which has to end first
   */
  CompletableFuture<SpanRows> evaluateAfter(
      CompletableFuture<?> previous,
      int threadIndex,
      Executor executor,
      EntrySpan entries,
      List<FeedView.Rows> requested,
      boolean mayCombine) {
    FeedEvaluator evaluator =
        backgroundEvaluators.computeIfAbsent(threadIndex, _ -> createEvaluator());
    return previous.thenApplyAsync(
        _ -> {
          SpanRows rows = evaluate(evaluator, entries, mayCombine);
          Map<FeedView.Rows, ViewRows> rowsByView = new HashMap<>();
          try {
            requested.forEach(view -> rowsByView.put(view, rows.getRows(view, true)));
          } catch (SpanTooLargeException exception) {
            return (_, _) -> {
              throw exception;
            };
          }
          return (view, _) -> Objects.requireNonNull(rowsByView.get(view));
        },
        executor);
  }

  private FeedEvaluator createEvaluator() {
    FeedEvaluator evaluator = pipeline.createEvaluator(origin);
    evaluator.enableSpanLimit();
    return evaluator;
  }

  private Stage getStage(int feed) {
    return topology.stages().get(topology.feeds().get(feed).stage());
  }

  private static SpanRows evaluate(FeedEvaluator evaluator, EntrySpan entries, boolean mayCombine) {
    List<byte[]> batches = entries.getBatches();
    if (batches.isEmpty()) {
      return (_, _) -> ViewRows.EMPTY;
    }
    FeedEvaluator.Evaluation evaluation =
        mayCombine ? evaluator.evaluate(batches) : evaluator.evaluateUncombined(batches);
    return (view, countsRows) -> {
      FeedEvaluator.ShardRows rows =
          evaluation.getRows(view.feed(), view.shard(), view.shardCount());
      if (rows.rowCount() == 0) {
        return ViewRows.EMPTY;
      }
      int[] inputRows = countsRows ? rows.inputRows().get() : null;
      return new ViewRows(
          rows.batch(),
          inputRows == null ? null : entries.countRowsByEntry(inputRows, rows.rowCount()));
    };
  }
}
