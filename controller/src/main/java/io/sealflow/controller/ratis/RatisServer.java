package io.sealflow.controller.ratis;

import io.sealflow.controller.ratis.RatisMessages.Generation;
import io.sealflow.controller.ratis.RatisMessages.RaftReply;
import io.sealflow.controller.ratis.RatisMessages.RaftRequest;
import io.sealflow.protocol.env.Peer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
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
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The Ratis server of one session. Starting and closing block; the other methods do not. */
final class RatisServer implements RaftMember, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RatisServer.class);
  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofMinutes(1);

  private final RatisStateMachine stateMachine;
  private final ControllerLinks links;
  private final NetworkRaftRpc rpc;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final RaftGroupId groupId;
  private final long generationNumber;
  private final ClientId clientId = ClientId.randomId();
  private long callCount;
  private long lastFlushIndex;
  private long stalledCheckCount;

  /** Starts on an empty directory: a founder as the only member, any other with no peers. */
  RatisServer(
      NetworkRaftRpc rpc,
      ControllerLinks links,
      SessionId id,
      Generation generation,
      Path directory,
      RatisStateMachine stateMachine)
      throws IOException {
    this.links = links;
    this.stateMachine = stateMachine;
    this.rpc = rpc;
    generationNumber = generation.number();
    groupId = RaftGroupId.valueOf(new UUID(generation.number(), generation.founderSession()));
    boolean isFounder = generation.isFoundedBy(id);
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

  @Override
  public boolean isRunning() {
    return !division.getInfo().getLifeCycleState().isClosingOrClosed();
  }

  @Override
  public boolean isElected() {
    return division.getInfo().isLeader() && division.getInfo().isLeaderReady();
  }

  @Override
  public long getTerm() {
    return division.getInfo().getCurrentTerm();
  }

  @Override
  public @Nullable SessionId getLeader() {
    RaftPeerId leader = division.getInfo().getLeaderId();
    return leader == null ? null : SessionId.parse(leader);
  }

  @Override
  public Voters getLatestVoters() {
    RaftConfiguration configuration = division.getRaftConf();
    return new Voters(
        SessionId.parseAll(configuration.getCurrentPeers().stream().map(RaftPeer::getId)),
        SessionId.parseAll(configuration.getPreviousPeers().stream().map(RaftPeer::getId)));
  }

  @Override
  public Voters getCommittedVoters() {
    return stateMachine.getCommittedVoters();
  }

  @Override
  public RatisMessages.Position getReplicatedPosition() {
    TermIndex entry = rpc.getLastReplicatedEntry();
    return new RatisMessages.Position(generationNumber, entry.getTerm(), entry.getIndex());
  }

  @Override
  public @Nullable Duration getReplyAge(SessionId peer) {
    return rpc.getReplyAge(peer);
  }

  @Override
  public boolean hasRepliedWithin(SessionId peer, Duration duration) {
    return rpc.hasRepliedWithin(peer, duration);
  }

  @Override
  public boolean hasContactWithin(SessionId peer, Duration duration) {
    return rpc.hasContactWithin(peer, duration);
  }

  @Override
  public boolean isUnresponsive(SessionId peer) {
    return rpc.isUnresponsive(peer);
  }

  @Override
  public void deliverCommands() {
    stateMachine.deliverCommands();
  }

  @Override
  public void handleRequest(Peer peer, RaftRequest request) {
    rpc.handleRequest(peer, request);
  }

  @Override
  public void handleReply(RaftReply reply) {
    rpc.handleReply(reply);
  }

  @Override
  public CompletableFuture<Boolean> submitCommand(byte[] command) {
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
   * Ratis learns how far a joining peer's log reaches only from an append that extends it, so this
   * appends an entry that is not a command.
   */
  @Override
  public void advanceAdmission() {
    var _ = submitCommand(new byte[0]);
    rpc.checkAdmission();
  }

  @Override
  public void checkLog(Duration period) {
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
    // A stall is counted in checks, so a pause of this process does not add to it.
    long maxCheckCount = links.scaleTimeout(RatisSettings.SYNC_TIMEOUT).dividedBy(period);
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

  @Override
  public CompletableFuture<Boolean> transferLeadership(SessionId successor) {
    TransferLeadershipRequest request =
        new TransferLeadershipRequest(
            clientId,
            server.getId(),
            groupId,
            ++callCount,
            successor.toPeer().getId(),
            links.scaleTimeout(RatisSettings.CALL_TIMEOUT).toMillis());
    return getSuccess(() -> server.transferLeadershipAsync(request));
  }

  @Override
  public CompletableFuture<Boolean> setVoters(Collection<SessionId> voters) {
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
