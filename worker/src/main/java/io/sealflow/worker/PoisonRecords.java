package io.sealflow.worker;

import io.sealflow.protocol.control.ShardStatus.PoisonStop;
import io.sealflow.protocol.control.ShardStatus.SkipMode;
import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.PoisonRecordException;
import io.sealflow.protocol.engine.RecordOccurrence;
import io.sealflow.protocol.id.PoisonRecord;
import io.sealflow.protocol.metadata.PoisonDecisions.Decision;
import io.sealflow.protocol.metadata.PoisonDecisions.InputPoint;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.protocol.wire.SinceRevision;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.checkpoint.Manifest;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import io.sealflow.worker.shard.ShardScheduler;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The poison records of one replica: those that operators have skipped, and the one that stops it.
 * That one is stored in a marker file, so that later runs stop before its callback.
 */
final class PoisonRecords {
  private static final RecordCodec<Marker> CODEC = RecordCodec.of(Marker.class);

  /** About 5 s, in which a replica at a stop point reads the input on which it had failed. */
  private static final int STOP_POINT_TICKS = 32;

  /**
   * A failed callback. It is tried again after a decision, or if the node starts with other limits.
   *
   * @param isFirstAttempt false if this replica has stored output of later input in an earlier run
   * @param recordNumber the {@link #recordCount} at the failure
   * @param predecessorOffsets see {@link PredecessorVotes#getEndOffsets}
   */
  public record Marker(
      PoisonStop stop,
      String message,
      boolean isFirstAttempt,
      long timeoutMillis,
      long heapBytes,
      @SinceRevision(3) long recordNumber,
      @SinceRevision(3) long @Nullable [] predecessorOffsets) {}

  /**
   * A run without a known record, up to a checkpoint at the {@link ProcessedInput}. A skip would
   * otherwise apply to an equal record whose output has been released.
   */
  private enum EqualRecordReplay {
    NOT_STARTED,
    RUNNING,
    FINISHED
  }

  private final ShardContext context;
  private final CheckpointStore store;
  private final Duration timeout;
  private final FailedOccurrences occurrences;
  private final PredecessorVotes predecessorVotes;
  private List<Decision> decisions = List.of();
  private @Nullable Marker marker;
  private EqualRecordReplay equalRecordReplay = EqualRecordReplay.NOT_STARTED;

  /**
   * The {@link ProcessedInput} that a run repeats first, to learn whether it includes a failing
   * record.
   */
  private @Nullable Frontier replayEnd;

  /**
   * The value-identified records since the last boundary. It tells equal records of one cut or step
   * apart, between which no checkpoint can lie.
   */
  private long recordCount;

  /** The point of the stop that the last decision has skipped without a skip point, or null. */
  private @Nullable Frontier skippedStopPoint;

  private int ticksAfterStopPoint;

  PoisonRecords(
      ShardContext context,
      CheckpointStore store,
      Duration timeout,
      PredecessorVotes predecessorVotes) {
    this.predecessorVotes = predecessorVotes;
    this.context = context;
    this.store = store;
    this.timeout = timeout;
    occurrences = new FailedOccurrences(store);
  }

  /** Reads the decisions and the marker for a new run of the replica. */
  void load() {
    decisions = context.getPoisonDecisions();
    marker = store.readMarker(CODEC);
    skippedStopPoint = null;
    ticksAfterStopPoint = 0;
    if (marker != null && isSkippedFromCheckpoint(marker.stop)) {
      // The file stays for later runs, until another failure replaces it.
      skippedStopPoint = context.toFrontier(marker.stop.point());
      clearMarker();
    } else if (marker != null
        && (marker.stop.decisionCount() != decisions.size()
            || marker.timeoutMillis != timeout.toMillis()
            || marker.heapBytes != Runtime.getRuntime().maxMemory())) {
      deleteMarker();
    }
    occurrences.loadOccurrences();
    occurrences.removeOccurrences(
        each -> isSkipped(each) ? !each.isCounted() : !isMarked(each.record()));
  }

  private boolean isSkippedFromCheckpoint(PoisonStop stop) {
    return stop.decisionCount() == decisions.size() - 1
        && stop.skipMode() == SkipMode.FROM_CHECKPOINT
        && decisions.getLast().correction() == null
        && decisions.getLast().skipPoint() == null
        && decisions.getLast().record().equals(stop.record());
  }

  /**
   * Returns whether no checkpoint should be taken yet. A replica that stopped at an equal record
   * before the point of its failure may have skipped the wrong one, and can move the skip only from
   * a checkpoint that precedes both.
   */
  boolean updateCheckpointSuspension(ShardReplica replica) {
    if (skippedStopPoint != null
        && (context.hasReached(getCheckpointedFrontier(), skippedStopPoint)
            || (context.hasReached(replica.getCompletedFrontier(), skippedStopPoint)
                && ++ticksAfterStopPoint > STOP_POINT_TICKS))) {
      skippedStopPoint = null;
    }
    return skippedStopPoint != null;
  }

  /** Forgets all failures before a peer's checkpoint, which has other counts, is installed. */
  void clearFailures() {
    deleteMarker();
    occurrences.removeOccurrences(_ -> true);
  }

  private List<PoisonRecord> getSkippedRecords() {
    return decisions.stream()
        .filter(decision -> decision.correction() == null)
        .map(Decision::record)
        .toList();
  }

  private boolean isSkipped(RecordOccurrence occurrence) {
    return occurrence.skipCount() < Collections.frequency(getSkippedRecords(), occurrence.record());
  }

  private boolean isMarked(PoisonRecord record) {
    return marker != null && marker.stop.record().equals(record);
  }

  /** A replay in another order can fail before the equal record that a skip has selected. */
  private boolean tryMovePendingSkip(PoisonRecordException failure) {
    RecordOccurrence occurrence = failure.getOccurrence();
    if (occurrence == null || !isSkipped(occurrence)) {
      return false;
    }
    occurrences.addOccurrence(occurrence);
    return true;
  }

  void onBoundary() {
    recordCount = 0;
  }

  boolean hasNewDecision() {
    return context.getPoisonDecisions().size() != decisions.size();
  }

  SkipPoints getSkipPoints() {
    return new SkipPoints(context, decisions);
  }

  /**
   * Returns the policy for an engine. A callback that cannot be aborted holds the event loop, so it
   * ends the node, after which the marker stops only this shard.
   */
  CallbackPolicy createPolicy(ShardProgram program, Supplier<ShardReplica> replica) {
    SkipPoints skipPoints = getSkipPoints();
    return new CallbackPolicy(
        timeout,
        getSkippedRecords(),
        program.deferredRecords(),
        marker == null || equalRecordReplay == EqualRecordReplay.RUNNING
            ? null
            : marker.stop.record(),
        () -> !isBeforeMarker(replica.get()),
        occurrences.getOccurrences(),
        record -> skipPoints.getSkipLimit(record, replica.get()::getCompletedFrontier),
        () -> recordCount++,
        failure -> {
          if (equalRecordReplay == EqualRecordReplay.RUNNING) {
            // A first attempt's marker would repeat the replay, and the exit, after each restart.
            marker = null;
          }
          if (!tryMovePendingSkip(failure)) {
            storeFailure(failure, program, replica.get());
          }
          // A run that counts the equal records would end the node again.
          occurrences.removeOccurrences(each -> !each.isCounted());
          throw new IllegalStateException(
              failure.getMessage() + ". After a restart, only its shard is stopped", failure);
        });
  }

  /** Returns whether the record of {@code failure} was known. Otherwise another run must follow. */
  boolean recordFailure(PoisonRecordException failure, ShardProgram program, ShardReplica replica) {
    if (tryMovePendingSkip(failure)) {
      return false;
    }
    Marker known = findMarker(failure);
    boolean mayReplay =
        known == null
            || (known.isFirstAttempt && equalRecordReplay == EqualRecordReplay.NOT_STARTED);
    if (replayEnd == null && mayReplay && !context.hasCorrection()) {
      Frontier processed = ProcessedInput.readFrontier(context, store);
      if (!context.hasReached(replica.getCompletedFrontier(), processed)) {
        replayEnd = processed;
        equalRecordReplay = known == null ? equalRecordReplay : EqualRecordReplay.RUNNING;
        return false;
      }
    }
    return storeFailure(failure, program, replica);
  }

  /**
   * All runs of an ordered shard, or of a step in mode SEAL, meet the marker's record at its point,
   * after any equal ones.
   */
  private boolean isBeforeMarker(ShardReplica replica) {
    return marker != null
        && (context.getStage().mode().isOrdered() || isInSealedStep(marker))
        && !SkipPoints.hasReached(context, replica.getCompletedFrontier(), marker.stop.point());
  }

  private boolean isInSealedStep(Marker known) {
    return context.getStage().mode().emitsOnlyAtSteps()
        && known.isFirstAttempt
        && known.stop.skipMode() != SkipMode.FROM_CHECKPOINT;
  }

  /** Ends a running {@link EqualRecordReplay}; returns true if another run must follow. */
  boolean finishEqualRecordReplay() {
    if (equalRecordReplay != EqualRecordReplay.RUNNING) {
      return false;
    }
    equalRecordReplay = EqualRecordReplay.FINISHED;
    replayEnd = null;
    return true;
  }

  /** An unordered write whose callback has run may be another occurrence than the marker's. */
  private @Nullable Marker findMarker(PoisonRecordException failure) {
    return isMarked(failure.getRecord()) && failure.getOccurrence() == null ? marker : null;
  }

  /**
   * Stores {@code failure}, and returns whether its record was known. Runs that take rows in
   * different orders stop at different frontiers, and the marker's point includes them all.
   *
   * <p>A failure before a switch point shows that a fold had collected several poison records. Its
   * point is that of the checkpoint, which precedes all of them.
   */
  private boolean storeFailure(
      PoisonRecordException failure, ShardProgram program, ShardReplica replica) {
    if (isBeforeMarker(replica)) {
      marker = null;
    }
    // After a correction, no run repeats the processed input first.
    Frontier processed =
        context.hasCorrection() ? ProcessedInput.readFrontier(context, store) : replayEnd;
    boolean isRecomputing =
        replica.isRecomputing()
            || (processed != null
                && !context.hasReached(replica.getCompletedFrontier(), processed));
    Marker known = findMarker(failure);
    boolean hasRunCallback = finishEqualRecordReplay() || known == null;
    replayEnd = null;

    InputPoint point =
        (program.switchPoint() == null ? replica.getCompletedFrontier() : getCheckpointedFrontier())
            .toInputPoint();
    storeMarker(failure, replica, point, isRecomputing);
    RecordOccurrence occurrence = failure.getOccurrence();
    if (occurrence != null && (occurrence.isCounted() || !isRecomputing)) {
      occurrences.addOccurrence(occurrence);
    }
    return !hasRunCallback;
  }

  private void storeMarker(
      PoisonRecordException failure,
      ShardReplica replica,
      InputPoint point,
      boolean isRecomputing) {
    Marker known = findMarker(failure);
    boolean isFirstAttempt = known == null ? !isRecomputing : known.isFirstAttempt;
    predecessorVotes.updateEndOffsets(replica);
    // A replica votes for nothing beyond a known record, so the marker's offsets are still valid.
    predecessorVotes.lowerEndOffsets(known == null ? null : known.predecessorOffsets);
    marker =
        new Marker(
            new PoisonStop(
                failure.getRecord(),
                decisions.size(),
                marker == null ? point : point.merge(marker.stop.point()),
                isFirstAttempt ? selectSkipMode(failure, replica) : SkipMode.FORBIDDEN),
            known == null ? String.valueOf(failure.getMessage()) : known.message,
            isFirstAttempt,
            timeout.toMillis(),
            Runtime.getRuntime().maxMemory(),
            known == null ? recordCount : known.recordNumber,
            predecessorVotes.getEndOffsets());
    store.writeMarker(CODEC.encode(marker));
  }

  /**
   * A run with a known record stops at the first one to which a skip would apply. That of a
   * computed log must not precede a stored entry.
   */
  private SkipMode selectSkipMode(PoisonRecordException failure, ShardReplica replica) {
    if (!failure.isValueIdentified()) {
      return SkipMode.FROM_CHECKPOINT;
    }
    boolean isInStep = replica.getRunningStep() != ShardScheduler.NO_STEP;
    if (context.getStage().mode().hasWrittenOutputs()) {
      return isInStep ? SkipMode.FROM_STEP : SkipMode.FROM_POINT;
    }
    // Runs flush at different records, so stored entries alone do not show an earlier record.
    Marker known = findMarker(failure);
    if (known != null && recordCount < known.recordNumber && replica.isRecomputing()) {
      return SkipMode.FORBIDDEN;
    }
    return isInStep && context.getStage().mode().emitsOnlyAtSteps()
        ? SkipMode.FROM_STEP
        : SkipMode.FROM_CHECKPOINT;
  }

  private void deleteMarker() {
    clearMarker();
    store.deleteMarker();
  }

  private void clearMarker() {
    finishEqualRecordReplay();
    equalRecordReplay = EqualRecordReplay.NOT_STARTED;
    marker = null;
  }

  /** Returns the end of the input that has succeeded before a failure, or null without one. */
  @Nullable Frontier getBoundary() {
    return replayEnd != null || marker == null
        ? replayEnd
        : context.toFrontier(marker.stop.point());
  }

  /**
   * Returns what a replica that an exception has stopped offers for a decision. The failed jars may
   * be unable even to read the state, so corrected ones take over from any checkpoint.
   */
  PoisonStop getFailureStop() {
    return new PoisonStop(
        new PoisonRecord(context.getStage().name(), 0, "an exception outside of callbacks"),
        decisions.size(),
        context.getInitialFrontier().toInputPoint(),
        SkipMode.FROM_CHECKPOINT);
  }

  /**
   * Returns what another stopped replica offers for a decision, or null. If it has diverged after a
   * correction, a further correction can start from its checkpoint.
   */
  @Nullable PoisonStop getStop(boolean isAtMarker) {
    if (isAtMarker) {
      return Objects.requireNonNull(marker).isFirstAttempt || context.hasCorrection()
          ? marker.stop
          : null;
    }

    return decisions.isEmpty() || decisions.getLast().correction() == null
        ? null
        : new PoisonStop(
            decisions.getLast().record(),
            decisions.size(),
            getCheckpointedFrontier().toInputPoint(),
            SkipMode.FORBIDDEN);
  }

  private Frontier getCheckpointedFrontier() {
    Manifest stored = store.getManifest();
    return stored == null ? context.getInitialFrontier() : stored.frontier();
  }

  /** Returns the cause and the remedies of the marker, which must exist. */
  String describeMarker() {
    String retry = "raise the setting callback_timeout or memory and restart the workers";
    if (Objects.requireNonNull(marker).isFirstAttempt
        && marker.stop.skipMode() == SkipMode.FORBIDDEN) {
      return ("%s. A skip would also apply to an equal record that may have been delivered, so deploy"
              + " a corrected jar with --replace, or %s")
          .formatted(marker.message, retry);
    }
    return marker.isFirstAttempt
        ? ("%s. Send it to the sink errors with 'sealflow cluster skip-record %s', deploy a"
                + " corrected jar with --replace, or %s")
            .formatted(marker.message, marker.stop.record().getId(), retry)
        : marker.message
            + ". This replica has processed it before, so "
            + (context.hasCorrection() ? "deploy a further jar with --replace, or " : "")
            + retry;
  }
}
