package io.sealflow.engine.feed;

import io.sealflow.engine.partition.Sharding;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.BatchEncoder;
import io.sealflow.protocol.engine.FeedEvaluator.ShardRows;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a feed, in the order of their shards.
 *
 * @param shardStarts each shard's first row, then the row count; null if every reader takes all
 *     rows
 * @param order the index of each row before the division; null if that is its own
 * @param storedIndexes returns by that index the stored row that a row stems from; null if rows do
 *     not stem from single stored rows
 */
record FeedRows(
    Rows rows,
    int @Nullable [] shardStarts,
    int @Nullable [] order,
    @Nullable Supplier<int[]> storedIndexes) {
  private static final byte[] NO_BATCH = {};

  static FeedRows divide(FeedProgram.Output output, int shardCount) {
    Rows rows = output.rows();
    int[] shardColumns = output.shardColumns();
    Supplier<int[]> storedIndexes = output.storedIndexes();
    int rowCount = rows.getRowCount();
    if (shardColumns == null || shardCount == 1 || rowCount == 0) {
      return new FeedRows(rows, null, null, storedIndexes);
    }
    Sharding.Assignment assignment =
        Sharding.assignRows(rows.project(shardColumns).toBatch(), shardCount, rows.getArena());
    return new FeedRows(
        rows.select(assignment.rows(), rowCount),
        assignment.starts(),
        assignment.rows(),
        storedIndexes);
  }

  ShardRows encodeShard(int shard, BatchEncoder encoder) {
    int from = shardStarts == null ? 0 : shardStarts[shard];
    int to = shardStarts == null ? rows.getRowCount() : shardStarts[shard + 1];
    return new ShardRows(
        to - from,
        to == from ? NO_BATCH : rows.encode(from, to, encoder),
        () -> storedIndexes == null ? null : selectIndexes(storedIndexes.get(), from, to));
  }

  private int[] selectIndexes(int[] indexes, int from, int to) {
    if (order == null) {
      return Arrays.copyOfRange(indexes, from, to);
    }
    int[] selected = new int[to - from];
    for (int row = from; row < to; row++) {
      selected[row - from] = indexes[order[row]];
    }
    return selected;
  }
}
