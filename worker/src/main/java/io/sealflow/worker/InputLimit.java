package io.sealflow.worker;

import io.sealflow.protocol.control.ReshardingMessages.ParentStatus;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.checkpoint.Checkpointer;
import io.sealflow.worker.handover.BarrierParticipant;
import io.sealflow.worker.handover.CodecCheck;
import io.sealflow.worker.handover.ReshardingParticipant;
import io.sealflow.worker.poison.ShardProgram;
import io.sealflow.worker.poison.SkipPoints;
import io.sealflow.worker.progress.InputPosition;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides how far a running replica may read. In order of precedence, it stops at a boundary until
 * it has a checkpoint there, at the barrier of a resharding, where it is while its replay is
 * suspended, or at the barrier of a replacement. On its way to any of these, it pauses at each of
 * the {@link SkipPoints}.
 */
final class InputLimit {
  /** About 5 s. Peers that stop at an earlier boundary never let the output commit. */
  private static final int TIMEOUT_TICKS = 32;

  private final ShardContext context;
  private final ShardReplica replica;
  private final Checkpointer checkpointer;
  private final BarrierParticipant barrier;
  private final ReshardingParticipant resharding;
  private final boolean isSwitchPoint;
  private final List<String> settledComponents;

  private final SkipPoints skipPoints;
  private @Nullable Frontier nextSkipPoint;

  /** The limit apart from {@link #nextSkipPoint}. */
  private @Nullable Frontier requestedLimit;

  private boolean awaitsCheckpoint;
  private @Nullable InputPosition lastPosition;
  private int idleTickCount;

  /**
   * Applies the first limit.
   *
   * @param program its switch point, if it has one, ends the run
   * @param poisonBoundary the last boundary before a known poison record, or null. A checkpoint
   *     there lets later runs replay little.
   */
  InputLimit(
      ShardContext context,
      ShardReplica replica,
      Checkpointer checkpointer,
      CheckpointStore store,
      ShardProgram program,
      @Nullable Frontier poisonBoundary,
      SkipPoints skipPoints,
      BooleanSupplier hasKnownVotes) {
    this.skipPoints = skipPoints;
    nextSkipPoint = skipPoints.findNextPoint(replica.getFrontier());
    this.context = context;
    this.replica = replica;
    this.checkpointer = checkpointer;
    barrier =
        new BarrierParticipant(
            context,
            replica,
            checkpointer,
            new CodecCheck(context, store, program.pipeline()),
            replica::isRecomputing);
    isSwitchPoint = program.switchPoint() != null;
    settledComponents =
        isSwitchPoint ? ShardProgram.findCustomComponents(context, program.pipeline()) : List.of();
    awaitsCheckpoint = isSwitchPoint || poisonBoundary != null;
    if (awaitsCheckpoint) {
      requestedLimit = isSwitchPoint ? program.switchPoint() : poisonBoundary;
    }
    resharding =
        new ReshardingParticipant(
            context,
            replica,
            checkpointer,
            () -> hasKnownVotes.getAsBoolean() && nextSkipPoint == null && !awaitsCheckpoint);
    resharding.advance();
    applyLimit();
  }

  /** Must be called after a change of a resharding, before the replica processes further input. */
  void advanceResharding() {
    if (resharding.advance()) {
      applyLimit();
    }
  }

  @Nullable ParentStatus getParentStatus() {
    return resharding.getStatus();
  }

  /** Returns null while the replica has another limit. */
  @Nullable BarrierParticipant getBarrier() {
    return replica.hasInputLimit() ? null : barrier;
  }

  void passSkipPoint() {
    if (nextSkipPoint != null
        && replica.isAtInputLimit()
        && replica.getFrontier().hasReached(nextSkipPoint)) {
      nextSkipPoint = skipPoints.findNextPoint(replica.getFrontier());
      applyLimit();
    }
  }

  boolean continueCodecCheck() {
    return barrier.continueCodecCheck();
  }

  /** Returns whether the replica may continue from a peer's checkpoint at {@code frontier}. */
  boolean allowsCopy(Frontier frontier) {
    return barrier.allowsCopy(frontier) && resharding.allowsCopy(frontier);
  }

  /** Returns true once the replica has its checkpoint at the switch point. */
  boolean onTick(boolean isSuspended) {
    if (awaitsCheckpoint) {
      return advanceCheckpoint();
    }
    if (!isSuspended || context.isSwitching()) {
      liftLimit();
    } else if (!replica.hasInputLimit()) {
      requestedLimit = replica.getFrontier();
      applyLimit();
    }
    return false;
  }

  private int countIdleTicks() {
    InputPosition position = InputPosition.of(replica.getFrontier());
    idleTickCount = position.equals(lastPosition) ? idleTickCount + 1 : 0;
    lastPosition = position;
    return idleTickCount;
  }

  private boolean advanceCheckpoint() {
    boolean hasTimedOut = countIdleTicks() > TIMEOUT_TICKS;
    if (replica.isAtInputLimit()) {
      checkpointer.expediteCheckpoint(settledComponents);
    }
    boolean hasCheckpoint =
        replica.isAtInputLimit() && checkpointer.isCheckpointCurrent(settledComponents);
    if (!isSwitchPoint && (hasCheckpoint || hasTimedOut)) {
      awaitsCheckpoint = false;
      liftLimit();
    }
    return isSwitchPoint && hasCheckpoint;
  }

  private void liftLimit() {

    if (requestedLimit != null) {
      requestedLimit = null;
      applyLimit();
    }
  }

  /** The barrier may have changed meanwhile, and its limits replace a lifted one. */
  private void applyLimit() {
    Frontier limit = resharding.getLimit();
    if (limit == null
        || (awaitsCheckpoint
            && requestedLimit != null
            && context.hasReached(limit, requestedLimit))) {
      limit = requestedLimit;
    }
    if (nextSkipPoint != null && (limit == null || !nextSkipPoint.hasReached(limit))) {
      limit = nextSkipPoint;
    }
    if (limit != null) {
      replica.setInputLimit(limit);
    } else if (replica.hasInputLimit()) {
      replica.setInputLimit(null);
      barrier.onReplacementChange();
    }
  }
}
