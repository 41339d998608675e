package io.sealflow.worker;

import io.sealflow.logclient.feed.Feeds;
import io.sealflow.logclient.writer.LogWriter;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.control.WorkerStatusSource;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.Message;
import io.sealflow.storage.journal.Journal;
import io.sealflow.worker.arrival.ArrivalLogs;
import io.sealflow.worker.checkpoint.CheckpointMessages.ChunkReply;
import io.sealflow.worker.checkpoint.CheckpointMessages.ChunkRequest;
import io.sealflow.worker.checkpoint.CheckpointMessages.ManifestReply;
import io.sealflow.worker.checkpoint.CheckpointMessages.ManifestRequest;
import io.sealflow.worker.computed.ComputedLogs;
import io.sealflow.worker.progress.ProgressMessages.ProgressReport;
import io.sealflow.worker.progress.ProgressMessages.ReplicaProgress;
import io.sealflow.worker.shard.ShardContext;
import io.sealflow.worker.shard.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the shard replicas that the metadata places on this node, and stores their computed logs.
 */
public final class WorkerRole implements CommittedLogs, WorkerStatusSource {
  private static final Duration TICK = Duration.ofMillis(160);
  private static final int PROGRESS_TICKS = 2;

  /** The time for which a shard's files outlive its placement, so that pending syncs can finish. */
  private static final Duration DELETION_DELAY = Duration.ofSeconds(10);

  private final NodeContext node;
  private final ClusterMetadata metadata;
  private final Feeds feeds;
  private final Supplier<@Nullable CompiledPipeline> pipelineSupplier;
  private final Disk shardsDirectory;
  private final WorkerResources resources;
  private final Map<ShardId, ShardHost> shards = new LinkedHashMap<>();
  private EventLoop.@Nullable Timer deletionTimer;
  private long tickCount;
  private boolean hasPlacementChanged = true;
  private boolean hasSpillSpace = true;

  /**
   * Starts the role.
   *
   * @param pipelineSupplier returns null until a pipeline is deployed
   */
  public WorkerRole(
      NodeContext node,
      ClusterMetadata metadata,
      Feeds feeds,
      Journal journal,
      LogWriter.Factory writers,
      Supplier<@Nullable CompiledPipeline> pipelineSupplier,
      WorkerSettings settings) {
    this.node = node;
    this.metadata = metadata;
    this.feeds = feeds;
    this.pipelineSupplier = pipelineSupplier;
    shardsDirectory = node.disk().openDirectory("shards");
    resources =
        new WorkerResources(
            settings,
            journal,
            new ComputedLogs(node, journal),
            new ArrivalLogs(node, metadata, writers, settings.maxPendingRows()),
            new MemoryBudget(settings.memoryBudgetBytes(), this::getSpillSpaceBytes),
            () -> hasSpillSpace,
            new ShardScheduler(node.loop()));
    setHandler(ManifestRequest.class, ManifestRequest::shard, StateTransfer::onManifestRequest);
    setHandler(ManifestReply.class, ManifestReply::shard, StateTransfer::onManifestReply);
    setHandler(ChunkRequest.class, ChunkRequest::shard, StateTransfer::onChunkRequest);
    setHandler(
        ChunkReply.class, ChunkReply::shard, (transfer, _, reply) -> transfer.onChunkReply(reply));
    node.network().setHandler(ProgressReport.class, this::onProgressReport);
    node.metrics().addCollector(this::collectMetrics);
    metadata.addListener(this::onMetadataChange);
    node.loop().scheduleRepeating(TICK, this::onTick);
  }

  @Override
  public @Nullable LogEntry readCommitted(LogId log, long offset) {
    return resources.computedLogs().readCommitted(log, offset);
  }

  @Override
  public long getCommittedOffset(LogId log) {
    return resources.computedLogs().getCommittedOffset(log);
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
    return getReports().map(ShardReport::getStatus).toList();
  }

  private void onMetadataChange(MetadataChange change) {
    if (change.affects(RecordKey.Kind.SHARD_PLACEMENT)) {
      hasPlacementChanged = true;
      node.loop().execute(this::updateShards);
    }
    if (change.affects(RecordKey.Kind.SKIPPED_RECORDS)) {
      shards.values().forEach(ShardHost::onSkipDecision);
    }
    if (change.hasNewSteps()) {
      shards.values().forEach(ShardHost::onReady);
    }
  }

  private void onTick() {
    updateShards();
    if (shards.isEmpty()) {
      return;
    }
    hasSpillSpace = getSpillSpaceBytes() > resources.settings().diskReserveBytes() / 2;
    long checkpointNanos = getReports().mapToLong(ShardReport::getCheckpointNanos).sum();
    shards.values().forEach(shard -> shard.onTick(checkpointNanos));
    if (++tickCount % PROGRESS_TICKS == 0) {
      sendProgress();
    }
  }

  private Stream<ShardReport> getReports() {
    return shards.values().stream().map(ShardHost::getReport);
  }

  private void sendProgress() {
    Map<Integer, List<ReplicaProgress>> progressByPeer = new TreeMap<>();
    shards.forEach(
        (id, shard) -> {
          ReplicaProgress progress = shard.getTransfer().getProgress();
          for (int nodeId : metadata.getShardNodes(id.stage(), id.shard())) {
            if (progress != null && nodeId != node.node().id()) {
              progressByPeer.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(progress);
            }
          }
        });
    progressByPeer.forEach(
        (nodeId, replicas) -> node.network().getPeer(nodeId).send(new ProgressReport(replicas)));
  }

  private void onProgressReport(Peer peer, ProgressReport report) {
    for (ReplicaProgress progress : report.replicas()) {
      ShardHost shard = shards.get(progress.shard());
      if (shard != null) {
        shard.getTransfer().onProgress(peer.getNodeId(), progress);
      }
    }
  }

  /** Leaves room for a checkpoint, without which no spill file can be deleted. */
  private long getSpillSpaceBytes() {
    long stateBytes = getReports().mapToLong(ShardReport::getStateBytes).max().orElse(0);
    return shardsDirectory.getFreeBytes() - resources.settings().diskReserveBytes() - stateBytes;
  }

  private void updateShards() {
    CompiledPipeline pipeline = hasPlacementChanged ? pipelineSupplier.get() : null;
    if (pipeline == null) {
      return;
    }
    hasPlacementChanged = false;
    for (ShardPlacement placement : metadata.getShardPlacements()) {
      ShardId id = new ShardId(placement.stage(), placement.shard());
      if (!placement.nodes().contains(node.node().id())) {
        ShardHost removed = shards.remove(id);
        if (removed != null) {
          removed.close();
        }
      } else if (!shards.containsKey(id)) {
        startShard(pipeline, id);
      }
    }
    if (deletionTimer != null) {
      deletionTimer.cancel();
    }
    deletionTimer =
        node.loop().schedule(DELETION_DELAY, () -> deleteRemovedShards(pipeline.getTopology()));
  }

  private void startShard(CompiledPipeline pipeline, ShardId id) {
    ShardHost shard =
        new ShardHost(
            host -> new ShardContext(node, metadata, feeds, pipeline.getTopology(), id, host),
            resources,
            pipeline,
            shardsDirectory.openDirectory(getDirectoryName(id)));
    shards.put(id, shard);
    shard.start();
  }

  private void deleteRemovedShards(Topology topology) {
    Set<String> directoryNames = Set.copyOf(shardsDirectory.listNames());
    for (ShardPlacement placement : metadata.getShardPlacements()) {
      ShardId id = new ShardId(placement.stage(), placement.shard());
      if (shards.containsKey(id) || !directoryNames.contains(getDirectoryName(id))) {
        continue;
      }
      Stage stage = topology.stages().get(id.stage());
      if (!stage.mode().hasWrittenOutputs()) {
        for (int output : stage.outputs()) {
          resources
              .journal()
              .dropLog(new LogGroup(LogGroup.Kind.OUTPUT, output).getLog(id.shard()));
        }
      }
      shardsDirectory.delete(getDirectoryName(id));
    }
  }

  private static String getDirectoryName(ShardId id) {
    return "stage-" + id.stage() + "-shard-" + id.shard();
  }

  private void collectMetrics(Metrics.Samples samples) {
    getReports().forEach(report -> report.collectMetrics(samples));
    long mismatchCount =
        resources.computedLogs().getMismatchCount() + resources.arrivalLogs().getMismatchCount();
    long takeoverCount = resources.arrivalLogs().getElections().getOpenCount();
    long bufferedBytes = resources.memoryBudget().getUsedBytes();
    samples.add("sealflow_worker_mismatches_total", Map.of(), (double) mismatchCount);
    samples.add("sealflow_worker_writer_takeovers_total", Map.of(), (double) takeoverCount);
    samples.add("sealflow_worker_buffered_bytes", Map.of(), (double) bufferedBytes);
  }

  private interface Handler<M> {
    void handleMessage(StateTransfer transfer, Peer peer, M message);
  }

  private <M extends Message> void setHandler(
      Class<M> type, Function<M, ShardId> getShard, Handler<M> handler) {
    node.network()
        .setHandler(
            type,
            (peer, message) -> {
              ShardHost shard = shards.get(getShard.apply(message));
              if (shard != null) {
                handler.handleMessage(shard.getTransfer(), peer, message);
              }
            });
  }
}
