package io.sealflow.worker.handover;

import io.sealflow.protocol.engine.ShardRange;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Resharding;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.metadata.StageShards;
import io.sealflow.worker.checkpoint.CheckpointDownload;
import io.sealflow.worker.checkpoint.CheckpointEndpoint;
import io.sealflow.worker.checkpoint.CheckpointServer;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.checkpoint.Manifest;
import io.sealflow.worker.shard.ShardContext;
import io.sealflow.worker.shard.ShardId;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Copies the checkpoints of parents to this node while they still run. The files stay staged, so
 * each further round, and then the download of the final checkpoint, gets only those that have been
 * added since.
 */
public final class ParentCopies {
  /** After a round of at most about 1 s, little is left for the pause. */
  private static final int MAX_FINAL_ROUND_TICKS = 6;

  /** State that changes as fast as it is copied never gets such a round. */
  private static final int MAX_AWAITED_ROUND_COUNT = 6;

  /** Replicas have different files, so the source is asked for about 2 s before another. */
  private static final int SOURCE_REQUEST_COUNT = 12;

  /**
   * What a copy leaves for the download of the final checkpoint.
   *
   * @param sourceNode the node whose files are staged, or null
   */
  public record StagedFiles(CheckpointStore store, @Nullable Integer sourceNode) {}

  private static final class Copy implements CheckpointEndpoint, CheckpointDownload.Listener {
    final ShardContext context;
    final CheckpointStore store;
    @Nullable CheckpointDownload download;
    @Nullable Integer sourceNode;

    int roundCount;
    int roundTickCount;
    boolean isComplete;

    Copy(ShardContext context, CheckpointStore store) {
      this.context = context;
      this.store = store;
      download = new CheckpointDownload(context.node(), context.id(), store, this);
    }

    void onTick() {
      if (download == null) {
        roundTickCount = 0;
        download = new CheckpointDownload(context.node(), context.id(), store, this);
      } else {
        roundTickCount++;
        download.onTick();
      }
    }

    @Override
    public @Nullable CheckpointServer getServer() {
      return null;
    }

    @Override
    public @Nullable CheckpointDownload getDownload() {
      return download;
    }

    @Override
    public List<Integer> getSourceNodes() {
      return FinalCheckpoint.getSourceNodes(context, 0, sourceNode, SOURCE_REQUEST_COUNT);
    }

    @Override
    public boolean isUsable(Manifest manifest) {
      return true;
    }

    @Override
    public void onChunkReceived() {
      sourceNode = Objects.requireNonNull(download).getSourceNode();
    }

    @Override
    public void onDownloaded(Manifest manifest) {
      download = null;
      isComplete |=
          roundTickCount <= MAX_FINAL_ROUND_TICKS || ++roundCount >= MAX_AWAITED_ROUND_COUNT;
    }

    @Override
    public void onDiskFull() {
      isComplete = true;
    }
  }

  private final int nodeId;
  private final ClusterMetadata metadata;
  private final Function<ShardId, ShardContext> contexts;
  private final Function<ShardId, CheckpointStore> stores;
  private final Map<ShardId, Copy> copies = new LinkedHashMap<>();

  public ParentCopies(
      int nodeId,
      ClusterMetadata metadata,
      Function<ShardId, ShardContext> contexts,
      Function<ShardId, CheckpointStore> stores) {
    this.nodeId = nodeId;
    this.metadata = metadata;
    this.contexts = contexts;
    this.stores = stores;
  }

  /** Starts and ends copies. Must precede any other use of a shard's directory after a change. */
  public void updateCopies() {
    Set<ShardId> parents = findRemoteParents();
    for (ShardId id : List.copyOf(copies.keySet())) {
      boolean isHandedOver =
          metadata.getShardState(id.stage(), id.shard()) == PipelineVersion.State.HANDOVER
              && !isStoredHere(id);
      if (!parents.contains(id) && !isHandedOver) {
        Objects.requireNonNull(takeFiles(id)).store.deleteStagedFiles();
      }
    }
    parents.forEach(
        id -> copies.computeIfAbsent(id, _ -> new Copy(contexts.apply(id), stores.apply(id))));
  }

  private Set<ShardId> findRemoteParents() {
    Set<ShardId> parents = new LinkedHashSet<>();
    for (Resharding resharding : Resharding.getRunning(metadata)) {
      for (ShardPlacement child : resharding.children()) {
        if (child.nodes().contains(nodeId)) {
          StageShards shards = metadata.getVersions().getShards(child.stage());
          ShardRange keys =
              new ShardRange(child.shard() - shards.getLogCount(), resharding.shardCount());
          shards
              .findLatestShards(keys)
              .forEach(shard -> parents.add(new ShardId(child.stage(), shard)));
        }
      }
    }
    parents.removeIf(this::isStoredHere);
    return parents;
  }

  private boolean isStoredHere(ShardId id) {
    return metadata.getShardNodes(id.stage(), id.shard()).contains(nodeId);
  }

  /** Ends the copy of {@code id}, and returns its files, or null if there is none. */
  public @Nullable StagedFiles takeFiles(ShardId id) {
    Copy copy = copies.remove(id);
    if (copy == null) {
      return null;
    }
    copy.store.cancelOperations();
    return new StagedFiles(copy.store, copy.sourceNode);
  }

  public @Nullable CheckpointEndpoint findEndpoint(ShardId id) {
    return copies.get(id);
  }

  /** Returns the placement keys of the parents whose copies are recent. */
  public Set<RecordKey> getCopiedParents() {
    return copies.entrySet().stream()
        .filter(entry -> entry.getValue().isComplete)
        .map(entry -> ShardPlacement.getKey(entry.getKey().stage(), entry.getKey().shard()))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  public void onTick() {
    copies.values().stream()
        .filter(copy -> Resharding.findRunning(metadata, copy.context.id().stage()) != null)
        .forEach(Copy::onTick);
  }
}
