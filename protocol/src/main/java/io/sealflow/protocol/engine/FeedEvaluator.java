package io.sealflow.protocol.engine;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Computes all feeds of one origin, sharing the stateless components that they have in common. */
public interface FeedEvaluator {
  /** Stands for the shard count that a stage has in the plan. */
  int PLANNED_SHARD_COUNT = 0;

  /**
   * Starts an evaluation.
   *
   * @param batches the encoded rows of at least one entry, from any logs of the origin
   */
  Evaluation evaluate(List<byte[]> batches);

  /** Like {@link #evaluate}, but no feed combines rows. An evaluator that combines overrides it. */
  default Evaluation evaluateUncombined(List<byte[]> batches) {
    return evaluate(batches);
  }

  /** Lets each later evaluation of several batches throw {@link SpanTooLargeException}. */
  default void enableSpanLimit() {}

  /** Computes a feed when it is first requested. Valid until the next {@link #evaluate}. */
  interface Evaluation {
    /** Every shard of a stage in mode INHERITED_ORDER gets all rows, as it reads only one log. */
    ShardRows getRows(int feed, int shard, int shardCount);

    default ShardRows getRows(int feed, int shard) {
      return getRows(feed, shard, PLANNED_SHARD_COUNT);
    }
  }

  /**
   * The rows for one shard, in a layout that only the stage's engine knows.
   *
   * @param batch the encoded rows, which stay valid; may be empty if {@code rowCount} is 0
   * @param inputRows returns the ascending index in the input of each row, until the next {@link
   *     #evaluate}. Unless the stage is ordered it may return null, as for combined rows.
   */
  record ShardRows(int rowCount, byte[] batch, Supplier<int @Nullable []> inputRows) {}
}
