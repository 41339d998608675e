package io.sealflow.logclient.control;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.protocol.control.ForwardingMessages.ForwardAnswer;
import io.sealflow.protocol.control.ForwardingMessages.ForwardMessage;
import io.sealflow.protocol.control.ForwardingMessages.ForwardedCall;
import io.sealflow.protocol.control.ForwardingMessages.ForwardedMessage;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCodec;
import io.sealflow.protocol.wire.Principal;
import java.util.function.Function;
import java.util.function.Predicate;

/** A peer to which a controller, the proxy, forwards all messages. */
public final class ForwardedPeer implements Peer {
  /** Larger messages are dropped, because a frame for a node must not exceed its limit. */
  private static final int MAX_FORWARDED_BYTES = Network.MAX_MESSAGE_BYTES / 2;

  private final Peer proxy;
  private final int nodeId;
  private final Principal principal;
  private final Function<byte[], Message> envelopeFactory;

  private ForwardedPeer(
      Peer proxy, int nodeId, Principal principal, Function<byte[], Message> envelopeFactory) {
    this.proxy = proxy;
    this.nodeId = nodeId;
    this.principal = principal;
    this.envelopeFactory = envelopeFactory;
  }

  public static Peer createForNode(Peer proxy, int nodeId) {
    return new ForwardedPeer(
        proxy, nodeId, proxy.getPrincipal(), bytes -> new ForwardMessage(nodeId, bytes));
  }

  /** Returns the caller of {@code message}, to which only that call's answers can be sent. */
  public static Peer createForCaller(Peer proxy, ForwardedCall message) {
    Principal caller = message.principal();
    long callId = message.call().callId();
    return new ForwardedPeer(
        proxy, message.callerId(), caller, bytes -> new ForwardAnswer(caller, callId, bytes));
  }

  /** Passes forwarded messages to the handlers of {@code network}. Replies take the same proxy. */
  static void registerHandler(Network network, Predicate<ForwardedMessage> isAccepted) {
    network.setHandler(
        ForwardedMessage.class,
        (proxy, envelope) -> {
          if (isAccepted.test(envelope)) {
            network.dispatchMessage(
                createForNode(proxy, envelope.senderId()),
                MessageCodec.decode(new WireReader(envelope.message())));
          }
        });
  }

  @Override
  public int getNodeId() {
    return nodeId;
  }

  @Override
  public Principal getPrincipal() {
    return principal;
  }

  @Override
  public void send(Message message) {
    byte[] bytes = MessageCodec.encode(message, getFeatureLevel());
    if (bytes.length <= MAX_FORWARDED_BYTES && isWritable()) {
      proxy.send(envelopeFactory.apply(bytes));
    }
  }

  @Override
  public int getFeatureLevel() {
    return proxy.getFeatureLevel();
  }

  @Override
  public boolean isWritable() {
    return proxy.isWritable();
  }

  @Override
  public void connect() {
    proxy.connect();
  }
}
