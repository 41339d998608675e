package io.sealflow.storage.feed;

import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.wire.RecordCodec;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A span in the {@link SpanCache}, with the rows of the views that have been stored. */
final class CachedSpan {
  /**
   * What the latest evaluation stores. Each repeat stores more for all shards, so the number of
   * evaluations does not grow with the streams (journal/power-loss-recovery.md).
   */
  enum Coverage {
    /** The views that a stream will need. */
    NEEDED_VIEWS,
    ALL_VIEWS,
    /** All views, without combined rows, which cannot be sliced. */
    ALL_VIEWS_UNCOMBINED
  }

  private static final RecordCodec<ViewRows> CODEC = RecordCodec.of(ViewRows.class);

  private final Span span;
  private final long sequenceNumber;
  private long lastNeededMillis;
  private final ScratchFiles files;

  /** Null for a view without rows. */
  private final Map<FeedView.Rows, ScratchFiles.@Nullable Location> locations = new HashMap<>();

  private final Set<FeedView.Rows> unsliceableViews = new HashSet<>();
  private Coverage coverage = Coverage.NEEDED_VIEWS;
  private FeedView.@Nullable Rows firstMissedView;
  private boolean isPending;
  private boolean isRemoved;

  CachedSpan(Span span, long sequenceNumber, long creationMillis, ScratchFiles files) {
    this.span = span;
    this.sequenceNumber = sequenceNumber;
    lastNeededMillis = creationMillis;
    this.files = files;
  }

  Span getSpan() {
    return span;
  }

  /** Returns whether this span was cached before {@code other}; true if that is null. */
  boolean precedes(@Nullable CachedSpan other) {
    return other == null || sequenceNumber < other.sequenceNumber;
  }

  long getLastNeededMillis() {
    return lastNeededMillis;
  }

  void setLastNeededMillis(long nowMillis) {
    lastNeededMillis = nowMillis;
  }

  /** Returns whether an evaluation of the span has begun and not been delivered. */
  boolean isPending() {
    return isPending;
  }

  void setPending(boolean isEvaluating) {
    isPending = isEvaluating;
  }

  Coverage getCoverage() {
    return coverage;
  }

  /** Records that the stored rows do not serve {@code view}; returns whether another was first. */
  boolean recordMiss(FeedView.Rows view) {
    firstMissedView = firstMissedView == null ? view : firstMissedView;
    return !firstMissedView.equals(view);
  }

  /**
   * Prepares a repeat of the evaluation. If {@code needsSlice}, it discards the unsliceable rows.
   */
  void extendCoverage(boolean needsSlice) {
    if (needsSlice) {
      coverage = Coverage.ALL_VIEWS_UNCOMBINED;
      List.copyOf(unsliceableViews).forEach(this::removeView);
    } else if (coverage == Coverage.NEEDED_VIEWS) {
      coverage = Coverage.ALL_VIEWS;
    }
  }

  boolean isRemoved() {
    return isRemoved;
  }

  Set<FeedView.Rows> getViews() {
    return locations.keySet();
  }

  boolean hasView(FeedView.Rows view) {
    return locations.containsKey(view);
  }

  /** Returns the approximate size on the heap, including the span's part of the cache's index. */
  long getSizeBytes() {
    return 3 * span.getSizeBytes() + 64L * locations.size();
  }

  /** Stores the rows of a view that is not stored yet. */
  void writeRows(FeedView.Rows view, ViewRows rows) {
    locations.put(view, rows.isEmpty() ? null : files.append(CODEC.encode(rows)));
    if (!rows.isSliceable()) {
      unsliceableViews.add(view);
    }
  }

  /** Returns null if the rows are not stored or are corrupt; the view can then be stored again. */
  @Nullable ViewRows readRows(FeedView.Rows view) {
    ScratchFiles.Location location = locations.get(view);
    if (location == null) {
      return hasView(view) ? ViewRows.EMPTY : null;
    }
    byte[] record = files.read(location);
    if (record == null) {
      removeView(view);
      return null;
    }
    return CODEC.decode(record);
  }

  void releaseRows() {
    isRemoved = true;
    List.copyOf(locations.keySet()).forEach(this::removeView);
  }

  private void removeView(FeedView.Rows view) {
    unsliceableViews.remove(view);
    ScratchFiles.Location location = locations.remove(view);
    if (location != null) {
      files.release(location);
    }
  }
}
