package io.sealflow.worker.checkpoint;

import io.sealflow.protocol.engine.Settlement;
import io.sealflow.protocol.engine.SnapshotWriter;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.engine.StateStatistics;
import io.sealflow.worker.checkpoint.Manifest.StoredFile;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.OutputPosition;
import io.sealflow.worker.shard.ShardContext;
import io.sealflow.worker.shard.WorkerDiskSpace;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the checkpoints of one running replica. A checkpoint is written, made durable, and
 * installed only once the output up to it is committed.
 */
public final class Checkpointer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Checkpointer.class);

  private static final int CLEANUP_TICKS = 6;

  /** A running replica. */
  public interface Target {
    /** Starts to settle {@code components}. The replica processes no input meanwhile. */
    Settlement settleState(List<String> components);

    /** Starts to write the state. The replica processes no input while the result is blocking. */
    SnapshotWriter writeState(DataOutput output) throws IOException;

    Frontier getFrontier();

    List<OutputPosition> getOutputPositions();

    List<String> getSpillFiles();

    StageEngine getEngine();

    /** Returns a test of whether all output up to now is committed. */
    BooleanSupplier createCommitBarrier();

    long getReceivedBytes();

    /** Returns a permit that is released with the replica. */
    CheckpointPermits.Permit getCheckpointPermit();

    /** While {@code isAwaiting}, the replica starts only the input that a peer needs of it. */
    void setAwaitingCheckpoint(boolean isAwaiting);
  }

  private record Candidate(Manifest manifest, BooleanSupplier commitBarrier) {}

  /** A state file in progress, and the positions at its start. */
  private record Snapshot(
      StateFileWriter writer,
      Frontier frontier,
      List<OutputPosition> outputs,
      List<String> settledComponents,
      BooleanSupplier commitBarrier) {}

  /** The work that precedes a snapshot. */
  private record PendingSettlement(Settlement slices, List<String> components) {}

  private final ShardContext context;
  private final CheckpointStore store;
  private final CheckpointServer server;
  private final LogDependencies dependencies;
  private final WorkerDiskSpace diskSpace;
  private final Target target;
  private final String fingerprint;
  private final CheckpointSchedule schedule;
  private final CheckpointSpace space;

  /** The files of the checkpoint in progress; empty if there is none. */
  private List<String> pendingNames = List.of();

  /** The components that the due checkpoint is to settle. */
  private List<String> dueComponents = List.of();

  private @Nullable PendingSettlement settlement;

  private @Nullable Snapshot snapshot;

  /** The spill files that {@link #snapshot} refers to; null while the replica pauses for it. */
  private @Nullable List<String> snapshotSpillNames;

  // Of the checkpoint in progress: the heap of its state, and what it has written of its file.
  private long pendingHeapBytes;
  private long pendingFileBytes;

  // The size of the state's files in the checkpoint in progress, and in the installed one.
  private long pendingStoredBytes;
  private long checkpointedStoredBytes;

  private long snapshotNanos;
  private long pauseNanos;
  private @Nullable Candidate durableCandidate;
  private List<OutputPosition> checkpointedOutputs;
  private Frontier checkpointedFrontier;
  private int ticksSinceCleanup;
  private boolean isDue;

  /**
   * Inherited state is checkpointed before any output. A later checkpoint needs a peer's vote, and
   * a peer whose inherited files are corrupt needs a checkpoint before it can vote.
   */
  private boolean isInheritedStateDue;

  /** Whether only the installed checkpoint keeps some files, such as the inputs of a compaction. */
  private boolean hasObsoleteFiles;

  private boolean isRequested;
  private boolean isSuspended;
  private long startedCount;
  private long installedNumber;
  private boolean hasReportedFullDisk;

  public Checkpointer(
      ShardContext context,
      CheckpointStore store,
      CheckpointServer server,
      LogDependencies dependencies,
      WorkerDiskSpace diskSpace,
      Target target,
      String fingerprint,
      Duration interval) {
    this.server = server;
    this.dependencies = dependencies;
    this.context = context;
    this.store = store;
    this.diskSpace = diskSpace;
    this.target = target;
    this.fingerprint = fingerprint;
    schedule = new CheckpointSchedule(context.node().loop(), interval);
    Manifest manifest = store.getManifest();
    space =
        manifest == null
            ? new CheckpointSpace(0, 0)
            : new CheckpointSpace(
                manifest.getStateFile().sizeBytes(), target.getEngine().getDirtyBytes());
    isInheritedStateDue = manifest == null && context.inheritsState();
    checkpointedStoredBytes = sumStoredBytes();
    checkpointedFrontier = target.getFrontier();
    checkpointedOutputs = target.getOutputPositions();
  }

  /** Returns the total duration of the slices of the last checkpoint. */
  public long getCostNanos() {
    return schedule.getCostNanos();
  }

  /** Returns the part of that duration for which the replica took no input. */
  public long getPauseNanos() {
    return pauseNanos;
  }

  /** Returns whether the last checkpoint that was due had no disk space. */
  public boolean isDiskFull() {
    return hasReportedFullDisk;
  }

  /** Returns the disk space that the checkpoint in progress still needs, or else the next one. */
  public long predictRequiredBytes() {
    long fileBytes = space.predictFileBytes(target.getEngine().getDirtyBytes());
    // The installation of a file frees its predecessor.
    return Math.max(0, fileBytes - (pendingNames.isEmpty() ? 0 : pendingFileBytes));
  }

  /** Returns whether a checkpoint of this run has taken effect. */
  public boolean hasInstalledCheckpoint() {
    return installedNumber > 0;
  }

  /** Returns the number of checkpoints that this run has begun. They are numbered from 1. */
  public long getStartedCount() {
    return startedCount;
  }

  /** Returns the number of the last checkpoint that has taken effect, or 0. */
  public long getInstalledNumber() {
    return installedNumber;
  }

  /**
   * Advances the schedule. With {@code isSuspended}, only {@link #expediteCheckpoint} starts one.
   */
  public void onTick(long nodeCostNanos, boolean isDiskShort, boolean isSuspended) {
    this.isSuspended = isSuspended;
    long receivedBytes = target.getReceivedBytes();
    schedule.recordInput(receivedBytes);
    ticksSinceCleanup++;
    if (!server.isPinned()) {
      installCandidate();
    }
    boolean isSpaceShort = isDiskShort || context.feeds().hasFullServer();
    boolean isUrgent = isSpaceShort || schedule.hasInputStopped();
    // A checkpoint that has just begun would delay the one at a barrier.
    boolean isScheduled =
        (isUrgent || !context.isSwitching())
            && (isSpaceShort || !schedule.isYieldingDisk())
            && schedule.isDue(nodeCostNanos, receivedBytes, isUrgent);
    isDue =
        pendingNames.isEmpty()
            && !isSuspended
            && (isScheduled || (isRequested && getRequestDelayNanos() == 0))
            && (hasChanged() || shouldFreeObsoleteFiles(isDiskShort));

    target.getCheckpointPermit().onTick(isDue);
    isRequested = false;

    dueComponents = List.of();
  }

  /**
   * Does the work that needs the engine between steps. Returns true after a slice for which the
   * replica pauses, and must then be called again before the replica processes input.
   */
  public boolean onBoundary() {
    boolean requiresPause = requiresPause();
    target.setAwaitingCheckpoint(requiresPause);
    // After a failure, the schedule limits the attempts.
    isDue |= requiresPause && pendingNames.isEmpty() && !hasReportedFullDisk;

    // A checkpoint without memory becomes due again at the next tick.
    isDue = isInheritedStateDue || (isDue && target.getCheckpointPermit().tryAcquire());
    isInheritedStateDue = false;

    if (snapshot == null && (isDue || ticksSinceCleanup >= CLEANUP_TICKS)) {
      ticksSinceCleanup = 0;
      deleteUnusedFiles();
    }
    if (isDue && settlement == null) {
      target.getCheckpointPermit().acquire();
      List<String> components = findComponentsToSettle();
      settlement = new PendingSettlement(target.settleState(components), components);
    }
    isDue = false;
    if (settlement != null) {
      List<String> components = settlement.components;
      if (!settlement.slices.proceed()) {
        return true;
      }
      settlement = null;

      snapshot =
          new Snapshot(
              store.createStateFile(target::writeState, context.listener()::onReady),
              target.getFrontier(),
              target.getOutputPositions(),
              components,
              target.createCommitBarrier());
      startedCount++;
      pendingHeapBytes = target.getEngine().getDirtyBytes();
      pendingFileBytes = 0;
      snapshotNanos = 0;
      snapshotSpillNames = null;
      pendingNames = List.of(snapshot.writer.getName());
    }
    if (snapshot == null || snapshotSpillNames != null) {
      return false;
    }
    writeSlice(snapshot);
    return true;
  }

  /**
   * A checkpoint at the position of the installed one must be as settled as that, which the replica
   * may already have reported as its final checkpoint.
   */
  private List<String> findComponentsToSettle() {
    Manifest installed = store.getManifest();
    if (installed == null || hasChanged()) {
      return dueComponents;
    }
    return Stream.concat(dueComponents.stream(), installed.settledComponents().stream())
        .filter(name -> !name.equals(Manifest.LIBRARY_MARK))
        .distinct()
        .toList();
  }

  private void deleteUnusedFiles() {
    List<String> spillNames = target.getSpillFiles();
    store.deleteUnusedFiles(
        Stream.of(pendingNames, spillNames, server.getLeasedFileNames())
            .flatMap(List::stream)
            .toList());
    Manifest manifest = store.getManifest();
    hasObsoleteFiles =
        manifest != null
            && !Set.copyOf(spillNames)
                .containsAll(manifest.getFileNames().subList(1, manifest.files().size()));
  }

  private boolean requiresPause() {
    return !isSuspended
        && space.requiresPause(
            target.getEngine().getDirtyBytes() + getEvictedBytes(),
            diskSpace.getMaxGrowthBytes(),
            snapshot != null && !hasReportedFullDisk,
            context.node().loop().getMonotonicNanos())
        && (!pendingNames.isEmpty() || hasChanged());
  }

  /** Returns by how much the state's files have outgrown the checkpoint, if the disk is short. */
  private long getEvictedBytes() {
    return diskSpace.hasSpareSpace() ? 0 : Math.max(0, sumStoredBytes() - checkpointedStoredBytes);
  }

  private long sumStoredBytes() {
    return target.getEngine().getStateStatistics().values().stream()
        .mapToLong(StateStatistics::diskBytes)
        .sum();
  }

  /** Returns whether {@link #continueSnapshot} has work. */
  public boolean isWritingConcurrently() {
    return snapshot != null && snapshotSpillNames != null && !snapshot.writer.awaitsSync();
  }

  /**
   * Writes a slice for which the replica need not pause, at any time between two calls to the
   * engine. Returns whether more remain.
   */
  public boolean continueSnapshot() {
    if (snapshot != null && isWritingConcurrently()) {
      writeSlice(snapshot);
    }
    return isWritingConcurrently();
  }

  /**
   * Does a slice of eviction or compaction, unless the replica pauses. Returns whether more remain.
   */
  public boolean maintainState() {
    boolean isPausing = settlement != null || (snapshot != null && snapshotSpillNames == null);
    return !isPausing && target.getEngine().maintainState();
  }

  /** Takes the next checkpoint early, if that costs little, because a peer waits to copy it. */
  public void requestCheckpoint() {
    isRequested = true;
  }

  /** Returns the time until {@link #requestCheckpoint} has an effect. */
  public long getRequestDelayNanos() {
    return schedule.getRequestDelayNanos();
  }

  /**
   * Starts or installs a checkpoint for {@link #isCheckpointCurrent} without waiting for the
   * schedule.
   */
  public void expediteCheckpoint(List<String> settledComponents) {
    installCandidate();
    // The schedule starts no checkpoint during a switch, so a failed one is repeated here.
    boolean mayStart = !hasReportedFullDisk || getRequestDelayNanos() == 0;
    if (pendingNames.isEmpty() && mayStart && !isCheckpointCurrent(settledComponents)) {
      isDue = true;
      dueComponents = settledComponents;
    }
  }

  /**
   * Returns whether the installed checkpoint holds the present state, in a form that another plan
   * can read, and with {@code settledComponents} settled.
   */
  public boolean isCheckpointCurrent(List<String> settledComponents) {
    Manifest manifest = store.getManifest();
    return pendingNames.isEmpty()
        && manifest != null
        && !hasChanged()
        && manifest.hasNamedSections()
        && manifest.settledComponents().containsAll(settledComponents);
  }

  private void installCandidate() {
    Candidate candidate = durableCandidate;
    if (candidate != null && candidate.commitBarrier.getAsBoolean()) {
      durableCandidate = null;
      store.installManifest(
          candidate.manifest,
          () -> {
            pendingNames = List.of();
            installedNumber = startedCount;
            space.recordCheckpoint(pendingFileBytes, pendingHeapBytes);
            checkpointedStoredBytes = pendingStoredBytes;
            hasObsoleteFiles = false;
            ticksSinceCleanup = CLEANUP_TICKS;
            context.listener().onReady();
          });
    }
  }

  /** During a switch, the installed checkpoint may be the one at the barrier. */
  private boolean shouldFreeObsoleteFiles(boolean isDiskShort) {
    return hasObsoleteFiles && (isDiskShort || !context.isSwitching());
  }

  private boolean hasChanged() {
    return store.getManifest() == null
        || !checkpointedFrontier.hasReached(target.getFrontier())
        || !checkpointedOutputs.equals(target.getOutputPositions());
  }

  private void writeSlice(Snapshot current) {
    long startNanos = context.node().loop().getMonotonicNanos();
    boolean isComplete = current.writer.writeSlice();
    pendingFileBytes = current.writer.getSizeBytes();
    snapshotNanos += context.node().loop().getMonotonicNanos() - startNanos;
    if (snapshotSpillNames == null && (isComplete || !current.writer.isBlocking())) {
      snapshotSpillNames = target.getSpillFiles();
      pauseNanos = snapshotNanos;
    }
    if (isComplete) {
      target.getCheckpointPermit().release();
      snapshot = null;
      pendingStoredBytes = sumStoredBytes();
      schedule.recordCheckpoint(snapshotNanos, pendingFileBytes, target.getReceivedBytes());
      finishSnapshot(current);
    }
  }

  private void finishSnapshot(Snapshot written) {
    StoredFile stateFile = written.writer.getFile();
    if (stateFile == null && !hasReportedFullDisk) {
      LOGGER.warn(
          "{}: a checkpoint needs more than the {} usable bytes of the disk",
          context.getDescription(),
          Math.max(0, store.getUsableBytes()));
    }
    hasReportedFullDisk = stateFile == null;
    if (stateFile == null) {
      pendingNames = List.of();
      return;
    }
    List<StoredFile> files = new ArrayList<>(List.of(stateFile));
    checkpointedFrontier = written.frontier;
    checkpointedOutputs = written.outputs;

    // Spill files are immutable, so those of the current checkpoint are durable and described.
    Set<String> newSpillNames = new LinkedHashSet<>(Objects.requireNonNull(snapshotSpillNames));
    Manifest current = store.getManifest();
    if (current != null) {
      current.files().stream()
          .filter(file -> newSpillNames.remove(file.name()))
          .forEach(files::add);
    }
    List<String> unsyncedNames = new ArrayList<>(newSpillNames);
    unsyncedNames.add(files.getFirst().name());
    pendingNames = unsyncedNames;
    store.describeFiles(
        List.copyOf(newSpillNames),
        spillFiles -> {
          files.addAll(spillFiles);
          Manifest manifest =
              new Manifest(
                  fingerprint,
                  checkpointedFrontier,
                  checkpointedOutputs,
                  files,
                  true,
                  written.settledComponents,
                  dependencies.createDependencies(context, written.frontier, written.outputs));
          store.syncFiles(
              unsyncedNames,
              () -> {
                schedule.recordSync();
                durableCandidate = new Candidate(manifest, written.commitBarrier);
              });
        });
  }
}
