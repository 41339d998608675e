package io.sealflow.worker;

import io.sealflow.logclient.feed.ChunkBuffer.LostInputException;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.CorruptFileException;
import io.sealflow.protocol.engine.PoisonRecordException;
import io.sealflow.protocol.id.LogId;
import io.sealflow.worker.ShardState.Downloading;
import io.sealflow.worker.ShardState.Inheriting;
import io.sealflow.worker.ShardState.Loading;
import io.sealflow.worker.ShardState.Probing;
import io.sealflow.worker.ShardState.Restoring;
import io.sealflow.worker.ShardState.Running;
import io.sealflow.worker.ShardState.Stopped;
import io.sealflow.worker.checkpoint.CheckpointDownload;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.checkpoint.Checkpointer;
import io.sealflow.worker.checkpoint.Manifest;
import io.sealflow.worker.checkpoint.ResumeOffsets;
import io.sealflow.worker.handover.FinalCheckpoint;
import io.sealflow.worker.handover.Predecessors;
import io.sealflow.worker.lookup.TableReplica;
import io.sealflow.worker.poison.LibrarySelector;
import io.sealflow.worker.poison.PoisonRecords;
import io.sealflow.worker.poison.Probe;
import io.sealflow.worker.poison.ShardProgram;
import io.sealflow.worker.poison.VoteRecovery;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.OutputPosition;
import io.sealflow.worker.shard.ShardContext;
import io.sealflow.worker.shard.ShardId;
import io.sealflow.worker.shard.ShardScheduler;
import java.io.UncheckedIOException;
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
  private final ShardScheduler.Task maintenanceTask;
  private final StateTransfer transfer;
  private final ShardReport report;
  private final PoisonRecords poisonRecords;
  private final ComponentIsolation isolation;
  private final LibrarySelector libraries;
  private final AppliedCutsWriter appliedCuts;
  private final VoteRecovery.Origin origin;
  private final StopRetry retry = new StopRetry();
  private ShardState state = new Loading();
  private ShardProgram program;

  /** Whether the uncommitted local output may include that of a poison record. */
  private boolean hasVoidOutput;

  private boolean isClosed;

  ShardHost(
      Function<ShardContext.Listener, ShardContext> contextFactory,
      WorkerResources resources,
      CompiledPipeline pipeline,
      CheckpointStore store,
      Function<ShardId, FinalCheckpoint> finalCheckpoints,
      VoteRecovery.Origin origin) {
    this.store = store;
    this.finalCheckpoints = finalCheckpoints;
    this.resources = resources;
    this.pipeline = pipeline;
    context = contextFactory.apply(this);
    program = new ShardProgram(context.getFingerprint(), pipeline, null, List.of());
    task = resources.scheduler().createTask(() -> callGuarded(this::runQuantum));
    checkpointTask = resources.scheduler().createTask(() -> callGuarded(this::continueCheckpoint));
    maintenanceTask = resources.scheduler().createTask(() -> callGuarded(this::maintainState));
    maintenanceTask.setBackground(true);
    this.origin = origin;
    poisonRecords =
        new PoisonRecords(
            context,
            store,
            resources.settings().callbackTimeout(),
            resources.arrivalLogs().getElections()::openWriter);
    List<String> components = pipeline.getIsolatedComponents(context.id().stage());
    isolation = new ComponentIsolation(context, resources, store, poisonRecords, components);
    libraries = new LibrarySelector(context, store);
    appliedCuts = new AppliedCutsWriter(context, store, resources.dependencies());
    report = new ShardReport(context, store, resources.dependencies(), task, this::getState);
    transfer = new StateTransfer(context, store, resources.scheduler(), report, this);
  }

  /** Ends the current run, if there is one, and starts another from the stored checkpoint. */
  void start() {
    runGuarded(
        () -> {
          cancelDownload();
          closeReplica();
          transfer.releaseFiles();
          poisonRecords.recoverVotes(resources.computedLogs(), origin);
          poisonRecords.load();
          store.loadManifest(() -> runGuarded(this::startReplica));
        });
  }

  void onPoisonDecision() {
    if (poisonRecords.hasNewDecision()) {
      start();
    }
  }

  /** Once the predecessors' checkpoints are about to be deleted, peers have their own. */
  void onHandoverChange() {
    if (context.isHandoverPending()) {
      return;
    }
    TableReplica table = findTable();
    if (state instanceof Inheriting
        || (state instanceof Restoring restoring && restoring.restoration().isInheriting())
        || (table != null && table.isBuilding())) {
      start();
    }
  }

  /** Returns null unless the replica runs and belongs to a table. */
  @Nullable TableReplica findTable() {
    return state instanceof Running running
            && running.replica().getEngine() instanceof TableReplica table
        ? table
        : null;
  }

  /** Returns null unless the replica runs. */
  @Nullable InputLimit getLimit() {
    return state instanceof Running running ? running.limit() : null;
  }

  CheckpointStore getStore() {
    return store;
  }

  void close() {
    isClosed = true;
    closeReplica();
    isolation.close();
    poisonRecords.close();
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

  @Override
  public boolean awaitsPoisonRecord() {
    return poisonRecords.hasFailedCallback();
  }

  void onTick(long nodeCheckpointNanos) {
    boolean isDiskShort = !resources.journal().hasCredit();
    report.onTick();

    transfer.onTick(isDiskShort || !resources.hasSpillSpace().getAsBoolean());
    task.setBackground(!transfer.isNeededForQuorum());
    advancePoisonHandling();
    if (isolation.onTick()) {
      start();
    } else if (state instanceof Stopped && retry.onTick()) {
      LOGGER.info("{} restarts, because there may be space now", context.getDescription());
      start();
    } else if (state instanceof Inheriting inheriting) {
      state = transfer.updateDownload(inheriting);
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
    maintenanceTask.schedule();
    running
        .checkpointer()
        // A further jar needs a checkpoint before any output that this one fails to reproduce.
        .onTick(
            nodeCheckpointNanos, isDiskShort, replica.isRecomputing() && context.hasCorrection());
    CheckpointDownload download = transfer.updateDownload(running, task.isBacklogged());
    if (download != running.download()) {
      state = new Running(replica, running.checkpointer(), running.limit(), download);
    }
    if (running.limit().onTick(transfer.isReplaySuspended())) {
      start();
    }
    onReady();
  }

  private void advancePoisonHandling() {
    ShardReplica replica = state.replica();
    if (replica != null && !(state instanceof Restoring)) {
      poisonRecords.onTick(replica);
    }
    Frontier failedInput = poisonRecords.getFailedInput();
    boolean isProbing = state instanceof Probing;
    if (failedInput != null
        && (isProbing || (state instanceof Stopped stopped && stopped.isPoisoned()))
        && transfer.isOvertaken(failedInput)
        && (poisonRecords.getProbe() != null || transfer.isOvertaken(report.getFrontier()))) {
      startDownload("its peers have processed the record that stopped it");
    } else if ((isProbing || poisonRecords.isFencing())
        && ResumeOffsets.isExpired(
            context, store.getStartFrontier(context), store.getStartPositions(context))) {
      startDownload("it has fallen behind the retained input");
    }
  }

  @Override
  public void onReady() {
    task.schedule();
  }

  @Override
  public void onOrderConflict() {
    LOGGER.info("{} restarts to read in the order of its writer", context.getDescription());
    start();
  }

  @Override
  public void onStateTaskDone() {
    maintenanceTask.schedule();
    task.schedule();
  }

  @Override
  public void onDiverged(LogId log, String detail) {
    String output = context.topology().outputs().get(log.group().index()).name();
    stopDivergedReplica(
        "output " + output + " is not deterministic: " + detail,
        () -> isolation.onDiverged(program, log));
  }

  @Override
  public void onOutputMissing() {
    stopDivergedReplica(
        "its output is not deterministic: it lacks entries that were computed before, and that may have been delivered",
        () -> {});
  }

  /** Runs {@code onStopped} unless the replica restarts with other libraries. */
  private void stopDivergedReplica(String reason, Runnable onStopped) {
    boolean isRetried = state instanceof Running && libraries.selectAlternative();
    stopReplica(reason + (isRetried ? ". It restarts with other libraries" : ""), null, false);
    context.node().loop().execute(store.guardCallback(isRetried ? this::start : onStopped));
  }

  @Override
  public void onDownloaded(Manifest manifest) {
    libraries.clearSelection();
    closeReplica();
    isolation.clear();
    transfer.releaseFiles();
    poisonRecords.clearFailures();
    if (!context.getStage().mode().hasWrittenOutputs()) {
      DownloadedOutput.discardUnverifiedEntries(context, resources, report, manifest);
      if (hasVoidOutput && !context.getPoisonDecisions().getLast().mayBeCommitted()) {
        poisonRecords.onVotesLost();
        DownloadedOutput.discardLaterEntries(context, resources, manifest);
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
    task.setWeight(state instanceof Restoring ? RESTORE_WEIGHT : context.getWeight());
    return switch (state) {
      case Inheriting inheriting -> inheritState(inheriting.predecessors());
      case Restoring restoring -> restoreSlice(restoring.restoration());
      case Running running -> processInput(running);
      case Probing probing -> continueProbe(probing);
      case Loading _, Downloading _, Stopped _ -> false;
    };
  }

  private boolean continueProbe(Probing probing) {
    Probe.Status status = probing.probe().proceed(probing.replica());
    if (status == Probe.Status.FINISHED) {
      stopOrRestart(poisonRecords.finishProbe(probing.replica()));
    }
    return status == Probe.Status.RUNNING;
  }

  private boolean processInput(Running running) {
    ShardReplica replica = running.replica();
    boolean hasWorked =
        (replica.isAtBoundary() && running.checkpointer().onBoundary())
            || replica.processInput()
            || running.limit().continueCodecCheck();
    if (running.checkpointer().isWritingConcurrently()) {
      scheduleCheckpoint(replica.hasInputLimit());
    }
    if (hasWorked && context.getStage().mode().isOrdered()) {
      appliedCuts.storeAppliedCuts(replica);
    }
    replica.endOutputUnit();
    isolation.tryRejoin(replica, program);
    running.limit().passSkipPoint();
    task.setRunningStep(replica.getRunningStep());
    report.onQuantum(running, hasWorked);
    return hasWorked;
  }

  /** Outputs wait for the checkpoint of a paused replica, as they do for a restore. */
  private void scheduleCheckpoint(boolean isPaused) {
    checkpointTask.setBackground(!isPaused);
    checkpointTask.setWeight(isPaused ? RESTORE_WEIGHT : 1);
    checkpointTask.schedule();
  }

  private boolean maintainState() {
    return state instanceof Running running && running.checkpointer().maintainState();
  }

  private boolean continueCheckpoint() {
    if (!(state instanceof Running running) || !running.checkpointer().isWritingConcurrently()) {
      return false;
    }
    report.onQuantum(running, true);
    return running.checkpointer().continueSnapshot();
  }

  private void startReplica() {
    ShardProgram selected =
        poisonRecords.selectProgram(pipeline, resources.journal(), transfer::deleteOwnCheckpoint);
    Manifest manifest = store.getManifest();
    hasVoidOutput = selected == null;
    program = selected == null ? program : libraries.applyTo(selected);
    Frontier frontier = store.getStartFrontier(context);
    List<OutputPosition> positions = store.getStartPositions(context);
    report.setCommittedOffsets(positions.stream().mapToLong(OutputPosition::offset).toArray());
    if (hasVoidOutput) {
      startDownload("it may have processed the poison record of a later decision");
      transfer.deleteOwnCheckpoint();
    } else if (ResumeOffsets.isExpired(context, frontier, positions)) {
      startDownload("it has no checkpoint within the retained input");
    } else if (manifest != null && !manifest.fingerprint().equals(program.fingerprint())) {
      store.installManifest(
          manifest.withFingerprint(program.fingerprint()), () -> runGuarded(this::startReplica));
    } else {
      poisonRecords.prepareRun(frontier, positions, () -> runGuarded(this::restoreState));
    }
    onReady();
  }

  private void restoreState() {
    String blockedCodec = poisonRecords.describeBlockedCodec();
    if (blockedCodec != null) {
      stopReplica(blockedCodec, new IllegalStateException(blockedCodec), true);
      return;
    }
    isolation.prepareRun(program);
    Manifest manifest = store.getManifest();
    if (manifest == null) {
      startWithoutCheckpoint();
    } else {
      resources.dependencies().monitorDependencies(manifest.dependencies());
      store.deleteUnusedFiles(List.of());
      state =
          new Restoring(
              new Restoration(
                  context.node().loop(),
                  store,
                  manifest,
                  () -> createReplica(manifest.frontier(), manifest.outputs())));
    }
    onReady();
  }

  private void startWithoutCheckpoint() {
    store.deleteCheckpoint();
    if (!context.inheritsState()) {
      startRunning(createInitialReplica());
    } else if (context.isHandoverPending()) {
      state = new Inheriting(new Predecessors(context, pipeline, finalCheckpoints), null);
    } else {
      startDownload("it has no checkpoint, and its predecessors have been retired");
    }
  }

  private boolean inheritState(Predecessors predecessors) {
    if (!predecessors.requestCheckpoints()) {
      return false;
    }
    store.cancelOperations();
    cancelDownload();
    state =
        new Restoring(
            new Restoration(context.node().loop(), predecessors, this::createInitialReplica));
    return true;
  }

  private ShardReplica createInitialReplica() {
    return createReplica(context.getInitialFrontier(), context.getInitialPositions());
  }

  private ShardReplica createReplica(Frontier frontier, List<OutputPosition> positions) {
    Probe probe = poisonRecords.getProbe();
    return new ShardReplica(
        context,
        resources,
        program.pipeline(),
        store.openSpillDirectory(),
        frontier,
        positions,
        probe == null ? null : probe.getComparedEnds(positions),
        poisonRecords.createPolicy(program, () -> Objects.requireNonNull(state.replica())),
        isolation);
  }

  private void stopOrRestart(boolean isAtPoisonRecord) {
    if (isAtPoisonRecord) {
      stopReplica(poisonRecords.describeStop() + isolation.describeOtherStops(), null, true);
    } else {
      start();
    }
  }

  private boolean restoreSlice(Restoration restoration) {
    if (restoration.isDetached() || restoration.pauseIfDiskIsFull(task::schedule)) {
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
    Probe probe = poisonRecords.getProbe();
    if (probe != null) {
      state = new Probing(replica, probe);
      probe.start(replica);
      return;
    }
    Checkpointer checkpointer =
        new Checkpointer(
            context,
            store,
            transfer.getServer(),
            resources.dependencies(),
            resources.diskSpace(),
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
            poisonRecords.getSkipPoints(),
            () -> poisonRecords.hasKnownVotes() && !isolation.isActive());
    state = new Running(replica, checkpointer, limit, null);
  }

  /**
   * Replaces a replica that cannot continue. Its checkpoint is kept until the copy is installed.
   */
  private void startDownload(String reason) {
    closeReplica();
    isolation.clear();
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
    poisonRecords.endRun();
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
    } catch (UncheckedIOException | OutOfMemoryError e) {
      throw e;
    } catch (LostInputException e) {
      LOGGER.warn("{} restarts from its checkpoint: {}", context.getDescription(), e.getMessage());
      start();
      return false;
    } catch (CorruptFileException | InternalError e) {
      // The JVM reports an unreadable page of a mapped file as an InternalError.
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
      LOGGER.warn("{}: {}", context.getDescription(), e.getMessage());
      stopOrRestart(poisonRecords.handleFailure(e, Objects.requireNonNull(state.replica())));
      return false;
    } catch (Throwable e) {
      stopReplica(state.describeFailure(e), e, false);
      return false;
    }
  }

  private void stopReplica(String reason, @Nullable Throwable cause, boolean isPoisoned) {
    if (state instanceof Stopped || isClosed) {
      return;
    }
    ShardReplica replica = state.replica();
    String alarm = context.getDescription() + " stopped: " + reason;
    LOGGER.error("{}", alarm, cause);
    retry.onStop(cause);
    store.cancelOperations();
    cancelDownload();
    state =
        new Stopped(
            replica,
            alarm,
            isPoisoned,
            /* isDiverged= */ cause == null && !isPoisoned,
            cause == null ? poisonRecords::getStop : poisonRecords::getExceptionStop);
    // The engine may be on the call stack.
    if (replica != null) {
      context.node().loop().execute(() -> runGuarded(replica::stop));
    }
  }
}
