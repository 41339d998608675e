package io.sealflow.worker;

import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.CorruptFileException;
import io.sealflow.protocol.engine.PoisonRecordException;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.id.LogId;
import io.sealflow.worker.ShardState.Downloading;
import io.sealflow.worker.ShardState.Loading;
import io.sealflow.worker.ShardState.Restoring;
import io.sealflow.worker.ShardState.Running;
import io.sealflow.worker.ShardState.Stopped;
import io.sealflow.worker.checkpoint.CheckpointDownload;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.checkpoint.Checkpointer;
import io.sealflow.worker.checkpoint.Manifest;
import io.sealflow.worker.checkpoint.ResumeOffsets;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.OutputPosition;
import io.sealflow.worker.shard.ShardContext;
import java.io.DataInput;
import java.io.IOException;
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

  private final ShardContext context;
  private final WorkerResources resources;
  private final CompiledPipeline pipeline;
  private final CheckpointStore store;
  private final ShardScheduler.Task task;
  private final StateTransfer transfer;
  private final ShardReport report;
  private final PoisonRecords poisonRecords;
  private ShardState state = new Loading();

  /** Whether the uncommitted local output may include that of a record which is now skipped. */
  private boolean hasVoidOutput;

  private boolean isClosed;

  ShardHost(
      Function<ShardContext.Listener, ShardContext> contextFactory,
      WorkerResources resources,
      CompiledPipeline pipeline,
      Disk directory) {
    this.resources = resources;
    this.pipeline = pipeline;
    context = contextFactory.apply(this);
    store =
        new CheckpointStore(
            context.node().loop(),
            context.getDescription(),
            directory,
            resources.settings().diskReserveBytes() / 2);
    task = resources.scheduler().createTask(() -> callGuarded(this::runTurn));
    poisonRecords = new PoisonRecords(context, store, resources.settings().callbackTimeout());
    report = new ShardReport(context, store, task, this::getState);
    transfer = new StateTransfer(context, store, resources.scheduler(), report, this);
  }

  /** Ends the current run, if there is one, and starts another from the stored checkpoint. */
  void start() {
    runGuarded(
        () -> {
          closeReplica();
          transfer.releaseFiles();
          poisonRecords.load();
          store.loadManifest(() -> runGuarded(this::startReplica));
        });
  }

  void onSkipDecision() {
    if (poisonRecords.hasNewDecision()) {
      start();
    }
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

  void onTick(long nodeCheckpointNanos) {
    boolean isDiskShort = !resources.journal().hasCredit();
    report.onTick();
    transfer.onTick(isDiskShort || !resources.hasSpillSpace().getAsBoolean());
    task.setBackground(!transfer.isNeededForQuorum());
    if (state instanceof Stopped stopped && stopped.marker() != null && transfer.isOvertaken()) {
      startDownload("its peers have processed the record that stopped it");
    }
    if (!(state instanceof Running running)) {
      return;
    }
    ShardReplica replica = running.replica();
    if (ResumeOffsets.isExpired(context, replica.getFrontier(), replica.getOutputPositions())) {
      startDownload("it has fallen behind the retained input");
      return;
    }
    running.checkpointer().onTick(nodeCheckpointNanos, isDiskShort);
    CheckpointDownload download = transfer.updateDownload(running);
    if (download != running.download()) {
      state = new Running(replica, running.checkpointer(), download);
    }
    onReady();
  }

  @Override
  public void onReady() {
    task.schedule();
  }

  @Override
  public void onDiverged(LogId log, String detail) {
    String output = context.topology().outputs().get(log.group().index()).name();
    stopReplica("output " + output + " is not deterministic: " + detail, null, null);
  }

  @Override
  public void onDownloaded(Manifest manifest) {
    closeReplica();
    transfer.releaseFiles();
    poisonRecords.deleteMarker();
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

  /** Does a bounded amount of work; returns whether there may be more. */
  private boolean runTurn() {
    return switch (state) {
      case Restoring restoring -> restoreSlice(restoring.slices());
      case Running running -> processInput(running);
      case Loading _, Downloading _, Stopped _ -> false;
    };
  }

  private boolean processInput(Running running) {
    ShardReplica replica = running.replica();
    boolean hasWorked =
        (replica.isAtBoundary() && running.checkpointer().onBoundary()) || replica.processInput();
    report.onTurn(running, hasWorked);
    return hasWorked;
  }

  private void startReplica() {
    Manifest manifest = store.getManifest();
    hasVoidOutput = !poisonRecords.isLocalStateValid(manifest);
    Frontier frontier = manifest == null ? context.getInitialFrontier() : manifest.frontier();
    List<OutputPosition> positions =
        manifest == null
            ? Collections.nCopies(context.getStage().outputs().size(), OutputPosition.START)
            : manifest.outputs();
    report.setCommittedOffsets(positions.stream().mapToLong(OutputPosition::offset).toArray());
    if (hasVoidOutput) {
      startDownload("it may have processed a record that has been skipped since");
      transfer.deleteOwnCheckpoint();
    } else if (ResumeOffsets.isExpired(context, frontier, positions)) {
      startDownload("it has no checkpoint within the retained input");
    } else if (manifest == null) {
      store.deleteCheckpoint();
      startRunning(createReplica(frontier, positions));
    } else if (!manifest.fingerprint().equals(context.getFingerprint())) {
      store.installManifest(
          manifest.withFingerprint(context.getFingerprint()), () -> runGuarded(this::startReplica));
    } else {
      store.deleteUnusedFiles(List.of());
      SlicedIo slices =
          store.readStateFile(manifest.getStateFile(), input -> readState(manifest, input));
      state = new Restoring(slices, null);
    }
    onReady();
  }

  private ShardReplica createReplica(Frontier frontier, List<OutputPosition> positions) {
    return new ShardReplica(
        context,
        resources,
        pipeline,
        store.getDirectory(),
        frontier,
        positions,
        poisonRecords.createPolicy(this::isRecordSkippable));
  }

  private boolean isRecordSkippable() {
    ShardReplica replica = state.replica();
    return replica == null || !replica.isRecomputing();
  }

  /**
   * The first failure restarts the replica, which frees whatever the callback has retained. The new
   * run stops before the callback.
   */
  private void onPoisonRecord(PoisonRecordException failure) {
    if (poisonRecords.isKnown(failure.getRecord())) {
      PoisonRecords.Marker marker = poisonRecords.getMarker();
      stopReplica(PoisonRecords.describeMarker(marker), null, marker);
    } else {
      LOGGER.warn("{}: {}", context.getDescription(), failure.getMessage());
      poisonRecords.writeMarker(failure, isRecordSkippable());
      start();
    }
  }

  private SlicedIo readState(Manifest manifest, DataInput input) throws IOException {
    ShardReplica replica = createReplica(manifest.frontier(), manifest.outputs());
    state = new Restoring(((Restoring) state).slices(), replica);
    return replica.readState(input);
  }

  private boolean restoreSlice(SlicedIo slices) {
    try {
      if (slices.proceed() && state instanceof Restoring restored) {
        startRunning(Objects.requireNonNull(restored.replica()));
      }
    } catch (IOException e) {
      throw new IllegalStateException("the checkpoint's state file is invalid", e);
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
            replica,
            resources.settings().checkpointInterval());
    state = new Running(replica, checkpointer, null);
  }

  /**
   * Replaces a replica that cannot continue. Its checkpoint is kept until the copy is installed.
   */
  private void startDownload(String reason) {
    closeReplica();
    state = new Downloading(transfer.startDownload(reason));
  }

  private void closeReplica() {
    store.cancelOperations();
    ShardReplica replica = state.replica();
    if (replica != null) {
      report.setCommittedOffsets(replica.getCommittedOffsets());
      replica.close();
    }
    state = new Loading();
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
      // The checkpoint may refer to the same file, with a checksum of its corrupt contents.
      startDownload(String.valueOf(e.getMessage()));
      transfer.deleteOwnCheckpoint();
      return false;
    } catch (PoisonRecordException e) {
      onPoisonRecord(e);
      return false;
    } catch (RuntimeException | LinkageError | AssertionError | StackOverflowError e) {
      stopReplica(e.toString(), e, null);
      return false;
    }
  }

  private void stopReplica(
      String reason, @Nullable Throwable cause, PoisonRecords.@Nullable Marker marker) {
    if (state instanceof Stopped || isClosed) {
      return;
    }
    ShardReplica replica = state.replica();
    String alarm = context.getDescription() + " stopped: " + reason;
    LOGGER.error("{}", alarm, cause);
    store.cancelOperations();
    CheckpointDownload download = state.download();
    if (download != null) {
      download.cancel();
    }
    state = new Stopped(replica, alarm, marker);
    // The engine may be on the call stack.
    if (replica != null) {
      context.node().loop().execute(() -> runGuarded(replica::stop));
    }
  }
}
