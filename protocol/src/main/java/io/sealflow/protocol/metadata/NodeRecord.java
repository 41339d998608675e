package io.sealflow.protocol.metadata;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;

/**
 * A node that has registered with the controllers.
 *
 * @param incarnation the latest start of the node's process
 * @param live false while the node's heartbeats are missing
 * @param draining whether an operator has asked to move all replicas off the node
 * @param maxHeapBytes the heap size of that start, or 0 if it is unknown
 * @param previousIncarnation the start that had registered before it, or 0 if that is unknown
 */
public record NodeRecord(
    NodeSpec spec,
    long incarnation,
    boolean live,
    boolean draining,
    @SinceRevision(3) long maxHeapBytes,
    @SinceRevision(4) long previousIncarnation)
    implements MetadataRecord {
  /** Creates the record of a node's first start. */
  public static int countProcesses(List<NodeRecord> nodes) {
    return (int) nodes.stream().map(node -> node.spec.process()).distinct().count();
  }

  public NodeRecord(
      NodeSpec spec, long incarnation, boolean live, boolean draining, long maxHeapBytes) {
    this(spec, incarnation, live, draining, maxHeapBytes, 0);
  }

  public NodeRecord withState(boolean isLive, boolean isDraining) {
    return new NodeRecord(spec, incarnation, isLive, isDraining, maxHeapBytes, previousIncarnation);
  }

  @Override
  public RecordKey getKey() {
    return RecordKey.ofNode(spec.id());
  }

  public boolean hasRole(NodeRole role) {
    return spec.roles().contains(role);
  }

  /** Returns whether new replicas that need {@code role} may be placed on this node. */
  public boolean isEligibleFor(NodeRole role) {
    return live && !draining && hasRole(role);
  }
}
