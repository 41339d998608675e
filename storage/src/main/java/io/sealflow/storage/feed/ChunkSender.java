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

/** Builds the next chunk of each stream in a shared read. */
final class ChunkSender {
  /** The delivery of one span to the streams of a read. It can be interrupted after each chunk. */
  final class Delivery {
    private final Topology topology;
    private final SharedRead read;
    private final EntrySpan span;
    private final List<FeedChunk.Range> logRanges;
    private final FeedEvaluator.@Nullable Evaluation evaluation;
    private int sentCount;
    private long batchBytes;

    private Delivery(CompiledPipeline pipeline, SharedRead read) {
      this.read = read;
      topology = pipeline.getTopology();
      span = readSpan(read);
      readCount += span.isEmpty() ? 0 : 1;
      logRanges = span.getLogRanges();
      evaluation =
          read.group().isEvaluated() ? evaluateSpan(pipeline, span, read.start().group()) : null;
    }

    SharedRead getRead() {
      return read;
    }

    /** Returns the entries of the delivery; none if this node lacks them. */
    EntrySpan getSpan() {
      return span;
    }

    boolean isComplete() {
      return span.isEmpty() || sentCount == read.cursors().size();
    }

    void sendNextChunk() {
      ServedStream stream = read.cursors().get(sentCount++).getStream();
      FeedChunk chunk =
          switch (stream.getView()) {
            case FeedView.Rows view -> createRowChunk(topology, view, span, logRanges, evaluation);
            case FeedView.Entries _ -> new FeedChunk(logRanges, NO_BATCH, span.getEntries());
            case FeedView.Offsets _ -> new FeedChunk(logRanges, NO_BATCH, List.of());
          };
      sentBytes += chunk.getSizeBytes();
      batchBytes += chunk.batch().length;
      if (evaluation != null && isComplete()) {
        getSpanLimit(read).recordSpan(span.getRowCount(), batchBytes);
      }
      stream.sendChunk(chunk, span.getEnd());
    }
  }

  private static final byte[] NO_BATCH = {};
  private static final int[] NO_ROWS = {};

  private final CommittedLogs logs;
  private final Map<LogGroup, FeedEvaluator> evaluators = new HashMap<>();
  private final Map<LogGroup, SpanLimit> spanLimits = new HashMap<>();
  private @Nullable CompiledPipeline evaluatedPipeline;
  private long readCount;
  private long evaluatedRowCount;
  private long sentBytes;

  ChunkSender(CommittedLogs logs) {
    this.logs = logs;
  }

  /** Reads the next span of {@code read}. The previous delivery must be complete. */
  Delivery beginDelivery(CompiledPipeline pipeline, SharedRead read) {
    if (!pipeline.equals(evaluatedPipeline)) {
      evaluatedPipeline = pipeline;
      evaluators.clear();
      spanLimits.clear();
    }
    return new Delivery(pipeline, read);
  }

  void collectMetrics(Metrics.Samples samples) {
    samples.add("sealflow_feed_evaluated_rows_total", Map.of(), (double) evaluatedRowCount);
    samples.add("sealflow_feed_sent_bytes_total", Map.of(), (double) sentBytes);
  }

  private EntrySpan readSpan(SharedRead read) {
    int maxShard = 0;
    for (StreamCursor cursor : read.cursors()) {
      if (cursor.getStream().getView() instanceof FeedView.Rows view) {
        maxShard = Math.max(maxShard, view.shard());
      }
    }
    long rowLimit = read.group().isEvaluated() ? getSpanLimit(read).getRowLimit() : Long.MAX_VALUE;
    return EntrySpan.read(logs, read.start(), read.limits(), readCount, maxShard + 1, rowLimit);
  }

  private SpanLimit getSpanLimit(SharedRead read) {
    return spanLimits.computeIfAbsent(read.start().group(), _ -> new SpanLimit());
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
    boolean isOrdered = mode.isOrdered();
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
