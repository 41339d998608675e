package io.sealflow.engine.feed;

import io.sealflow.engine.partition.Sharding;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.BatchEncoder;
import io.sealflow.protocol.engine.FeedEvaluator.ShardRows;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a feed, in the order of their shards.
 *
 * @param shardStarts each shard's first row, then the row count; null if every reader takes all
 *     rows
 * @param storedIndexes for an ordered stage, the stored row that each row stems from
 */
record FeedRows(Rows rows, int @Nullable [] shardStarts, int @Nullable [] storedIndexes) {
  private static final byte[] NO_BATCH = {};

  static FeedRows divide(
      Rows rows, int[] shardColumns, int shardCount, int @Nullable [] storedIndexes) {
    int rowCount = rows.getRowCount();
    if (shardCount == 1 || rowCount == 0) {
      return new FeedRows(rows, null, storedIndexes);
    }
    Sharding.Assignment assignment =
        Sharding.assignRows(rows.project(shardColumns).toBatch(), shardCount, rows.getArena());
    return new FeedRows(
        rows.select(assignment.rows(), rowCount),
        assignment.starts(),
        storedIndexes == null
            ? null
            : Rows.composeIndexes(storedIndexes, assignment.rows(), rowCount, rows.getArena()));
  }

  ShardRows encodeShard(int shard, BatchEncoder encoder) {
    int from = shardStarts == null ? 0 : shardStarts[shard];
    int to = shardStarts == null ? rows.getRowCount() : shardStarts[shard + 1];
    return new ShardRows(
        to - from,
        to == from ? NO_BATCH : rows.encode(from, to, encoder),
        storedIndexes == null ? null : Arrays.copyOfRange(storedIndexes, from, to));
  }
}
