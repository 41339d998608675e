package io.sealflow.protocol.metadata;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.wire.SinceRevision;

/**
 * A node that has registered with the controllers.
 *
 * @param incarnation the latest start of the node's process
 * @param live false while the node's heartbeats are missing
 * @param draining whether an operator has asked to move all replicas off the node
 * @param maxHeapBytes the heap size of that start, or 0 if it is unknown
 */
public record NodeRecord(
    NodeSpec spec,
    long incarnation,
    boolean live,
    boolean draining,
    @SinceRevision(3) long maxHeapBytes)
    implements MetadataRecord {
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
