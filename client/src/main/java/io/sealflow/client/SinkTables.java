package io.sealflow.client;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.lookup.LookupMessages.LookupRefusal;
import io.sealflow.protocol.lookup.LookupMessages.LookupReply;
import io.sealflow.protocol.lookup.TableLayout;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.ShardPlacement;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The table sessions of one connection, and their open requests. It runs on the event loop. */
final class SinkTables {
  private final EventLoop loop;
  private final Network network;
  private final ClusterMetadata metadata;
  private final String clusterId;
  private final Map<String, TableSession> sessions = new LinkedHashMap<>();
  private final Map<Long, ShardLookup> requests = new LinkedHashMap<>();

  /** By node id, the request that it has answered last. */
  private final Map<Integer, Long> answeredRequestIds = new HashMap<>();

  private long nextRequestId;

  SinkTables(EventLoop loop, Network network, ClusterMetadata metadata, String clusterId) {
    this.loop = loop;
    this.network = network;
    this.metadata = metadata;
    this.clusterId = clusterId;

    network.setHandler(
        LookupReply.class,
        (peer, reply) -> {
          answeredRequestIds.put(peer.getNodeId(), reply.requestId());
          ShardLookup request = requests.get(reply.requestId());
          if (request != null) {
            request.onReply(peer.getNodeId(), reply);
          }
        });
    network.setHandler(
        LookupRefusal.class,
        (peer, refusal) -> {
          ShardLookup request = requests.get(refusal.requestId());
          if (request != null) {
            request.onRefusal(peer.getNodeId(), refusal.reason());
          }
        });
    metadata.addListener(this::onMetadataChange);
  }

  /** Returns the session of {@code sink}, or throws if the deployed pipeline has no such table. */
  TableSession openSession(String sink) {
    TableSession session = sessions.computeIfAbsent(sink, unused -> new TableSession(this, sink));
    connectToReplicas(session.getLayout());
    return session;
  }

  /** A hedge must not wait for a handshake. */
  private void connectToReplicas(TableLayout layout) {
    metadata
        .getRecords(RecordKey.Kind.SHARD_PLACEMENT, layout.stage(), ShardPlacement.class)
        .forEach(placement -> placement.nodes().forEach(node -> network.getPeer(node).connect()));
  }

  private void onMetadataChange(MetadataChange change) {
    boolean isLayoutNew = false;
    for (TableSession session : sessions.values()) {
      isLayoutNew |= session.updateLayout();
    }
    if (isLayoutNew || change.affects(RecordKey.Kind.SHARD_PLACEMENT)) {
      for (ShardLookup request : List.copyOf(requests.values())) {
        request.onMetadataChange(isLayoutNew);
      }
    }
  }

  /** Returns the id of {@code request}. */
  long addRequest(ShardLookup request) {
    requests.put(nextRequestId, request);
    return nextRequestId++;
  }

  /** Returns the id of the request that {@code node} has answered last, or -1. */
  long getAnsweredRequestId(int node) {
    return answeredRequestIds.getOrDefault(node, -1L);
  }

  void removeRequest(long id) {
    requests.remove(id);
  }

  EventLoop getLoop() {
    return loop;
  }

  Network getNetwork() {
    return network;
  }

  ClusterMetadata getMetadata() {
    return metadata;
  }

  String getClusterId() {
    return clusterId;
  }
}
