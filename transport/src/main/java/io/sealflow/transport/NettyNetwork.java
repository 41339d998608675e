package io.sealflow.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.control.AdminRequests.RevocationUpdate;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.metadata.Revocations;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCodec;
import io.sealflow.protocol.wire.Principal;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Network} of a node or a client over authenticated TCP connections. */
public final class NettyNetwork implements Network {
  static final Logger LOGGER = LoggerFactory.getLogger(NettyNetwork.class);

  private static final int CONNECT_TIMEOUT_MILLIS = 2000;
  private static final int MAX_INITIAL_FAILURES = 8;
  private static final Duration CONNECTION_POLL_DELAY = Duration.ofMillis(5);
  private static final Duration MAJORITY_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MISMATCH_WARNING_INTERVAL = Duration.ofMinutes(1);

  /** Netty's default resolver would block the loop. Each peer has at most one lookup running. */
  private static final Executor RESOLVER_THREADS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));

  private final NettyEventLoop loop;
  private final int localNodeId;
  private final boolean isLoopbackEncrypted;
  private final SslContext clientContext;
  private final NodeAddresses addresses;
  private final Map<Integer, RemotePeer> peers = new HashMap<>();
  private final Map<Class<?>, BiConsumer<Peer, Message>> handlers = new HashMap<>();
  private final Map<Class<? extends Message>, Principal.Role[]> senderRoles = new HashMap<>();
  private final Set<Connection> connections = new HashSet<>();
  private final KnownRevocations knownRevocations;
  private final List<X509Certificate> localChain;
  private final Set<Integer> refusingNodeIds = new HashSet<>();
  private final FeatureLevel level;
  private final SpareBuffers<byte[]> spareFrames = new SpareBuffers<>(frame -> frame.length);
  private final SpareBuffers<WireWriter> spareWriters =
      new SpareBuffers<>(writer -> writer.getBuffer().length);
  private BooleanSupplier areRevocationsKnown = () -> true;
  private final Set<String> loggedMismatches = new HashSet<>();
  private Consumer<String> mismatchListener = reason -> {};
  private Consumer<String> refusalListener = reason -> {};
  private IntConsumer dialFailureListener = nodeId -> {};
  private Function<NodeSpec, InetSocketAddress> resolver =
      node -> new InetSocketAddress(node.host(), node.port());

  private NettyNetwork(
      NettyEventLoop loop,
      ClusterFile cluster,
      int localNodeId,
      Credential credential,
      FeatureLevel level) {
    this.level = level;
    this.loop = loop;
    this.localNodeId = localNodeId;
    isLoopbackEncrypted = cluster.isLoopbackEncrypted();
    knownRevocations = new KnownRevocations(credential);
    localChain = credential.getChain();
    setHandler(
        RevocationUpdate.class,
        (peer, update) -> ((RemotePeer) peer).acceptRevocations(update.revocations()));
    clientContext = credential.createClientContext();
    addresses = new NodeAddresses(cluster.nodes());
  }

  /** Creates the network of a client, which refuses the revocations beside the credentials. */
  public static NettyNetwork createClient(
      NettyEventLoop loop, ClusterFile cluster, Credential credential) {
    return createClient(loop, cluster, credential, FeatureLevel.createTransient());
  }

  /** As the other {@code createClient}, for the release and the initial value of {@code level}. */
  public static NettyNetwork createClient(
      NettyEventLoop loop, ClusterFile cluster, Credential credential, FeatureLevel level) {
    NettyNetwork network = new NettyNetwork(loop, cluster, Peer.CLIENT_NODE_ID, credential, level);
    network.setRevocations(RevocationFiles.readForClient(cluster));
    return network;
  }

  /** Creates the network of {@code node} and binds its port. Not for the loop's own thread. */
  public static NettyNetwork listen(
      NettyEventLoop loop, ClusterFile cluster, NodeSpec node, Credential credential) {
    return listen(
        loop,
        cluster,
        node,
        credential,
        Revocations.NONE,
        () -> true,
        FeatureLevel.createTransient());
  }

  /**
   * As the other {@code listen}, refusing {@code revocations} from the first connection on.
   *
   * @param areRevocationsKnown while it is false, only messages of a node credential are handled
   */
  public static NettyNetwork listen(
      NettyEventLoop loop,
      ClusterFile cluster,
      NodeSpec node,
      Credential credential,
      Revocations revocations,
      BooleanSupplier areRevocationsKnown,
      FeatureLevel level) {
    if (credential.getPrincipal().role() != Principal.Role.NODE) {
      throw new IllegalArgumentException(
          "a node needs a node credential, but has " + credential.getPrincipal());
    }
    NettyNetwork network = new NettyNetwork(loop, cluster, node.id(), credential, level);
    network.setRevocations(revocations);
    network.areRevocationsKnown = areRevocationsKnown;
    String host = cluster.getListenHost(node);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop.getNettyLoop())
            .channel(Sockets.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(network.createInitializer(credential.createServerContext(), null))
            .bind(host, node.port())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new ClusterException(
          "cannot listen on " + host + ":" + node.port() + ": " + bound.cause().getMessage(),
          bound.cause());
    }
    return network;
  }

  /** Sets the registered address of a node, which is dialed if that of the cluster file fails. */
  @Override
  public void addNode(NodeSpec node) {
    addresses.addRegisteredNode(node);
  }

  /**
   * Completes when one of {@code nodeIds} is connected. Fails with {@link ClusterException} when
   * all have failed repeatedly or {@code timeout} has passed. May be called from any thread.
   *
   * <p>The first to answer may have a revoked credential, so this briefly waits for a majority,
   * which would report that.
   */
  public CompletableFuture<Void> connectToAny(List<Integer> nodeIds, Duration timeout) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    long deadlineNanos = loop.getMonotonicNanos() + timeout.toNanos();
    loop.execute(
        () ->
            pollConnections(
                nodeIds.stream().map(this::getRemotePeer).toList(),
                deadlineNanos,
                deadlineNanos,
                result));
    return result;
  }

  /**
   * Completes when each of {@code nodeIds} is connected or has failed, or after {@code timeout}.
   * May be called from any thread.
   */
  public CompletableFuture<Void> dialOnce(List<Integer> nodeIds, Duration timeout) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          List<RemotePeer> dialed = nodeIds.stream().map(this::getRemotePeer).toList();
          dialed.forEach(RemotePeer::connect);
          loop.schedule(timeout, () -> result.complete(null));
          EventLoop.Timer timer =
              loop.scheduleRepeating(
                  CONNECTION_POLL_DELAY,
                  () -> {
                    if (dialed.stream().allMatch(RemotePeer::hasAnsweredOrFailed)) {
                      result.complete(null);
                    }
                  });
          var unused = result.thenRun(timer::cancel);
        });
    return result;
  }

  @Override
  public Peer getPeer(int nodeId) {
    return getRemotePeer(nodeId);
  }

  @Override
  public int getFeatureLevel() {
    return level.get();
  }

  /** Also closes the connections of the releases that lack {@code newLevel}. */
  @Override
  public void raiseFeatureLevel(int newLevel) {
    if (level.raise(newLevel)) {
      List.copyOf(connections).forEach(Connection::checkRelease);
    }
  }

  @Override
  public List<String> findOutdatedClients(int featureLevel) {
    return connections.stream()
        .map(connection -> connection.describeOutdatedClient(featureLevel))
        .filter(Objects::nonNull)
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public void dispatchMessage(Peer sender, Message message) {
    BiConsumer<Peer, Message> handler = handlers.get(message.getClass());
    if (handler != null) {
      loop.runGuarded(() -> handler.accept(sender, message));
    }
  }

  @Override
  public <M extends Message> void setHandler(Class<M> type, BiConsumer<Peer, M> handler) {
    handlers.put(type, (peer, message) -> handler.accept(peer, type.cast(message)));
  }

  /** Refuses {@code revocations}, and closes the connections that are refused or have expired. */
  public void setRevocations(Revocations revocations) {
    boolean hasChanged = knownRevocations.setLocalRevocations(revocations);
    checkCredentials();
    if (hasChanged && localNodeId != Peer.CLIENT_NODE_ID) {
      RevocationUpdate update = new RevocationUpdate(knownRevocations.createReport());
      List.copyOf(connections).forEach(connection -> connection.sendToClient(update));
    }
  }

  Revocations createRevocationReport() {
    return knownRevocations.createReport();
  }

  void addRevocationReport(X509Certificate reporter, Revocations report) {
    if (knownRevocations.addReport(reporter, report)) {
      checkCredentials();
    }
  }

  private void checkCredentials() {
    List.copyOf(connections).forEach(Connection::checkCredential);
  }

  /**
   * Calls {@code listener} with the reason when two nodes refuse this side's credential, or one
   * does while no other accepts it.
   */
  public void setRefusalListener(Consumer<String> listener) {
    refusalListener = listener;
  }

  /**
   * Calls {@code listener} with the reason whenever this client cannot run at the feature level of
   * a node, or when this node is too old for the cluster.
   */
  public void setMismatchListener(Consumer<String> listener) {
    mismatchListener = listener;
  }

  /** Calls {@code listener} with the id of each node that could not be dialed. */
  public void setDialFailureListener(IntConsumer listener) {
    dialFailureListener = listener;
  }

  /** Returns the certificates of the connected peers. */
  public List<X509Certificate> getPeerCertificates() {
    return connections.stream().map(Connection::getCertificate).toList();
  }

  /** Returns the certificate chains of the connected peers. */
  public List<List<X509Certificate>> getPeerChains() {
    return connections.stream().map(Connection::getChain).toList();
  }

  /** Returns why the holder of {@code chain} is refused, or null. May be called from any thread. */
  public @Nullable String findRefusal(List<X509Certificate> chain) {
    return knownRevocations.findRefusal(chain);
  }

  /** A node that is too new keeps running, or one forgotten old node could stop a cluster. */
  void reportMismatch(int nodeId, ReleaseGreeting node, String reason) {
    if (isClient()) {
      mismatchListener.accept(reason);
      reportRefusal(nodeId, reason);
    } else if (level.isOutdatedBy(node) && confirmRefusal(nodeId)) {
      mismatchListener.accept(reason);
    } else {
      warnOfMismatch("node %d runs %s; %s".formatted(nodeId, node.release(), reason));
    }
  }

  /** A refused peer dials several times a second. */
  void warnOfMismatch(String reason) {
    if (loggedMismatches.add(reason)) {
      LOGGER.warn("Refusing a connection: {}", reason);
      loop.schedule(MISMATCH_WARNING_INTERVAL, () -> loggedMismatches.remove(reason));
    }
  }

  void reportRefusal(int nodeId, String reason) {
    if (confirmRefusal(nodeId)) {
      refusalListener.accept(reason);
    }
  }

  private boolean confirmRefusal(int nodeId) {
    refusingNodeIds.removeIf(otherId -> getRemotePeer(otherId).isConnected());
    refusingNodeIds.add(nodeId);
    return refusingNodeIds.size() > 1 || connections.isEmpty();
  }

  /** An expired credential fails in the TLS handshake, before a hello could name the reason. */
  void reportDialFailure(int nodeId) {
    String refusal = localNodeId == Peer.CLIENT_NODE_ID ? findRefusal(localChain) : null;
    if (refusal != null) {
      reportRefusal(nodeId, refusal);
    }
    loop.execute(() -> dialFailureListener.accept(nodeId));
  }

  SpareBuffers<byte[]> getSpareFrames() {
    return spareFrames;
  }

  SpareBuffers<WireWriter> getSpareWriters() {
    return spareWriters;
  }

  void addConnection(Connection connection) {
    connections.add(connection);
  }

  void removeConnection(Connection connection) {
    connections.remove(connection);
  }

  NettyEventLoop getLoop() {
    return loop;
  }

  NodeAddresses getAddresses() {
    return addresses;
  }

  FeatureLevel getLevel() {
    return level;
  }

  boolean isClient() {
    return localNodeId == Peer.CLIENT_NODE_ID;
  }

  int getLocalNodeId() {
    return localNodeId;
  }

  boolean isLoopbackEncrypted() {
    return isLoopbackEncrypted;
  }

  RemotePeer acceptPeer(int nodeId) {
    return nodeId == Peer.CLIENT_NODE_ID ? new RemotePeer(this, nodeId) : getRemotePeer(nodeId);
  }

  void dial(RemotePeer peer) {
    NodeSpec node = addresses.selectAddress(peer.getNodeId(), peer.getFailureCount() > 0);
    if (node == null) {
      peer.onDialFailed("its address is unknown");
      return;
    }
    var unused =
        CompletableFuture.completedFuture(node)
            .thenApplyAsync(resolver, RESOLVER_THREADS)
            .whenComplete(
                (address, failure) ->
                    loop.execute(
                        () -> {
                          if (address == null || address.isUnresolved()) {
                            peer.onDialFailed("cannot resolve " + node.host() + ":" + node.port());
                          } else {
                            connect(peer, address);
                          }
                        }));
  }

  /** Replaces the blocking lookup of a node's address. */
  void setResolver(Function<NodeSpec, InetSocketAddress> newResolver) {
    resolver = newResolver;
  }

  private void connect(RemotePeer peer, InetSocketAddress address) {
    ChannelFuture connected =
        new Bootstrap()
            .group(loop.getNettyLoop())
            .channel(Sockets.getChannelClass())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(createInitializer(clientContext, peer))
            .connect(address);
    var unused =
        connected.addListener(
            future -> {
              if (!future.isSuccess()) {
                Connection connection = connected.channel().pipeline().get(Connection.class);
                String reason = String.valueOf(future.cause().getMessage());
                if (connection == null) {
                  peer.onDialFailed(reason);
                } else {
                  connection.close(reason);
                }
              }
            });
  }

  void dispatchFrame(RemotePeer sender, WireReader frame) {
    loop.endWait();
    while (frame.hasRemaining()) {
      Message message = MessageCodec.decode(frame);
      Principal principal = sender.getPrincipal();
      if (principal.role() != Principal.Role.NODE && !maySend(principal, message.getClass())) {
        throw new WireFormatException(
            principal + " may not send " + message.getClass().getSimpleName());
      }
      if (principal.role() != Principal.Role.NODE && !areRevocationsKnown.getAsBoolean()) {
        // The client repeats its message.
        continue;
      }
      if (frame.getRevision() > level.get()) {
        if (sender.getNodeId() == Peer.CLIENT_NODE_ID || principal.role() != Principal.Role.NODE) {
          // The client has learned of the level first, and repeats its message.
          continue;
        }
        loop.runGuarded(() -> raiseFeatureLevel(frame.getRevision()));
      }
      sender.setReceivedLevel(frame.getRevision());
      dispatchMessage(sender, message);
    }
  }

  private boolean maySend(Principal principal, Class<? extends Message> type) {
    for (Principal.Role role :
        senderRoles.computeIfAbsent(type, key -> MessageCodec.getType(key).senders())) {
      if (principal.hasRole(role)) {
        return true;
      }
    }
    return false;
  }

  private RemotePeer getRemotePeer(int nodeId) {
    return peers.computeIfAbsent(nodeId, id -> new RemotePeer(this, id));
  }

  private ChannelInitializer<Channel> createInitializer(
      SslContext context, @Nullable RemotePeer dialedPeer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        Sockets.configure(channel);
        SslHandler tls = context.newHandler(channel.alloc());
        channel
            .pipeline()
            .addLast(tls, new Connection(NettyNetwork.this, channel, tls, dialedPeer));
      }
    };
  }

  private void pollConnections(
      List<RemotePeer> candidates,
      long deadlineNanos,
      long majorityDeadlineNanos,
      CompletableFuture<Void> result) {
    long nowNanos = loop.getMonotonicNanos();
    long connectedCount = candidates.stream().filter(RemotePeer::isConnected).count();
    if (connectedCount > 0
        && (connectedCount > candidates.size() / 2
            || nowNanos > Math.min(deadlineNanos, majorityDeadlineNanos)
            || candidates.stream().allMatch(RemotePeer::hasAnsweredOrFailed))) {
      result.complete(null);
    } else if (nowNanos > deadlineNanos
        || candidates.stream().allMatch(peer -> peer.getFailureCount() >= MAX_INITIAL_FAILURES)) {
      String failures =
          candidates.stream()
              .map(peer -> peer + ": " + peer.getLastFailure())
              .collect(Collectors.joining("; "));
      result.completeExceptionally(new UnreachableClusterException(failures));
    } else {
      candidates.forEach(RemotePeer::connect);
      long nextDeadlineNanos =
          connectedCount > 0 ? majorityDeadlineNanos : nowNanos + MAJORITY_TIMEOUT.toNanos();
      loop.schedule(
          CONNECTION_POLL_DELAY,
          () -> pollConnections(candidates, deadlineNanos, nextDeadlineNanos, result));
    }
  }
}
