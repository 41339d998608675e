package io.sealflow.logclient.control;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.NodeRecord;
import java.util.List;
import java.util.random.RandomGenerator;

/** Spreads clients over the live nodes that are not controllers. */
final class ClientUpstreamSelector implements UpstreamSelector {
  private static final int CONTROLLER_ATTEMPT_PERIOD = 4;

  private final int randomIndex;
  private int preferredId = CONTROLLER;

  ClientUpstreamSelector(RandomGenerator random) {
    randomIndex = random.nextInt(1 << 30);
  }

  @Override
  public int selectUpstream(ClusterMetadata metadata, int attempt) {
    if (attempt == 0 && metadata.isLive(preferredId)) {
      return preferredId;
    }
    List<NodeRecord> nodes =
        metadata.getNodes().stream()
            .filter(node -> node.live() && !node.hasRole(NodeRole.CONTROLLER))
            .toList();
    if (nodes.isEmpty() || attempt % CONTROLLER_ATTEMPT_PERIOD == CONTROLLER_ATTEMPT_PERIOD - 1) {
      return CONTROLLER;
    }
    int nodeId = nodes.get(Math.floorMod(randomIndex + attempt, nodes.size())).spec().id();
    if (attempt == 0) {
      preferredId = nodeId;
    }
    return nodeId;
  }
}
