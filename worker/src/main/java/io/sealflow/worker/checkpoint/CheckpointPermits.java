package io.sealflow.worker.checkpoint;

import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.protocol.memory.MemoryReservation;
import java.util.ArrayList;
import java.util.List;

/**
 * Admits the snapshots of a node's replicas to the pool of their buffers, in the order of their
 * requests. A replica can only start one between two steps, so buffers stay free for the oldest
 * requests. That is at most half of the pool, because a step can be stalled.
 */
public final class CheckpointPermits {
  /** The buffers of a state file, its block encoders and one block. */
  private static final long MAX_BUFFER_BYTES = 2 << 20;

  /** A smaller pool still admits this many snapshots, so that a paused replica delays no other. */
  private static final int MIN_PERMIT_COUNT = 4;

  /** One replica's right to write a snapshot. */
  public final class Permit {
    private final MemoryReservation memory = pool.openReservation();
    private boolean hasRecentRequest;

    private Permit() {}

    /** A refused request keeps its position until {@link #onTick} finds it abandoned. */
    boolean tryAcquire() {
      hasRecentRequest = true;
      if (!waiting.contains(this)) {
        waiting.add(this);
      }
      long keptBytes = Math.min(waiting.indexOf(this) * bufferBytes, pool.getCapacityBytes() / 2);
      if (memory.getBytes() == 0 && pool.getOwnFreeBytes() < keptBytes + bufferBytes) {
        return false;
      }
      acquire();
      return true;
    }

    /** Takes the buffers even if that exceeds the pool. */
    void acquire() {
      waiting.remove(this);
      memory.setBytes(bufferBytes);
    }

    void onTick(boolean isCheckpointDue) {
      if (!isCheckpointDue && !hasRecentRequest) {
        waiting.remove(this);
      }
      hasRecentRequest = false;
    }

    /** Returns the buffers, or withdraws the request. The permit can be acquired again. */
    public void release() {
      waiting.remove(this);
      memory.close();
    }
  }

  private final MemoryPool pool;
  private final long bufferBytes;

  /** The oldest request first. */
  private final List<Permit> waiting = new ArrayList<>();

  public CheckpointPermits(MemoryPool pool) {
    this.pool = pool;
    bufferBytes = Math.min(MAX_BUFFER_BYTES, pool.getCapacityBytes() / MIN_PERMIT_COUNT);
  }

  public Permit createPermit() {
    return new Permit();
  }
}
