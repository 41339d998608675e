package io.sealflow.protocol.metadata;

import io.sealflow.protocol.wire.SinceRevision;
import io.sealflow.protocol.wire.SoftwareRelease;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes this cluster's history from that of any other cluster with the same nodes.
 *
 * @param featureLevel the last one that was committed, or 0. Starting all nodes with a release
 *     whose lowest level is higher also raises it
 */
public record ClusterIdentity(long clusterId, @SinceRevision(4) int featureLevel)
    implements MetadataRecord {
  public static final RecordKey KEY = RecordKey.of(RecordKey.Kind.CLUSTER_IDENTITY, 0, 0);

  /** Creates that of a new cluster, which has all features of this release. */
  public ClusterIdentity(long clusterId) {
    this(clusterId, SoftwareRelease.CURRENT.maxLevel());
  }

  public static int getFeatureLevel(ClusterMetadata metadata) {
    return getFeatureLevel(metadata.getRecord(KEY, ClusterIdentity.class));
  }

  static int getFeatureLevel(@Nullable ClusterIdentity identity) {
    return Math.max(
        SoftwareRelease.CURRENT.minLevel(), identity == null ? 0 : identity.featureLevel);
  }

  @Override
  public RecordKey getKey() {
    return KEY;
  }
}
