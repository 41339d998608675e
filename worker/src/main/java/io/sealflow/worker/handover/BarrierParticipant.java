package io.sealflow.worker.handover;

import io.sealflow.protocol.control.BarrierStatus;
import io.sealflow.protocol.control.ShardStatus.GroupOffsets;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.metadata.ComponentStart;
import io.sealflow.protocol.metadata.PoisonDecisions;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.worker.checkpoint.Checkpointer;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes one run of a replica through a {@link Replacement}: it pauses the sources, reads them
 * exactly to the barrier, and checkpoints once all its inputs have ended.
 */
public final class BarrierParticipant {
  /** A running replica. */
  public interface Target extends Checkpointer.Target {
    /** Sets the source offsets from which no entry is processed; null lifts the limits. */
    void setSourceLimits(@Nullable List<GroupOffsets> limits);

    /** Returns whether the committed output logs hold exactly the output of the frontier. */
    boolean isOutputSettled();

    /**
     * Returns whether input of {@code component}, or its output for custom code, waits for a seal.
     */
    boolean hasWaitingRows(String component);
  }

  private final ShardContext context;
  private final Target target;
  private final Checkpointer checkpointer;
  private final CodecCheck codecCheck;
  private final BooleanSupplier isRecomputing;

  /** The replacement whose phase the limits reflect; null if there are no limits. */
  private @Nullable Replacement current;

  private long pauseStartNanos;

  /** The components whose waiting records cancel the switch; null before the final checkpoint. */
  private @Nullable List<String> undrainedComponents;

  /** The replacement whose pause this replica has ended by itself. */
  private @Nullable Replacement abandoned;

  public BarrierParticipant(
      ShardContext context,
      Target target,
      Checkpointer checkpointer,
      CodecCheck codecCheck,
      BooleanSupplier isRecomputing) {
    this.isRecomputing = isRecomputing;
    this.codecCheck = codecCheck;
    this.context = context;
    this.target = target;
    this.checkpointer = checkpointer;
    onReplacementChange();
  }

  /** Must be called before the replica processes further input. */
  public void onReplacementChange() {
    Replacement replacement = context.metadata().getReplacement();
    if (replacement == null
        || !replacement.phase().isSwitching()
        || (abandoned != null && abandoned.id() == replacement.id())) {
      if (current != null) {
        target.setSourceLimits(null);
      }
      current = null;
      return;
    }
    if (current == null || current.id() != replacement.id()) {
      codecCheck.reset();
      undrainedComponents = null;
      pauseStartNanos = context.node().loop().getMonotonicNanos();
    }
    current = replacement;
    List<GroupOffsets> limits = new ArrayList<>();
    for (GroupOffsets reached : target.getFrontier().getMaxOffsets()) {
      LogGroup group = reached.group();
      if (group.kind() == LogGroup.Kind.SOURCE) {
        boolean hasBarrier = replacement.phase() != Replacement.Phase.PAUSING;
        limits.add(
            hasBarrier
                ? new GroupOffsets(group, replacement.barrier().getOffsets(group))
                : reached);
      }
    }
    target.setSourceLimits(limits);
  }

  /** Returns whether the replica may continue from a peer's checkpoint at {@code frontier}. */
  public boolean allowsCopy(Frontier frontier) {
    return current == null
        || (current.phase() != Replacement.Phase.PAUSING
            && getPosition(current).includes(frontier));
  }

  /** Advances the checkpoint of the barrier if it is due. Called often during a replacement. */
  public void advanceCheckpoint() {
    if (current != null && canAbandon(current)) {
      abandoned = current;
      onReplacementChange();
    }
    if (current != null && hasAllInput(current, target.getFrontier())) {
      if (isRecomputing.getAsBoolean()) {
        context.listener().onOutputMissing();
        return;
      }
      checkpointer.expediteCheckpoint(findSettledComponents(current));
      context.listener().onReady();
    }
  }

  /**
   * A leader would have cancelled the switch by now. The replica goes on as one that has missed the
   * pause, which is safe until it may have reported a final checkpoint. The other modes wait for
   * steps or cuts anyway.
   */
  private boolean canAbandon(Replacement replacement) {
    long pauseNanos = context.node().loop().getMonotonicNanos() - pauseStartNanos;
    return context.getStage().mode().hasWrittenOutputs()
        && replacement.phase() != Replacement.Phase.CHECKPOINTING
        && TimeUnit.NANOSECONDS.toMillis(pauseNanos) > replacement.timeout().durationMillis();
  }

  /**
   * Checks for waiting records and runs a slice of the {@link CodecCheck}, or returns false if none
   * is due.
   */
  public boolean continueCodecCheck() {
    if (current == null || !hasFinalCheckpoint(current)) {
      return false;
    }
    if (undrainedComponents == null) {
      undrainedComponents = findUndrainedComponents(current);
    }
    return codecCheck.runSlice(current.deployment(), findSettledComponents(current));
  }

  /** A correction is meant for the waiting records too, since more of them may be poison. */
  private List<String> findUndrainedComponents(Replacement replacement) {
    if (!PoisonDecisions.getCorrectionFingerprints(context.metadata()).isEmpty()) {
      return List.of();
    }
    return context.getStage().components().stream()
        .filter(name -> replacement.components().get(name) == ComponentStart.RESTORED_DRAINED)
        .filter(target::hasWaitingRows)
        .toList();
  }

  private @Nullable String getFailure() {
    return undrainedComponents == null || undrainedComponents.isEmpty()
        ? codecCheck.getFailure()
        : ("REFUSED: records from before the switch wait for a seal in %s, and would get new custom code or another state expiry. Replace the pipeline"
                + " when they are sealed, or give them the new definition with the --accept that the report names for those components")
            .formatted(undrainedComponents);
  }

  private boolean hasFinalCheckpoint(Replacement replacement) {
    return hasEnded(replacement, target.getFrontier())
        && checkpointer.isCheckpointCurrent(findSettledComponents(replacement));
  }

  /** Returns null unless a replacement is switching. */
  public @Nullable BarrierStatus getStatus() {
    if (current == null) {
      return null;
    }
    Frontier frontier = target.getFrontier();
    BarrierStatus.State state = BarrierStatus.State.PAUSED;
    if (hasFinalCheckpoint(current)
        && List.of().equals(undrainedComponents)
        && codecCheck.hasPassed()) {
      state = BarrierStatus.State.CHECKPOINTED;
    } else if (isDrained(current, frontier)) {
      state = BarrierStatus.State.DRAINED;
    }

    return new BarrierStatus(
        context.id().stage(),
        context.id().shard(),
        state,
        context.getInputOffsets(frontier),
        frontier.step(),
        context.getLogEnds(target.getOutputPositions()),
        getFailure(),
        List.of());
  }

  private List<String> findSettledComponents(Replacement replacement) {
    return context.findSettledComponents(replacement.components());
  }

  /** A shard that reads only sources need not wait until the other shards have drained. */
  private boolean hasAllInput(Replacement replacement, Frontier frontier) {
    boolean readsOnlySources =
        !context.getStage().mode().readsCuts()
            && frontier.feeds().stream().allMatch(BarrierPosition::isSource);
    return readsOnlySources ? isDrained(replacement, frontier) : hasEnded(replacement, frontier);
  }

  private boolean isDrained(Replacement replacement, Frontier frontier) {
    return replacement.phase() != Replacement.Phase.PAUSING
        && getPosition(replacement).matchesSources(frontier)
        && target.isOutputSettled();
  }

  private boolean hasEnded(Replacement replacement, Frontier frontier) {
    return replacement.phase() == Replacement.Phase.CHECKPOINTING
        && getPosition(replacement).isFinal(frontier, replacement.outputEnds())
        && target.isOutputSettled();
  }

  private BarrierPosition getPosition(Replacement replacement) {
    return new BarrierPosition(replacement.barrier(), context.getStage(), context.id().shard());
  }
}
