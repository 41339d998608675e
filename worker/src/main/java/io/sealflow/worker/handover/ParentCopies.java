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
 * the download of a final checkpoint gets only those that have been added since.
 */
public final class ParentCopies {
  private static final class Copy implements CheckpointEndpoint, CheckpointDownload.Listener {
    final ShardContext context;
    final CheckpointStore store;
    @Nullable CheckpointDownload download;

    Copy(ShardContext context, CheckpointStore store) {
      this.context = context;
      this.store = store;
      download = new CheckpointDownload(context.node(), context.id(), store, this);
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
      return FinalCheckpoint.getSourceNodes(context, 0);
    }

    @Override
    public boolean isUsable(Manifest manifest) {
      return true;
    }

    @Override
    public void onDownloaded(Manifest manifest) {
      download = null;
    }

    @Override
    public void onDiskFull() {
      download = null;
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
        Objects.requireNonNull(takeStore(id)).deleteStagedFiles();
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

  /** Ends the copy of {@code id}, and returns its store, or null if there is none. */
  public @Nullable CheckpointStore takeStore(ShardId id) {
    Copy copy = copies.remove(id);
    if (copy == null) {
      return null;
    }
    copy.store.cancelOperations();
    return copy.store;
  }

  public @Nullable CheckpointEndpoint findEndpoint(ShardId id) {
    return copies.get(id);
  }

  /** Returns the placement keys of the parents whose copies have ended. */
  public Set<RecordKey> getCopiedParents() {
    return copies.entrySet().stream()
        .filter(entry -> entry.getValue().download == null)
        .map(entry -> ShardPlacement.getKey(entry.getKey().stage(), entry.getKey().shard()))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  public void onTick() {
    for (Copy copy : copies.values()) {
      if (copy.download != null) {
        copy.download.onTick();
      }
    }
  }
}
