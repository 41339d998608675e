package io.sealflow.worker;

import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.protocol.memory.MemoryReservation;
import io.sealflow.store.budget.NodeBudget;
import io.sealflow.worker.checkpoint.CheckpointPermits;
import io.sealflow.worker.input.WindowStateLimit;
import io.sealflow.worker.shard.InputBuffer;
import java.util.function.LongSupplier;

/**
 * Divides a worker's memory pool. The state cache is the one use that shrinks when the others grow.
 *
 * @param pool all of it. The read-ahead of each replica is reserved here
 * @param budget the waiting rows and the cached state of the engines
 * @param checkpoints the buffers of the state files that are being written
 * @param spareReadAhead what busy streams read ahead beyond their replica's reservation
 * @param writeBuffers the evicted entries that are being written
 */
record WorkerMemory(
    MemoryPool pool,
    NodeBudget budget,
    WindowStateLimit windowLimit,
    CheckpointPermits checkpoints,
    MemoryPool spareReadAhead,
    MemoryPool writeBuffers) {
  // As multiples of the setting memoryBudgetBytes, which is a quarter of the heap by default. The
  // rest of the heap is for output logs, transient batches and the garbage collector.
  private static final double MIN_POOL_FACTOR = 1.75;
  private static final double MAX_POOL_FACTOR = 2.4;
  private static final double MIN_STATE_FACTOR = 1.25;
  private static final double MAX_STATE_FACTOR = 1.9;
  private static final double CHECKPOINT_FACTOR = 0.25;
  private static final double SPARE_READ_AHEAD_FACTOR = 0.25;
  private static final double WRITE_BUFFER_FACTOR = 0.25;

  private static final int STATE_MARGIN_BYTES = 32 << 20;

  /** Libraries, metadata, arenas, and the batches of one call of an engine. */
  private static final int UNPOOLED_BYTES = 24 << 20;

  /** What one replica reserves outside its engine. */
  record Buffers(
      MemoryReservation readAhead, CheckpointPermits.Permit checkpoint, MemoryReservation windows) {
    void close() {
      readAhead.close();
      checkpoint.release();
      windows.close();
    }
  }

  /** The old generation of a small heap holds three budgets, and needs a sixth of that free. */
  private static long getPoolBytes(WorkerSettings settings) {
    double budgetBytes = (double) settings.memoryBudgetBytes();
    return (long)
        Math.clamp(
            2.5 * budgetBytes - (double) UNPOOLED_BYTES / settings.processWorkerCount(),
            MIN_POOL_FACTOR * budgetBytes,
            MAX_POOL_FACTOR * budgetBytes);
  }

  /** What is outside the pool hardly grows with the heap, so a larger one caches a larger share. */
  private static long getStateBytes(WorkerSettings settings) {
    double budgetBytes = (double) settings.memoryBudgetBytes();
    return (long)
        Math.max(
            MIN_STATE_FACTOR * budgetBytes,
            MAX_STATE_FACTOR * budgetBytes
                - (double) STATE_MARGIN_BYTES / settings.processWorkerCount());
  }

  /** Creates the buffer of the node's input. Its limit shrinks with that of the waiting rows. */
  InputBuffer createInputBuffer(Disk disk, LongSupplier spillSpaceBytes) {
    return new InputBuffer(
        pool, spareReadAhead, budget::getCurrentLimitBytes, disk, spillSpaceBytes);
  }

  static WorkerMemory create(WorkerSettings settings, LongSupplier spillSpaceBytes) {
    long memoryBudgetBytes = settings.memoryBudgetBytes();
    MemoryPool pool = new MemoryPool(getPoolBytes(settings));
    return new WorkerMemory(
        pool,
        new NodeBudget(pool, memoryBudgetBytes, getStateBytes(settings), spillSpaceBytes),
        new WindowStateLimit(memoryBudgetBytes),
        new CheckpointPermits(
            pool.createChild((long) (CHECKPOINT_FACTOR * (double) memoryBudgetBytes))),
        pool.createChild((long) (SPARE_READ_AHEAD_FACTOR * (double) memoryBudgetBytes)),
        pool.createChild((long) (WRITE_BUFFER_FACTOR * (double) memoryBudgetBytes)));
  }
}
