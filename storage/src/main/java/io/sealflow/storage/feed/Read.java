package io.sealflow.storage.feed;

import io.sealflow.protocol.feed.FeedMessages.Positions;

/** What a stream needs next. */
sealed interface Read {
  /** All or a part of a span in the cache. */
  record Cached(CachedSpan span) implements Read {}

  /**
   * Entries that no cached span covers.
   *
   * @param limits for each log of {@code start}, the offset at which the read stops
   */
  record Uncached(Positions start, long[] limits) implements Read {}
}
