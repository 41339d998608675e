package io.sealflow.worker;

import io.sealflow.protocol.feed.LogLocator;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.Replication;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.checkpoint.Checkpointer;
import io.sealflow.worker.handover.BarrierParticipant;
import io.sealflow.worker.handover.CodecCheck;
import io.sealflow.worker.progress.InputPosition;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides how far a running replica may read. In order of precedence, it stops at a boundary until
 * it has a checkpoint there, at the {@link ProcessedInput} of earlier runs until it has reached
 * that, where it is while its replay is suspended, or at a barrier. On its way to any of these, it
 * pauses at each of the {@link SkipPoints}.
 */
final class InputLimit {
  /** About 5 s. Peers that stop at an earlier boundary never let the output commit. */
  private static final int TIMEOUT_TICKS = 32;

  /** About 30 s without input from live nodes, which may have lost it, as after a restore. */
  private static final int REPLAY_TIMEOUT_TICKS = 190;

  private final ShardContext context;
  private final ShardReplica replica;
  private final Checkpointer checkpointer;
  private final BarrierParticipant barrier;
  private final boolean isSwitchPoint;
  private final List<String> settledComponents;
  private final @Nullable ProcessedInput processedInput;
  private final SkipPoints skipPoints;
  private @Nullable Frontier nextSkipPoint;

  /** The limit apart from {@link #nextSkipPoint}. */
  private @Nullable Frontier requestedLimit;

  private boolean awaitsCheckpoint;
  private @Nullable InputPosition lastPosition;
  private int idleTickCount;

  /**
   * The {@link ProcessedInput} of earlier runs, until this run has reached it. A run that passed it
   * in only some feeds, or only in its step, would store a frontier that no run has reached, and
   * that can include callbacks which have never run.
   */
  private @Nullable Frontier replayEnd;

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
      SkipPoints skipPoints) {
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
    processedInput =
        ProcessedInput.isNeeded(context, program.pipeline())
            ? new ProcessedInput(context, store)
            : null;
    isSwitchPoint = program.switchPoint() != null;
    settledComponents =
        isSwitchPoint ? ShardProgram.findCustomComponents(context, program.pipeline()) : List.of();
    awaitsCheckpoint = isSwitchPoint || poisonBoundary != null;
    if (awaitsCheckpoint) {
      requestedLimit = isSwitchPoint ? program.switchPoint() : poisonBoundary;
    } else if (processedInput != null
        && !context.metadata().isSwitching()
        && !context.hasReached(replica.getFrontier(), processedInput.getFrontier())) {
      replayEnd = processedInput.getFrontier();
      requestedLimit = replayEnd;
    }
    applyLimit();
  }

  /**
   * Returns null while the replica has another limit. A switch lifts {@link #replayEnd}, which may
   * lie beyond its barrier.
   */
  @Nullable BarrierParticipant getBarrier() {
    if (replayEnd != null && context.metadata().isSwitching()) {
      liftLimit();
    }
    return replica.hasInputLimit() ? null : barrier;
  }

  void recordProcessedInput() {
    if (processedInput != null) {
      processedInput.releaseOutput(replica);
    }
    if (nextSkipPoint != null
        && replica.isAtInputLimit()
        && replica.getFrontier().hasReached(nextSkipPoint)) {
      nextSkipPoint = skipPoints.findNextPoint(replica.getFrontier());
      applyLimit();
    }
    if (replayEnd != null && replica.isAtInputLimit()) {
      liftLimit();
    }
  }

  boolean awaitsCheckpoint() {
    return awaitsCheckpoint;
  }

  boolean continueCodecCheck() {
    return barrier.continueCodecCheck();
  }

  /** Returns whether the replica may continue from a peer's checkpoint at {@code frontier}. */
  boolean allowsCopy(Frontier frontier) {
    return barrier.allowsCopy(frontier);
  }

  /** Returns true once the replica has its checkpoint at the switch point. */
  boolean onTick(boolean isSuspended) {
    if (awaitsCheckpoint) {
      return advanceCheckpoint();
    }
    if (replayEnd != null) {
      // Without credit, the replica may have to follow the writer beyond replayEnd.
      if (countIdleTicks() > (replica.isInputPaused() ? TIMEOUT_TICKS : REPLAY_TIMEOUT_TICKS)) {
        liftLimit();
      }
    } else if (!isSuspended || context.metadata().isSwitching()) {
      liftLimit();
    } else if (!replica.hasInputLimit()) {
      requestedLimit = replica.getFrontier();
      applyLimit();
    }
    return false;
  }

  private int countIdleTicks() {
    InputPosition position = InputPosition.of(replica.getFrontier());
    idleTickCount = position.equals(lastPosition) && !awaitsLogQuorum() ? idleTickCount + 1 : 0;
    lastPosition = position;
    return idleTickCount;
  }

  /**
   * Returns whether the limit must outlast the outage of a log below it. Records of a feed that no
   * step awaits can wait for a step, so only its stage can merge frontiers into a false one.
   */
  private boolean awaitsLogQuorum() {
    Frontier limit = requestedLimit;
    if (processedInput == null
        || limit == null
        || !context.readsSteps()
        || context.getStage().feeds().stream()
            .allMatch(feed -> context.topology().feeds().get(feed).awaited())) {
      return false;
    }
    List<GroupPosition> positions = replica.getFrontier().feeds();
    return IntStream.range(0, positions.size())
        .anyMatch(feed -> lacksLogQuorum(positions.get(feed), limit.feeds().get(feed)));
  }

  /** Counts the nodes that are down, because the live ones may be the empty targets of a repair. */
  private boolean lacksLogQuorum(GroupPosition position, GroupPosition end) {
    LogLocator locator = context.metadata().createLogLocator(null);
    return IntStream.range(0, end.offsets().length)
        .filter(logIndex -> position.getOffset(logIndex) < end.getOffset(logIndex))
        .mapToObj(
            logIndex ->
                locator.getReplicaNodes(end.group().getLog(logIndex), position.getOffset(logIndex)))
        .anyMatch(
            nodes ->
                nodes.stream().filter(nodeId -> !context.metadata().isLive(nodeId)).count()
                    >= Replication.QUORUM);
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
    replayEnd = null;
    if (requestedLimit != null) {
      requestedLimit = null;
      applyLimit();
    }
  }

  /** The barrier may have changed meanwhile, and its limits replace a lifted one. */
  private void applyLimit() {
    Frontier limit =
        nextSkipPoint == null
                || (requestedLimit != null && nextSkipPoint.hasReached(requestedLimit))
            ? requestedLimit
            : nextSkipPoint;
    if (limit != null) {
      replica.setInputLimit(limit);
    } else if (replica.hasInputLimit()) {
      replica.setInputLimit(null);
      barrier.onReplacementChange();
    }
  }
}
