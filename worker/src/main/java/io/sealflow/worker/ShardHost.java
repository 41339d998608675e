package io.sealflow.worker;

import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.CorruptFileException;
import io.sealflow.protocol.engine.PoisonRecordException;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogDependency;
import io.sealflow.worker.ShardState.Downloading;
import io.sealflow.worker.ShardState.Inheriting;
import io.sealflow.worker.ShardState.Loading;
import io.sealflow.worker.ShardState.Restoring;
import io.sealflow.worker.ShardState.Running;
import io.sealflow.worker.ShardState.Stopped;
import io.sealflow.worker.checkpoint.CheckpointDownload;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.checkpoint.Checkpointer;
import io.sealflow.worker.checkpoint.Manifest;
import io.sealflow.worker.checkpoint.ResumeOffsets;
import io.sealflow.worker.handover.BarrierParticipant;
import io.sealflow.worker.handover.FinalCheckpoint;
import io.sealflow.worker.handover.Predecessors;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.OutputPosition;
import io.sealflow.worker.shard.ShardContext;
import io.sealflow.worker.shard.ShardId;
import io.sealflow.worker.shard.ShardScheduler;
import io.sealflow.worker.shard.SpillSpaceException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves one shard replica on this node through the states of {@link ShardState}. */
final class ShardHost implements ShardContext.Listener, StateTransfer.Owner {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardHost.class);

  /**
   * The largest state would otherwise be restored last, beside all other shards' replays, and delay
   * its outputs the longest.
   */
  private static final int RESTORE_WEIGHT = 16;

  private final ShardContext context;
  private final WorkerResources resources;
  private final CompiledPipeline pipeline;
  private final CheckpointStore store;
  private final Function<ShardId, FinalCheckpoint> finalCheckpoints;
  private final ShardScheduler.Task task;
  private final ShardScheduler.Task checkpointTask;
  private final StateTransfer transfer;
  private final ShardReport report;
  private final PoisonRecords poisonRecords;
  private final PredecessorVotes predecessorVotes;
  private ShardState state = new Loading();
  private ShardProgram program;

  /** Whether the uncommitted local output may include that of a poison record. */
  private boolean hasVoidOutput;

  /** The cause of the latest stop; valid only in the state {@link Stopped}. */
  private @Nullable Throwable stopCause;

  private long storedCutOffset;
  private boolean isClosed;

  ShardHost(
      Function<ShardContext.Listener, ShardContext> contextFactory,
      WorkerResources resources,
      CompiledPipeline pipeline,
      CheckpointStore store,
      Function<ShardId, FinalCheckpoint> finalCheckpoints,
      boolean isNewShard) {
    this.store = store;
    this.finalCheckpoints = finalCheckpoints;
    this.resources = resources;
    this.pipeline = pipeline;
    context = contextFactory.apply(this);
    program = new ShardProgram(context.getFingerprint(), pipeline, null, List.of());
    task = resources.scheduler().createTask(() -> callGuarded(this::runQuantum));
    checkpointTask = resources.scheduler().createTask(() -> callGuarded(this::continueCheckpoint));
    checkpointTask.setBackground(true);
    predecessorVotes = new PredecessorVotes(context, isNewShard);
    poisonRecords =
        new PoisonRecords(context, store, resources.settings().callbackTimeout(), predecessorVotes);
    report =
        new ShardReport(
            context, store, resources.dependencies(), task, this::getState, predecessorVotes);
    transfer = new StateTransfer(context, store, resources.scheduler(), report, this);
  }

  /** Ends the current run, if there is one, and starts another from the stored checkpoint. */
  void start() {
    runGuarded(
        () -> {
          cancelDownload();
          closeReplica();
          transfer.releaseFiles();
          poisonRecords.load();
          store.loadManifest(() -> runGuarded(this::startReplica));
        });
  }

  void onPoisonDecision() {
    if (poisonRecords.hasNewDecision()) {
      start();
    }
  }

  /** The previous version's checkpoints are about to be deleted, so peers have their own. */
  void onHandoverEnd() {
    if (state instanceof Inheriting
        || (state instanceof Restoring restoring && restoring.restoration().isInheriting())) {
      start();
    }
  }

  /** Returns null unless the replica runs and is free to read. */
  @Nullable BarrierParticipant getBarrier() {
    return state instanceof Running running ? running.limit().getBarrier() : null;
  }

  CheckpointStore getStore() {
    return store;
  }

  void close() {
    isClosed = true;
    closeReplica();
  }

  ShardReport getReport() {
    return report;
  }

  StateTransfer getTransfer() {
    return transfer;
  }

  @Override
  public ShardState getState() {
    return state;
  }

  @Override
  public boolean awaitsSwitch() {
    return program.switchPoint() != null;
  }

  void onTick(long nodeCheckpointNanos) {
    boolean isDiskShort = !resources.journal().hasCredit();
    report.onTick();
    predecessorVotes.updateEndOffsets(state.replica());
    transfer.onTick(isDiskShort || !resources.hasSpillSpace().getAsBoolean());
    task.setBackground(!transfer.isNeededForQuorum());
    if (state instanceof Stopped stopped && stopped.isPoisoned() && transfer.isOvertaken()) {
      startDownload("its peers have processed the record that stopped it");
    }
    if (canRetrySpill()) {
      LOGGER.info("{} restarts, because its disk has space", context.getDescription());
      start();
    }
    if (!(state instanceof Running running)) {
      return;
    }
    ShardReplica replica = running.replica();
    if (ResumeOffsets.isExpired(context, replica.getFrontier(), replica.getOutputPositions())) {
      startDownload("it has fallen behind the retained input");
      return;
    }
    replica.onTick();
    running
        .checkpointer()
        .onTick(nodeCheckpointNanos, isDiskShort, updateCheckpointSuspension(replica, isDiskShort));
    CheckpointDownload download = transfer.updateDownload(running, task.isBacklogged());
    if (download != running.download()) {
      state = new Running(replica, running.checkpointer(), running.limit(), download);
    }
    if (running.limit().onTick(transfer.isReplaySuspended())
        || (!running.limit().awaitsCheckpoint() && poisonRecords.finishEqualRecordReplay())) {
      start();
    }
    onReady();
  }

  /** Returns whether scheduled checkpoints must wait. */
  private boolean updateCheckpointSuspension(ShardReplica replica, boolean isDiskShort) {
    // A further jar needs a checkpoint before any output that this one fails to reproduce.
    boolean isReproducing = replica.isRecomputing() && context.hasCorrection();
    // Credit and disk space may depend on a checkpoint.
    boolean mayMoveSkip =
        poisonRecords.updateCheckpointSuspension(replica)
            && !isDiskShort
            && resources.hasSpillSpace().getAsBoolean()
            && !replica.isInputPaused();
    return isReproducing || mayMoveSkip;
  }

  private boolean canRetrySpill() {
    return state instanceof Stopped
        && stopCause instanceof SpillSpaceException failure
        && failure.canRetry();
  }

  @Override
  public void onReady() {
    task.schedule();
  }

  @Override
  public void onDiverged(LogId log, String detail) {
    String output = context.topology().outputs().get(log.group().index()).name();
    stopReplica("output " + output + " is not deterministic: " + detail, null, false);
  }

  @Override
  public void onOutputMissing() {
    stopReplica(
        "its output is not deterministic: it lacks entries that were computed before, and that may have been delivered",
        null,
        false);
  }

  @Override
  public void onDownloaded(Manifest manifest) {
    closeReplica();
    transfer.releaseFiles();
    poisonRecords.clearFailures();
    if (!context.getStage().mode().hasWrittenOutputs()) {
      List<LogId> logs = context.getOutputLogs();
      long[] committedOffsets = report.getCommittedOffsets();
      for (int index = 0; index < logs.size(); index++) {
        resources
            .computedLogs()
            .discardUnverifiedEntries(
                logs.get(index), committedOffsets[index], manifest.outputs().get(index));
        if (hasVoidOutput) {
          resources.journal().dropSuffix(logs.get(index), manifest.outputs().get(index).offset());
        }
      }
    }
    hasVoidOutput = false;
    Runnable install =
        () -> store.installStagedFiles(manifest, () -> runGuarded(this::startReplica));
    resources.journal().sync(store.guardCallback(install));
  }

  @Override
  public void onCorruptSpillFile() {
    start();
  }

  /** Does a bounded amount of work; returns whether there may be more. */
  private boolean runQuantum() {
    task.setWeight(state instanceof Restoring ? RESTORE_WEIGHT : 1);
    return switch (state) {
      case Inheriting inheriting -> inheritState(inheriting.predecessors());
      case Restoring restoring -> restoreSlice(restoring.restoration());
      case Running running -> processInput(running);
      case Loading _, Downloading _, Stopped _ -> false;
    };
  }

  private boolean processInput(Running running) {
    ShardReplica replica = running.replica();
    if (replica.isAtBoundary()) {
      poisonRecords.onBoundary();
    }
    boolean hasWorked =
        (replica.isAtBoundary() && running.checkpointer().onBoundary())
            || replica.processInput()
            || running.limit().continueCodecCheck();
    if (running.checkpointer().isWritingConcurrently()) {
      checkpointTask.schedule();
    }
    if (hasWorked && context.getStage().mode().isOrdered()) {
      storeAppliedCuts(replica);
    }
    running.limit().recordProcessedInput();
    task.setRunningStep(replica.getRunningStep());
    report.onQuantum(running, hasWorked);
    return hasWorked;
  }

  /** A replay must not lower the stored offset while output of later cuts is in the journal. */
  private void storeAppliedCuts(ShardReplica replica) {
    if (context.getStage().mode().readsCuts()) {
      long cutOffset = replica.getFrontier().cutOffset() + (replica.isAtBoundary() ? 0 : 1);
      resources.dependencies().recordAppliedCuts(context.getCutGroup().getLog(0), cutOffset);
    }
    LogDependency cuts = resources.dependencies().findCuts(context);
    if (cuts != null && cuts.endOffset() > storedCutOffset && !replica.isRecomputing()) {
      storedCutOffset = cuts.endOffset();
      store.writeAppliedCuts(cuts);
    }
  }

  private boolean continueCheckpoint() {
    if (!(state instanceof Running running) || !running.checkpointer().isWritingConcurrently()) {
      return false;
    }
    report.onQuantum(running, true);
    return running.checkpointer().continueSnapshot();
  }

  private void startReplica() {

    Manifest manifest = store.getManifest();
    ShardProgram selected = ShardProgram.select(context, pipeline, manifest);
    hasVoidOutput = selected == null;
    program = selected == null ? program : selected;
    Frontier frontier = manifest == null ? context.getInitialFrontier() : manifest.frontier();
    List<OutputPosition> positions = manifest == null ? getInitialPositions() : manifest.outputs();
    report.setCommittedOffsets(positions.stream().mapToLong(OutputPosition::offset).toArray());
    if (hasVoidOutput) {
      startDownload("it may have processed the poison record of a later decision");
      transfer.deleteOwnCheckpoint();
    } else if (ResumeOffsets.isExpired(context, frontier, positions)) {
      startDownload("it has no checkpoint within the retained input");
    } else if (manifest == null) {
      startWithoutCheckpoint();
    } else if (!manifest.fingerprint().equals(program.fingerprint())) {
      store.installManifest(
          manifest.withFingerprint(program.fingerprint()), () -> runGuarded(this::startReplica));
    } else {
      resources.dependencies().monitorDependencies(manifest.dependencies());
      store.deleteUnusedFiles(List.of());
      state =
          new Restoring(
              new Restoration(
                  context.node().loop(),
                  store,
                  manifest,
                  () -> createReplica(frontier, positions)));
    }
    onReady();
  }

  private void startWithoutCheckpoint() {
    store.deleteCheckpoint();
    if (context.getVersion().number() == 1) {
      startRunning(createInitialReplica());
    } else if (context.metadata().getHandover() != null) {
      state = new Inheriting(new Predecessors(context, pipeline, finalCheckpoints));
    } else {
      startDownload("it has no checkpoint, and the previous version has been retired");
    }
  }

  private boolean inheritState(Predecessors predecessors) {
    if (!predecessors.requestCheckpoints()) {
      return false;
    }
    state =
        new Restoring(
            new Restoration(context.node().loop(), predecessors, this::createInitialReplica));
    return true;
  }

  private ShardReplica createInitialReplica() {
    return createReplica(context.getInitialFrontier(), getInitialPositions());
  }

  private List<OutputPosition> getInitialPositions() {
    return Collections.nCopies(context.getStage().outputs().size(), OutputPosition.START);
  }

  private ShardReplica createReplica(Frontier frontier, List<OutputPosition> positions) {
    return new ShardReplica(
        context,
        resources,
        program.pipeline(),
        store.openSpillDirectory(),
        frontier,
        positions,
        poisonRecords.createPolicy(program, () -> Objects.requireNonNull(state.replica())));
  }

  /**
   * The first failure restarts the replica, which frees whatever the callback has retained. The new
   * run stops before the callback.
   */
  private void onPoisonRecord(PoisonRecordException failure) {
    if (poisonRecords.recordFailure(failure, program, Objects.requireNonNull(state.replica()))) {
      stopReplica(poisonRecords.describeMarker(), null, true);
    } else {
      LOGGER.warn("{}: {}", context.getDescription(), failure.getMessage());
      start();
    }
  }

  private boolean restoreSlice(Restoration restoration) {
    if (restoration.isDetached()) {
      return false;
    }
    if (restoration.restoreSlice() && state instanceof Restoring) {
      startRunning(Objects.requireNonNull(restoration.getReplica()));
    } else if (!task.isBackground()) {
      // On one processor, a thread would take more than the background's share.
      restoration.detach(resources.backgroundExecutor(), task::schedule);
    }
    report.recordRebuildWork();
    return true;
  }

  private void startRunning(ShardReplica replica) {
    Checkpointer checkpointer =
        new Checkpointer(
            context,
            store,
            transfer.getServer(),
            resources.dependencies(),
            replica,
            program.fingerprint(),
            resources.settings().checkpointInterval());

    InputLimit limit =
        new InputLimit(
            context,
            replica,
            checkpointer,
            store,
            program,
            poisonRecords.getBoundary(),
            poisonRecords.getSkipPoints());
    state = new Running(replica, checkpointer, limit, null);
  }

  /**
   * Replaces a replica that cannot continue. Its checkpoint is kept until the copy is installed.
   */
  private void startDownload(String reason) {
    closeReplica();
    state = new Downloading(transfer.startDownload(reason));
  }

  private void cancelDownload() {
    CheckpointDownload download = state.download();
    if (download != null) {
      download.cancel();
    }
  }

  private void closeReplica() {
    store.cancelOperations();
    ShardReplica replica = state.replica();
    if (replica != null) {
      report.setCommittedOffsets(replica.getCommittedOffsets());
      replica.close();
    }
    state = new Loading();
    transfer.resetLag();
  }

  private void runGuarded(Runnable action) {
    callGuarded(
        () -> {
          action.run();
          return true;
        });
  }

  /** A failure that a restart would repeat stops only this shard. A disk error stops the node. */
  private boolean callGuarded(BooleanSupplier action) {
    try {
      return action.getAsBoolean();
    } catch (UncheckedIOException e) {
      throw e;
    } catch (CorruptFileException e) {
      if (state instanceof Restoring restoring && restoring.restoration().isInheriting()) {
        LOGGER.warn("{} inherits its state again: {}", context.getDescription(), e.getMessage());
        new Predecessors(context, pipeline, finalCheckpoints).discardCorruptCheckpoints();
        start();
        return false;
      }
      // The checkpoint may refer to the same file, with a checksum of its corrupt contents.
      startDownload(String.valueOf(e.getMessage()));
      transfer.deleteOwnCheckpoint();
      return false;
    } catch (PoisonRecordException e) {
      onPoisonRecord(e);
      return false;
    } catch (RuntimeException | LinkageError | AssertionError | StackOverflowError e) {
      stopReplica(describeFailure(e), e, false);
      return false;
    }
  }

  private String describeFailure(Throwable failure) {
    return state instanceof Restoring
        ? "it cannot restore its state: %s. The state and the input are kept; if a custom component is the cause, deploy a corrected jar with --replace"
            .formatted(failure)
        : failure.toString();
  }

  private void stopReplica(String reason, @Nullable Throwable cause, boolean isPoisoned) {
    if (state instanceof Stopped || isClosed) {
      return;
    }
    ShardReplica replica = state.replica();
    String alarm = context.getDescription() + " stopped: " + reason;
    LOGGER.error("{}", alarm, cause);
    stopCause = cause;
    store.cancelOperations();
    cancelDownload();
    state =
        new Stopped(
            replica,
            alarm,
            isPoisoned,
            cause == null ? poisonRecords.getStop(isPoisoned) : poisonRecords.getFailureStop());
    // The engine may be on the call stack.
    if (replica != null) {
      Runnable stopAction = isPoisoned ? replica::stopAtPoisonRecord : replica::stop;
      context.node().loop().execute(() -> runGuarded(stopAction));
    }
  }
}
