package io.sealflow.logclient.control;

import io.sealflow.protocol.metadata.ClusterMetadata;

/** Chooses the node from which a {@link MetadataFollower} reads. */
public interface UpstreamSelector {
  /** Stands for the leader as the first choice, and for the next controller as a later one. */
  int CONTROLLER = -1;

  /** Returns the preferred node for {@code attempt} 0, and alternatives for later attempts. */
  int selectUpstream(ClusterMetadata metadata, int attempt);
}
