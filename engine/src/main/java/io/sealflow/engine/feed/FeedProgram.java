package io.sealflow.engine.feed;

import io.sealflow.operators.row.Rows;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Computes the rows of one feed. */
interface FeedProgram {
  /** When a feed that has a combiner returns partial results instead of records. */
  enum Combining {
    NEVER,
    WHILE_EFFECTIVE,
    WHENEVER_POSSIBLE
  }

  /**
   * The rows of a feed for all shards.
   *
   * @param shardColumns the columns that determine a row's shard; null if every reader takes all
   * @param storedIndexes as in {@link FeedRows}
   */
  record Output(
      Rows rows, int @Nullable [] shardColumns, @Nullable Supplier<int[]> storedIndexes) {}

  Output evaluate(InlineProgram.Evaluation streams, Combining combining);
}
