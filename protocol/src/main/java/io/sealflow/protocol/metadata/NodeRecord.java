package io.sealflow.protocol.metadata;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;

/**
 * A node that has registered with the controllers.
 *
 * @param incarnation the latest start of the node's process
 * @param live false while the node's heartbeats are missing
 * @param draining whether an operator has asked to move all replicas off the node
 */
public record NodeRecord(NodeSpec spec, long incarnation, boolean live, boolean draining)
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
