package io.sealflow.worker;

import io.sealflow.logclient.feed.Feeds;
import io.sealflow.logclient.writer.LogWriter;
import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.ArchiveException;
import io.sealflow.protocol.archive.ArchiveMessages;
import io.sealflow.protocol.archive.ArchivedCheckpoint;
import io.sealflow.protocol.archive.UploadContext;
import io.sealflow.protocol.control.ActivityRequests.ComponentState;
import io.sealflow.protocol.control.BarrierStatus;
import io.sealflow.protocol.control.ReshardingMessages.ReshardingReport;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.control.WorkerStatusSource;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.StateExecutors;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskClaim;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.SourceWaits;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.log.LogDependency;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.PendingDownloads;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Resharding;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.storage.journal.Journal;
import io.sealflow.worker.arrival.ArrivalLogs;
import io.sealflow.worker.checkpoint.CheckpointRestore;
import io.sealflow.worker.checkpoint.CheckpointScrubber;
import io.sealflow.worker.checkpoint.CheckpointUpload;
import io.sealflow.worker.checkpoint.LogDependencies;
import io.sealflow.worker.computed.ComputedLogs;
import io.sealflow.worker.handover.BarrierParticipant;
import io.sealflow.worker.sequencer.CycleCreditSenders;
import io.sealflow.worker.shard.InputBuffer;
import io.sealflow.worker.shard.ShardId;
import io.sealflow.worker.shard.ShardScheduler;
import io.sealflow.worker.shard.WorkerDiskSpace;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the shard replicas that the metadata places on this node, and stores their computed logs.
 */
public final class WorkerRole implements CommittedLogs, WorkerStatusSource {
  private static final String SHARDS_DIRECTORY = "shards";
  private static final Duration TICK = Duration.ofMillis(160);

  /** The period at which replicas advance their checkpoints while output waits for a barrier. */
  private static final Duration SWITCH_TICK = Duration.ofMillis(10);

  private final NodeContext node;
  private final ClusterMetadata metadata;
  private final Feeds feeds;
  private final LogWriter.Factory writers;
  private final Supplier<@Nullable CompiledPipeline> pipelineSupplier;
  private final Disk shardsDirectory;
  private final WorkerResources resources;
  private final LocalShards shards;
  private final CheckpointScrubber scrubber = new CheckpointScrubber(this::listTransfers);
  private EventLoop.@Nullable Timer switchTimer;
  private boolean hasPlacementChanged = true;

  /**
   * Starts the role.
   *
   * @param pipelineSupplier returns the active version, or null while none is compiled
   * @param backgroundExecutor restores tables, and writes, merges and prefetches their files; in a
   *     simulation, the event loop
   */
  public WorkerRole(
      NodeContext node,
      ClusterMetadata metadata,
      Feeds feeds,
      Journal journal,
      LogWriter.Factory writers,
      Supplier<@Nullable CompiledPipeline> pipelineSupplier,
      WorkerSettings settings,
      Executor backgroundExecutor) {
    this.node = node;
    this.metadata = metadata;
    this.feeds = feeds;
    this.writers = writers;
    this.pipelineSupplier = pipelineSupplier;
    shardsDirectory = node.disk().openDirectory(SHARDS_DIRECTORY);
    ShardScheduler scheduler = new ShardScheduler(node.loop());
    WorkerDiskSpace diskSpace =
        new WorkerDiskSpace(
            shardsDirectory,
            node.node().roles().contains(NodeRole.INGEST),
            settings.diskReserveBytes(),
            this::sumReplicaClaims);
    WorkerMemory memory = WorkerMemory.create(settings, diskSpace::getSpillSpaceBytes);
    resources =
        new WorkerResources(
            settings,
            journal,
            new ComputedLogs(node, journal),
            new ArrivalLogs(
                node,
                metadata,
                writers,
                settings.maxPendingRows(),
                settings.memoryBudgetBytes(),
                scheduler::getTotalBusyNanos),
            new CycleCreditSenders(node.network()),
            new LogDependencies(node.node().name(), metadata, feeds, writers, journal),
            memory,
            memory.createInputBuffer(node.disk(), diskSpace::getBufferSpaceBytes),
            diskSpace,
            scheduler,
            backgroundExecutor,
            StateExecutors.create(backgroundExecutor, memory.writeBuffers()));
    shards = new LocalShards(node, metadata, feeds, resources, shardsDirectory);
    resources.dependencies().monitorDependencies(readDependencies(node, journal));
    node.metrics().addCollector(this::collectMetrics);
    metadata.addListener(this::onMetadataChange);
    node.loop().scheduleRepeating(TICK, this::onTick);
  }

  /** Returns the size of the files of all shards on {@code disk}, which is a node's. */
  public static long measureShardBytes(Disk disk) {
    return disk.listNames().contains(SHARDS_DIRECTORY)
        ? disk.openDirectory(SHARDS_DIRECTORY).measureUsedBytes()
        : 0;
  }

  /** Returns the dependencies of the shards on the disk of {@code node}. */
  public static List<LogDependency> readDependencies(NodeContext node, Journal journal) {
    return LogDependencies.readDependencies(
        node, node.disk().openDirectory(SHARDS_DIRECTORY), journal);
  }

  @Override
  public @Nullable LogEntry readCommitted(LogId log, long offset) {
    return resources.computedLogs().readCommitted(log, offset);
  }

  @Override
  public boolean containsCommitted(LogId log, long offset) {
    return resources.computedLogs().containsCommitted(log, offset);
  }

  @Override
  public long getCommittedOffset(LogId log) {
    return resources.computedLogs().getCommittedOffset(log);
  }

  @Override
  public void addCommitListener(Consumer<LogId> listener) {
    resources.computedLogs().addCommitListener(listener);
  }

  @Override
  public long getStoredOffset(LogId log) {
    return resources.computedLogs().getStoredOffset(log);
  }

  @Override
  public long getWriterSegment(LogId log) {
    return writers.getWriterSegment(log);
  }

  @Override
  public boolean isUpToDate(LogId log) {
    return resources.computedLogs().isUpToDate(log);
  }

  /** See {@link ComputedLogs#findVoteBound}. */
  public OptionalLong findVoteBound(LogId log) {
    return resources.computedLogs().findVoteBound(log);
  }

  @Override
  public boolean hasLostVotes(LogId log) {
    return resources.computedLogs().hasLostVotes(log);
  }

  @Override
  public boolean isStopped(LogId log) {
    return resources.computedLogs().isStopped(log);
  }

  @Override
  public boolean isRecovering(LogId log) {
    if (log.group().kind() != LogGroup.Kind.OUTPUT || log.group().index() < 0) {
      return false;
    }
    Topology topology = metadata.getTopology();
    boolean isWritten =
        topology != null
            && log.group().index() < topology.outputs().size()
            && topology
                .stages()
                .get(topology.outputs().get(log.group().index()).stage())
                .mode()
                .hasWrittenOutputs();
    return !isWritten && resources.computedLogs().isRecovering(log);
  }

  @Override
  public List<ShardStatus> getShardStatuses() {
    return shards.getStatuses();
  }

  @Override
  public void onProgressQuery() {
    feeds.suspendDeferrals();
  }

  @Override
  public List<ComponentState> getComponentStates(boolean includesKeys) {
    return getReports().flatMap(report -> report.getComponentStates(includesKeys)).toList();
  }

  @Override
  public List<BarrierStatus> getBarrierStatuses() {
    return Stream.concat(
            getBarriers().map(BarrierParticipant::getStatus).filter(Objects::nonNull),
            shards.getAbandonedStatuses())
        .toList();
  }

  /** Returns this node's part in the running reshardings, with the sequence number 0. */
  public ReshardingReport createReshardingReport() {
    return new ReshardingReport(
        node.incarnation(),
        0,
        getLimits().map(InputLimit::getParentStatus).filter(Objects::nonNull).toList(),
        shards.getCopiedParents());
  }

  /** Copies the checkpoint of a replica on this node to the archive. */
  public CompletableFuture<ArchivedCheckpoint> uploadCheckpoint(
      UploadContext upload, ArchiveMessages.CheckpointTask task) {
    ShardId id = new ShardId(task.stage(), task.shard());
    ShardHost host =
        shards.getHosts().stream()
            .filter(each -> each.getReport().getContext().id().equals(id))
            .findFirst()
            .orElseThrow(() -> new ArchiveException("it does not run " + id.getDirectoryName()));
    return CheckpointUpload.uploadCheckpoint(
        upload,
        host.getReport().getContext(),
        host.getStore(),
        host.getTransfer(),
        task.archivedFiles());
  }

  /** Writes an archived checkpoint to the disk, while this role awaits its download. */
  public CompletableFuture<Void> downloadCheckpoint(
      Archive archive, ArchivedCheckpoint checkpoint, int partCount) {
    return CheckpointRestore.downloadCheckpoint(
        node.loop(), archive, checkpoint, shardsDirectory, partCount);
  }

  private void onMetadataChange(MetadataChange change) {
    boolean hasVersionChanged =
        change.affects(RecordKey.Kind.PIPELINE_VERSION)
            || change.affects(RecordKey.Kind.SHARD_GENERATION)
            || change.affects(RecordKey.Kind.STAGE_HANDOVER);
    if (hasVersionChanged) {
      shards.closeEndedShards();
    }
    boolean hasReshardingChanged = change.affects(RecordKey.Kind.RESHARDING);
    boolean hasAbandonedShards =
        change.affects(RecordKey.Kind.REPLACEMENT) && shards.closeAbandonedShards();
    if (hasVersionChanged
        || hasReshardingChanged
        || hasAbandonedShards
        || change.affects(RecordKey.Kind.SHARD_PLACEMENT)) {
      hasPlacementChanged = true;
      node.loop().execute(this::updateShards);
    }
    if (change.affects(RecordKey.Kind.POISON_DECISIONS)) {
      shards.getHosts().forEach(ShardHost::onPoisonDecision);
    }
    if (hasReshardingChanged || change.affects(RecordKey.Kind.REPLACEMENT)) {
      getLimits().forEach(InputLimit::advanceResharding);
      getBarriers().forEach(BarrierParticipant::onReplacementChange);
      if (switchTimer == null) {
        switchTimer = node.loop().scheduleRepeating(SWITCH_TICK, this::onSwitchTick);
      }
    }
    if (change.hasNewSteps()) {
      shards.getHosts().forEach(ShardHost::onReady);
    }
  }

  private void onSwitchTick() {
    getBarriers().forEach(BarrierParticipant::advanceCheckpoint);
    getLimits().forEach(InputLimit::advanceResharding);
    if (switchTimer != null
        && !metadata.isSwitching()
        && Resharding.getRunning(metadata).isEmpty()) {
      switchTimer.cancel();
      switchTimer = null;
    }
  }

  private void onTick() {
    updateShards();
    shards.onTick();
    scrubber.onTick();
    resources.diskSpace().updateClaim(resources.memory().budget());
    if (shards.getHosts().isEmpty()) {
      return;
    }
    long checkpointNanos = getReports().mapToLong(ShardReport::getCheckpointNanos).sum();
    shards.getHosts().forEach(host -> host.onTick(checkpointNanos));
  }

  private List<StateTransfer> listTransfers() {
    return shards.getHosts().stream().map(ShardHost::getTransfer).toList();
  }

  private Stream<ShardReport> getReports() {
    return shards.getHosts().stream().map(ShardHost::getReport);
  }

  private Stream<InputLimit> getLimits() {
    return shards.getHosts().stream().map(ShardHost::getLimit).filter(Objects::nonNull);
  }

  private Stream<BarrierParticipant> getBarriers() {
    return getLimits().map(InputLimit::getBarrier).filter(Objects::nonNull);
  }

  public MemoryPool getStatePool() {
    return resources.memory().budget().getStatePool();
  }

  /** Returns the heap of the state that the replaced version hands over in memory. */
  public long getRetainedBytes() {
    return shards.getRetainedBytes();
  }

  private DiskClaim sumReplicaClaims() {
    SourceWaits waits =
        resources
            .memory()
            .budget()
            .findWaits(
                source ->
                    SourceWaits.getBit(Objects.requireNonNull(metadata.getTopology()), source));
    return getReports()
        .map(ShardReport::getDiskClaim)
        .reduce(DiskClaim.ofWaits(waits), DiskClaim::addClaim);
  }

  private void updateShards() {
    CompiledPipeline pipeline = hasPlacementChanged ? pipelineSupplier.get() : null;
    if (pipeline != null
        && !PendingDownloads.isPending(metadata, node.node().id(), NodeRole.WORKER)) {
      hasPlacementChanged = false;
      shards.applyPlacements(pipeline);
    }
  }

  private void collectMetrics(Metrics.Samples samples) {
    getReports().forEach(report -> report.collectMetrics(samples));
    long mismatchCount =
        resources.computedLogs().getMismatchCount() + resources.arrivalLogs().getMismatchCount();
    long takeoverCount = resources.arrivalLogs().getElections().getOpenCount();
    long bufferedBytes = resources.memory().budget().getUsedBytes();
    samples.add("sealflow_worker_mismatches_total", Map.of(), (double) mismatchCount);
    samples.add("sealflow_worker_writer_takeovers_total", Map.of(), (double) takeoverCount);
    samples.add("sealflow_worker_buffered_bytes", Map.of(), (double) bufferedBytes);
    InputBuffer input = resources.inputBuffer();
    samples.add("sealflow_worker_input_memory_bytes", Map.of(), (double) input.getHeapBytes());
    samples.add("sealflow_worker_input_disk_bytes", Map.of(), (double) input.getDiskBytes());
    samples.add(
        "sealflow_worker_reserved_bytes",
        Map.of(),
        (double) resources.memory().pool().getReservedBytes());
  }

  @Override
  public boolean isJournalFull() {
    return !resources.journal().hasCredit();
  }

  @Override
  public @Nullable LogDependency findCuts(LogGroup group) {
    return resources.dependencies().findCuts(group);
  }
}
