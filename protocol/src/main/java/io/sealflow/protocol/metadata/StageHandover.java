package io.sealflow.protocol.metadata;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the latest {@link ShardGeneration} of a stage of the active version starts.
 *
 * @param starts by key group
 * @param keepsParents whether the parents' final checkpoints are kept, because a child does not yet
 *     have its own on two replicas
 */
public record StageHandover(int stage, List<ShardPosition> starts, boolean keepsParents)
    implements MetadataRecord {
  public static RecordKey getKey(int stage) {
    return RecordKey.of(RecordKey.Kind.STAGE_HANDOVER, stage, 0);
  }

  public static @Nullable StageHandover findHandover(ClusterMetadata metadata, int stage) {
    return metadata.getRecord(getKey(stage), StageHandover.class);
  }

  public static boolean isPending(ClusterMetadata metadata, int stage) {
    StageHandover handover = findHandover(metadata, stage);
    return handover != null && handover.keepsParents;
  }

  /** Returns the position of {@code shard}; {@code shards} are the parents or the children. */
  public ShardPosition getPosition(IdRange shards, int shard) {
    return starts.get(ShardGeneration.getKeyGroup(shards, shard, starts.size()));
  }

  @Override
  public RecordKey getKey() {
    return getKey(stage);
  }
}
