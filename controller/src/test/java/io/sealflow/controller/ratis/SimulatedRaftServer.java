package io.sealflow.controller.ratis;

import io.sealflow.controller.ratis.RatisMessages.Generation;
import io.sealflow.controller.ratis.RatisMessages.Position;
import io.sealflow.controller.ratis.RatisMessages.RaftReply;
import io.sealflow.controller.ratis.RatisMessages.RaftRequest;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Peer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Raft with joint consensus, in place of Ratis. A call reads and writes the peer directly, and is
 * omitted at random, so logs differ and elections lose entries as they do over a network.
 */
final class SimulatedRaftServer implements RaftMember {
  private static final long ELECTION_NANOS = Duration.ofMillis(300).toNanos();
  private static final long STEP_DOWN_NANOS = Duration.ofSeconds(3).toNanos();

  /** A command, a configuration, or neither. */
  record Entry(long term, byte[] command, Voters voters) {}

  /** The durable part of a session. */
  record Log(
      long session,
      long generation,
      Position origin,
      List<byte[]> originCommands,
      List<Entry> entries) {
    static final Log EMPTY = new Log(0, 0, Position.EMPTY, List.of(), List.of());

    List<byte[]> getCommands(int entryCount) {
      return Stream.concat(
              originCommands.stream(),
              entries.stream().limit(entryCount).map(Entry::command).filter(Objects::nonNull))
          .toList();
    }

    Log copyFor(SessionId owner) {
      return new Log(owner.session(), generation, origin, originCommands, entries);
    }

    Position getEnd() {
      return new Position(
          generation, entries.isEmpty() ? 0 : entries.getLast().term(), entries.size());
    }

    Position getPosition() {
      return entries.stream().anyMatch(entry -> entry.command() != null) ? getEnd() : origin;
    }

    Voters getVoters(int entryCount) {
      return entries.subList(0, entryCount).reversed().stream()
          .map(Entry::voters)
          .filter(Objects::nonNull)
          .findFirst()
          .orElse(Voters.NONE);
    }
  }

  final SessionId id;
  final Generation generation;
  Log log;
  boolean isStopping;
  private final Runnable onAcknowledgement;
  private final EventLoop loop;
  private final Function<SessionId, SimulatedRaftServer> reachablePeers;
  private final Consumer<List<byte[]>> delivery;
  private final Map<SessionId, Integer> matchCounts = new HashMap<>();
  private final Map<SessionId, Long> replyNanos = new HashMap<>();
  private final List<CompletableFuture<Boolean>> proposals = new ArrayList<>();
  private List<SessionId> stagedVoters = List.of();
  private CompletableFuture<Boolean> change = CompletableFuture.completedFuture(true);
  private long changeStartNanos;
  private SessionId leader;
  private long term;
  private int commitCount;
  private int deliveredCount;
  private long contactNanos;

  SimulatedRaftServer(
      EventLoop loop,
      SessionId id,
      Generation generation,
      Log log,
      Function<SessionId, SimulatedRaftServer> reachablePeers,
      Consumer<List<byte[]>> delivery,
      Runnable onAcknowledgement) {
    this.onAcknowledgement = onAcknowledgement;
    this.loop = loop;
    this.id = id;
    this.generation = generation;
    this.log = log;
    this.reachablePeers = reachablePeers;
    this.delivery = delivery;
    if (generation.isFoundedBy(id)) {
      appendEntry(null, new Voters(List.of(id), List.of()));
    }
  }

  void runStep() {
    long silentNanos = loop.getMonotonicNanos() - contactNanos;
    if (!id.equals(leader)) {
      if (silentNanos > ELECTION_NANOS && loop.getRandom().nextInt(5) == 0) {
        leader = null;
        runElection(false);
      }
    } else if (silentNanos > STEP_DOWN_NANOS) {
      stepDown();
    } else {
      replicateLog();
    }
    if (log.entries().subList(deliveredCount, commitCount).stream()
        .anyMatch(entry -> entry.command() != null)) {
      deliverCommands();
    }
  }

  private SimulatedRaftServer findPeer(SessionId peerId) {
    SimulatedRaftServer peer = peerId.equals(id) ? this : reachablePeers.apply(peerId);
    return peer != null && peer.generation.equals(generation) ? peer : null;
  }

  private Set<SessionId> getPeerIds() {
    Set<SessionId> peerIds = new LinkedHashSet<>(getLatestVoters().current());
    peerIds.addAll(getLatestVoters().previous());
    peerIds.addAll(stagedVoters);
    return peerIds;
  }

  private boolean isQuorum(Predicate<SessionId> isIncluded) {
    return Stream.of(getLatestVoters().current(), getLatestVoters().previous())
        .allMatch(ids -> ids.isEmpty() || ids.stream().filter(isIncluded).count() > ids.size() / 2);
  }

  private void runElection(boolean isTransfer) {
    List<SimulatedRaftServer> supporters =
        getPeerIds().stream()
            .map(this::findPeer)
            .filter(Objects::nonNull)
            .filter(peer -> isTransfer || peer.leader == null)
            .filter(peer -> peer.log.getEnd().compareTo(log.getEnd()) <= 0)
            .toList();
    if (getLatestVoters().current().contains(id)
        && isQuorum(voter -> supporters.contains(findPeer(voter)))) {
      long newTerm = supporters.stream().mapToLong(peer -> peer.term).max().orElseThrow() + 1;
      supporters.forEach(peer -> peer.enterTerm(newTerm));
      leader = id;
      contactNanos = loop.getMonotonicNanos();
      matchCounts.clear();
      appendEntry(null, null);
    }
  }

  private void enterTerm(long newTerm) {
    stepDown();
    term = newTerm;
  }

  private void stepDown() {
    leader = null;
    stagedVoters = List.of();
    change.complete(false);
    proposals.forEach(proposal -> proposal.complete(false));
    proposals.clear();
  }

  private void replicateLog() {
    for (SessionId peerId : getPeerIds()) {
      SimulatedRaftServer peer = findPeer(peerId);
      if (peer == null || loop.getRandom().nextInt(3) == 0) {
        continue;
      }
      if (peer.term > term) {
        enterTerm(peer.term);
        return;
      }
      if (peer != this) {
        peer.enterTerm(term);
        peer.leader = id;
        peer.log = log.copyFor(peer.id);
        peer.commitCount = Math.max(peer.commitCount, commitCount);
        peer.contactNanos = peer.loop.getMonotonicNanos();
      }
      if (isStopping || peer.isStopping) {
        continue;
      }
      peer.onAcknowledgement.run();
      onAcknowledgement.run();
      matchCounts.put(peerId, log.entries().size());
      replyNanos.put(peerId, loop.getMonotonicNanos());
    }
    if (isQuorum(voter -> hasRepliedWithin(voter, Duration.ofMillis(100)))) {
      contactNanos = loop.getMonotonicNanos();
    }
    for (int count = commitCount + 1; count <= log.entries().size(); count++) {
      int requiredCount = count;
      if (log.entries().get(count - 1).term() == term
          && isQuorum(voter -> matchCounts.getOrDefault(voter, 0) >= requiredCount)) {
        commitCount = count;
      }
    }
    advanceChange();
  }

  private void advanceChange() {
    Voters voters = getLatestVoters();
    if (!isElected() || !voters.equals(getCommittedVoters())) {
      return;
    }
    if (voters.isJoint()) {
      appendEntry(null, new Voters(voters.current(), List.of()));
    } else if (stagedVoters.isEmpty()) {
      change.complete(true);
    } else if (stagedVoters.stream()
        .allMatch(voter -> voters.contains(voter) || matchCounts.containsKey(voter))) {
      appendEntry(null, new Voters(stagedVoters, voters.current()));
      stagedVoters = List.of();
    } else if (loop.getMonotonicNanos() - changeStartNanos
        > RatisSettings.ADMISSION_TIMEOUT.toNanos()) {
      stagedVoters = List.of();
      change.complete(false);
    }
  }

  private void appendEntry(byte[] command, Voters voters) {
    List<Entry> entries = new ArrayList<>(log.entries());
    entries.add(new Entry(term, command, voters));
    log = new Log(id.session(), generation.number(), log.origin(), log.originCommands(), entries);
  }

  @Override
  public boolean isRunning() {
    return true;
  }

  @Override
  public boolean isElected() {
    return id.equals(leader)
        && commitCount > 0
        && log.entries().get(commitCount - 1).term() == term;
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public SessionId getLeader() {
    return leader;
  }

  @Override
  public Voters getLatestVoters() {
    return log.getVoters(log.entries().size());
  }

  @Override
  public Voters getCommittedVoters() {
    return log.getVoters(commitCount);
  }

  @Override
  public Position getReplicatedPosition() {
    return log.getEnd();
  }

  @Override
  public Duration getReplyAge(SessionId peer) {
    return replyNanos.containsKey(peer)
        ? Duration.ofNanos(loop.getMonotonicNanos() - replyNanos.get(peer))
        : null;
  }

  /** A reply of this server never awaits an fsync. */
  @Override
  public boolean hasContactWithin(SessionId peer, Duration duration) {
    return hasRepliedWithin(peer, duration);
  }

  @Override
  public boolean hasRepliedWithin(SessionId peer, Duration duration) {
    return replyNanos.containsKey(peer)
        && loop.getMonotonicNanos() - replyNanos.get(peer) < duration.toNanos();
  }

  @Override
  public boolean isUnresponsive(SessionId peer) {
    return false;
  }

  /** The result of a committed command never completes, because no caller waits for it. */
  @Override
  public CompletableFuture<Boolean> submitCommand(byte[] command) {
    if (!id.equals(leader)) {
      return CompletableFuture.completedFuture(false);
    }
    appendEntry(command, null);
    proposals.add(new CompletableFuture<>());
    return proposals.getLast();
  }

  @Override
  public CompletableFuture<Boolean> setVoters(Collection<SessionId> voters) {
    if (!isElected()
        || getLatestVoters().isJoint()
        || !getLatestVoters().equals(getCommittedVoters())) {
      return CompletableFuture.completedFuture(false);
    }
    stagedVoters = List.copyOf(voters);
    changeStartNanos = loop.getMonotonicNanos();
    change = new CompletableFuture<>();
    return change;
  }

  @Override
  public CompletableFuture<Boolean> transferLeadership(SessionId successor) {
    SimulatedRaftServer peer = findPeer(successor);
    if (peer != null && peer.term == term) {
      peer.log = log.copyFor(peer.id);
      peer.runElection(true);
    }
    return CompletableFuture.completedFuture(!isElected());
  }

  @Override
  public void deliverCommands() {
    deliveredCount = commitCount;
    delivery.accept(log.getCommands(commitCount));
  }

  @Override
  public void advanceAdmission() {}

  @Override
  public void checkLog(Duration period) {}

  @Override
  public void handleRequest(Peer peer, RaftRequest request) {
    throw new UnsupportedOperationException("simulated servers send no messages");
  }

  @Override
  public void handleReply(RaftReply reply) {
    throw new UnsupportedOperationException("simulated servers send no messages");
  }
}
