package io.sealflow.worker;

import io.sealflow.protocol.control.ShardStatus.PoisonStop;
import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.PoisonRecordException;
import io.sealflow.protocol.engine.RecordOccurrence;
import io.sealflow.protocol.id.PoisonRecord;
import io.sealflow.protocol.metadata.PoisonDecisions.Decision;
import io.sealflow.protocol.metadata.PoisonDecisions.InputPoint;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.checkpoint.Manifest;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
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

  /**
   * A failed callback. It is tried again after a decision, or if the node starts with other limits.
   *
   * @param isFirstAttempt false if this replica has stored output of later input in an earlier run
   */
  public record Marker(
      PoisonStop stop,
      String message,
      boolean isFirstAttempt,
      long timeoutMillis,
      long heapBytes) {}

  /**
   * A run without a known record, up to a checkpoint at the {@link ProcessedInput} or, in an
   * ordered mode, at the marker's point. A skip would otherwise apply to an equal record whose
   * output has been released.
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
  private List<Decision> decisions = List.of();
  private @Nullable Marker marker;
  private EqualRecordReplay equalRecordReplay = EqualRecordReplay.NOT_STARTED;

  /**
   * The {@link ProcessedInput} that a run repeats first, to learn whether it includes a failing
   * record.
   */
  private @Nullable Frontier replayEnd;

  PoisonRecords(ShardContext context, CheckpointStore store, Duration timeout) {
    this.context = context;
    this.store = store;
    this.timeout = timeout;
    occurrences = new FailedOccurrences(store);
  }

  /** Reads the decisions and the marker for a new run of the replica. */
  void load() {
    decisions = context.getPoisonDecisions();
    byte[] bytes = store.readMarker();
    marker = bytes == null ? null : CODEC.decode(bytes);
    if (marker != null
        && (marker.stop.decisionCount() != decisions.size()
            || marker.timeoutMillis != timeout.toMillis()
            || marker.heapBytes != Runtime.getRuntime().maxMemory())) {
      deleteMarker();
    }
    occurrences.loadOccurrences();
    occurrences.removeOccurrences(
        each -> isSkipped(each) ? !each.isCounted() : !isMarked(each.record()));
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

  boolean hasNewDecision() {
    return context.getPoisonDecisions().size() != decisions.size();
  }

  /**
   * Returns the policy for an engine. A callback that cannot be aborted holds the event loop, so it
   * ends the node, after which the marker stops only this shard.
   */
  CallbackPolicy createPolicy(ShardProgram program, Supplier<ShardReplica> replica) {
    return new CallbackPolicy(
        timeout,
        getSkippedRecords(),
        program.deferredRecords(),
        marker == null || equalRecordReplay == EqualRecordReplay.RUNNING
            ? null
            : marker.stop.record(),
        occurrences.getOccurrences(),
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
      Frontier processed =
          known != null && isEarlierEqualRecord(known, replica)
              ? context.toFrontier(known.stop.point())
              : ProcessedInput.readFrontier(context, store);
      if (!context.hasReached(replica.getCompletedFrontier(), processed)) {
        replayEnd = processed;
        equalRecordReplay = known == null ? equalRecordReplay : EqualRecordReplay.RUNNING;
        return false;
      }
    }
    return storeFailure(failure, program, replica);
  }

  /** All runs of an ordered shard meet the record of {@code known} at the same point. */
  private boolean isEarlierEqualRecord(Marker known, ShardReplica replica) {
    return context.getStage().mode().isOrdered()
        && !context.hasReached(
            replica.getCompletedFrontier(), context.toFrontier(known.stop.point()));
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
    boolean isRecomputing =
        replica.isRecomputing()
            || (replayEnd != null
                && !context.hasReached(replica.getCompletedFrontier(), replayEnd));
    Marker known = findMarker(failure);
    boolean hasRunCallback = finishEqualRecordReplay() || known == null;
    replayEnd = null;

    InputPoint point =
        (program.switchPoint() == null ? replica.getCompletedFrontier() : getCheckpointedFrontier())
            .toInputPoint();
    marker =
        new Marker(
            new PoisonStop(
                failure.getRecord(),
                decisions.size(),
                marker == null ? point : point.merge(marker.stop.point())),
            known == null ? String.valueOf(failure.getMessage()) : known.message,
            known == null
                ? !isRecomputing
                : known.isFirstAttempt && !(isRecomputing && isEarlierEqualRecord(known, replica)),
            timeout.toMillis(),
            Runtime.getRuntime().maxMemory());
    store.writeMarker(CODEC.encode(marker));
    RecordOccurrence occurrence = failure.getOccurrence();
    if (occurrence != null && (occurrence.isCounted() || !isRecomputing)) {
      occurrences.addOccurrence(occurrence);
    }
    return !hasRunCallback;
  }

  private void deleteMarker() {
    finishEqualRecordReplay();
    equalRecordReplay = EqualRecordReplay.NOT_STARTED;
    marker = null;
    store.deleteMarker();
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
        context.getInitialFrontier().toInputPoint());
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
            getCheckpointedFrontier().toInputPoint());
  }

  private Frontier getCheckpointedFrontier() {
    Manifest stored = store.getManifest();
    return stored == null ? context.getInitialFrontier() : stored.frontier();
  }

  /** Returns the cause and the remedies of the marker, which must exist. */
  String describeMarker() {
    String retry = "raise the setting callback_timeout or memory and restart the workers";
    return Objects.requireNonNull(marker).isFirstAttempt
        ? ("%s. Send it to the sink errors with 'sealflow cluster skip-record %s', deploy a"
                + " corrected jar with --replace, or %s")
            .formatted(marker.message, marker.stop.record().getId(), retry)
        : marker.message
            + ". This replica has processed it before, so "
            + (context.hasCorrection() ? "deploy a further jar with --replace, or " : "")
            + retry;
  }
}
