package io.sealflow.worker;

import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.control.ShardStatus.GroupOffsets;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.CorruptFileException;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.worker.checkpoint.CheckpointDownload;
import io.sealflow.worker.checkpoint.CheckpointMessages.ChunkReply;
import io.sealflow.worker.checkpoint.CheckpointMessages.ChunkRequest;
import io.sealflow.worker.checkpoint.CheckpointMessages.ManifestReply;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.checkpoint.Checkpointer;
import io.sealflow.worker.checkpoint.Manifest;
import io.sealflow.worker.checkpoint.ResumeOffsets;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.OutputPosition;
import io.sealflow.worker.shard.ShardContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of one shard replica on this node.
 *
 * <pre>
 * loading     to running, if the local checkpoint or the start of the input is retained
 * loading     to downloading otherwise
 * running     to downloading, if unread input has been truncated or a spill file is corrupt
 * downloading to running
 * any state   to stopped, with an alarm, until the process restarts
 * </pre>
 */
final class ShardHost implements ShardContext.Listener, CheckpointDownload.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardHost.class);

  /** The wait for spill space after which the replica reports an alarm; about 5 s. */
  private static final int DISK_ALARM_TICKS = 32;

  private final ShardContext context;
  private final WorkerResources resources;
  private final CompiledPipeline pipeline;
  private final CheckpointStore store;
  private final ShardScheduler.Task task;
  private @Nullable ShardReplica replica;
  private @Nullable Checkpointer checkpointer;
  private @Nullable CheckpointDownload download;

  /** The remaining slices of the checkpoint that is being restored. */
  private @Nullable SlicedIo restoration;

  private @Nullable String alarm;
  private boolean isClosed;
  private int diskWaitTickCount;
  private long downloadCount;

  /** Counts the copied chunks and the turns of a rebuild; 0 if there is no rebuild. */
  private long rebuildWorkCount;

  /** While no replica runs, the offsets below which the local output is known to be committed. */
  private long[] committedOffsets;

  ShardHost(
      Function<ShardContext.Listener, ShardContext> contextFactory,
      WorkerResources resources,
      CompiledPipeline pipeline,
      Disk directory) {
    this.resources = resources;
    this.pipeline = pipeline;
    context = contextFactory.apply(this);
    store = new CheckpointStore(context, directory, resources.settings().diskReserveBytes() / 2);
    task = resources.scheduler().createTask(this::runTurn);
    committedOffsets = new long[context.getStage().outputs().size()];
  }

  void start() {
    runGuarded(() -> store.loadManifest(this::onInstalled));
  }

  /** Does a bounded amount of work; returns whether there may be more. */
  private boolean runTurn() {
    SlicedIo slices = restoration;
    if (slices != null && alarm == null) {
      return callGuarded(() -> restoreSlice(slices));
    }
    ShardReplica running = replica;
    Checkpointer runningCheckpointer = checkpointer;
    if (running == null || runningCheckpointer == null || alarm != null) {
      return false;
    }
    boolean hasWorked =
        callGuarded(
            () ->
                (running.isAtBoundary() && runningCheckpointer.onBoundary())
                    || running.processInput());
    if (runningCheckpointer.hasInstalledCheckpoint()
        && running.isOutputComplete()
        && download == null) {
      rebuildWorkCount = 0;
    } else if (hasWorked
        && rebuildWorkCount > 0
        && running.isOutputComplete()
        && !runningCheckpointer.isDiskFull()) {
      rebuildWorkCount++;
    }
    return hasWorked;
  }

  void onTick(long nodeCheckpointNanos) {
    if (alarm != null) {
      return;
    }
    diskWaitTickCount = replica != null && replica.isOutOfSpillSpace() ? diskWaitTickCount + 1 : 0;
    if (diskWaitTickCount == DISK_ALARM_TICKS) {
      LOGGER.error("{}", getDiskAlarm());
    }
    if (download != null) {
      download.onTick();
    } else if (replica != null && checkpointer != null) {
      if (ResumeOffsets.isExpired(context, replica.getFrontier(), replica.getOutputPositions())) {
        startDownload("it has fallen behind the retained input");
      } else {
        checkpointer.onTick(nodeCheckpointNanos, !resources.journal().hasCredit());
        onReady();
      }
    }
  }

  void close() {
    isClosed = true;
    closeReplica();
  }

  @Override
  public void onReady() {
    task.schedule();
  }

  @Override
  public void onDiverged(LogId log, String detail) {
    String output = context.topology().outputs().get(log.group().index()).name();
    raiseAlarm("output " + output + " is not deterministic: " + detail, null);
  }

  @Override
  public void prepareOutputs(Manifest manifest, Runnable onPrepared) {
    if (!context.getStage().mode().hasWrittenOutputs()) {
      List<LogId> logs = context.getOutputLogs();
      for (int index = 0; index < logs.size(); index++) {
        resources
            .computedLogs()
            .discardUnverifiedEntries(
                logs.get(index), committedOffsets[index], manifest.outputs().get(index));
      }
    }
    resources.journal().sync(onPrepared);
  }

  @Override
  public void onInstalled() {
    download = null;
    runGuarded(this::startReplica);
  }

  void onManifestRequest(Peer peer) {
    Manifest manifest = store.getManifest();
    if (manifest != null && checkpointer != null) {
      peer.send(new ManifestReply(context.id(), manifest));
    }
  }

  void onManifestReply(Peer peer, ManifestReply reply) {
    if (download != null) {
      download.onManifestReply(peer.getNodeId(), reply);
    }
  }

  void onChunkRequest(Peer peer, ChunkRequest request) {
    if (checkpointer != null) {
      checkpointer.onChunkRequest(peer, request);
    }
  }

  void onChunkReply(Peer peer, ChunkReply reply) {
    if (download != null) {
      rebuildWorkCount++;
      download.onChunkReply(peer.getNodeId(), reply);
    }
  }

  long getCheckpointNanos() {
    return checkpointer == null ? 0 : checkpointer.getCostNanos();
  }

  /** Returns the size of the current checkpoint without its spill files. */
  long getStateBytes() {
    Manifest manifest = store.getManifest();
    return manifest == null ? 0 : manifest.getStateFile().sizeBytes();
  }

  ShardStatus getStatus() {
    Frontier frontier = getFrontier();
    Frontier committed =
        replica == null || restoration != null || alarm != null
            ? null
            : replica.pollCommittedInput();
    long[] offsets = replica == null ? committedOffsets : replica.getCommittedOffsets();
    List<LogPosition> outputs = new ArrayList<>();
    for (LogId log : context.getOutputLogs()) {
      outputs.add(new LogPosition(log, offsets[outputs.size()]));
    }
    return new ShardStatus(
        context.id().stage(),
        context.id().shard(),
        getInputOffsets(frontier),
        getReportedStep(frontier),
        outputs,
        committed == null
            ? null
            : new ShardStatus.Progress(getInputOffsets(committed), committed.step()),
        replica == null || restoration != null || alarm != null || replica.hasPendingWork(),
        getReportedCheckpoint(),
        getRebuildProgress(),
        task.getBusyNanos(),
        null,
        alarm == null && diskWaitTickCount >= DISK_ALARM_TICKS ? getDiskAlarm() : alarm);
  }

  void collectMetrics(Metrics.Samples samples) {
    Map<String, Number> values = new TreeMap<>();
    values.put("lag_steps", context.metadata().getLastStep() - getReportedStep(getFrontier()));
    values.put("stopped", alarm == null ? 0 : 1);
    values.put("restoring", checkpointer == null && alarm == null ? 1 : 0);
    values.put("mismatch", replica != null && replica.hasUnresolvedMismatch() ? 1 : 0);
    values.put("checkpoint_downloads_total", downloadCount);
    values.put("checkpoint_pause_seconds", (double) getCheckpointNanos() / 1e9);
    values.put("checkpoint_state_bytes", getStateBytes());
    values.put("partitions", replica == null ? 0 : replica.getPartitionCount());
    values.put("input_bytes_total", replica == null ? 0 : replica.getReceivedBytes());
    values.put("output_rows_total", replica == null ? 0 : replica.getEmittedRowCount());
    Map<String, String> labels =
        Map.of("stage", context.getStage().name(), "shard", String.valueOf(context.id().shard()));
    values.forEach(
        (name, value) -> samples.add("sealflow_shard_" + name, labels, value.doubleValue()));
  }

  private List<GroupOffsets> getInputOffsets(Frontier frontier) {
    List<GroupOffsets> inputs = new ArrayList<>();
    frontier.feeds().forEach(feed -> inputs.add(new GroupOffsets(feed.group(), feed.offsets())));
    if (context.getStage().mode().readsCuts()) {
      inputs.add(new GroupOffsets(context.getCutGroup(), new long[] {frontier.cutOffset()}));
    }
    return inputs;
  }

  private long getRebuildProgress() {
    return rebuildWorkCount == 0 || replica == null
        ? rebuildWorkCount
        : rebuildWorkCount + replica.getRepairedEntryCount();
  }

  private String getDiskAlarm() {
    return context.getDescription()
        + " waits for disk space: its unsealed rows exceed the memory and the disk of node "
        + context.node().node().name()
        + ". It continues when space is freed or the disk is enlarged";
  }

  private Frontier getFrontier() {
    return replica == null ? context.getInitialFrontier() : replica.getFrontier();
  }

  private long getReportedStep(Frontier frontier) {
    return context.readsSteps() ? frontier.step() : context.metadata().getLastStep();
  }

  /**
   * A checkpoint allows input to be truncated only if this node also holds the output before it.
   */
  private ShardStatus.@Nullable Checkpoint getReportedCheckpoint() {
    Manifest manifest = store.getManifest();
    if (manifest == null || replica == null || !replica.isOutputComplete()) {
      return null;
    }
    return new ShardStatus.Checkpoint(
        ResumeOffsets.getOffsets(context, manifest.frontier(), manifest.outputs()),
        getReportedStep(manifest.frontier()));
  }

  private void startReplica() {
    Manifest manifest = store.getManifest();
    Frontier frontier = manifest == null ? context.getInitialFrontier() : manifest.frontier();
    List<OutputPosition> positions =
        manifest == null
            ? Collections.nCopies(committedOffsets.length, OutputPosition.START)
            : manifest.outputs();
    committedOffsets = positions.stream().mapToLong(OutputPosition::offset).toArray();
    if (ResumeOffsets.isExpired(context, frontier, positions)) {
      startDownload("it has no checkpoint within the retained input");
      return;
    }
    if (manifest == null) {
      store.deleteAllFiles();
      createReplica(frontier, positions);
      startCheckpointer();
    } else {
      store.deleteUnusedFiles(List.of());
      restoration =
          store.readStateFile(
              manifest.getStateFile(),
              input -> createReplica(frontier, positions).readState(input));
    }
    onReady();
  }

  private ShardReplica createReplica(Frontier frontier, List<OutputPosition> positions) {
    replica =
        new ShardReplica(context, resources, pipeline, store.getDirectory(), frontier, positions);
    return replica;
  }

  private boolean restoreSlice(SlicedIo slices) {
    try {
      if (slices.proceed()) {
        restoration = null;
        startCheckpointer();
      }
    } catch (IOException e) {
      throw new IllegalStateException("the checkpoint's state file is invalid", e);
    }
    rebuildWorkCount += rebuildWorkCount > 0 ? 1 : 0;
    return true;
  }

  private void startCheckpointer() {
    checkpointer =
        new Checkpointer(
            context,
            store,
            Objects.requireNonNull(replica),
            resources.settings().checkpointInterval());
  }

  private void startDownload(String reason) {
    LOGGER.info("{} restores from a peer: {}", context.getDescription(), reason);
    if (replica != null) {
      committedOffsets = replica.getCommittedOffsets();
    }
    closeReplica();
    store.deleteAllFiles();
    downloadCount++;
    rebuildWorkCount++;
    download = new CheckpointDownload(context, store, this);
  }

  private void closeReplica() {
    store.cancelOperations();
    if (replica != null) {
      replica.close();
    }
    replica = null;
    restoration = null;
    checkpointer = null;
    download = null;
  }

  private void runGuarded(Runnable task) {
    callGuarded(
        () -> {
          task.run();
          return true;
        });
  }

  /** A failure that a restart would repeat stops only this shard. A disk error stops the node. */
  private boolean callGuarded(BooleanSupplier task) {
    try {
      return task.getAsBoolean();
    } catch (UncheckedIOException e) {
      throw e;
    } catch (CorruptFileException e) {
      // The checkpoint may refer to the same file, with a checksum of its corrupt contents.
      startDownload(String.valueOf(e.getMessage()));
      return false;
    } catch (RuntimeException | LinkageError | AssertionError | StackOverflowError e) {
      raiseAlarm(e.toString(), e);
      return false;
    }
  }

  private void raiseAlarm(String reason, @Nullable Throwable cause) {
    if (alarm != null || isClosed) {
      return;
    }
    alarm = context.getDescription() + " stopped: " + reason;
    LOGGER.error("{}", alarm, cause);
    store.cancelOperations();
    // The engine may be on the call stack.
    if (replica != null) {
      ShardReplica failed = replica;
      context.node().loop().execute(() -> runGuarded(failed::stop));
    }
  }
}
