package io.sealflow.client;

import io.sealflow.protocol.control.AdminRequests.GetNodeStatus;
import io.sealflow.protocol.control.AdminRequests.NodeStatus;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.Peer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Asks nodes directly for their status. */
final class NodeStatusQueries {

  private record Query(
      Set<Integer> nodeIds,
      Map<Integer, NodeStatus> replies,
      CompletableFuture<Map<Integer, NodeStatus>> result) {}

  private final EventLoop loop;
  private final Network network;
  private final Map<Long, Query> queries = new HashMap<>();
  private boolean hasHandler;

  NodeStatusQueries(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  /** Returns, by node id, the statuses that arrive within {@code timeout}. */
  CompletableFuture<Map<Integer, NodeStatus>> queryNodes(Set<Integer> nodeIds, Duration timeout) {
    if (!hasHandler) {
      hasHandler = true;
      network.setHandler(NodeStatus.class, this::handleReply);
    }
    long queryId = loop.getRandom().nextLong();
    Query query = new Query(nodeIds, new TreeMap<>(), new CompletableFuture<>());
    queries.put(queryId, query);
    nodeIds.forEach(nodeId -> network.getPeer(nodeId).send(new GetNodeStatus(queryId)));
    loop.schedule(nodeIds.isEmpty() ? Duration.ZERO : timeout, () -> finishQuery(queryId));
    return query.result();
  }

  private void handleReply(Peer peer, NodeStatus status) {
    Query query = queries.get(status.queryId());
    if (query != null) {
      query.replies().put(peer.getNodeId(), status);
      if (query.replies().keySet().containsAll(query.nodeIds())) {
        finishQuery(status.queryId());
      }
    }
  }

  private void finishQuery(long queryId) {
    Query query = queries.remove(queryId);
    if (query != null) {
      query.result().complete(query.replies());
    }
  }
}
