package io.sealflow.storage.feed;

import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.feed.FeedChunk.Range;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogId;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Predicate;

/**
 * The evaluated spans that some reader has yet to take. No two overlap, so an entry is evaluated
 * once for as long as its span stays here (journal/span-cache.md). The oldest spans leave first.
 */
final class SpanCache {
  private static final String DIRECTORY_NAME = "feed-cache";
  private static final int FILE_BYTES = 16 << 20;
  private static final long MAX_DISK_BYTES = 8L << 30;
  private static final long MAX_HEAP_BYTES =
      Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 16);

  /** The cache takes a quarter of the free space above this, which exceeds every other reserve. */
  private static final long RESERVED_DISK_BYTES = 1L << 30;

  /** A reader that replaces its stream asks again for the chunks that it has discarded. */
  private static final long RETENTION_MILLIS = 5_000;

  /** How long rows wait for a shard that is restoring its state. */
  private static final long UNOPENED_RETENTION_MILLIS = 20_000;

  private static final long BUDGET_INTERVAL_MILLIS = 1_000;

  /** Bounds the work of one pass. */
  private static final int MAX_EXAMINED_SPAN_COUNT = 128;

  private final Disk disk;
  private final ScratchFiles files;
  private final Map<LogId, LogExtents> extentsByLog = new HashMap<>();

  /** In the order of their creation, with the heap size that has been counted for each. */
  private final SequencedMap<CachedSpan, Long> spans = new LinkedHashMap<>();

  private final Queue<CachedSpan> unexaminedSpans = new ArrayDeque<>();
  private long spanCount;
  private long heapBytes;
  private long budgetBytes;
  private long nowMillis;
  private long lastEvictionMillis = Long.MIN_VALUE;

  SpanCache(Disk disk) {
    this.disk = disk;
    disk.delete(DIRECTORY_NAME);
    files = new ScratchFiles(disk, DIRECTORY_NAME, FILE_BYTES);
    updateBudget();
  }

  /** Returns an object that stays valid until {@link #forgetLogsExcept} omits {@code log}. */
  LogExtents getExtents(LogId log) {
    return extentsByLog.computeIfAbsent(log, _ -> new LogExtents());
  }

  /** Frees the empty indexes of the logs that {@code isRead} rejects. */
  void forgetLogsExcept(Predicate<LogId> isRead) {
    extentsByLog.entrySet().removeIf(log -> log.getValue().isEmpty() && !isRead.test(log.getKey()));
  }

  boolean hasDiskBudget() {
    return budgetBytes > 0;
  }

  /** Returns whether a new span will probably stay until its reader takes it. */
  boolean keepsSpans() {
    return hasDiskBudget() && lastEvictionMillis < nowMillis - RETENTION_MILLIS;
  }

  /** Adds a span that overlaps no other. */
  CachedSpan addSpan(Span span) {
    CachedSpan cached = new CachedSpan(span, spanCount++, nowMillis, files);
    spans.put(cached, 0L);
    for (Range range : span.getLogRanges()) {
      getExtents(span.getGroup().getLog(range.logIndex()))
          .add(range.fromOffset(), range.toOffset(), cached);
    }
    return cached;
  }

  /** Stores rows, unless {@code cached} has been removed, and evicts what exceeds the budgets. */
  void writeRows(CachedSpan cached, FeedView.Rows view, ViewRows rows) {
    if (!cached.isRemoved() && !cached.hasView(view) && hasDiskBudget()) {
      cached.writeRows(view, rows);
      long sizeBytes = cached.getSizeBytes();
      heapBytes += sizeBytes - Objects.requireNonNull(spans.put(cached, sizeBytes));
      evictSpans();
    }
  }

  void removeSpan(CachedSpan cached) {
    Long sizeBytes = spans.remove(cached);
    if (sizeBytes != null) {
      heapBytes -= sizeBytes;
      Span span = cached.getSpan();
      for (Range range : span.getLogRanges()) {
        getExtents(span.getGroup().getLog(range.logIndex())).remove(range.toOffset());
      }
      cached.releaseRows();
    }
  }

  void clear() {
    List.copyOf(spans.keySet()).forEach(this::removeSpan);
  }

  /**
   * Adapts to the free disk space, and examines some spans for removal.
   *
   * @param isNeeded tests whether an open stream may need a span
   * @param hasUnopenedView tests whether a span has rows for a view without a stream
   */
  void expireSpans(
      long timeMillis, Predicate<CachedSpan> isNeeded, Predicate<CachedSpan> hasUnopenedView) {
    if (timeMillis / BUDGET_INTERVAL_MILLIS != nowMillis / BUDGET_INTERVAL_MILLIS) {
      updateBudget();
      evictSpans();
    }
    nowMillis = timeMillis;
    if (unexaminedSpans.isEmpty()) {
      unexaminedSpans.addAll(spans.keySet());
    }
    for (int count = 0; count < MAX_EXAMINED_SPAN_COUNT && !unexaminedSpans.isEmpty(); count++) {
      CachedSpan cached = unexaminedSpans.remove();
      if (cached.isPending() || cached.isRemoved() || isNeeded.test(cached)) {
        cached.setLastNeededMillis(nowMillis);
      } else if (nowMillis - cached.getLastNeededMillis()
          >= (hasUnopenedView.test(cached) ? UNOPENED_RETENTION_MILLIS : RETENTION_MILLIS)) {
        removeSpan(cached);
      }
    }
  }

  void collectMetrics(Metrics.Samples samples) {
    samples.add("sealflow_feed_cache_bytes", Map.of(), (double) files.getUsedBytes());
  }

  private void updateBudget() {
    long spareBytes = disk.getFreeBytes() - RESERVED_DISK_BYTES;
    budgetBytes = Math.clamp(spareBytes / 4 + files.getUsedBytes() / 4, 0, MAX_DISK_BYTES);
  }

  private void evictSpans() {
    while (files.getUsedBytes() > budgetBytes || heapBytes > MAX_HEAP_BYTES) {
      removeSpan(spans.firstEntry().getKey());
      lastEvictionMillis = nowMillis;
    }
  }
}
