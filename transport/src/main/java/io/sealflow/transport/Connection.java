package io.sealflow.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.metadata.Revocations;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * One socket. Both ends prove their credential by TLS, the dialer and then the acceptor send a
 * {@link Hello}, and the dialer confirms with an empty frame. Between loopback addresses TLS ends
 * after the hellos, at a point where no other bytes are in flight.
 */
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(15);
  private static final RecordCodec<Hello> HELLO_CODEC = RecordCodec.of(Hello.class);

  /**
   * Follows the {@link ReleaseGreeting} in the first frame. {@code refusal} concerns the receiver's
   * credential.
   */
  private record Hello(
      int nodeId,
      boolean requiresEncryption,
      @Nullable String refusal,
      Set<String> controllerAddresses,
      Revocations revocations) {}

  private enum State {
    AWAITING_HELLO,
    AWAITING_CONFIRMATION,
    READY,
    CLOSED
  }

  private final NettyNetwork network;
  private final Channel channel;
  private final SslHandler tls;
  private final boolean isDialed;
  private final FrameDecoder decoder;
  private final SocketByteCounter socketBytes = new SocketByteCounter();
  private final EventLoop.Timer handshakeTimer;
  private State state = State.AWAITING_HELLO;
  private @Nullable RemotePeer peer;
  private @Nullable Principal principal;
  private List<X509Certificate> chain = List.of();
  private @Nullable SoftwareRelease release;
  private long unsentBytes;

  /** Sets up {@code channel}; {@code dialedPeer} is null if it was accepted. */
  Connection(
      NettyNetwork network, Channel channel, SslHandler tls, @Nullable RemotePeer dialedPeer) {
    this.network = network;
    this.channel = channel;
    this.tls = tls;
    decoder = new FrameDecoder(network.getSpareFrames());
    peer = dialedPeer;
    isDialed = dialedPeer != null;
    channel.pipeline().addFirst(socketBytes);
    tls.setHandshakeTimeoutMillis(0);
    handshakeTimer =
        network.getLoop().schedule(HANDSHAKE_TIMEOUT, () -> close("the handshake timed out"));
  }

  boolean isDialed() {
    return isDialed;
  }

  long getUnsentBytes() {
    return unsentBytes;
  }

  long getPartialFramePosition() {
    return decoder.getPartialFramePosition() > 0 || socketBytes.isInsideRecord()
        ? socketBytes.getByteCount()
        : 0;
  }

  void writeFrame(WireWriter body) {
    int sizeBytes = body.size();
    unsentBytes += sizeBytes;
    var unused =
        channel
            .writeAndFlush(FrameDecoder.encodeFrame(body, channel.alloc()))
            .addListener(future -> unsentBytes -= sizeBytes);
  }

  /** Sends {@code message} if the other end is a client. */
  void sendToClient(Message message) {
    if (peer != null && peer.getNodeId() == Peer.CLIENT_NODE_ID) {
      if (state == State.READY) {
        peer.send(message);
      } else {
        close("its hello is outdated");
      }
    }
  }

  /** Returns the certificate of the other end, once its hello has been accepted. */
  X509Certificate getCertificate() {
    return chain.get(0);
  }

  List<X509Certificate> getChain() {
    return chain;
  }

  /** Closes the connection and returns false if the other end's credential is not accepted. */
  boolean checkCredential() {
    String refusal = network.findRefusal(chain);
    if (refusal != null) {
      close(refusal);
    }
    return refusal == null;
  }

  /** Closes the connection and returns false if the other end lacks this node's feature level. */
  boolean checkRelease() {
    String mismatch =
        network.isClient() || release == null || release.supports(network.getFeatureLevel())
            ? null
            : release.describeMismatch(describePeer(), network.getFeatureLevel());
    if (mismatch != null) {
      network.warnOfMismatch(mismatch);
      close(mismatch);
    }
    return mismatch == null;
  }

  /** Returns null unless the other end is a client that does not support {@code featureLevel}. */
  @Nullable String describeOutdatedClient(int featureLevel) {
    return peer != null
            && peer.getNodeId() == Peer.CLIENT_NODE_ID
            && release != null
            && !release.supports(featureLevel)
        ? describePeer() + " runs " + release
        : null;
  }

  private String describePeer() {
    return principal + " at " + ((InetSocketAddress) channel.remoteAddress()).getHostString();
  }

  void close(String reason) {
    if (state != State.CLOSED) {
      state = State.CLOSED;
      handshakeTimer.cancel();
      network.removeConnection(this);
      var unused = channel.close();
      if (peer != null) {
        peer.onClosed(this, reason);
      }
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event)
      throws SSLPeerUnverifiedException {
    if (event instanceof SslHandshakeCompletionEvent completion) {
      if (!completion.isSuccess()) {
        close("the TLS handshake failed: " + completion.cause());
        return;
      }
      principal = Credential.getPrincipal(tls.engine().getSession());
      chain = Credential.getPeerChain(tls.engine().getSession());
      if (isDialed) {
        sendHello();
      }
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    socketBytes.recordPlaintext();
    while (state != State.CLOSED && input.isReadable()) {
      WireReader frame = decoder.readFrame(input);
      if (frame == null || principal == null) {
        return;
      }
      if (peer == null || state == State.AWAITING_HELLO) {
        acceptHello(frame, principal);
      } else if (state == State.AWAITING_CONFIRMATION) {
        becomeReady(peer, principal);
      } else {
        network.dispatchFrame(peer, frame);
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close("the connection was closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof Error error) {
      network
          .getLoop()
          .runGuarded(
              () -> {
                throw error;
              });
    } else if (cause instanceof WireFormatException) {
      NettyNetwork.LOGGER.warn("Closing {}: {}", channel.remoteAddress(), cause.getMessage());
    }
    close(cause.toString());
  }

  private void sendHello() {
    WireWriter body = new WireWriter();
    network.getLevel().createGreeting().write(body);
    HELLO_CODEC.encode(
        new Hello(
            network.getLocalNodeId(),
            requiresEncryption(),
            network.findRefusal(chain),
            network.getAddresses().getControllerAddresses(),
            isDialed ? Revocations.NONE : network.createRevocationReport()),
        body);
    writeFrame(body);
  }

  private boolean requiresEncryption() {
    return network.isLoopbackEncrypted()
        || !((InetSocketAddress) channel.remoteAddress()).getAddress().isLoopbackAddress();
  }

  private void acceptHello(WireReader frame, Principal remote) {
    if (!isDialed) {
      sendHello();
    }
    ReleaseGreeting greeting = ReleaseGreeting.read(frame);
    release = greeting.release();
    if (!greeting.precedesHello()) {
      acceptRelease(greeting);
      close("its release has no feature levels");
      return;
    }
    Hello hello = HELLO_CODEC.decode(frame);
    if (!acceptCredentials(hello, remote)) {
      return;
    }
    network.addConnection(this);
    if (!acceptNodeId(hello, remote) || !acceptRelease(greeting)) {
      return;
    }
    if (isDialed) {
      network.getAddresses().addControllerAddresses(hello.controllerAddresses);
      if (network.isClient() && remote.role() == Principal.Role.NODE) {
        network.raiseFeatureLevel(greeting.featureLevel());
      }
    }
    if (!hello.requiresEncryption && !requiresEncryption()) {
      channel.pipeline().remove(tls);
    }
    if (peer == null) {
      peer = network.acceptPeer(hello.nodeId);
      state = State.AWAITING_CONFIRMATION;
    } else {
      writeFrame(new WireWriter());
      becomeReady(peer, remote);
    }
  }

  /** Closes the connection and returns false if the other end is in a copy of the cluster. */
  private boolean acceptNodeId(Hello hello, Principal remote) {
    if (hello.nodeId != Peer.CLIENT_NODE_ID && remote.role() != Principal.Role.NODE) {
      throw new WireFormatException(remote + " claims to be node " + hello.nodeId);
    }
    if (peer != null && hello.nodeId != peer.getNodeId()) {
      throw new WireFormatException(
          "the address of node " + peer.getNodeId() + " belongs to node " + hello.nodeId);
    }
    if (peer != null
        && !network.getAddresses().isSameCopy(hello.nodeId, hello.controllerAddresses)) {
      close(
          "its registered address belongs to another copy of the cluster, with the controllers "
              + hello.controllerAddresses);
      return false;
    }
    return true;
  }

  /** Closes the connection and returns false if one end lacks the feature level of the other. */
  private boolean acceptRelease(ReleaseGreeting greeting) {
    String mismatch = peer == null ? null : network.getLevel().findOwnMismatch(greeting);
    if (peer != null && mismatch != null) {
      close(mismatch);
      network.reportMismatch(peer.getNodeId(), greeting, mismatch);
      return false;
    }
    return checkRelease();
  }

  /** Closes the connection and returns false if either end refuses the other's credential. */
  private boolean acceptCredentials(Hello hello, Principal remote) {
    if (!checkCredential()) {
      return false;
    }
    if (isDialed && remote.role() == Principal.Role.NODE) {
      network.addRevocationReport(getCertificate(), hello.revocations);
    }
    if (hello.refusal != null) {
      close(hello.refusal);
      if (peer != null) {
        network.reportRefusal(peer.getNodeId(), hello.refusal);
      }
    }
    return hello.refusal == null;
  }

  private void becomeReady(RemotePeer readyPeer, Principal remote) {
    state = State.READY;
    handshakeTimer.cancel();
    readyPeer.onReady(this, remote);
  }
}
