package io.sealflow.storage.feed;

import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.feed.FeedChunk.Range;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The evaluated spans that some reader has yet to take. No two overlap, so an entry is evaluated
 * once for as long as its span stays here (journal/span-cache.md). The oldest spans leave first.
 */
final class SpanCache {
  private static final long MAX_DISK_BYTES = 8L << 30;
  private static final long MAX_HEAP_BYTES =
      Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 16);

  /** The cache takes a quarter of the free space above this, which exceeds every other reserve. */
  private static final long RESERVED_DISK_BYTES = 1L << 30;

  /** Shards that restart together open their streams within this time. */
  private static final long RETENTION_MILLIS = 20_000;

  private static final long EXPIRY_INTERVAL_MILLIS = 1_000;

  /** The range of one log in a cached span. */
  record Extent(long startOffset, long endOffset, CachedSpan cached) {}

  /** The extents of one log. */
  static final class LogExtents {
    private final NavigableMap<Long, Extent> extentsByEnd = new TreeMap<>();
    private long maxEndOffset;

    /** Returns the first extent that ends after {@code offset}, or null. */
    @Nullable Extent findExtent(long offset) {
      Map.Entry<Long, Extent> entry =
          offset < maxEndOffset ? extentsByEnd.higherEntry(offset) : null;
      return entry == null ? null : entry.getValue();
    }

    private boolean isEmpty() {
      return extentsByEnd.isEmpty();
    }
  }

  private final Disk disk;
  private final ScratchFiles files;
  private final Map<LogId, LogExtents> extentsByLog = new HashMap<>();

  /** In the order of their creation, with the heap size that has been counted for each. */
  private final SequencedMap<CachedSpan, Long> spans = new LinkedHashMap<>();

  private long spanCount;
  private long heapBytes;
  private long budgetBytes;
  private long nowMillis;

  SpanCache(Disk disk) {
    this.disk = disk;
    files = new ScratchFiles(disk);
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

  /** Adds a span that overlaps no other. */
  CachedSpan addSpan(Span span) {
    CachedSpan cached = new CachedSpan(span, spanCount++, nowMillis, files);
    spans.put(cached, 0L);
    for (Range range : span.getLogRanges()) {
      LogExtents extents = getExtents(span.getGroup().getLog(range.logIndex()));
      extents.extentsByEnd.put(
          range.toOffset(), new Extent(range.fromOffset(), range.toOffset(), cached));
      extents.maxEndOffset = Math.max(extents.maxEndOffset, range.toOffset());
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
        getExtents(span.getGroup().getLog(range.logIndex())).extentsByEnd.remove(range.toOffset());
      }
      cached.releaseRows();
    }
  }

  void clear() {
    List.copyOf(spans.keySet()).forEach(this::removeSpan);
  }

  /** Adapts to the free disk space, and removes the old spans that {@code isNeeded} rejects. */
  void expireSpans(long timeMillis, Predicate<Span> isNeeded) {
    if (timeMillis < nowMillis + EXPIRY_INTERVAL_MILLIS) {
      return;
    }
    nowMillis = timeMillis;
    updateBudget();
    evictSpans();
    spans.keySet().stream()
        .takeWhile(cached -> cached.getCreationMillis() + RETENTION_MILLIS <= nowMillis)
        .filter(cached -> !isNeeded.test(cached.getSpan()))
        .toList()
        .forEach(this::removeSpan);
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
    }
  }
}
