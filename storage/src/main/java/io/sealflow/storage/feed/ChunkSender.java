package io.sealflow.storage.feed;

import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.SpanTooLargeException;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.storage.feed.SpanEvaluator.SpanRows;
import io.sealflow.storage.feed.StreamGroup.Member;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Executes reads: copies rows from the cache, or reads and evaluates a span for all streams. */
final class ChunkSender {
  /** Two evaluate about as many rows as the event loop can read and send. */
  private static final int BACKGROUND_THREAD_COUNT = 2;

  /** Keeps each background thread busy while the event loop serves something else. */
  private static final int MAX_BACKGROUND_SPAN_COUNT = 2 * BACKGROUND_THREAD_COUNT;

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
  private final List<CompletableFuture<?>> lastEvaluations =
      new ArrayList<>(
          Collections.nCopies(BACKGROUND_THREAD_COUNT, CompletableFuture.completedFuture(true)));
  private int threadIndex;
  private @Nullable CompiledPipeline pipeline;
  private long readCount;
  private long evaluatedRowCount;

  /** Creates a sender that runs {@code onEvaluated} on a background thread after each span. */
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
   *
   * @param findViews returns the streams that read the rows of an origin
   */
  @Nullable Delivery beginRead(
      Member member, Read read, boolean usesBackground, Function<LogGroup, SpanViews> findViews) {
    return switch (read) {
      case Read.Uncached uncached -> beginUncachedRead(member, uncached, usesBackground, findViews);
      case Read.Cached(CachedSpan cached) ->
          repeatEvaluation(member, cached, usesBackground, findViews);
    };
  }

  private @Nullable Delivery beginUncachedRead(
      Member member,
      Read.Uncached read,
      boolean usesBackground,
      Function<LogGroup, SpanViews> findViews) {
    EntrySpan entries = readUncachedSpan(member, read);
    if (entries == null) {
      return null;
    }
    if (!member.group.isEvaluated()) {
      return new EntryDelivery(entries, member.group.getMembers());
    }
    boolean isLagging = member.getStream().isLagging();
    if (isLagging && !usesBackground) {
      // This read has shown that the stream lags, so it is repeated in the stream's new queue.
      return null;
    }
    SpanViews views = findViews.apply(entries.getSpan().getGroup());
    List<FeedView.Rows> selected =
        views.selectViews(entries.getSpan(), isLagging && cache.hasDiskBudget());
    return evaluateSpan(entries, views, selected, null, usesBackground);
  }

  /**
   * Evaluates a span whose stored rows do not serve {@code member}. The first such stream may be
   * the only one, and gets only what it needs. The next one has the span stored for all shards.
   */
  private @Nullable Delivery repeatEvaluation(
      Member member,
      CachedSpan cached,
      boolean usesBackground,
      Function<LogGroup, SpanViews> findViews) {
    boolean needsSlice = !member.cursor.canTake(cached.getSpan());
    boolean isSharedMiss = cached.recordMiss((FeedView.Rows) member.getStream().getView());
    if (needsSlice
        && (!isSharedMiss || cached.getCoverage() == CachedSpan.Coverage.ALL_VIEWS_UNCOMBINED)) {
      return evaluateSlice(member, cached);
    }
    EntrySpan entries = readCachedSpan(cached, cached.getSpan());
    if (entries == null) {
      return null;
    }
    SpanViews views = findViews.apply(entries.getSpan().getGroup());
    List<FeedView.Rows> selected;
    if (isSharedMiss) {
      cached.extendCoverage(needsSlice);
      selected = views.listAllViews();
    } else {
      boolean includesUnopened = member.getStream().isLagging() && cache.hasDiskBudget();
      selected = views.selectViews(entries.getSpan(), includesUnopened);
    }
    List<FeedView.Rows> missing = selected.stream().filter(view -> !cached.hasView(view)).toList();
    return evaluateSpan(entries, views, missing, cached, usesBackground);
  }

  private @Nullable Delivery evaluateSpan(
      EntrySpan entries,
      SpanViews views,
      List<FeedView.Rows> selected,
      @Nullable CachedSpan cached,
      boolean usesBackground) {
    evaluatedRowCount += entries.getRowCount();
    boolean mayCombine =
        cached == null || cached.getCoverage() != CachedSpan.Coverage.ALL_VIEWS_UNCOMBINED;
    if (usesBackground) {
      evaluateInBackground(entries, views.getEvaluator(), selected, cached, mayCombine);
      return null;
    }
    SpanRows rows = views.getEvaluator().evaluate(entries, mayCombine);
    return new RowDelivery(entries, rows, views, selected, cache, cached);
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

  private @Nullable EntrySpan readUncachedSpan(Member member, Read.Uncached read) {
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
      if (!member.getStream().isLagging()) {
        group.recordFullSpan();
      }
    }
    return entries;
  }

  /** Reads {@code span}, which is all or a part of {@code cached}. */
  private @Nullable EntrySpan readCachedSpan(CachedSpan cached, Span span) {
    EntrySpan entries = EntrySpan.readRanges(logs, span.getGroup(), span.getLogRanges());
    if (!entries.getSpan().getLogRanges().equals(span.getLogRanges())) {
      // The next read is an uncached one, which reports the missing entry.
      cache.removeSpan(cached);
      return null;
    }
    return entries;
  }

  /** Evaluates a part of a cached span for one stream; the result is not stored. */
  private @Nullable Delivery evaluateSlice(Member member, CachedSpan cached) {
    EntrySpan entries = readCachedSpan(cached, member.cursor.sliceSpan(cached.getSpan()).span());
    if (entries == null) {
      return null;
    }
    SpanEvaluator evaluator = getEvaluator(entries.getSpan().getGroup());
    SpanViews views = new SpanViews(evaluator, List.of(member));
    evaluatedRowCount += entries.getRowCount();
    List<FeedView.Rows> selected = views.selectViews(entries.getSpan(), false);
    SpanRows rows = evaluator.evaluate(entries, true);
    SpanRows evictingRows =
        (view, countsRows) -> {
          try {
            return rows.getRows(view, countsRows);
          } catch (SpanTooLargeException exception) {
            // The stream's next read would otherwise be the same slice.
            cache.removeSpan(cached);
            throw exception;
          }
        };
    return new RowDelivery(entries, evictingRows, views, selected, null, null);
  }

  private void evaluateInBackground(
      EntrySpan entries,
      SpanEvaluator evaluator,
      List<FeedView.Rows> views,
      @Nullable CachedSpan known,
      boolean mayCombine) {
    CachedSpan cached = known != null ? known : cache.addSpan(entries.getSpan());
    cached.setPending(true);
    threadIndex = (threadIndex + 1) % BACKGROUND_THREAD_COUNT;
    CompletableFuture<SpanRows> rows =
        evaluator.evaluateAfter(
            lastEvaluations.get(threadIndex),
            threadIndex,
            backgroundExecutor,
            entries,
            views,
            mayCombine);
    lastEvaluations.set(threadIndex, rows.whenComplete((_, _) -> onEvaluated.run()));
    backgroundSpans.add(new BackgroundSpan(entries, cached, views, rows));
  }

  SpanEvaluator getEvaluator(LogGroup origin) {
    return evaluators.computeIfAbsent(
        origin, _ -> new SpanEvaluator(Objects.requireNonNull(pipeline), origin));
  }
}
