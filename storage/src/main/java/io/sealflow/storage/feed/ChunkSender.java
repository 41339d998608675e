package io.sealflow.storage.feed;

import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.feed.FeedChunk.Range;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.storage.feed.SpanEvaluator.SpanRows;
import io.sealflow.storage.feed.StreamGroup.Member;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Executes reads: copies rows from the cache, or reads and evaluates a span for all streams. A
 * lagging stream's spans are evaluated in the background, which leaves the event loop to appends,
 * current streams and copying.
 */
final class ChunkSender {
  /** Enough to keep the background thread busy while the event loop serves something else. */
  private static final int MAX_BACKGROUND_SPAN_COUNT = 4;

  private record BackgroundSpan(
      EntrySpan entries,
      CachedSpan cached,
      List<FeedView.Rows> views,
      CompletableFuture<SpanRows> rows) {}

  private final CommittedLogs logs;
  private final SpanCache cache;
  private final Executor backgroundExecutor;
  private final Runnable onEvaluated;
  private final Map<LogGroup, SpanEvaluator> evaluators = new HashMap<>();
  private final Queue<BackgroundSpan> backgroundSpans = new ArrayDeque<>();
  private CompletableFuture<?> lastEvaluation = CompletableFuture.completedFuture(true);
  private @Nullable CompiledPipeline pipeline;
  private long readCount;
  private long evaluatedRowCount;

  /** Creates a sender that runs {@code onEvaluated} on the background thread after each span. */
  ChunkSender(
      CommittedLogs logs, SpanCache cache, Executor backgroundExecutor, Runnable onEvaluated) {
    this.logs = logs;
    this.cache = cache;
    this.backgroundExecutor = backgroundExecutor;
    this.onEvaluated = onEvaluated;
  }

  /** Discards everything that another version has computed. */
  void setPipeline(CompiledPipeline newPipeline) {
    pipeline = newPipeline;
    evaluators.clear();
    backgroundSpans.clear();
    cache.clear();
  }

  int getBackgroundSpanCount() {
    return backgroundSpans.size();
  }

  boolean canEvaluateInBackground() {
    return backgroundSpans.size() < MAX_BACKGROUND_SPAN_COUNT;
  }

  /** Sends {@code member} what it can take of {@code cached}; returns false if it is not stored. */
  boolean tryCopy(Member member, CachedSpan cached) {
    SpanEvaluator evaluator = getEvaluator(cached.getSpan().getGroup());
    FeedView.Rows view = evaluator.normalizeView((FeedView.Rows) member.getStream().getView());
    Span span = cached.getSpan();
    ViewRows rows = cached.readRows(view);
    if (rows != null && !member.cursor.canTake(span)) {
      Span.Slice slice = member.cursor.sliceSpan(span);
      span = slice.span();
      rows = rows.selectEntries(slice.entryIndexes());
    }
    if (rows != null) {
      member.cursor.sendChunk(rows.createChunk(span, evaluator.isOrdered(view)));
    }
    return rows != null;
  }

  /**
   * Reads the entries that {@code member} needs. Returns null if this node lacks them, or if they
   * are evaluated in the background.
   */
  @Nullable Delivery beginRead(Member member, Read read, Function<LogGroup, SpanViews> findViews) {
    return switch (read) {
      case Read.Uncached uncached -> readUncachedSpan(member, uncached, findViews);
      case Read.Cached(CachedSpan cached) -> readCachedSpan(member, cached, findViews);
    };
  }

  /**
   * Returns the delivery of the next span that the background has evaluated, or null.
   *
   * @param findViews returns the streams that read the rows of an origin
   */
  @Nullable Delivery pollBackgroundSpan(Function<LogGroup, SpanViews> findViews) {
    BackgroundSpan next = backgroundSpans.peek();
    if (next == null || !next.rows.isDone()) {
      return null;
    }
    backgroundSpans.remove();
    SpanViews views = findViews.apply(next.cached.getSpan().getGroup());
    return new RowDelivery(next.entries, next.rows.join(), views, next.views, cache, next.cached);
  }

  void collectMetrics(Metrics.Samples samples) {
    samples.add("sealflow_feed_evaluated_rows_total", Map.of(), (double) evaluatedRowCount);
  }

  private @Nullable Delivery readUncachedSpan(
      Member member, Read.Uncached read, Function<LogGroup, SpanViews> findViews) {
    StreamGroup group = member.group;
    long rowLimit =
        group.isEvaluated()
            ? getEvaluator(read.start().group()).getSpanLimit().getRowLimit()
            : Long.MAX_VALUE;
    EntrySpan entries =
        EntrySpan.read(
            logs, read.start(), read.limits(), readCount, group.getShardCount(), rowLimit);
    entries.forEachMissingEntry(member.cursor::markMissing);
    if (entries.getSpan().isEmpty()) {
      return null;
    }
    readCount++;
    if (entries.isFull()) {
      member.getStream().recordFullSpan();
    }
    return group.isEvaluated()
        ? evaluateSpan(member, entries, findViews.apply(read.start().group()), null)
        : new EntryDelivery(entries, group.getMembers());
  }

  /** Evaluates a span again for the views that it lacks, or a part of it for one view. */
  private @Nullable Delivery readCachedSpan(
      Member member, CachedSpan cached, Function<LogGroup, SpanViews> findViews) {
    Span span = cached.getSpan();
    boolean isWhole = member.cursor.canTake(span);
    List<Range> ranges = (isWhole ? span : member.cursor.sliceSpan(span).span()).getLogRanges();
    EntrySpan entries = EntrySpan.readRanges(logs, span.getGroup(), ranges);
    if (!entries.getSpan().getLogRanges().equals(ranges)) {
      // The next read is an uncached one, which finds the missing entry if the stream needs it.
      cache.removeSpan(cached);
      return null;
    }
    if (isWhole) {
      return evaluateSpan(member, entries, findViews.apply(span.getGroup()), cached);
    }
    SpanEvaluator evaluator = getEvaluator(span.getGroup());
    SpanViews views = new SpanViews(evaluator, List.of(member));
    evaluatedRowCount += entries.getRowCount();
    List<FeedView.Rows> selected = views.selectViews(entries.getSpan(), false);
    return new RowDelivery(entries, evaluator.evaluate(entries), views, selected, null, null);
  }

  private @Nullable Delivery evaluateSpan(
      Member member, EntrySpan entries, SpanViews views, @Nullable CachedSpan known) {
    boolean isLagging = member.getStream().isLagging();
    if (isLagging && !canEvaluateInBackground()) {
      // This read has shown that the stream lags, so it is repeated in the stream's new queue.
      return null;
    }
    Span span = entries.getSpan();
    SpanEvaluator evaluator = views.getEvaluator();
    List<FeedView.Rows> selected = views.selectViews(span, isLagging && cache.hasDiskBudget());
    if (known != null) {
      selected.removeIf(known::hasView);
    }
    evaluatedRowCount += entries.getRowCount();
    if (!isLagging) {
      return new RowDelivery(entries, evaluator.evaluate(entries), views, selected, cache, known);
    }
    CachedSpan cached = known != null ? known : cache.addSpan(span);
    cached.setPending(true);
    CompletableFuture<SpanRows> rows =
        evaluator.evaluateAfter(lastEvaluation, backgroundExecutor, entries, selected);
    lastEvaluation = rows.whenComplete((_, _) -> onEvaluated.run());
    backgroundSpans.add(new BackgroundSpan(entries, cached, selected, rows));
    return null;
  }

  SpanEvaluator getEvaluator(LogGroup origin) {
    return evaluators.computeIfAbsent(
        origin, _ -> new SpanEvaluator(Objects.requireNonNull(pipeline), origin));
  }
}
