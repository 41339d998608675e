package io.sealflow.controller.ratis;

import io.sealflow.controller.ratis.RatisMessages.Method;
import io.sealflow.controller.ratis.RatisMessages.RaftReply;
import io.sealflow.controller.ratis.RatisMessages.RaftRequest;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.Peer;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries Ratis's calls over the node's {@link Network}, so that they share its port and its mutual
 * TLS. Ratis's threads block here; the event loop never does.
 */
public final class NetworkRaftRpc implements RaftServerRpc, ServerFactory {
  private static final String PARAMETER_NAME = NetworkRaftRpc.class.getName();
  private static final int MAX_QUEUED_REQUEST_COUNT = 16;
  private static final int MAX_TIMEOUT_COUNT = 12;
  private static final Duration PONG_POLL_PERIOD = Duration.ofMillis(25);

  /** The transport type, which Ratis instantiates by its name. */
  public static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return parameters.getNonNull(PARAMETER_NAME, NetworkRaftRpc.class);
    }
  }

  private final NodeContext context;
  private final ControllerLinks links;
  private final Map<SessionId, Long> lastReplyNanos = new ConcurrentHashMap<>();
  private final Map<SessionId, Long> lastPongNanos = new ConcurrentHashMap<>();
  private final Map<SessionId, FollowerInfo> followers = new ConcurrentHashMap<>();
  private final Map<SessionId, Integer> timeoutCounts = new ConcurrentHashMap<>();
  private final Map<Long, CompletableFuture<RaftReply>> pendingCalls = new ConcurrentHashMap<>();
  private final ThreadPoolExecutor requestExecutor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_REQUEST_COUNT),
          Thread.ofPlatform().name("raft-requests").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private final AtomicLong lastCallId =
      new AtomicLong(ThreadLocalRandom.current().nextLong(Long.MAX_VALUE / 2));

  /** By sender, the call id of its latest append. Only the request thread uses it. */
  private final Map<ByteString, Long> lastAppendCallIds = new HashMap<>();

  private final Runnable onAcknowledgement;
  private final AtomicReference<TermIndex> lastReplicatedEntry =
      new AtomicReference<>(TermIndex.valueOf(0, 0));

  /** Only the event loop uses it. */
  private boolean discardsReplies;

  private volatile boolean isSuspended;
  private volatile @Nullable RaftServer server;
  private volatile Runnable admissionCheck = () -> {};

  NetworkRaftRpc(NodeContext context, ControllerLinks links, Runnable onAcknowledgement) {
    this.onAcknowledgement = onAcknowledgement;
    this.links = links;
    this.context = context;
  }

  Parameters createParameters() {
    Parameters parameters = new Parameters();
    parameters.put(PARAMETER_NAME, this, NetworkRaftRpc.class);
    return parameters;
  }

  /**
   * Makes the leader examine the progress of the peers that it is admitting. By itself it does so
   * only when one of them answers or it is idle, so a busy leader would wait for a dead one
   * forever.
   */
  void checkAdmission() {
    admissionCheck.run();
  }

  /** Makes all outgoing calls fail while {@code suspended}, so that the peers elect a leader. */
  void setSuspended(boolean suspended) {
    isSuspended = suspended;
  }

  /** Returns whether many calls in a row have timed out, as with a peer whose disk has stalled. */
  boolean isUnresponsive(SessionId peer) {
    return timeoutCounts.getOrDefault(peer, 0) >= MAX_TIMEOUT_COUNT;
  }

  /** Drops the replies that have yet to be sent, because the session has ended. */
  void discardReplies() {
    discardsReplies = true;
  }

  /** Returns the greatest entry that this server has sent, or has begun to receive. */
  TermIndex getLastReplicatedEntry() {
    return Objects.requireNonNull(lastReplicatedEntry.get());
  }

  private void recordAppend(AppendEntriesRequestProto append) {
    if (append.getEntriesCount() > 0) {
      recordEntry(TermIndex.valueOf(append.getEntriesList().getLast()));
    }
  }

  private void recordEntry(TermIndex entry) {
    lastReplicatedEntry.accumulateAndGet(entry, BinaryOperator.maxBy(Comparator.naturalOrder()));
  }

  @Nullable Duration getReplyAge(SessionId peer) {
    Long nanos = lastReplyNanos.get(peer);
    return nanos == null ? null : Duration.ofNanos(System.nanoTime() - nanos);
  }

  boolean hasRepliedWithin(SessionId peer, Duration duration) {
    return isWithin(lastReplyNanos.get(peer), duration);
  }

  boolean hasContactWithin(SessionId peer, Duration duration) {
    return hasRepliedWithin(peer, duration) || isWithin(lastPongNanos.get(peer), duration);
  }

  private boolean isWithin(@Nullable Long nanos, Duration duration) {
    return nanos != null && System.nanoTime() - nanos < links.scaleTimeout(duration).toNanos();
  }

  void handleRequest(Peer peer, RaftRequest request) {
    requestExecutor.execute(
        () -> {
          RaftReply reply = serveRequest(request);
          context.loop().execute(() -> sendReply(peer, reply));
        });
  }

  private void sendReply(Peer peer, RaftReply reply) {
    if (!discardsReplies) {
      onAcknowledgement.run();
      peer.send(reply);
    }
  }

  void handleReply(RaftReply reply) {
    CompletableFuture<RaftReply> call = pendingCalls.get(reply.callId());
    if (call != null) {
      onAcknowledgement.run();
      call.complete(reply);
    }
  }

  private RaftReply serveRequest(RaftRequest request) {
    try {
      RaftServer target = Objects.requireNonNull(server, "the Ratis server has not started");
      byte[] body = request.body();
      MessageLite reply =
          switch (request.method()) {
            case REQUEST_VOTE -> serveVote(target, RequestVoteRequestProto.parseFrom(body));
            case APPEND_ENTRIES ->
                serveAppend(target, request.callId(), AppendEntriesRequestProto.parseFrom(body));
            case INSTALL_SNAPSHOT ->
                serveSnapshot(target, InstallSnapshotRequestProto.parseFrom(body));
            case START_ELECTION ->
                target.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(body));
          };
      return new RaftReply(request.callId(), reply.toByteArray(), null);
    } catch (IOException | RuntimeException failure) {
      return new RaftReply(request.callId(), new byte[0], failure.toString());
    }
  }

  /**
   * Ratis forgets the configurations from the first index of each append, even if it keeps their
   * entries. After a late duplicate it would therefore count outdated voters.
   */
  private AppendEntriesReplyProto serveAppend(
      RaftServer target, long callId, AppendEntriesRequestProto append) throws IOException {
    ByteString senderId = append.getServerRequest().getRequestorId();
    if (lastAppendCallIds.merge(senderId, callId, Math::max) > callId) {
      throw new IOException("append " + callId + " arrived after a later one");
    }
    recordAppend(append);
    return measureSync(append.getEntriesCount() > 0, () -> target.appendEntries(append));
  }

  private InstallSnapshotReplyProto serveSnapshot(
      RaftServer target, InstallSnapshotRequestProto request) throws IOException {
    recordEntry(TermIndex.valueOf(request.getSnapshotChunk().getTermIndex()));
    return target.installSnapshot(request);
  }

  private RequestVoteReplyProto serveVote(RaftServer target, RequestVoteRequestProto request)
      throws IOException {
    return measureSync(!request.getPreVote(), () -> target.requestVote(request));
  }

  private <R> R measureSync(boolean needsDisk, CheckedSupplier<R, IOException> call)
      throws IOException {
    long startNanos = System.nanoTime();
    R reply = call.get();
    long durationNanos = System.nanoTime() - startNanos;
    if (needsDisk) {
      context.loop().execute(() -> links.recordSync(durationNanos));
    }
    return reply;
  }

  private byte[] sendRequest(Method method, RaftRpcRequestProto header, MessageLite body)
      throws IOException {
    if (isSuspended) {
      throw new IOException(method + " is suspended until the local log is synced");
    }
    SessionId target = SessionId.parse(RaftPeerId.valueOf(header.getReplyId()));
    long callId = lastCallId.incrementAndGet();
    RaftRequest request = new RaftRequest(callId, target.session(), method, body.toByteArray());
    CompletableFuture<RaftReply> call = new CompletableFuture<>();
    pendingCalls.put(callId, call);
    try {
      context.loop().execute(() -> context.network().getPeer(target.nodeId()).send(request));
      RaftReply reply = awaitReply(target, call);
      timeoutCounts.remove(target);
      if (reply.error() != null) {
        throw new IOException(method + " failed on node " + target.nodeId() + ": " + reply.error());
      }
      lastReplyNanos.put(target, System.nanoTime());
      return reply.body();
    } catch (InterruptedException failure) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(method + " was interrupted");
    } catch (ExecutionException | TimeoutException failure) {
      timeoutCounts.merge(target, 1, Integer::sum);
      throw new IOException("node " + target.nodeId() + " did not answer " + method, failure);
    } finally {
      pendingCalls.remove(callId);
    }
  }

  /**
   * Ratis sends a follower no heartbeat while an append waits for that follower's fsync, and steps
   * down without replies. The follower's answers to pings therefore stand in for them, until its
   * last reply is older than {@link RatisSettings#SYNC_TIMEOUT}. No commit or read depends on this.
   */
  private RaftReply awaitReply(SessionId target, CompletableFuture<RaftReply> call)
      throws InterruptedException, ExecutionException, TimeoutException {
    long deadlineNanos =
        System.nanoTime() + links.scaleTimeout(RatisSettings.CALL_TIMEOUT).toNanos();
    while (true) {
      try {
        return call.get(PONG_POLL_PERIOD.toMillis(), TimeUnit.MILLISECONDS);
      } catch (TimeoutException timeout) {
        recordPong(target);
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw timeout;
        }
      }
    }
  }

  private void recordPong(SessionId target) {
    Long pongNanos = links.getLastPongNanos(target.nodeId());
    FollowerInfo follower = followers.get(target);
    if (pongNanos != null
        && follower != null
        && hasRepliedWithin(target, RatisSettings.SYNC_TIMEOUT)
        && pongNanos - lastReplyNanos.getOrDefault(target, pongNanos) > 0
        && !pongNanos.equals(lastPongNanos.put(target, pongNanos))) {
      follower.updateLastRpcResponseTime();
    }
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    return RequestVoteReplyProto.parseFrom(
        sendRequest(Method.REQUEST_VOTE, request.getServerRequest(), request));
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    recordAppend(request);
    return AppendEntriesReplyProto.parseFrom(
        sendRequest(Method.APPEND_ENTRIES, request.getServerRequest(), request));
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    return InstallSnapshotReplyProto.parseFrom(
        sendRequest(Method.INSTALL_SNAPSHOT, request.getServerRequest(), request));
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        sendRequest(Method.START_ELECTION, request.getServerRequest(), request));
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer newServer) {
    server = newServer;
    return this;
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    // For a peer that has not caught up, this call only queues the examination of all such peers.
    admissionCheck = () -> leader.onFollowerSuccessAppendEntries(follower);
    followers.put(SessionId.parse(follower.getId()), follower);
    return ServerFactory.super.newLogAppender(division, leader, follower);
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  @Override
  public @Nullable InetSocketAddress getInetSocketAddress() {
    return null;
  }

  // The network opens, reopens and closes connections by itself.
  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peerId, Exception failure, boolean reconnect) {}

  @Override
  public void close() {
    requestExecutor.shutdownNow();
  }
}
