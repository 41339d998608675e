package io.sealflow.controller;

import io.sealflow.controller.consensus.Consensus;
import io.sealflow.protocol.control.ForwardingMessages.ForwardAnswer;
import io.sealflow.protocol.control.ForwardingMessages.ForwardCall;
import io.sealflow.protocol.control.ForwardingMessages.ForwardMessage;
import io.sealflow.protocol.control.ForwardingMessages.ForwardedCall;
import io.sealflow.protocol.control.ForwardingMessages.ForwardedMessage;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.Principal;
import java.util.LinkedHashMap;
import java.util.List;

/** Forwards calls and messages, for one hop, between the leader and peers without a link to it. */
final class MessageForwarder {
  private static final int MAX_CALLER_COUNT = 16_384;

  private record CallKey(Principal principal, long callId) {}

  private final Network network;
  private final ClusterMetadata metadata;
  private final List<Integer> controllerIds;

  /** The callers of the latest calls. A retry restores an evicted entry. */
  private final LinkedHashMap<CallKey, Peer> callers = new LinkedHashMap<>();

  /** {@code metadata} must be the copy whose revocations {@code network} enforces. */
  MessageForwarder(Network network, ClusterMetadata metadata, List<Integer> controllerIds) {
    this.network = network;
    this.metadata = metadata;
    this.controllerIds = controllerIds;
    network.setHandler(ForwardCall.class, this::forwardCall);
    network.setHandler(ForwardAnswer.class, this::forwardAnswer);
    network.setHandler(ForwardMessage.class, this::forwardMessage);
  }

  private void forwardCall(Peer caller, ForwardCall request) {
    if (!controllerIds.contains(request.targetId())
        || request.call().request().length > Consensus.MAX_COMMAND_BYTES) {
      return;
    }
    callers.putLast(new CallKey(caller.getPrincipal(), request.call().callId()), caller);
    if (callers.size() > MAX_CALLER_COUNT) {
      callers.pollFirstEntry();
    }
    sendIfWritable(
        network.getPeer(request.targetId()),
        new ForwardedCall(
            caller.getPrincipal(), caller.getNodeId(), metadata.getVersion(), request.call()));
  }

  private void forwardAnswer(Peer sender, ForwardAnswer request) {
    Peer caller = callers.get(new CallKey(request.principal(), request.callId()));
    if (caller != null) {
      sendIfWritable(
          caller,
          new ForwardedMessage(sender.getNodeId(), metadata.getVersion(), request.answer()));
    }
  }

  private void forwardMessage(Peer sender, ForwardMessage request) {
    sendIfWritable(
        network.getPeer(request.targetId()),
        new ForwardedMessage(sender.getNodeId(), metadata.getVersion(), request.message()));
  }

  /** Forwarded messages are repeated, and must not fill the queue that Raft messages share. */
  private static void sendIfWritable(Peer target, Message message) {
    if (target.isWritable()) {
      target.send(message);
    }
  }
}
