package io.sealflow.worker;

import io.sealflow.worker.checkpoint.Checkpointer;
import io.sealflow.worker.progress.InputPosition;
import io.sealflow.worker.shard.Frontier;
import org.jspecify.annotations.Nullable;

/**
 * Holds a replica at a boundary until it has a checkpoint there: before its poison record, so that
 * later runs replay little, or at the switch point of a corrected jar.
 */
final class InputHold {
  /** About 5 s. */
  private static final int TIMEOUT_TICKS = 32;

  private final ShardReplica replica;
  private final Checkpointer checkpointer;
  private @Nullable InputPosition lastPosition;
  private int idleTickCount;

  InputHold(ShardReplica replica, Checkpointer checkpointer, Frontier boundary) {
    this.replica = replica;
    this.checkpointer = checkpointer;
    replica.setInputLimit(boundary);
  }

  void onTick() {
    InputPosition position = InputPosition.of(replica.getFrontier());
    idleTickCount = position.equals(lastPosition) ? idleTickCount + 1 : 0;
    lastPosition = position;
    if (replica.isAtInputLimit()) {
      checkpointer.expediteCheckpoint();
    }
  }

  boolean hasCheckpoint() {
    return replica.isAtInputLimit() && checkpointer.isCheckpointCurrent();
  }

  /** Peers that stop at an earlier boundary never let the output commit. */
  boolean hasTimedOut() {
    return idleTickCount > TIMEOUT_TICKS;
  }
}
