package io.sealflow.protocol.metadata;

import java.util.List;

/**
 * The shards that a resharding has given a stage. Their indexes, which are also those of their
 * output logs, follow the indexes of their parents, so the stage keeps its feeds and outputs.
 *
 * <p>Parents and children divide the hashes into the same equal <em>key groups</em>. The shards of
 * one key group have switched at one input position.
 *
 * @param sequence orders all generations of the cluster
 * @param startSteps by key group, the last step of the parents
 * @param parentEnds the end of each output log of the parents
 */
public record ShardGeneration(
    int sequence, int stage, IdRange shards, long[] startSteps, List<LogEnd> parentEnds)
    implements MetadataRecord {
  /** Returns the key group of {@code shard}, which is one of {@code shards}. */
  public static int getKeyGroup(IdRange shards, int shard, int groupCount) {
    return (shard - shards.start()) * groupCount / shards.size();
  }

  @Override
  public RecordKey getKey() {
    return RecordKey.of(RecordKey.Kind.SHARD_GENERATION, sequence, 0);
  }
}
