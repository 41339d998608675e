package io.sealflow.engine.partition;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.Timestamps;
import io.sealflow.protocol.engine.ShardRange;

/**
 * Assigns rows to shards by a hash of their values. Checkpoints and replicas depend on the
 * function, so it must not change.
 */
public final class Sharding {
  private static final long MULTIPLIER = 0xd6e8feb86659fd93L;
  private static final long NEGATIVE_ZERO = Double.doubleToLongBits(-0.0);

  private Sharding() {}

  /**
   * Row indexes grouped by shard.
   *
   * @param rows ascending within each shard
   * @param starts for each shard its first position in {@code rows}, then the row count
   */
  public record Assignment(int[] rows, int[] starts) {}

  public static Assignment assignRows(Batch keys, int shardCount, ArrayArena arena) {
    int rowCount = keys.rowCount();
    long[] shards = computeHashes(keys, arena);
    int[] starts = new int[shardCount + 1];
    for (int row = 0; row < rowCount; row++) {
      shards[row] = ShardRange.getShard(shards[row], shardCount);
      starts[(int) shards[row] + 1]++;
    }
    for (int shard = 0; shard < shardCount; shard++) {
      starts[shard + 1] += starts[shard];
    }
    int[] rows = arena.allocateInts(rowCount);
    scatterRows(shards, starts.clone(), rows, rowCount);
    return new Assignment(rows, starts);
  }

  /** Returns a hash of each row. Its leading bits select the shard. */
  public static long[] computeHashes(Batch keys, ArrayArena arena) {
    long[] hashes = arena.allocateZeros(keys.rowCount());
    for (Column column : keys.columns()) {
      mixValues(getComparableValues(column, keys.rowCount(), arena), hashes, keys.rowCount());
    }
    return hashes;
  }

  private static void scatterRows(long[] shards, int[] positions, int[] rows, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      rows[positions[(int) shards[row]]++] = row;
    }
  }

  private static void mixValues(long[] values, long[] hashes, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long hash = (hashes[row] + values[row]) * MULTIPLIER;
      hashes[row] = (hash ^ (hash >>> Integer.SIZE)) * MULTIPLIER;
    }
  }

  private static long[] getComparableValues(Column column, int rowCount, ArrayArena arena) {
    if (column.type() != FieldType.STRING && column.type() != FieldType.FLOAT64) {
      // Times that match at the coarser of two precisions belong to one shard.
      return Timestamps.roundToMillis(column, rowCount, arena).values();
    }
    long[] values = arena.allocateLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      values[row] = column.isNull(row) ? 0 : getComparableValue(column, row);
    }
    return values;
  }

  /** Dictionary indexes differ between batches, and -0.0 equals 0.0. */
  private static long getComparableValue(Column column, int row) {
    if (column.type() == FieldType.STRING) {
      return column.getString(row).hashCode();
    }
    return column.values()[row] == NEGATIVE_ZERO ? 0 : column.values()[row];
  }
}
