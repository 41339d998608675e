package io.sealflow.protocol.metadata;

import java.util.List;

/**
 * The workers that run a shard.
 *
 * @param nodes three distinct nodes. One at a time is replaced, at the same list index; the new
 *     node starts from a peer's checkpoint.
 */
public record ShardPlacement(int stage, int shard, List<Integer> nodes) implements MetadataRecord {

  @Override
  public RecordKey getKey() {
    return RecordKey.of(RecordKey.Kind.SHARD_PLACEMENT, stage, shard);
  }

  /** Returns the nodes other than {@code nodeId}. */
  public List<Integer> getPeers(int nodeId) {
    return nodes.stream().filter(peer -> peer != nodeId).toList();
  }
}
