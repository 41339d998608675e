package io.sealflow.protocol.metadata;

import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;
import java.util.stream.Stream;

/**
 * The workers that run a shard.
 *
 * @param nodes three distinct nodes. One at a time is replaced, at the same list index; the new
 *     node starts from a peer's checkpoint.
 * @param formerNodes the nodes that were replaced while fewer than two replicas could resume. They
 *     keep their files, which may be the last copies, until two replicas can.
 * @param previousNodes the nodes before the latest move, until one of them has reported that it
 *     knows of that move. No further replica moves meanwhile, so three replicas that all know of no
 *     move hold the ends of the shard's logs.
 */
public record ShardPlacement(
    int stage,
    int shard,
    List<Integer> nodes,
    @SinceRevision(3) List<Integer> formerNodes,
    @SinceRevision(value = 5, isOptional = true) List<Integer> previousNodes)
    implements MetadataRecord {
  public ShardPlacement(int stage, int shard, List<Integer> nodes) {
    this(stage, shard, nodes, List.of(), List.of());
  }

  public ShardPlacement withoutPreviousNodes() {
    return new ShardPlacement(stage, shard, nodes, formerNodes, List.of());
  }

  /** Returns the nodes that must keep the shard's files. */
  public List<Integer> getStoringNodes() {
    return Stream.concat(nodes.stream(), formerNodes.stream()).toList();
  }

  public static RecordKey getKey(int stage, int shard) {
    return RecordKey.of(RecordKey.Kind.SHARD_PLACEMENT, stage, shard);
  }

  @Override
  public RecordKey getKey() {
    return getKey(stage, shard);
  }

  /** Returns the nodes other than {@code nodeId}. */
  public List<Integer> getPeers(int nodeId) {
    return nodes.stream().filter(peer -> peer != nodeId).toList();
  }
}
