package io.sealflow.storage.feed;

import io.sealflow.protocol.feed.FeedMessages.Positions;
import io.sealflow.storage.feed.LogExtents.Extent;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next read of one stream, within its first incomplete range. In order of preference:
 *
 * <ol>
 *   <li>A cached span that the stream can take whole.
 *   <li>Entries that no cached span covers, up to the next one.
 *   <li>A whole span outside the range, if the range's spans follow it.
 *   <li>The part of a cached span that the stream can take.
 * </ol>
 */
final class ReadPlanner {
  private static final long NO_OFFSET = Long.MAX_VALUE;

  private final StreamCursor cursor;
  private final Positions positions;
  private final List<LogExtents> logs;
  private final long[] readerSets;

  /** By slot, the first extent that ends after the stream's offset. */
  private final @Nullable Extent[] nextExtents;

  /**
   * Creates a planner.
   *
   * @param logs by slot; empty for a view that is not cached
   * @param readerSets by slot, a hash of the set of streams that read the log
   */
  ReadPlanner(StreamCursor cursor, List<LogExtents> logs, long[] readerSets) {
    this.cursor = cursor;
    this.logs = logs;
    this.readerSets = readerSets;
    positions = cursor.getStream().getPositions();
    nextExtents = new Extent[readerSets.length];
  }

  /**
   * Returns null if the stream waits for a pending span. Its cursor must be ready.
   *
   * @param usesBackground whether the read may start behind pending spans
   * @param storesSpans whether the cache keeps a span that the stream cannot take at its delivery
   */
  @Nullable Read planRead(boolean usesBackground, boolean storesSpans) {
    boolean hasPendingSpan = updateExtents();
    long[] rangeEnd = cursor.findRangeEnd(cursor.getOffsets());
    CachedSpan whole = findWholeSpan(rangeEnd, null);
    if (whole != null) {
      return new Read.Cached(whole);
    }
    if (hasPendingSpan) {
      return usesBackground && (storesSpans || canTakePendingSpan()) ? planReadAhead() : null;
    }
    Read uncached = planUncachedRead(cursor.getOffsets(), nextExtents, rangeEnd);
    if (uncached != null) {
      return uncached;
    }
    CachedSpan first = findFirstSpan(rangeEnd);
    whole = findWholeSpan(null, first);
    return first == null ? null : new Read.Cached(whole != null ? whole : first);
  }

  /**
   * Returns whether the stream can take a pending span next. Otherwise a read behind the pending
   * spans depends on spans that a full cache discards, and so would each later read.
   */
  private boolean canTakePendingSpan() {
    return IntStream.range(0, logs.size())
        .mapToObj(slot -> findSpan(slot, null))
        .anyMatch(span -> span != null && span.isPending() && cursor.canTake(span.getSpan()));
  }

  /** Returns whether the next entry of a log is in a pending span. */
  private boolean updateExtents() {
    boolean hasPendingSpan = false;
    for (int slot = 0; slot < logs.size(); slot++) {
      nextExtents[slot] = logs.get(slot).findExtent(cursor.getOffsets()[slot], nextExtents[slot]);
      CachedSpan span = findSpan(slot, null);
      hasPendingSpan |= span != null && span.isPending();
    }
    return hasPendingSpan;
  }

  /**
   * Returns the cached span with the next entry of a log, if that entry is below {@code rangeEnd}.
   *
   * @param rangeEnd null for the stream's limits
   */
  private @Nullable CachedSpan findSpan(int slot, long @Nullable [] rangeEnd) {
    Extent extent = nextExtents[slot];
    long offset = cursor.getOffsets()[slot];
    return extent != null
            && extent.contains(offset)
            && offset < (rangeEnd == null ? cursor.getLimit(slot) : rangeEnd[slot])
        ? extent.cached
        : null;
  }

  /** Returns the oldest such span that precedes {@code bound}, which may be null. */
  private @Nullable CachedSpan findWholeSpan(
      long @Nullable [] rangeEnd, @Nullable CachedSpan bound) {
    CachedSpan oldest = null;
    for (int slot = 0; slot < logs.size(); slot++) {
      CachedSpan span = findSpan(slot, rangeEnd);
      if (span != null
          && span.precedes(oldest != null ? oldest : bound)
          && !span.isPending()
          && cursor.canTake(span.getSpan())) {
        oldest = span;
      }
    }
    return oldest;
  }

  private @Nullable CachedSpan findFirstSpan(long[] rangeEnd) {
    CachedSpan oldest = null;
    for (int slot = 0; slot < logs.size(); slot++) {
      CachedSpan span = findSpan(slot, rangeEnd);
      oldest = span != null && span.precedes(oldest) ? span : oldest;
    }
    return oldest;
  }

  /** Plans the read behind the pending spans, so that the background threads are never idle. */
  private @Nullable Read planReadAhead() {
    long[] startOffsets = cursor.getOffsets().clone();
    @Nullable Extent[] extents = nextExtents.clone();
    for (int slot = 0; slot < logs.size(); slot++) {
      Extent extent = extents[slot];
      while (extent != null && extent.contains(startOffsets[slot]) && extent.cached.isPending()) {
        startOffsets[slot] = extent.endOffset;
        extent = logs.get(slot).findExtent(extent.endOffset, extent);
      }
      extents[slot] = extent;
    }
    return planUncachedRead(startOffsets, extents, cursor.findRangeEnd(startOffsets));
  }

  /**
   * Reads the log with the most entries below {@code rangeEnd}, so that logs advance evenly, and
   * each other log that the same streams read, so that they can all take the span whole.
   */
  private @Nullable Read planUncachedRead(
      long[] startOffsets, @Nullable Extent[] extents, long[] rangeEnd) {
    long[] limits = new long[startOffsets.length];
    long readerSet = 0;
    long maxEntryCount = 0;
    for (int slot = 0; slot < limits.length; slot++) {
      Extent extent = extents[slot];
      limits[slot] = Math.min(rangeEnd[slot], extent == null ? NO_OFFSET : extent.startOffset);
      if (limits[slot] - startOffsets[slot] > maxEntryCount) {
        maxEntryCount = limits[slot] - startOffsets[slot];
        readerSet = readerSets[slot];
      }
    }
    return maxEntryCount == 0 ? null : createRead(startOffsets, limits, readerSet);
  }

  private Read createRead(long[] startOffsets, long[] limits, long readerSet) {
    int[] slots =
        IntStream.range(0, limits.length)
            .filter(slot -> startOffsets[slot] < limits[slot] && readerSets[slot] == readerSet)
            .toArray();
    return new Read.Uncached(
        new Positions(
            positions.group(),
            Arrays.stream(slots).map(slot -> positions.logIndexes()[slot]).toArray(),
            Arrays.stream(slots).mapToLong(slot -> startOffsets[slot]).toArray()),
        Arrays.stream(slots).mapToLong(slot -> limits[slot]).toArray());
  }
}
