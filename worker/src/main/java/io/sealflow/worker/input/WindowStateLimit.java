package io.sealflow.worker.input;

import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.protocol.memory.MemoryReservation;

/**
 * Keeps the shards of a node from opening further windows while the open ones exceed its cache.
 * Their input can wait in its log, which is cheaper than an eviction and a later read.
 */
public final class WindowStateLimit {
  private final long memoryBudgetBytes;

  /** Only sums the windows, in memory and on disk. The state pool accounts for their heap. */
  private final MemoryPool windows = new MemoryPool(Long.MAX_VALUE);

  public WindowStateLimit(long memoryBudgetBytes) {
    this.memoryBudgetBytes = memoryBudgetBytes;
  }

  /** Returns the reservation that a shard keeps at the size of its open windows. */
  public MemoryReservation openReservation() {
    return windows.openReservation();
  }

  /**
   * Returns whether a shard with {@code shardStateBytes} in open windows must take no row that its
   * next step does not need.
   */
  boolean isExhausted(long shardStateBytes) {
    long totalBytes = windows.getReservedBytes();
    return totalBytes > memoryBudgetBytes + memoryBudgetBytes / 4
        && shardStateBytes > Math.min(totalBytes / 32, memoryBudgetBytes / 16);
  }
}
