package io.sealflow.controller.ratis;

import io.sealflow.controller.ratis.RatisMessages.RaftReply;
import io.sealflow.controller.ratis.RatisMessages.RaftRequest;
import io.sealflow.protocol.env.Peer;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The Raft server of one session. No method blocks. */
interface RaftMember {
  /** Returns false if the server has shut itself down, as Ratis does after a long pause. */
  boolean isRunning();

  /** Returns whether the server takes itself for the leader, even if no majority answers it. */
  boolean isElected();

  long getTerm();

  @Nullable SessionId getLeader();

  /** Returns the last configuration in the log, also after the server has stopped. */
  Voters getLatestVoters();

  /** Returns the last configuration that is known to be committed. */
  Voters getCommittedVoters();

  /**
   * Returns a position that no entry exceeds which this server has acknowledged or sent to a peer.
   */
  RatisMessages.Position getReplicatedPosition();

  /** Returns the time since the last reply of {@code peer}, or null. */
  @Nullable Duration getReplyAge(SessionId peer);

  boolean hasRepliedWithin(SessionId peer, Duration duration);

  /** As {@link #hasRepliedWithin}, but also counts a peer whose reply may await an fsync. */
  boolean hasContactWithin(SessionId peer, Duration duration);

  /** Returns whether many calls in a row have timed out, as with a peer whose disk has stalled. */
  boolean isUnresponsive(SessionId peer);

  /** Completes with whether the command is known to be committed. */
  CompletableFuture<Boolean> submitCommand(byte[] command);

  /** Catches new voters up, and then changes the configuration. Completes with its success. */
  CompletableFuture<Boolean> setVoters(Collection<SessionId> voters);

  /** Called repeatedly during {@link #setVoters}, so that it succeeds or times out. */
  void advanceAdmission();

  CompletableFuture<Boolean> transferLeadership(SessionId successor);

  /** Delivers the state from which the session started, and all committed commands, at once. */
  void deliverCommands();

  /** Called once in each {@code period}, to bound the log's size and detect a stalled disk. */
  void checkLog(Duration period);

  void handleRequest(Peer peer, RaftRequest request);

  void handleReply(RaftReply reply);
}
