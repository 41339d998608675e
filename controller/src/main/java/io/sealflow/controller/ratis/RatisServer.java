package io.sealflow.controller.ratis;

import io.sealflow.controller.consensus.Consensus;
import io.sealflow.controller.ratis.RatisMessages.Generation;
import io.sealflow.protocol.env.NodeContext;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The Ratis server of one session. Starting and closing block; the other methods do not. */
final class RatisServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RatisServer.class);
  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration MAJORITY_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PARTNER_TIMEOUT = Duration.ofMillis(500);

  /** A stall is counted in checks, so a pause of this process does not add to it. */
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(5);

  private final SessionId id;
  private final Generation generation;
  private final RatisStateMachine stateMachine;
  private final ControllerLinks links;
  private final NetworkRaftRpc rpc;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final RaftGroupId groupId;
  private final ClientId clientId = ClientId.randomId();
  private long callCount;
  private long lastFlushIndex;
  private long stalledCheckCount;

  /** Starts on an empty directory: a founder as the only member, any other with no peers. */
  RatisServer(
      NodeContext context,
      ControllerLinks links,
      SessionId id,
      Generation generation,
      Path directory,
      RatisStateMachine stateMachine)
      throws IOException {
    this.links = links;
    this.id = id;
    this.generation = generation;
    this.stateMachine = stateMachine;
    rpc = new NetworkRaftRpc(context, links);
    groupId = RaftGroupId.valueOf(new UUID(generation.number(), generation.founderSession()));
    boolean isFounder = generation.founderSession() == id.session();
    server =
        RaftServer.newBuilder()
            .setServerId(id.toPeer().getId())
            .setGroup(RaftGroup.valueOf(groupId, isFounder ? List.of(id.toPeer()) : List.of()))
            .setStateMachine(stateMachine)
            .setOption(RaftStorage.StartupOption.FORMAT)
            .setProperties(RatisSettings.createProperties(directory, isFounder))
            .setParameters(rpc.createParameters())
            .build();
    division = server.getDivision(groupId);
    ScaledElectionTimeouts.install(division, links);
    server.start();
  }

  Generation getGeneration() {
    return generation;
  }

  NetworkRaftRpc getRpc() {
    return rpc;
  }

  RatisStateMachine getStateMachine() {
    return stateMachine;
  }

  /** Returns false if Ratis has shut the server down, as it does after a long pause. */
  boolean isRunning() {
    return !division.getInfo().getLifeCycleState().isClosingOrClosed();
  }

  /**
   * Returns whether this server leads and a majority answers it. Ratis checks the latter only while
   * it is idle and admits nobody, so it can stay leader indefinitely without a majority.
   */
  boolean isLeader() {
    return division.getInfo().isLeader()
        && division.getInfo().isLeaderReady()
        && hasMajority(division.getRaftConf().getCurrentPeers())
        && hasMajority(division.getRaftConf().getPreviousPeers());
  }

  private boolean hasMajority(Collection<RaftPeer> peers) {
    long responsiveCount =
        getSessions(peers).stream()
            .filter(peer -> peer.equals(id) || rpc.hasRepliedWithin(peer, MAJORITY_TIMEOUT))
            .count();
    return peers.isEmpty() || responsiveCount > peers.size() / 2;
  }

  /** Returns a term that rises across generations. */
  long getTerm() {
    return (generation.number() << Integer.SIZE) + division.getInfo().getCurrentTerm();
  }

  int getLeaderId() {
    RaftPeerId leader = division.getInfo().getLeaderId();
    boolean isAbsent = leader == null || (leader.equals(server.getId()) && !isLeader());
    return isAbsent
        ? Consensus.NO_LEADER
        : SessionId.parse(Objects.requireNonNull(leader)).nodeId();
  }

  /** Returns whether this session is in a committed configuration that is not transitional. */
  boolean isVoter() {
    RaftConfigurationProto configuration = stateMachine.getConfiguration();
    return contains(configuration.getPeersList())
        && (configuration.getOldPeersCount() == 0 || contains(configuration.getOldPeersList()));
  }

  boolean isFoundingAlone() {
    return generation.founderSession() == id.session()
        && division.getRaftConf().getAllPeers().size() == 1;
  }

  /** Returns whether this session votes in a group that has reached {@code memberCount}. */
  boolean isInFormedGroup(int memberCount) {
    RaftConfigurationProto configuration = stateMachine.getConfiguration();
    return isVoter()
        && configuration.getPeersCount() >= memberCount
        && (configuration.getOldPeersCount() == 0
            || configuration.getOldPeersCount() >= memberCount);
  }

  /** Returns false if the log has no configuration beyond that of a founder alone. */
  boolean hasSeenSeveralVoters() {
    return division.getRaftConf().getAllPeers().size() > 1;
  }

  /**
   * Returns the other voter if the latest configuration in the log has only two. Nothing can then
   * be committed without this session, so its log holds every committed entry.
   */
  @Nullable SessionId findPartner() {
    RaftConfiguration configuration = division.getRaftConf();
    Collection<RaftPeer> peers = configuration.getCurrentPeers();
    Collection<RaftPeer> previousPeers = configuration.getPreviousPeers();
    if (peers.size() != 2
        || !peers.contains(id.toPeer())
        || previousPeers.size() > 2
        || !(previousPeers.isEmpty() || previousPeers.contains(id.toPeer()))) {
      return null;
    }
    return getSessions(peers).stream().filter(peer -> !peer.equals(id)).findFirst().orElseThrow();
  }

  /** Returns the two of three voters that remain if one is gone and the other answers, or null. */
  @Nullable List<SessionId> findSurvivors(IntPredicate isGone) {
    RaftConfiguration configuration = division.getRaftConf();
    List<SessionId> voters = getSessions(configuration.getCurrentPeers());
    List<SessionId> survivors =
        voters.stream()
            .filter(voter -> !isGone.test(voter.nodeId()) && !rpc.isUnresponsive(voter))
            .toList();
    return voters.size() == 3
            && survivors.size() == 2
            && configuration.getPreviousPeers().isEmpty()
            && survivors.stream()
                .allMatch(voter -> voter.equals(id) || rpc.hasRepliedWithin(voter, PARTNER_TIMEOUT))
        ? survivors
        : null;
  }

  private static List<SessionId> getSessions(Collection<RaftPeer> peers) {
    return peers.stream().map(peer -> SessionId.parse(peer.getId())).toList();
  }

  private boolean contains(List<RaftPeerProto> peers) {
    ByteString localId = id.toPeer().getId().toByteString();
    return peers.stream().anyMatch(peer -> peer.getId().equals(localId));
  }

  /** Completes with whether the command is known to be committed. */
  CompletableFuture<Boolean> submitCommand(byte[] command) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(groupId)
            .setCallId(++callCount)
            .setMessage(Message.valueOf(ByteString.copyFrom(command)))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    return getSuccess(() -> server.submitClientRequestAsync(request));
  }

  /**
   * Lets an admission succeed or time out. Ratis learns how far a joining peer's log reaches only
   * from an append that extends it, so this appends an entry that is not a command.
   */
  void advanceAdmission() {
    var _ = submitCommand(new byte[0]);
    rpc.checkAdmission();
  }

  /**
   * Called once in each {@code period}, to bound the size of the log and to detect a stalled disk.
   */
  void checkLog(Duration period) {
    if (stateMachine.pollSnapshotDue()) {
      SnapshotManagementRequest request =
          SnapshotManagementRequest.newCreate(
              clientId, server.getId(), groupId, ++callCount, SNAPSHOT_TIMEOUT.toMillis(), 1);
      // The call takes the server's lock, which Ratis may hold during an fsync.
      Thread.startVirtualThread(
          () -> {
            var _ = server.snapshotManagementAsync(request);
          });
    }
    // A leader commits nothing beyond its own synced index, yet its heartbeats prevent an election.
    RaftLog log = division.getRaftLog();
    long flushIndex = log.getFlushIndex();
    boolean isWaiting = flushIndex == lastFlushIndex && flushIndex < log.getNextIndex() - 1;
    lastFlushIndex = flushIndex;
    stalledCheckCount =
        isWaiting && (stalledCheckCount > 0 || division.getInfo().isLeader())
            ? stalledCheckCount + 1
            : 0;
    long maxCheckCount = links.scaleTimeout(SYNC_TIMEOUT).dividedBy(period);
    if (stalledCheckCount == maxCheckCount) {
      LOGGER.warn(
          "An fsync of the Raft log has stalled; this controller does not lead until it returns");
    }
    rpc.setSuspended(stalledCheckCount >= maxCheckCount);
  }

  /** Returns the command in {@code entry}, or null if it has none. */
  static byte @Nullable [] getCommand(LogEntryProto entry) {
    ByteString data = entry.getStateMachineLogEntry().getLogData();
    return data.isEmpty() ? null : data.toByteArray();
  }

  /** Returns the present voters, with {@code joiningSessions} in place of their predecessors. */
  Collection<SessionId> addSessions(Collection<SessionId> joiningSessions) {
    Map<Integer, SessionId> voters = new TreeMap<>();
    Stream.concat(
            getSessions(division.getRaftConf().getCurrentPeers()).stream(),
            joiningSessions.stream())
        .forEach(session -> voters.put(session.nodeId(), session));
    return voters.values();
  }

  /** Changes the configuration. Ratis catches new voters up first. */
  CompletableFuture<Boolean> setVoters(Collection<SessionId> voters) {
    SetConfigurationRequest request =
        new SetConfigurationRequest(
            clientId,
            server.getId(),
            groupId,
            ++callCount,
            voters.stream().map(SessionId::toPeer).toList());
    return getSuccess(() -> server.setConfigurationAsync(request));
  }

  private static CompletableFuture<Boolean> getSuccess(
      CheckedSupplier<CompletableFuture<RaftClientReply>, IOException> call) {
    try {
      return call.get().handle((reply, _) -> reply != null && reply.isSuccess());
    } catch (IOException failure) {
      return CompletableFuture.completedFuture(false);
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
