package io.sealflow.controller.agent;

import io.sealflow.logclient.control.ForwardedPeer;
import io.sealflow.protocol.control.ForwardingMessages.LinkProbe;
import io.sealflow.protocol.control.ForwardingMessages.LinkProbeReply;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.Principal;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Routes the repeated messages between the leader and a node. It probes each link while it is used.
 * While a live node answers no probe, each message also goes through a random other controller.
 */
final class FallbackRouter {
  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long PROBE_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  private final NodeContext context;
  private final ClusterMetadata metadata;
  private final List<Integer> controllerIds;
  private final Map<Integer, MonitoredPeer> peers = new HashMap<>();

  FallbackRouter(NodeContext context, ClusterMetadata metadata, List<Integer> controllerIds) {
    this.context = context;
    this.metadata = metadata;
    this.controllerIds = controllerIds;
    context.network().setHandler(LinkProbe.class, (peer, _) -> peer.send(new LinkProbeReply()));
    context.network().setHandler(LinkProbeReply.class, (peer, _) -> recordReply(peer.getNodeId()));
  }

  Peer getPeer(int nodeId) {
    return peers.computeIfAbsent(nodeId, _ -> new MonitoredPeer(context.network().getPeer(nodeId)));
  }

  private void recordReply(int nodeId) {
    MonitoredPeer peer = peers.get(nodeId);
    if (peer != null) {
      peer.replyDeadlineNanos = Long.MAX_VALUE;
    }
  }

  private void sendThroughProxy(int targetId, Message message) {
    List<Integer> proxyIds =
        controllerIds.stream()
            .filter(id -> id != targetId && id != context.node().id() && metadata.isLive(id))
            .toList();
    if (!proxyIds.isEmpty()) {
      int proxyId = proxyIds.get(context.loop().getRandom().nextInt(proxyIds.size()));
      ForwardedPeer.createForNode(context.network().getPeer(proxyId), targetId).send(message);
    }
  }

  private final class MonitoredPeer implements Peer {
    private final Peer directPeer;
    private long nextProbeNanos = Long.MIN_VALUE;
    private long replyDeadlineNanos = Long.MAX_VALUE;

    MonitoredPeer(Peer directPeer) {
      this.directPeer = directPeer;
    }

    @Override
    public void send(Message message) {
      directPeer.send(message);
      long nowNanos = context.loop().getMonotonicNanos();
      if (nowNanos >= nextProbeNanos && getNodeId() != context.node().id()) {
        nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
        replyDeadlineNanos = Math.min(replyDeadlineNanos, nowNanos + PROBE_TIMEOUT_NANOS);
        directPeer.send(new LinkProbe());
      }
      if (nowNanos >= replyDeadlineNanos && metadata.isLive(getNodeId())) {
        sendThroughProxy(getNodeId(), message);
      }
    }

    @Override
    public int getNodeId() {
      return directPeer.getNodeId();
    }

    @Override
    public Principal getPrincipal() {
      return directPeer.getPrincipal();
    }

    @Override
    public boolean isWritable() {
      return directPeer.isWritable();
    }

    @Override
    public void connect() {
      directPeer.connect();
    }
  }
}
