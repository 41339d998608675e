package io.sealflow.protocol.metadata;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.wire.SinceRevision;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node that has registered with the controllers.
 *
 * @param incarnation the latest start of the node's process
 * @param live false while the node's heartbeats are missing
 * @param draining whether an operator has asked to move all replicas off the node
 * @param maxHeapBytes the heap size of that start, or 0 if it is unknown
 * @param previousIncarnation the start that had registered before it, or 0 if that is unknown
 * @param release that of the latest start; null if it had no feature levels
 * @param syncedVersion a metadata version that the latest start has reported to be on its disk. It
 *     is stored when that start stops or falls silent
 * @param hasOldDisk whether the latest start has found an earlier version on its disk than the
 *     previous one had reported
 */
public record NodeRecord(
    NodeSpec spec,
    long incarnation,
    boolean live,
    boolean draining,
    @SinceRevision(3) long maxHeapBytes,
    @SinceRevision(4) long previousIncarnation,
    @SinceRevision(4) @Nullable SoftwareRelease release,
    @SinceRevision(value = 5, isOptional = true) long syncedVersion,
    @SinceRevision(value = 5, isOptional = true) boolean hasOldDisk)
    implements MetadataRecord {
  public static int countProcesses(List<NodeRecord> nodes) {
    return (int) nodes.stream().map(node -> node.spec.process()).distinct().count();
  }

  /** Creates the record of a node's first start. */
  public NodeRecord(
      NodeSpec spec, long incarnation, boolean live, boolean draining, long maxHeapBytes) {
    this(spec, incarnation, live, draining, maxHeapBytes, 0, SoftwareRelease.CURRENT, 0, false);
  }

  public NodeRecord withState(boolean isLive, boolean isDraining) {
    return new NodeRecord(
        spec,
        incarnation,
        isLive,
        isDraining,
        maxHeapBytes,
        previousIncarnation,
        release,
        syncedVersion,
        hasOldDisk);
  }

  public NodeRecord withSyncedVersion(long version) {
    return new NodeRecord(
        spec,
        incarnation,
        live,
        draining,
        maxHeapBytes,
        previousIncarnation,
        release,
        version,
        hasOldDisk);
  }

  /**
   * Returns whether the latest start has the disk as the start {@code writerIncarnation} left it.
   */
  public boolean continuesDiskOf(long writerIncarnation) {
    return writerIncarnation == previousIncarnation && !hasOldDisk;
  }

  @Override
  public RecordKey getKey() {
    return RecordKey.ofNode(spec.id());
  }

  public boolean hasRole(NodeRole role) {
    return spec.roles().contains(role);
  }

  /** Returns whether the node was drained and then stopped. */
  public boolean isDeparted() {
    return draining && !live;
  }

  public boolean supports(int featureLevel) {
    return release != null && release.supports(featureLevel);
  }

  public String describeRelease() {
    return release == null ? SoftwareRelease.EARLY_VERSIONS : release.toString();
  }

  /** Returns whether new replicas that need {@code role} may be placed on this node. */
  public boolean isEligibleFor(NodeRole role) {
    return live && !draining && hasRole(role);
  }
}
