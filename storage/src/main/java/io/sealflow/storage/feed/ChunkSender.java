package io.sealflow.storage.feed;

import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.FeedEvaluator;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Builds the next chunk of each stream in a cohort. */
final class ChunkSender {
  /** The delivery of one span to a cohort. It can be interrupted after each chunk. */
  final class Turn {
    private final Topology topology;
    private final Cohort cohort;
    private final EntrySpan span;
    private final List<FeedChunk.Range> logRanges;
    private final FeedEvaluator.@Nullable Evaluation evaluation;
    private int sentCount;
    private long batchBytes;

    private Turn(CompiledPipeline pipeline, Cohort cohort) {
      this.cohort = cohort;
      topology = pipeline.getTopology();
      span = readSpan(cohort);
      readCount += span.isEmpty() ? 0 : 1;
      logRanges = span.getLogRanges();
      evaluation =
          isEvaluated(cohort) ? evaluateSpan(pipeline, span, cohort.start().group()) : null;
    }

    Cohort getCohort() {
      return cohort;
    }

    /** Returns the entries of the turn; none if this node lacks them. */
    EntrySpan getSpan() {
      return span;
    }

    boolean isComplete() {
      return span.isEmpty() || sentCount == cohort.cursors().size();
    }

    void sendNextChunk() {
      ServedStream stream = cohort.cursors().get(sentCount++).getStream();
      FeedChunk chunk =
          switch (stream.getView()) {
            case FeedView.Rows view -> createRowChunk(topology, view, span, logRanges, evaluation);
            case FeedView.Entries _ -> new FeedChunk(logRanges, NO_BATCH, span.getEntries());
            case FeedView.Offsets _ -> new FeedChunk(logRanges, NO_BATCH, List.of());
          };
      sentBytes += chunk.getSizeBytes();
      batchBytes += chunk.batch().length;
      if (evaluation != null && isComplete()) {
        getSpanLimit(cohort).recordSpan(span.getRowCount(), batchBytes);
      }
      stream.sendChunk(chunk, span.getEnd());
    }
  }

  private static final byte[] NO_BATCH = {};
  private static final int[] NO_ROWS = {};

  private final CommittedLogs logs;
  private final Map<LogGroup, FeedEvaluator> evaluators = new HashMap<>();
  private final Map<LogGroup, SpanLimit> spanLimits = new HashMap<>();
  private long readCount;
  private long evaluatedRowCount;
  private long sentBytes;

  ChunkSender(CommittedLogs logs) {
    this.logs = logs;
  }

  /** Reads the next span of {@code cohort}. The previous turn must be complete. */
  Turn beginTurn(CompiledPipeline pipeline, Cohort cohort) {
    return new Turn(pipeline, cohort);
  }

  void collectMetrics(Metrics.Samples samples) {
    samples.add("sealflow_feed_evaluated_rows_total", Map.of(), (double) evaluatedRowCount);
    samples.add("sealflow_feed_sent_bytes_total", Map.of(), (double) sentBytes);
  }

  private EntrySpan readSpan(Cohort cohort) {
    int maxShard = 0;
    for (StreamCursor cursor : cohort.cursors()) {
      if (cursor.getStream().getView() instanceof FeedView.Rows view) {
        maxShard = Math.max(maxShard, view.shard());
      }
    }
    long rowLimit = isEvaluated(cohort) ? getSpanLimit(cohort).getRowLimit() : Long.MAX_VALUE;
    return EntrySpan.read(logs, cohort.start(), cohort.limits(), readCount, maxShard + 1, rowLimit);
  }

  private static boolean isEvaluated(Cohort cohort) {
    return cohort.cursors().getFirst().getStream().getView() instanceof FeedView.Rows;
  }

  private SpanLimit getSpanLimit(Cohort cohort) {
    return spanLimits.computeIfAbsent(cohort.start().group(), _ -> new SpanLimit());
  }

  /** Returns null if the span has no rows. */
  private FeedEvaluator.@Nullable Evaluation evaluateSpan(
      CompiledPipeline pipeline, EntrySpan span, LogGroup origin) {
    List<byte[]> batches = span.getBatches();
    if (batches.isEmpty()) {
      return null;
    }
    FeedEvaluator evaluator = evaluators.computeIfAbsent(origin, pipeline::createEvaluator);
    evaluatedRowCount += span.getRowCount();
    return evaluator.evaluate(batches);
  }

  private static FeedChunk createRowChunk(
      Topology topology,
      FeedView.Rows view,
      EntrySpan span,
      List<FeedChunk.Range> logRanges,
      FeedEvaluator.@Nullable Evaluation evaluation) {
    Stage.Mode mode = topology.stages().get(topology.feeds().get(view.feed()).stage()).mode();
    boolean isOrdered = mode == Stage.Mode.ORDER || mode == Stage.Mode.INHERITED_ORDER;
    FeedEvaluator.ShardRows rows =
        evaluation == null ? null : evaluation.getRows(view.feed(), view.shard());
    if (rows == null || rows.rowCount() == 0) {
      return new FeedChunk(
          isOrdered ? span.getEntryRanges(NO_ROWS, 0) : logRanges, NO_BATCH, List.of());
    }
    List<FeedChunk.Range> ranges =
        isOrdered
            ? span.getEntryRanges(Objects.requireNonNull(rows.inputRows()), rows.rowCount())
            : logRanges;
    return new FeedChunk(ranges, rows.batch(), List.of());
  }
}
