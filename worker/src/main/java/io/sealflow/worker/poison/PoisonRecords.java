package io.sealflow.worker.poison;

import io.sealflow.logclient.writer.LogWriter;
import io.sealflow.protocol.control.ShardStatus.PoisonStop;
import io.sealflow.protocol.control.ShardStatus.SkipMode;
import io.sealflow.protocol.engine.Callback;
import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.PoisonRecordException;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.id.PoisonRecord;
import io.sealflow.protocol.metadata.PoisonDecisions.Decision;
import io.sealflow.protocol.metadata.PoisonDecisions.InputPoint;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.storage.journal.Journal;
import io.sealflow.worker.arrival.ArrivalMessages;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.computed.ComputedLogs;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.OutputLog;
import io.sealflow.worker.shard.OutputPosition;
import io.sealflow.worker.shard.ShardContext;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes one replica from a failed callback to a stop at which an operator can decide.
 *
 * <ol>
 *   <li>The failure is stored, and the run ends, which frees what the callback has retained.
 *   <li>In mode ARRIVAL, an {@link OutputFence} finds the input behind the committed output.
 *   <li>Another run stops before the callback. If that lies beyond all output for which the replica
 *       may have voted, the record can be skipped.
 *   <li>Otherwise, if the record may only have waited, an {@link OutputVerification} decides.
 * </ol>
 */
public final class PoisonRecords {
  /** The replica has stopped at {@code failure}; see {@link PoisonStop}. */
  private record Stop(
      Failure failure, InputPoint point, SkipMode skipMode, List<LogPosition> outputEnds) {
    Stop(Failure failure, InputPoint point, SkipMode skipMode) {
      this(failure, point, skipMode, List.of());
    }
  }

  private final ShardContext context;
  private final CheckpointStore store;
  private final Duration timeout;
  private final LogWriter.Factory writers;
  private final FailureFile file;
  private @Nullable VoteRecovery recovery;
  private List<Decision> decisions = List.of();
  private Skips skips;
  private boolean hasCountedWrites;
  private boolean isVerificationDue;

  /** See {@link FailureFile.Contents}, which lacks it below feature level 5. */
  private int followedDecisionCount;

  /** See {@link CompiledPipeline#getIsolatedComponents}. */
  private List<String> outputComponents = List.of();

  // The present run.
  private @Nullable OutputFence fence;
  private @Nullable CommittedOutput committed;
  private @Nullable Probe probe;
  private @Nullable RunFilter filter;
  private @Nullable Stop stop;
  private @Nullable Frontier switchPoint;

  /**
   * Whether the votes for the logs of the component at {@link #stop} are recovered. In a fused
   * shard, a stopped run may never reach the ends of the other components' logs.
   */
  private boolean hasKnownVotesAtStop;

  public PoisonRecords(
      ShardContext context, CheckpointStore store, Duration timeout, LogWriter.Factory writers) {
    this.context = context;
    this.store = store;
    this.timeout = timeout;
    this.writers = writers;
    file = new FailureFile(store);
    skips = new Skips(context, decisions, file);
  }

  /** Starts the {@link VoteRecovery} of a stage with computed logs, unless it has started. */
  public void recoverVotes(ComputedLogs logs, VoteRecovery.Origin origin) {
    if (recovery == null && !context.getStage().mode().hasWrittenOutputs()) {
      recovery = new VoteRecovery(context, store, logs, origin);
    }
  }

  /**
   * Returns whether the journal holds every computed entry for which the replica may have voted.
   */
  public boolean hasKnownVotes() {
    return recovery == null || recovery.isRecovered();
  }

  /** The replica is about to discard entries, which may include committed ones. */
  public void onVotesLost() {
    if (recovery != null) {
      recovery.restart();
      hasKnownVotesAtStop = false;
    }
  }

  /** Reads the decisions and the failures for a new run of the replica. */
  public void load() {
    if (hasNewDecision()) {
      resetSkips();
    }
    file.loadContents();
    Failure failure = getFailure();
    if (failure != null
        && (failure.decisionCount() != decisions.size() || !failure.limits().equals(getLimits()))) {
      file.setFailure(null);
    }
  }

  /** Forgets all failures before a peer's checkpoint, which has other counts, is installed. */
  public void clearFailures() {
    file.clearContents();
    resetSkips();
  }

  private void resetSkips() {
    decisions = context.getPoisonDecisions();
    skips = new Skips(context, decisions, file);
    hasCountedWrites = false;
    isVerificationDue = false;
  }

  /**
   * Returns the program for the stored checkpoint, or null if the replica must copy a peer's.
   *
   * @param deleteCheckpoint runs if only the checkpoint may be void, and not the stored output. The
   *     replica then starts from the beginning, because its peers may have no checkpoint
   */
  public @Nullable ShardProgram selectProgram(
      CompiledPipeline deployed, Journal journal, Runnable deleteCheckpoint) {
    ShardProgram program = selectStoredProgram(deployed, journal);
    if (program != null || countFollowedDecisions(journal) < context.getPoisonDecisions().size()) {
      return program;
    }
    deleteCheckpoint.run();
    return selectStoredProgram(deployed, journal);
  }

  private @Nullable ShardProgram selectStoredProgram(CompiledPipeline deployed, Journal journal) {
    if (store.getManifest() == null) {
      followedDecisionCount = countFollowedDecisions(journal);
      file.setFollowedDecisionCount(followedDecisionCount);
    }
    return ShardProgram.select(context, deployed, store.getManifest(), followedDecisionCount);
  }

  /**
   * Output that precedes a record agrees with its decision, also if the replica has missed that.
   */
  private int countFollowedDecisions(Journal journal) {
    List<Decision> all = context.getPoisonDecisions();
    int count = Math.max(followedDecisionCount, file.getContents().followedDecisionCount());
    while (count < all.size() && hasOnlyOutputBefore(all.get(count), journal)) {
      count++;
    }
    return Math.min(count, all.size());
  }

  private boolean hasOnlyOutputBefore(Decision decision, Journal journal) {
    return context.getStage().mode().hasWrittenOutputs()
        || decision.stoppedNodes().contains(context.node().node().id())
        || context.getOutputLogs().stream()
            .allMatch(log -> journal.getEndOffset(log) <= decision.getOutputEnd(log));
  }

  public boolean hasNewDecision() {
    return context.getPoisonDecisions().size() != decisions.size();
  }

  /** Runs {@code onPrepared} when a run from the checkpoint with these positions can be created. */
  public void prepareRun(Frontier start, List<OutputPosition> positions, Runnable onPrepared) {
    if (getFailure() == null || !context.getStage().mode().hasWrittenOutputs()) {
      probe = selectProbe(start);
      onPrepared.run();
      return;
    }
    fence =
        new OutputFence(
            context,
            writers,
            positions,
            ends -> {
              fence = null;
              committed = CommittedOutput.of(start, ends);
              probe = selectProbe(start);
              onPrepared.run();
            });
    fence.fenceNextLog();
  }

  public boolean isFencing() {
    return fence != null;
  }

  private @Nullable Probe selectProbe(Frontier start) {
    Frontier countLimit = hasCountedWrites ? null : skips.findCountLimit(start);
    if (countLimit != null) {
      return new WriteCount(skips, countLimit);
    }
    Failure failure = getFailure();
    return failure != null && isVerificationDue
        ? new OutputVerification(context, failure, getSkipPoints(), skips, committed)
        : null;
  }

  /** Returns null if the prepared run is an ordinary one. */
  public @Nullable Probe getProbe() {
    return probe;
  }

  public void endRun() {
    if (fence != null) {
      fence.cancel();
    }
    fence = null;
    committed = null;
    probe = null;
    filter = null;
    stop = null;
    hasKnownVotesAtStop = false;
  }

  public void close() {
    if (recovery != null) {
      recovery.close();
    }
  }

  public void onTick(ReplicaRun run) {
    if (probe != null) {
      probe.onTick();
    }
    if (stop != null && committed != null) {
      ArrivalMessages.InputRequest request =
          new ArrivalMessages.InputRequest(
              context.getOutputLogs().getFirst(), context.toFrontier(stop.failure.started()));
      context.getPeerNodes().forEach(nodeId -> context.sendMessage(nodeId, request));
    }
    updateRecovery(run);
    if (stop != null && recovery != null && !hasKnownVotesAtStop) {
      hasKnownVotesAtStop =
          recovery.hasComputedPeerEntries(getOutputs(run, stop.failure.record().component()));
    }
  }

  private void updateRecovery(ReplicaRun run) {
    // The entries of a run that counts are not stored.
    if (recovery != null && !(probe instanceof WriteCount)) {
      recovery.updateState(run, file.getContents().recoveredIncarnation(), getFailedComponent());
    }
    storeRecovery();
  }

  private void storeRecovery() {
    if (recovery != null && recovery.isRecovered()) {
      file.setRecoveredIncarnation(context.node().incarnation());
    }
  }

  public SkipPoints getSkipPoints() {
    return new SkipPoints(context, decisions);
  }

  /**
   * Returns the policy for the engine of {@code run}. A callback that cannot be aborted holds the
   * event loop, so it ends the node, after which the stored failure stops only this shard.
   */
  public CallbackPolicy createPolicy(ShardProgram program, Supplier<ReplicaRun> run) {
    switchPoint = program.switchPoint();
    outputComponents = program.pipeline().getIsolatedComponents(context.id().stage());
    filter =
        new RunFilter(
            context,
            skips,
            file.getContents(),
            program,
            probe instanceof OutputVerification,
            () -> run.get().getCompletedFrontier());
    return new CallbackPolicy(
        timeout,
        probe instanceof WriteCount count ? count : filter,
        exception -> {
          storeFailure(exception, run.get());
          throw createExitCause(exception);
        });
  }

  /**
   * Returns the policy of a run without {@code omittedComponents}.
   *
   * @param onUninterruptible gets the component of a callback that ends the node
   */
  public CallbackPolicy createPartialPolicy(
      Set<String> omittedComponents,
      Supplier<Frontier> completedFrontier,
      Consumer<String> onUninterruptible) {
    return new CallbackPolicy(
        timeout,
        new PartialFilter(omittedComponents, skips, completedFrontier),
        exception -> {
          onUninterruptible.accept(exception.getRecord().component());
          throw createExitCause(exception);
        });
  }

  private static IllegalStateException createExitCause(PoisonRecordException exception) {
    return new IllegalStateException(
        exception.getMessage() + ". After a restart, only its shard is stopped", exception);
  }

  /** Components that have run without {@code component} have later entries, which do not count. */
  private boolean isRecomputing(ReplicaRun run, String component) {
    return getOutputs(run, component).stream().anyMatch(OutputLog::isRecomputing);
  }

  private List<OutputLog> getOutputs(ReplicaRun run, String component) {
    return IntStream.range(0, run.getOutputs().size())
        .filter(
            index -> outputComponents.isEmpty() || outputComponents.get(index).equals(component))
        .mapToObj(run.getOutputs()::get)
        .toList();
  }

  /** Returns whether the replica has reached its stop. Otherwise another run must follow. */
  public boolean handleFailure(PoisonRecordException exception, ReplicaRun run) {
    RunFilter current = Objects.requireNonNull(filter);
    // No filter keeps a run from code other than callbacks, such as a codec, so that fails again.
    boolean isKnown =
        current.hasStopped()
            || (!exception.getRecord().isCallback()
                && current.isKnownToFail(exception.getRecord()));
    if (!isKnown) {
      storeFailure(exception, run);
    }
    updateRecovery(run);
    if (isKnown) {
      Failure failure = Objects.requireNonNull(getFailure());
      stop =
          committed == null
              ? findComputedStop(failure, run)
              : findWrittenStop(failure, committed, run);
      isVerificationDue = stop == null;
    }
    return stop != null;
  }

  /** Returns whether the replica has reached its stop. Otherwise another run must follow. */
  public boolean finishProbe(ReplicaRun run) {
    if (probe instanceof WriteCount) {
      hasCountedWrites = true;
      return false;
    }
    Failure failure = Objects.requireNonNull(getFailure());
    isVerificationDue = false;
    if (committed == null) {
      stop = findComputedStop(failure, run);
    } else if (run.isRecomputing()) {
      stop = createCommittedStop(failure, committed);
    } else {
      boolean includesRecord = Objects.requireNonNull(filter).hasOmittedFailure();
      stop =
          new Stop(
              failure,
              run.getCompletedFrontier().toInputPoint(),
              includesRecord ? SkipMode.ONE_RECORD : selectSkipMode(failure, failure.isInStep()));
    }
    return true;
  }

  private void storeFailure(PoisonRecordException exception, ReplicaRun run) {
    Callback callback = exception.getCallback();
    if (probe instanceof OutputVerification
        && !Objects.requireNonNull(filter).isKnownToFail(callback.record())) {
      file.addOtherRecord(callback.record());
    } else if (!skips.tryMoveSkip(callback)) {
      isVerificationDue = false;
      file.setFailure(
          new Failure(
              callback.record(),
              callback.kind(),
              String.valueOf(exception.getMessage()),
              getLimits(),
              decisions.size(),
              run.getCompletedFrontier().toInputPoint(),
              run.getStartedFrontier().toInputPoint(),
              !isRecomputing(run, callback.record().component())));
      if (recovery != null && !outputComponents.isEmpty()) {
        recovery.onFailure(callback.record().component());
      }
      storeRecovery();
    }
  }

  /** Returns null if a verification must decide. The stopped run has voted up to its frontier. */
  private @Nullable Stop findWrittenStop(Failure failure, CommittedOutput logs, ReplicaRun run) {
    if (probe != null) {
      return createCommittedStop(failure, logs);
    }
    InputPoint current = run.getCompletedFrontier().toInputPoint();
    // This run may have used an earlier skip on an equal record that other runs have delivered.
    if (skips.hasSingleSkip(failure)
        || (!logs.isCoveredBy(failure.completed()) && !logs.isCoveredBy(current))) {
      return null;
    }
    if (switchPoint != null) {
      return new Stop(failure, switchPoint.toInputPoint().merge(current), SkipMode.ONE_RECORD);
    }
    boolean isInStep =
        current.hasReached(failure.completed()) ? run.isInStep() : failure.isInStep();
    return new Stop(failure, current.merge(failure.completed()), selectSkipMode(failure, isInStep));
  }

  private static Stop createCommittedStop(Failure failure, CommittedOutput logs) {
    return new Stop(
        failure,
        logs.isFrontierKnown() ? logs.frontier() : logs.frontier().merge(failure.completed()),
        SkipMode.FORBIDDEN);
  }

  /**
   * Returns null if a verification must decide. The run has stopped at the first record to which a
   * skip would apply, so no stored entry may follow.
   */
  private @Nullable Stop findComputedStop(Failure failure, ReplicaRun run) {
    if (run.isRecomputing() && failure.isUnorderedWrite() && probe == null) {
      return null;
    }
    boolean isSkippable =
        !isRecomputing(run, failure.record().component())
            || (failure.isFirstAttempt() && failure.kind() != Callback.Kind.RECORD);
    // A fold that fails on the way to a switch point had collected several poison records, and
    // only the checkpoint is known to precede them all.
    boolean isCollected =
        switchPoint != null
            && failure.kind() != Callback.Kind.RECORD
            && !context.getStage().mode().isOrdered();
    return new Stop(
        failure,
        isCollected ? store.getStartFrontier(context).toInputPoint() : failure.completed(),
        isSkippable ? selectSkipMode(failure, failure.isInStep()) : SkipMode.FORBIDDEN,
        // A probe may have run beyond the record.
        probe == null ? getOutputEnds(run) : List.of());
  }

  private List<LogPosition> getOutputEnds(ReplicaRun run) {
    List<LogId> logs = context.getOutputLogs();
    return IntStream.range(0, logs.size())
        .mapToObj(
            index ->
                new LogPosition(
                    logs.get(index), run.getOutputs().get(index).getPosition().offset()))
        .toList();
  }

  private SkipMode selectSkipMode(Failure failure, boolean isInStep) {
    Stage.Mode mode = context.getStage().mode();
    if (failure.kind() != Callback.Kind.RECORD || mode.isOrdered()) {
      return SkipMode.FROM_CHECKPOINT;
    }
    if (isInStep) {
      return SkipMode.FROM_STEP;
    }
    return mode.hasWrittenOutputs() ? SkipMode.FROM_POINT : SkipMode.FROM_CHECKPOINT;
  }

  /** Returns the input that has succeeded before a failure or is committed, or null without one. */
  public @Nullable Frontier getBoundary() {
    Failure failure = getFailure();
    if (failure == null) {
      return null;
    }
    return context.toFrontier(
        committed == null ? failure.completed() : failure.completed().merge(committed.frontier()));
  }

  /** Returns null if no failure is stored. */
  public @Nullable String getFailedComponent() {
    Failure failure = getFailure();
    return failure == null ? null : failure.record().component();
  }

  /**
   * Returns the reason of the stop if a codec that could not be aborted has ended an earlier
   * process, or else null. No filter can keep a run from that call.
   */
  public @Nullable String describeBlockedCodec() {
    Failure failure = getFailure();
    return failure != null
            && failure.record().equals(PoisonRecord.ofCodec(failure.record().component()))
        ? PoisonRecord.describeCodecStop(failure.message())
        : null;
  }

  public boolean hasFailedCallback() {
    Failure failure = getFailure();
    return failure != null && failure.record().isCallback();
  }

  /** Returns the input before the failed callback, or null if there is none. */
  public @Nullable Frontier getFailedInput() {
    Failure failure = getFailure();
    return failure == null ? null : context.toFrontier(failure.completed());
  }

  /**
   * Returns what a replica that an exception has stopped offers for a decision. The failed jars may
   * be unable even to read the state, so corrected ones take over from any checkpoint.
   */
  public PoisonStop getExceptionStop() {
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
  public @Nullable PoisonStop getStop() {
    if (stop != null) {
      boolean isKnown =
          stop.skipMode == SkipMode.FORBIDDEN || hasKnownVotes() || hasKnownVotesAtStop;
      return new PoisonStop(
          stop.failure.record(),
          decisions.size(),
          stop.point,
          isKnown ? stop.skipMode : SkipMode.UNKNOWN,
          stop.failure.isUnorderedWrite() ? stop.failure.started() : null,
          stop.outputEnds);
    }
    return decisions.isEmpty() || decisions.getLast().correction() == null
        ? null
        : new PoisonStop(
            decisions.getLast().record(),
            decisions.size(),
            store.getStartFrontier(context).toInputPoint(),
            SkipMode.FORBIDDEN);
  }

  /** Returns the cause and the remedies of the stop, which the replica must have reached. */
  public String describeStop() {
    Failure failure = Objects.requireNonNull(stop).failure;
    String retry = "raise the setting callback_timeout or memory and restart the workers";
    if (stop.skipMode != SkipMode.FORBIDDEN) {
      return "%s. Send it to the sink errors with 'sealflow cluster skip-record %s', deploy a corrected jar with --replace, or %s"
          .formatted(failure.message(), failure.record().getId(), retry);
    }
    String cause = "%s (record id %s)".formatted(failure.message(), failure.record().getId());
    // A verification omits all records that have failed, and does not tell which one was missing.
    String processed =
        file.getContents().otherRecords().stream()
            .map(other -> ", or else " + other.description())
            .collect(Collectors.joining("", "has processed it before", ""));
    if (committed != null) {
      return "%s. The shard %s, so %s".formatted(cause, processed, retry);
    }
    return "%s. %s, so deploy a corrected jar that reproduces that output with --replace, or %s"
        .formatted(
            cause,
            failure.isFirstAttempt()
                ? "A skip would also apply to an equal record that may have been delivered"
                : "This replica " + processed,
            retry);
  }

  private @Nullable Failure getFailure() {
    return file.getContents().failure();
  }

  private Failure.Limits getLimits() {
    return new Failure.Limits(timeout.toMillis(), Runtime.getRuntime().maxMemory());
  }
}
