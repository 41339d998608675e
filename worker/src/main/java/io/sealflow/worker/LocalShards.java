package io.sealflow.worker;

import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.control.BarrierStatus;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.RetainedState;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.worker.checkpoint.CheckpointEndpoint;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.handover.AbandonedShard;
import io.sealflow.worker.handover.FinalCheckpoint;
import io.sealflow.worker.handover.FinishedShard;
import io.sealflow.worker.handover.ParentCopies;
import io.sealflow.worker.handover.ParentCopies.StagedFiles;
import io.sealflow.worker.lookup.LookupServer;
import io.sealflow.worker.lookup.TableReplica;
import io.sealflow.worker.poison.VoteRecovery;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import io.sealflow.worker.shard.ShardId;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What this node holds of each shard, following the placements and the pipeline versions: replicas
 * of the active version, the output logs of earlier ones, and the checkpoints that are handed over.
 */
final class LocalShards {
  /** The time for which a shard's files outlive its placement, so that pending syncs can finish. */
  private static final Duration DELETION_DELAY = Duration.ofSeconds(10);

  private final NodeContext node;
  private final ClusterMetadata metadata;
  private final Feeds feeds;
  private final WorkerResources resources;
  private final Disk shardsDirectory;
  private final StartedStages startedStages;
  private final ParentCopies parentCopies;
  private final Map<ShardId, ShardHost> hosts = new LinkedHashMap<>();
  private final Map<ShardId, FinishedShard> finishedShards = new LinkedHashMap<>();
  private final Map<ShardId, AbandonedShard> abandonedShards = new LinkedHashMap<>();
  private final Map<ShardId, FinalCheckpoint> finalCheckpoints = new LinkedHashMap<>();

  /** The shards that were placed before this process registered, or at an earlier update. */
  private final Set<ShardId> existingShards = new HashSet<>();

  private boolean isRegistered;
  private EventLoop.@Nullable Timer deletionTimer;

  LocalShards(
      NodeContext node,
      ClusterMetadata metadata,
      Feeds feeds,
      WorkerResources resources,
      Disk shardsDirectory) {
    this.node = node;
    this.metadata = metadata;
    this.feeds = feeds;
    this.resources = resources;
    this.shardsDirectory = shardsDirectory;
    startedStages = new StartedStages(shardsDirectory, node.incarnation());
    parentCopies =
        new ParentCopies(node.node().id(), metadata, this::createContext, this::createStore);
    CheckpointEndpoint.setHandlers(node.network(), this::findEndpoint);
    new ProgressExchange(node, metadata, hosts);
    new LookupServer(node, metadata, resources.scheduler(), hosts.keySet(), this::findTable);
    trackRegistration();
    metadata.addListener(_ -> trackRegistration());
  }

  /** Metadata that names this process includes each shard that an earlier one has run. */
  private void trackRegistration() {
    if (!isRegistered) {
      updateExistingShards();
      NodeRecord record = metadata.getNode(node.node().id());
      isRegistered = record != null && record.incarnation() == node.incarnation();
      if (isRegistered) {
        startedStages.initializeCount(countPlacedStages());
      }
    }
  }

  private int countPlacedStages() {
    return existingShards.stream().mapToInt(id -> id.stage() + 1).max().orElse(0);
  }

  private void updateExistingShards() {
    existingShards.clear();
    metadata
        .getShardPlacements()
        .forEach(
            placement -> existingShards.add(new ShardId(placement.stage(), placement.shard())));
  }

  /** Returns the replicas of the active version. */
  Collection<ShardHost> getHosts() {
    return hosts.values();
  }

  List<ShardStatus> getStatuses() {
    return Stream.concat(
            finishedShards.values().stream().map(FinishedShard::getStatus),
            hosts.values().stream().map(host -> host.getReport().getStatus()))
        .toList();
  }

  Stream<BarrierStatus> getAbandonedStatuses() {
    return abandonedShards.values().stream()
        .map(AbandonedShard::getStatus)
        .filter(Objects::nonNull);
  }

  /** Closes the replicas that the running switch abandons. Returns whether this node has any. */
  boolean closeAbandonedShards() {
    for (ShardId id : List.copyOf(hosts.keySet())) {
      if (isAbandoned(id)) {
        ShardHost host = Objects.requireNonNull(hosts.remove(id));
        Frontier frontier = host.getReport().getFrontier();
        host.close();
        host.getTransfer().releaseFiles();
        addAbandonedShard(id, frontier, host.getReport().getCommittedOffsets());
      }
    }
    return !abandonedShards.isEmpty();
  }

  private void addAbandonedShard(ShardId id, Frontier frontier, long[] committedOffsets) {
    abandonedShards.put(
        id, new AbandonedShard(createContext(id), resources.journal(), frontier, committedOffsets));
  }

  private boolean isAbandoned(ShardId id) {
    Replacement replacement = metadata.getReplacement();
    return replacement != null
        && replacement.phase().isSwitching()
        && replacement.abandonsStage(id.stage());
  }

  void onTick() {
    finalCheckpoints.values().forEach(FinalCheckpoint::onTick);
    parentCopies.onTick();
  }

  Set<RecordKey> getCopiedParents() {
    return parentCopies.getCopiedParents();
  }

  /** Must be called before any replica runs again, since later input belongs to the successors. */
  void closeEndedShards() {
    for (ShardId id : List.copyOf(hosts.keySet())) {
      if (!isActive(id)) {
        ShardHost host = Objects.requireNonNull(hosts.remove(id));
        boolean retainsState = hasSuccessorWithSameKeys(id);
        RetainedState retained = retainsState ? host.getState().retainState() : RetainedState.NONE;
        host.close();
        openFinishedShard(id, host.getStore(), host.getReport().getCommittedOffsets());
        if (retainsState) {
          getFinalCheckpoint(id).offerState(retained);
        }
      }
    }
    hosts.values().forEach(ShardHost::onHandoverChange);
    finalCheckpoints
        .entrySet()
        .removeIf(
            entry -> {
              boolean isRetired = getState(entry.getKey()) == PipelineVersion.State.RETIRED;
              if (isRetired) {
                entry.getValue().delete();
              }
              return isRetired;
            });
  }

  private boolean hasSuccessorWithSameKeys(ShardId id) {
    PipelineVersions versions = metadata.getVersions();
    ShardContext ended = createContext(id);
    return getState(id) == PipelineVersion.State.HANDOVER
        && versions.getActive().stages().stream()
            .filter(stage -> stage != id.stage())
            .mapToObj(versions::getShards)
            .anyMatch(
                shards ->
                    shards.getLatestShards().size() == ended.getKeyRange().shardCount()
                        && !Collections.disjoint(
                            shards.stage().components(), ended.getStage().components()));
  }

  /** Returns the heap of the state of ended shards that their successors have yet to take. */
  long getRetainedBytes() {
    return finalCheckpoints.values().stream().mapToLong(FinalCheckpoint::getRetainedBytes).sum();
  }

  /** Starts and ends replicas; {@code pipeline} is that of the active version. */
  void applyPlacements(CompiledPipeline pipeline) {
    for (ShardId id : List.copyOf(hosts.keySet())) {
      if (!isPlacedHere(id)) {
        ShardHost host = Objects.requireNonNull(hosts.remove(id));
        host.close();
        host.getTransfer().releaseFiles();
      }
    }
    for (ShardId id : List.copyOf(finishedShards.keySet())) {
      if (!isPlacedHere(id)) {
        Objects.requireNonNull(finishedShards.remove(id)).close();
      }
    }
    abandonedShards.keySet().removeIf(id -> !isPlacedHere(id));
    parentCopies.updateCopies();
    for (ShardPlacement placement : metadata.getShardPlacements()) {
      ShardId id = new ShardId(placement.stage(), placement.shard());
      if (!isPlacedHere(id) || hosts.containsKey(id) || finishedShards.containsKey(id)) {
        continue;
      }
      startShard(pipeline, id);
    }
    updateExistingShards();
    if (isRegistered) {
      startedStages.setCount(countPlacedStages());
    }
    if (deletionTimer != null) {
      deletionTimer.cancel();
    }
    deletionTimer = node.loop().schedule(DELETION_DELAY, this::deleteRemovedShards);
  }

  private void startShard(CompiledPipeline pipeline, ShardId id) {
    ShardContext context = createContext(id);
    long[] noOffsets = new long[context.getStage().outputs().size()];
    if (isActive(id) && isAbandoned(id)) {
      if (!abandonedShards.containsKey(id)) {
        addAbandonedShard(id, context.getInitialFrontier(), noOffsets);
      }
      return;
    }
    AbandonedShard abandoned = abandonedShards.remove(id);
    if (isActive(id)) {
      startHost(pipeline, id);
    } else {
      openFinishedShard(
          id, createStore(id), abandoned == null ? noOffsets : abandoned.getCommittedOffsets());
    }
  }

  private void startHost(CompiledPipeline pipeline, ShardId id) {
    ShardContext context = createContext(id);
    ShardHost host =
        new ShardHost(
            listener ->
                new ShardContext(
                    node, metadata, feeds, resources.inputBuffer(), getTopology(), id, listener),
            resources,
            context.isChild()
                ? pipeline.withShardCount(id.stage(), context.getKeyRange().shardCount())
                : pipeline,
            createStore(id),
            this::getFinalCheckpoint,
            findOrigin(id));
    hosts.put(id, host);
    host.start();
  }

  private FinalCheckpoint getFinalCheckpoint(ShardId id) {
    return finalCheckpoints.computeIfAbsent(
        id,
        _ ->
            openCheckpoint(
                id,
                Objects.requireNonNullElseGet(
                    parentCopies.takeFiles(id), () -> new StagedFiles(createStore(id), null))));
  }

  private VoteRecovery.Origin findOrigin(ShardId id) {
    if (isRegistered && !existingShards.contains(id)) {
      return new VoteRecovery.Origin.NewShard();
    }
    return startedStages.containsStage(id.stage())
        ? new VoteRecovery.Origin.StartedStage()
        : new VoteRecovery.Origin.MissedStage(startedStages.getStoredIncarnation());
  }

  private void openFinishedShard(ShardId id, CheckpointStore store, long[] committedOffsets) {
    finishedShards.put(
        id, new FinishedShard(createContext(id), resources.computedLogs(), committedOffsets));
    if (getState(id) == PipelineVersion.State.HANDOVER) {
      finalCheckpoints.computeIfAbsent(id, _ -> openCheckpoint(id, new StagedFiles(store, null)));
    } else {
      store.deleteCheckpoint();
    }
  }

  private FinalCheckpoint openCheckpoint(ShardId id, StagedFiles files) {
    return new FinalCheckpoint(
        createContext(id),
        files,
        resources.scheduler(),
        () -> hosts.values().forEach(ShardHost::onReady));
  }

  private @Nullable TableReplica findTable(ShardId id) {
    ShardHost host = hosts.get(id);
    return host == null ? null : host.findTable();
  }

  private @Nullable CheckpointEndpoint findEndpoint(ShardId id) {
    ShardHost host = hosts.get(id);
    if (host != null) {
      return host.getTransfer();
    }
    return finalCheckpoints.containsKey(id)
        ? finalCheckpoints.get(id)
        : parentCopies.findEndpoint(id);
  }

  private void deleteRemovedShards() {
    for (String name : shardsDirectory.listNames()) {
      ShardId id = ShardId.parseDirectoryName(name);
      if (id != null && isRemoved(id)) {
        ShardContext context = createContext(id);
        if (!context.getStage().mode().hasWrittenOutputs()) {
          for (LogId log : context.getOutputLogs()) {
            resources.journal().dropLog(log);
          }
        }
        shardsDirectory.delete(name);
      }
    }
  }

  /** A shard of the active version that has no placement yet may still get one here. */
  private boolean isRemoved(ShardId id) {
    return id.stage() < getTopology().stages().size()
        && !isStoredHere(id)
        && findEndpoint(id) == null
        && !finishedShards.containsKey(id)
        && !(isActive(id) && metadata.getShardNodes(id.stage(), id.shard()).isEmpty());
  }

  private boolean isStoredHere(ShardId id) {
    ShardPlacement placement =
        metadata.getRecord(
            RecordKey.of(RecordKey.Kind.SHARD_PLACEMENT, id.stage(), id.shard()),
            ShardPlacement.class);
    return placement != null && placement.getStoringNodes().contains(node.node().id());
  }

  private boolean isPlacedHere(ShardId id) {
    return metadata.getShardNodes(id.stage(), id.shard()).contains(node.node().id());
  }

  private PipelineVersion.State getState(ShardId id) {
    return metadata.getShardState(id.stage(), id.shard());
  }

  private boolean isActive(ShardId id) {
    return getState(id) == PipelineVersion.State.ACTIVE;
  }

  private Topology getTopology() {
    return metadata.getVersions().topology();
  }

  /** Returns the context of a shard that does not run. */
  private ShardContext createContext(ShardId id) {
    return new ShardContext(
        node,
        metadata,
        feeds,
        resources.inputBuffer(),
        getTopology(),
        id,
        ShardContext.Listener.NONE);
  }

  private CheckpointStore createStore(ShardId id) {
    return new CheckpointStore(
        node.loop(),
        createContext(id).getDescription(),
        shardsDirectory.openDirectory(id.getDirectoryName()),
        resources.settings().diskReserveBytes() / 2);
  }
}
