package io.sealflow.operators.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what an operator's tables can grow between two evictions, to {@link
 * StateCache#getMaxGrowthBytes}. A batch can reach more partitions than the heap holds if it is
 * long, or if they are large.
 */
public final class ChunkLimiter {
  private final List<PartitionTable> tables;

  /** Null if the tables never move to disk. */
  private final @Nullable StateCache cache;

  private long chunkStartBytes;

  /** What each row of the last chunk has added. */
  private long lastRowBytes;

  public ChunkLimiter(List<PartitionTable> tables) {
    this.tables = tables;
    StoredPartitions stored = tables.isEmpty() ? null : tables.getFirst().getStore().stored;
    cache = stored == null ? null : stored.cache;
  }

  /**
   * Returns the rows whose partitions fit the limit, even if each is the largest on disk.
   *
   * @param createdRowBytes what a row may add besides one partition of each table
   */
  public int getMaxRowCount(long createdRowBytes) {
    if (cache == null) {
      return Integer.MAX_VALUE;
    }
    long rowBytes = 1 + createdRowBytes;
    for (PartitionTable table : tables) {
      SlotStore store = table.getStore();
      if (store.stored != null) {
        rowBytes += Math.max(store.stored.getMaxLoadedBytes(), store.estimateMeanSlotBytes());
      }
    }
    return (int) Math.max(1, cache.getMaxGrowthBytes() / Math.max(rowBytes, lastRowBytes));
  }

  /** Returns the most rows that the next chunk may have; see {@link #getMaxRowCount}. */
  public int beginChunk(long createdRowBytes) {
    chunkStartBytes = cache == null ? 0 : cache.estimateBytes();
    return Math.min(Slots.CHUNK_ROW_COUNT, getMaxRowCount(createdRowBytes));
  }

  /** Follows the rows of {@link #beginChunk}, and calls {@link #evictGrowth}. */
  public void endChunk(int rowCount) {
    if (cache != null) {
      // A short chunk can add an array that later rows fill.
      long growthBytes = cache.estimateBytes() - chunkStartBytes - cache.getMaxArrayBytes();
      lastRowBytes = growthBytes / rowCount;
      evictGrowth();
    }
  }

  /** May evict, so no {@link Slots} of the tables may be in use. */
  public void evictGrowth() {
    if (cache != null && cache.hasUnreservedGrowth()) {
      tables.forEach(PartitionTable::evictExcess);
    }
  }

  /** Returns whether evictions could write {@code byteCount} bytes. */
  public boolean canEvict(long byteCount) {
    return cache == null || cache.hasDiskSpace(byteCount);
  }
}
