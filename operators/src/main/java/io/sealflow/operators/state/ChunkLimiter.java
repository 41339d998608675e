package io.sealflow.operators.state;

import java.util.List;

/**
 * Bounds what an operator's tables can grow between two evictions. A batch can reach more
 * partitions than the heap holds if it is long, or if they have large objects.
 */
public final class ChunkLimiter {
  private static final long MAX_GROWTH_BYTES = 4 << 20;

  private final List<PartitionTable> tables;

  /** The mean heap of a row's partitions. */
  private long rowBytes;

  private long growthBytes;

  public ChunkLimiter(List<PartitionTable> tables) {
    this.tables = tables;
  }

  /** Returns the most rows that the next chunk may have. */
  public int beginChunk() {
    rowBytes = 1;
    for (PartitionTable table : tables) {
      SlotStore store = table.getStore();
      if (store.stored != null) {
        rowBytes += Math.max(store.stored.partitionBytes, store.estimateMeanSlotBytes());
      }
    }
    return Math.clamp(MAX_GROWTH_BYTES / rowBytes, 1, Slots.CHUNK_ROW_COUNT);
  }

  /** May evict, so no {@link Slots} of the tables may be in use. */
  public void endChunk(int rowCount) {
    growthBytes += rowCount * rowBytes;
    if (growthBytes >= MAX_GROWTH_BYTES) {
      growthBytes = 0;
      tables.forEach(PartitionTable::evictExcess);
    }
  }
}
