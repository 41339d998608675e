package io.sealflow.storage.feed;

import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.wire.RecordCodec;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A span in the {@link SpanCache}, with the rows of the views that have been stored. */
final class CachedSpan {
  private static final RecordCodec<ViewRows> CODEC = RecordCodec.of(ViewRows.class);

  private final Span span;
  private final long sequenceNumber;
  private long lastNeededMillis;
  private final ScratchFiles files;

  /** Null for a view without rows. */
  private final Map<FeedView.Rows, ScratchFiles.@Nullable Location> locations = new HashMap<>();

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
  }

  /** Returns null if the rows are not stored or are corrupt; the view can then be stored again. */
  @Nullable ViewRows readRows(FeedView.Rows view) {
    ScratchFiles.Location location = locations.get(view);
    if (location == null) {
      return hasView(view) ? ViewRows.EMPTY : null;
    }
    byte[] record = files.read(location);
    if (record == null) {
      locations.remove(view);
      files.release(location);
      return null;
    }
    return CODEC.decode(record);
  }

  void releaseRows() {
    isRemoved = true;
    for (ScratchFiles.Location location : locations.values()) {
      if (location != null) {
        files.release(location);
      }
    }
    locations.clear();
  }
}
