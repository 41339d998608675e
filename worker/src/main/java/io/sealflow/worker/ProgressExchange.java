package io.sealflow.worker;

import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.worker.progress.ProgressMessages.ProgressReport;
import io.sealflow.worker.progress.ProgressMessages.ReplicaProgress;
import io.sealflow.worker.shard.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells each peer node, in one message, the progress of the replicas that it shares with this one.
 */
final class ProgressExchange {
  private static final Duration PERIOD = Duration.ofMillis(320);

  private final NodeContext node;
  private final ClusterMetadata metadata;
  private final Map<ShardId, ShardHost> hosts;

  /** Starts the exchange; {@code hosts} is a live view. */
  ProgressExchange(NodeContext node, ClusterMetadata metadata, Map<ShardId, ShardHost> hosts) {
    this.node = node;
    this.metadata = metadata;
    this.hosts = hosts;
    node.network().setHandler(ProgressReport.class, this::onReport);
    node.loop().scheduleRepeating(PERIOD, this::sendReports);
  }

  private void sendReports() {
    Map<Integer, List<ReplicaProgress>> progressByPeer = new TreeMap<>();
    boolean isNodeCurrent = isNodeCurrent();
    hosts.forEach(
        (id, host) -> {
          ReplicaProgress progress = host.getTransfer().getProgress(isNodeCurrent);
          for (int nodeId : metadata.getShardNodes(id.stage(), id.shard())) {
            if (progress != null && nodeId != node.node().id()) {
              progressByPeer.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(progress);
            }
          }
        });
    progressByPeer.forEach(
        (nodeId, replicas) -> node.network().getPeer(nodeId).send(new ProgressReport(replicas)));
  }

  /**
   * Returns whether at least half of the replicas are current. After an outage of all nodes, a
   * replica without a lagging input of its own seems current while its servers or the earlier
   * stages have yet to catch up. Its peers would gain nothing from a copy.
   */
  private boolean isNodeCurrent() {
    long currentCount =
        hosts.values().stream().filter(host -> host.getTransfer().isCurrent()).count();
    long activeCount =
        hosts.values().stream()
            .filter(host -> !(host.getState() instanceof ShardState.Stopped))
            .count();
    return 2 * currentCount >= activeCount;
  }

  private void onReport(Peer peer, ProgressReport report) {
    for (ReplicaProgress progress : report.replicas()) {
      ShardHost host = hosts.get(progress.shard());
      if (host != null) {
        host.getTransfer().onProgress(peer.getNodeId(), progress);
      }
    }
  }
}
