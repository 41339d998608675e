package io.sealflow.worker;

import io.sealflow.protocol.control.ActivityRequests.ComponentState;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.engine.StateStatistics;
import io.sealflow.protocol.env.DiskClaim;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.worker.ShardState.Restoring;
import io.sealflow.worker.ShardState.Running;
import io.sealflow.worker.ShardState.Stopped;
import io.sealflow.worker.checkpoint.CheckpointDownload;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.checkpoint.LogDependencies;
import io.sealflow.worker.checkpoint.Manifest;
import io.sealflow.worker.checkpoint.ResumeOffsets;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.OutputPosition;
import io.sealflow.worker.shard.ShardContext;
import io.sealflow.worker.shard.ShardScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The status and the metrics of one shard replica, in every state. */
final class ShardReport {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardReport.class);

  /** The wait for spill space after which the replica reports an alarm; about 5 s. */
  private static final int DISK_ALARM_TICKS = 32;

  private static final String DIVERGENCE_REMEDY =
      ". If two replicas of the shard have stopped, remove or rename its components with 'sealflow deploy --replace'";

  private final ShardContext context;
  private final CheckpointStore store;
  private final LogDependencies dependencies;
  private final ShardScheduler.Task task;
  private final Supplier<ShardState> states;

  private int diskWaitTickCount;

  private boolean isOutOfStateMemory;
  private boolean isDelayingOutput;
  private boolean hasWarnedOfStateMemory;
  private long downloadCount;

  /** Counts the copied chunks and the quanta of a rebuild; 0 if there is no rebuild. */
  private long rebuildWorkCount;

  /** While there is no replica, the offsets below which the local output is committed. */
  private long[] committedOffsets;

  ShardReport(
      ShardContext context,
      CheckpointStore store,
      LogDependencies dependencies,
      ShardScheduler.Task task,
      Supplier<ShardState> states) {
    this.context = context;
    this.store = store;
    this.dependencies = dependencies;
    this.task = task;
    this.states = states;
    committedOffsets = new long[context.getStage().outputs().size()];
  }

  ShardContext getContext() {
    return context;
  }

  CheckpointStore getStore() {
    return store;
  }

  void onTick() {
    isOutOfStateMemory =
        states.get() instanceof Running shard && shard.replica().isOutOfStateMemory();
    if (isOutOfStateMemory && !hasWarnedOfStateMemory) {
      hasWarnedOfStateMemory = true;
      LOGGER.warn(
          "{} leaves its input in the logs whenever open windows fill its memory or half of its disk, until a seal closes some;"
              + " 'sealflow cluster status' names the producers that it waits for",
          context.getDescription());
    }
    boolean isWaiting =
        switch (states.get()) {
          case Running running ->
              running.replica().isOutOfSpillSpace()
                  || running.replica().isOutputAwaitingDiskSpace();
          case Restoring restoring -> restoring.restoration().awaitsDiskSpace();
          default -> false;
        };
    diskWaitTickCount = isWaiting ? diskWaitTickCount + 1 : 0;
    if (diskWaitTickCount == DISK_ALARM_TICKS) {
      LOGGER.error("{}", getDiskAlarm());
    }
  }

  /** Advances a rebuild, which ends with the replica's first checkpoint of its own. */
  void onQuantum(Running running, boolean hasWorked) {
    if (rebuildWorkCount == 0 || running.download() != null) {
      return;
    }
    if (running.replica().isOutputComplete()) {
      if (running.checkpointer().hasInstalledCheckpoint()) {
        rebuildWorkCount = 0;
      } else if (hasWorked && !running.checkpointer().isDiskFull()) {
        rebuildWorkCount++;
      }
    }
  }

  void setDelayingOutput(boolean isDelaying) {
    isDelayingOutput = isDelaying;
  }

  void recordDownload() {
    downloadCount++;
    rebuildWorkCount++;
  }

  void recordRebuildWork() {
    rebuildWorkCount += rebuildWorkCount > 0 ? 1 : 0;
  }

  void setCommittedOffsets(long[] offsets) {
    committedOffsets = offsets;
  }

  long[] getCommittedOffsets() {
    ShardReplica replica = states.get().replica();
    return replica == null ? committedOffsets : replica.getCommittedOffsets();
  }

  Frontier getFrontier() {
    ShardReplica replica = states.get().replica();
    return replica == null ? context.getInitialFrontier() : replica.getFrontier();
  }

  long getCheckpointNanos() {
    return states.get() instanceof Running running ? running.checkpointer().getCostNanos() : 0;
  }

  /** Returns the size of the current checkpoint without its spill files. */
  long getStateBytes() {
    Manifest manifest = store.getManifest();
    return manifest == null ? 0 : manifest.getStateFile().sizeBytes();
  }

  DiskClaim getDiskClaim() {
    Manifest manifest = store.getManifest();
    long checkpointBytes =
        states.get() instanceof Running running
            ? running.checkpointer().predictRequiredBytes()
            : getStateBytes();
    CheckpointDownload download = states.get().download();
    return new DiskClaim(
        0,
        Math.max(checkpointBytes, download == null ? 0 : download.getMissingBytes()),
        getStateBytes(),
        0,
        manifest == null ? 0 : manifest.getSizeBytes(),
        0);
  }

  ShardStatus getStatus() {
    ShardState state = states.get();
    Frontier frontier = getFrontier();
    Frontier committed =
        state instanceof Running running ? running.replica().pollCommittedInput() : null;
    long[] offsets = getCommittedOffsets();
    List<LogPosition> outputs = new ArrayList<>();
    for (LogId log : context.getOutputLogs()) {
      outputs.add(new LogPosition(log, offsets[outputs.size()]));
    }
    Manifest manifest = store.getManifest();
    return new ShardStatus(
        context.id().stage(),
        context.id().shard(),
        context.getInputOffsets(frontier),
        getReportedStep(frontier),
        outputs,
        committed == null
            ? null
            : new ShardStatus.Progress(context.getInputOffsets(committed), committed.step()),
        !(state instanceof Running running) || running.replica().hasPendingWork(),
        getReportedCheckpoint(state.replica()),
        getRebuildProgress(state.replica()),
        task.getBusyNanos(),
        state instanceof Stopped stopped ? stopped.stop().get() : null,
        getAlarm(state),
        dependencies.findCuts(context),
        state instanceof Running running
            ? running.replica().getOutputPositions().stream()
                .map(OutputPosition::getRecordEndOrDefault)
                .toList()
            : List.of(),
        isDelayingOutput && state instanceof Running,
        manifest == null ? 0 : manifest.getSizeBytes(),
        state instanceof Running running && running.replica().isDeferringInput(),
        state instanceof Running running ? running.replica().getStepSliceCount() : 0,
        state instanceof Stopped stopped && stopped.isDiverged());
  }

  Stream<ComponentState> getComponentStates(boolean includesKeys) {
    if (!(states.get() instanceof Running running)) {
      return Stream.empty();
    }
    StageEngine engine = running.replica().getEngine();
    // A shared table counts for one of its components, but each has its own rows.
    Map<String, StateStatistics> statistics = engine.getStateStatistics();
    return context.getStage().components().stream()
        .map(
            name -> {
              StateStatistics size = statistics.getOrDefault(name, new StateStatistics(0, 0, 0, 0));
              return new ComponentState(
                  context.id().stage(),
                  context.id().shard(),
                  name,
                  size.memoryBytes(),
                  size.diskBytes(),
                  includesKeys ? engine.findHotKeys(name) : List.of());
            });
  }

  void collectMetrics(Metrics.Samples samples) {
    ShardState state = states.get();
    ShardReplica replica = state.replica();
    Map<String, Number> values = new TreeMap<>();
    values.put("lag_steps", context.metadata().getLastStep() - getReportedStep(getFrontier()));
    values.put("stopped", state instanceof Stopped ? 1 : 0);
    values.put("restoring", state instanceof Running || state instanceof Stopped ? 0 : 1);
    values.put("background", task.isBackground() ? 1 : 0);
    values.put("state_memory_full", isOutOfStateMemory ? 1 : 0);
    values.put("suspended", replica != null && replica.hasInputLimit() ? 1 : 0);
    values.put("mismatch", replica != null && replica.hasUnresolvedMismatch() ? 1 : 0);
    values.put("checkpoint_downloads_total", downloadCount);
    values.put("checkpoint_write_seconds", (double) getCheckpointNanos() / 1e9);
    values.put(
        "checkpoint_pause_seconds",
        state instanceof Running running
            ? (double) running.checkpointer().getPauseNanos() / 1e9
            : 0);
    values.put("checkpoint_state_bytes", getStateBytes());
    values.put(
        "partitions",
        state instanceof Running running ? running.replica().getEngine().getPartitionCount() : 0);
    values.put("input_bytes_total", replica == null ? 0 : replica.getReceivedBytes());
    values.put("output_rows_total", replica == null ? 0 : replica.getEmittedRowCount());
    values.put("error_rows_total", countErrorRows(replica));
    Map<String, String> labels =
        Map.of("stage", context.getStage().name(), "shard", String.valueOf(context.id().shard()));
    values.forEach(
        (name, value) -> samples.add("sealflow_shard_" + name, labels, value.doubleValue()));
    if (state instanceof Running running) {
      running
          .replica()
          .getEngine()
          .getStateStatistics()
          .forEach(
              (component, statistics) ->
                  collectStateMetrics(samples, labels, component, statistics));
    }
  }

  private long countErrorRows(@Nullable ShardReplica replica) {
    if (replica == null) {
      return 0;
    }
    return context.topology().sinks().stream()
        .filter(sink -> sink.name().equals(Sink.ERRORS))
        .flatMap(sink -> sink.outputs().stream())
        .distinct()
        .mapToLong(replica::getOutputRowCount)
        .sum();
  }

  private static void collectStateMetrics(
      Metrics.Samples samples,
      Map<String, String> shardLabels,
      String component,
      StateStatistics statistics) {
    Map<String, String> labels = new TreeMap<>(shardLabels);
    labels.put("component", component);
    samples.add("sealflow_state_memory_bytes", labels, (double) statistics.memoryBytes());
    samples.add("sealflow_state_disk_bytes", labels, (double) statistics.diskBytes());
    samples.add("sealflow_state_lookups_total", labels, (double) statistics.lookupCount());
    samples.add("sealflow_state_cache_misses_total", labels, (double) statistics.missCount());
  }

  private long getRebuildProgress(@Nullable ShardReplica replica) {
    if (rebuildWorkCount == 0 && replica != null && !replica.isOutputComplete()) {
      // It has its own checkpoint, but lacks committed output that only a peer can supply.
      return 1 + replica.getRepairedEntryCount();
    }
    return rebuildWorkCount == 0 || replica == null
        ? rebuildWorkCount
        : rebuildWorkCount + replica.getRepairedEntryCount();
  }

  private @Nullable String getAlarm(ShardState state) {
    if (state instanceof Stopped stopped) {
      return stopped.alarm() + (stopped.isDiverged() ? DIVERGENCE_REMEDY : "");
    }

    return diskWaitTickCount >= DISK_ALARM_TICKS ? getDiskAlarm() : null;
  }

  private String getDiskAlarm() {
    if (states.get() instanceof Running running && !running.replica().isOutOfSpillSpace()) {
      return context.getDescription()
          + " waits for disk space: a burst of output that its replicas produce in different orders exceeds the memory of node "
          + context.node().node().name()
          + ". It continues when the disks of the shard's workers have space for the burst";
    }
    return context.getDescription()
        + " waits for disk space: its state or its unsealed rows exceed the memory and the disk of node "
        + context.node().node().name()
        + ". It continues when space is freed or the disk is enlarged";
  }

  private long getReportedStep(Frontier frontier) {
    return context.readsSteps() ? frontier.step() : context.metadata().getLastStep();
  }

  /**
   * A checkpoint allows input to be truncated only if this node also holds the output before it.
   */
  private ShardStatus.@Nullable Checkpoint getReportedCheckpoint(@Nullable ShardReplica replica) {
    Manifest manifest = store.getManifest();
    if (manifest == null || replica == null || !replica.isOutputComplete()) {
      return null;
    }
    return new ShardStatus.Checkpoint(
        ResumeOffsets.getOffsets(context, manifest.frontier(), manifest.outputs()),
        getReportedStep(manifest.frontier()));
  }
}
