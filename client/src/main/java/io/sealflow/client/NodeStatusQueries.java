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

  /** A later reply no longer extends the timeout of {@link #pollNodes}. */
  private static final Duration MAX_REPLY_DELAY = Duration.ofSeconds(10);

  private record Query(
      Set<Integer> nodeIds,
      Map<Integer, NodeStatus> replies,
      CompletableFuture<Map<Integer, NodeStatus>> result) {}

  private final EventLoop loop;
  private final Network network;
  private final Map<Long, Query> queries = new HashMap<>();

  /** By query id, when it was sent. It outlives the query. */
  private final Map<Long, Long> sendNanos = new HashMap<>();

  /** By node id, how long its last reply took. */
  private final Map<Integer, Long> replyDelayNanos = new HashMap<>();

  private boolean hasHandler;

  NodeStatusQueries(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  /** As {@link #queryNodes}, but adds the delay of the slowest node's last reply to the timeout. */
  CompletableFuture<Map<Integer, NodeStatus>> pollNodes(Set<Integer> nodeIds, Duration minTimeout) {
    long delayNanos =
        nodeIds.stream()
            .mapToLong(nodeId -> replyDelayNanos.getOrDefault(nodeId, 0L))
            .max()
            .orElse(0);
    return queryNodes(nodeIds, minTimeout.plusNanos(delayNanos), false);
  }

  /** Returns, by node id, the statuses that arrive within {@code timeout}. */
  CompletableFuture<Map<Integer, NodeStatus>> queryNodes(
      Set<Integer> nodeIds, Duration timeout, boolean includesActivity) {
    if (!hasHandler) {
      hasHandler = true;
      network.setHandler(NodeStatus.class, this::handleReply);
    }
    long queryId = loop.getRandom().nextLong();
    Query query = new Query(nodeIds, new TreeMap<>(), new CompletableFuture<>());
    queries.put(queryId, query);
    sendNanos.put(queryId, loop.getMonotonicNanos());
    loop.schedule(MAX_REPLY_DELAY, () -> sendNanos.remove(queryId));
    nodeIds.forEach(
        nodeId -> network.getPeer(nodeId).send(new GetNodeStatus(queryId, includesActivity)));
    loop.schedule(nodeIds.isEmpty() ? Duration.ZERO : timeout, () -> finishQuery(queryId));
    return query.result();
  }

  private void handleReply(Peer peer, NodeStatus status) {
    Long startNanos = sendNanos.get(status.queryId());
    if (startNanos != null) {
      replyDelayNanos.put(peer.getNodeId(), loop.getMonotonicNanos() - startNanos);
    }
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
