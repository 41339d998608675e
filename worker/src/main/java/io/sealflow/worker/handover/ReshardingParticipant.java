package io.sealflow.worker.handover;

import io.sealflow.protocol.control.ReshardingMessages.ParentStatus;
import io.sealflow.protocol.control.ReshardingMessages.ParentStatus.State;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.Resharding;
import io.sealflow.protocol.metadata.Resharding.Phase;
import io.sealflow.worker.checkpoint.Checkpointer;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Takes one run of a parent's replica through a {@link Resharding}, and decides where it stops. */
public final class ReshardingParticipant {
  /** A running replica. */
  public interface Target extends BarrierParticipant.Target {
    boolean isAtBoundary();

    boolean isRecomputing();
  }

  /** This run's part in one attempt. */
  private static final class Attempt {
    final StateFlush flush;
    Resharding record;
    long phaseStartNanos;

    boolean hasBarrier;
    boolean isAbandoned;

    Attempt(Resharding record, StateFlush flush, long nowNanos) {
      this.flush = flush;
      this.record = record;
      phaseStartNanos = nowNanos;
    }
  }

  private final ShardContext context;
  private final Target target;
  private final Checkpointer checkpointer;
  private final BooleanSupplier hasKnownVotes;
  private @Nullable Attempt attempt;
  private @Nullable Frontier limit;

  /**
   * Creates the participant; {@link #advance} must follow before the replica processes input.
   *
   * @param hasKnownVotes whether the journal has every entry for which this replica, or the node
   *     that it replaces, may have voted, and no skip of a record lies ahead
   */
  public ReshardingParticipant(
      ShardContext context,
      Target target,
      Checkpointer checkpointer,
      BooleanSupplier hasKnownVotes) {
    this.context = context;
    this.target = target;
    this.checkpointer = checkpointer;
    this.hasKnownVotes = hasKnownVotes;
  }

  /** Returns the input beyond which the replica must not go, or null. */
  public @Nullable Frontier getLimit() {
    return limit;
  }

  /** Returns whether the replica may continue from a peer's checkpoint at {@code frontier}. */
  public boolean allowsCopy(Frontier frontier) {
    return limit == null || (attempt != null && attempt.hasBarrier && limit.hasReached(frontier));
  }

  /**
   * Follows the metadata and the replica's progress. Returns whether the limit may have changed.
   */
  public boolean advance() {
    Resharding running =
        context.hasCorrection()
            ? null
            : Resharding.findRunning(context.metadata(), context.id().stage());

    boolean hasChanged = false;
    if (attempt != null && (running == null || running.attemptId() != attempt.record.attemptId())) {
      attempt.flush.close();
      attempt = null;
      hasChanged = liftLimit();
    }
    if (running == null) {
      return hasChanged;
    }
    long nowNanos = context.node().loop().getMonotonicNanos();
    Attempt current =
        attempt == null
            ? new Attempt(
                running, new StateFlush(target.getEngine(), checkpointer, nowNanos), nowNanos)
            : attempt;
    attempt = current;
    if (running.phase().isSwitching() != current.record.phase().isSwitching()) {
      current.phaseStartNanos = nowNanos;
    }
    current.record = running;
    Duration elapsed = Duration.ofNanos(nowNanos - current.phaseStartNanos);
    if (!running.phase().isSwitching()) {
      if (current.flush.advance(nowNanos)) {
        context.listener().onReady();
      }
      return hasChanged;
    }
    // A leader would have cancelled it by now. Before this phase, no final checkpoint is reported.
    current.isAbandoned |=
        running.phase() != Phase.CHECKPOINTING
            && elapsed.toMillis() > running.request().timeoutMillis();
    hasChanged |= current.isAbandoned ? liftLimit() : updateLimit(current);
    if (isDrained(current) && current.hasBarrier) {
      checkpointer.expediteCheckpoint(List.of());
      context.listener().onReady();
    }
    return hasChanged;
  }

  private boolean liftLimit() {
    boolean hadLimit = limit != null;
    limit = null;
    return hadLimit;
  }

  /** A shard that inherits an order ends with its input log, and needs no barrier of its own. */
  private boolean updateLimit(Attempt current) {
    if (current.hasBarrier) {
      return false;
    }
    if (inheritsOrder()) {
      current.hasBarrier = hasReadInputLog(current.record);
      limit = current.hasBarrier ? target.getFrontier() : null;
      return current.hasBarrier;
    }
    if (current.record.phase() != Phase.PAUSING) {
      current.hasBarrier = true;
      limit =
          Frontier.of(
              current.record.getBarrier(
                  context.getShards().getLatestShards(), context.id().shard()));
      return true;
    }
    if (limit == null && hasReproducedVotes()) {
      limit = target.getFrontier();
      return true;
    }
    return false;
  }

  private boolean hasReadInputLog(Resharding resharding) {
    GroupPosition input = target.getFrontier().feeds().getFirst();
    LogId log = input.group().getLog(context.id().shard());
    return resharding.outputEnds().stream()
        .anyMatch(end -> end.log().equals(log) && end.offset() == input.getOffset(log.index()));
  }

  private boolean inheritsOrder() {
    return context.getStage().mode().readsOneLog();
  }

  /** Otherwise, output of input beyond this replica's position may have been committed. */
  private boolean hasReproducedVotes() {
    return hasKnownVotes.getAsBoolean() && !target.isRecomputing();
  }

  private boolean isDrained(Attempt current) {
    if (current.isAbandoned || !target.isOutputSettled() || !hasReproducedVotes()) {
      return false;
    }
    return inheritsOrder()
        || (current.hasBarrier
            && limit != null
            && target.getFrontier().toPosition().matchesPosition(limit.toPosition()));
  }

  /** Returns null unless a resharding is running. */
  public @Nullable ParentStatus getStatus() {
    Attempt current = attempt;
    if (current == null) {
      return null;
    }
    boolean isSwitching = current.record.phase().isSwitching();
    State state = current.flush.isComplete() ? State.FLUSHED : State.RUNNING;
    if (isSwitching && isDrained(current)) {
      boolean isFinal =
          current.record.phase() == Phase.CHECKPOINTING
              && current.hasBarrier
              && checkpointer.isCheckpointCurrent(List.of());
      state = isFinal ? State.CHECKPOINTED : State.DRAINED;
    } else if (limit != null && target.isAtBoundary() && hasReproducedVotes()) {
      state = State.PAUSED;
    }
    return new ParentStatus(
        context.id().stage(),
        context.id().shard(),
        current.record.attemptId(),
        state,
        isSwitching ? target.getFrontier().toPosition() : null,
        state.compareTo(State.DRAINED) >= 0
            ? context.getLogEnds(target.getOutputPositions())
            : List.of());
  }
}
