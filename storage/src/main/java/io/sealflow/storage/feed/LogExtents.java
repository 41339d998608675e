package io.sealflow.storage.feed;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The disjoint ranges that cached spans have in one log. */
final class LogExtents {
  /** One range, linked to its neighbors so that a reader advances without a search. */
  static final class Extent {
    final long startOffset;
    final long endOffset;
    final CachedSpan cached;
    private @Nullable Extent previous;
    private @Nullable Extent next;

    private Extent(long startOffset, long endOffset, CachedSpan cached) {
      this.startOffset = startOffset;
      this.endOffset = endOffset;
      this.cached = cached;
    }

    boolean contains(long offset) {
      return startOffset <= offset && offset < endOffset;
    }
  }

  private final NavigableMap<Long, Extent> extentsByEnd = new TreeMap<>();
  private @Nullable Extent last;

  boolean isEmpty() {
    return last == null;
  }

  /**
   * Returns the first extent that ends after {@code offset}, or null.
   *
   * @param hint null, or an earlier result of this method
   */
  @Nullable Extent findExtent(long offset, @Nullable Extent hint) {
    if (last == null || offset >= last.endOffset) {
      return null;
    }
    Extent near = hint != null && hint.endOffset <= offset ? hint.next : hint;
    if (near != null
        && !near.cached.isRemoved()
        && offset < near.endOffset
        && (near.startOffset <= offset
            || near.previous == null
            || near.previous.endOffset <= offset)) {
      return near;
    }
    Map.Entry<Long, Extent> entry = extentsByEnd.higherEntry(offset);
    return Objects.requireNonNull(entry).getValue();
  }

  void add(long startOffset, long endOffset, CachedSpan cached) {
    Extent extent = new Extent(startOffset, endOffset, cached);
    Extent next = findExtent(startOffset, null);
    link(next == null ? last : next.previous, extent);
    link(extent, next);
    extentsByEnd.put(endOffset, extent);
  }

  void remove(long endOffset) {
    Extent extent = Objects.requireNonNull(extentsByEnd.remove(endOffset));
    link(extent.previous, extent.next);
    extent.previous = null;
    extent.next = null;
  }

  private void link(@Nullable Extent first, @Nullable Extent second) {
    if (first != null) {
      first.next = second;
    }
    if (second != null) {
      second.previous = first;
    } else {
      last = first;
    }
  }
}
