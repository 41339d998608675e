package io.sealflow.protocol.feed;

import io.sealflow.protocol.engine.FeedEvaluator;

/** What a subscription delivers of the entries that it passes. */
public sealed interface FeedView permits FeedView.Rows, FeedView.Entries, FeedView.Offsets {
  /** The rows of {@code feed} for one of {@code shardCount} equal ranges of its keys. */
  record Rows(int feed, int shard, int shardCount) implements FeedView {
    /** Names a shard of the plan. */
    public Rows(int feed, int shard) {
      this(feed, shard, FeedEvaluator.PLANNED_SHARD_COUNT);
    }
  }

  /** The entries as they are stored; for consumers, cut logs and written output logs. */
  record Entries() implements FeedView {}

  /** Only committed offsets and step markers; for the sequencer. */
  record Offsets() implements FeedView {}
}
