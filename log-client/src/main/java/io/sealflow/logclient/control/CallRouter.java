package io.sealflow.logclient.control;

import io.sealflow.protocol.control.CallMessages.Call;
import io.sealflow.protocol.control.ForwardingMessages.ForwardCall;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.Peer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Sends calls to controllers. If one has timed out while another names it as the leader, each call
 * also goes through a proxy, until an answer arrives on the direct link.
 */
final class CallRouter {
  private final Network network;
  private final List<Integer> controllerIds;
  private final Set<Integer> timedOutIds = new HashSet<>();
  private final Map<Integer, List<Integer>> proxyIdsByTarget = new HashMap<>();

  CallRouter(Network network, List<Integer> controllerIds) {
    this.network = network;
    this.controllerIds = controllerIds;
  }

  void sendCall(int targetId, Call call) {
    network.getPeer(targetId).send(call);
    for (int proxyId : proxyIdsByTarget.getOrDefault(targetId, List.of())) {
      network.getPeer(proxyId).send(new ForwardCall(targetId, call));
    }
  }

  void recordTimeout(int targetId) {
    timedOutIds.add(targetId);
  }

  void recordAnswer(Peer sender) {
    if (!(sender instanceof ForwardedPeer)) {
      timedOutIds.remove(sender.getNodeId());
      proxyIdsByTarget.remove(sender.getNodeId());
    }
  }

  /** The first proxy is {@code followerId}. After a further timeout, all followers are proxies. */
  void recordLeaderHint(int followerId, int leaderId) {
    if (followerId != leaderId
        && timedOutIds.remove(leaderId)
        && proxyIdsByTarget.putIfAbsent(leaderId, List.of(followerId)) != null) {
      List<Integer> followerIds = controllerIds.stream().filter(id -> id != leaderId).toList();
      proxyIdsByTarget.put(leaderId, followerIds);
    }
  }
}
