package io.sealflow.controller.ratis;

import io.sealflow.controller.consensus.Consensus;
import io.sealflow.controller.ratis.RatisMessages.Generation;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A session whose Raft server runs, and what its configurations say about it.
 *
 * @param foundingPeers for a founder, the other sessions that elected it; for one of those, the
 *     founder
 * @param earlierPartnerId the partner that the session had while it waited
 */
record RunningSession(
    SessionId id,
    Generation generation,
    RaftMember server,
    List<SessionId> foundingPeers,
    @Nullable Integer earlierPartnerId)
    implements Phase {
  private static final Duration MAJORITY_TIMEOUT = Duration.ofSeconds(2);

  /**
   * Returns whether this session leads and a majority answers it. Ratis checks the latter only
   * while it is idle and admits nobody, so it can stay leader indefinitely without a majority.
   */
  boolean isLeader() {
    Voters voters = server.getLatestVoters();
    return server.isElected() && hasMajority(voters.current()) && hasMajority(voters.previous());
  }

  boolean hasMajority(List<SessionId> voters) {
    long contactCount =
        voters.stream()
            .filter(voter -> voter.equals(id) || server.hasContactWithin(voter, MAJORITY_TIMEOUT))
            .count();
    return voters.isEmpty() || contactCount > voters.size() / 2;
  }

  List<SessionId> getResponsive(List<SessionId> voters, Duration timeout) {
    return voters.stream()
        .filter(voter -> voter.equals(id) || server.hasRepliedWithin(voter, timeout))
        .toList();
  }

  /** Returns a term that rises across generations. */
  long getTerm() {
    return (generation.number() << Integer.SIZE) + server.getTerm();
  }

  int getLeaderId() {
    SessionId leader = server.getLeader();
    return leader == null || (leader.equals(id) && !isLeader())
        ? Consensus.NO_LEADER
        : leader.nodeId();
  }

  boolean isVoter() {
    return server.getCommittedVoters().contains(id);
  }

  boolean isFoundingAlone() {
    return generation.isFoundedBy(id) && !hasSeenSeveralVoters();
  }

  /** Returns the sessions that must all join before the group takes a command. */
  List<SessionId> getAwaitedSessions() {
    return isFoundingAlone() ? foundingPeers : List.of();
  }

  /** Returns whether this session votes in a group that all of the founder's peers have joined. */
  boolean isInFormedGroup() {
    boolean wasOnlyController = generation.isFoundedBy(id) && foundingPeers.isEmpty();
    return isVoter() && (wasOnlyController || server.getCommittedVoters().getMinCount() > 1);
  }

  /** Returns the session whose end leaves this one without a possible majority, or null. */
  @Nullable SessionId findEssentialPeer() {
    if (hasSeenSeveralVoters()) {
      return findPartner();
    }
    // Until it is admitted, a joining session has no configuration that names the founder.
    return generation.isFoundedBy(id) || foundingPeers.isEmpty() ? null : foundingPeers.getFirst();
  }

  /** Returns the partner of the next session. The server must have stopped. */
  @Nullable Integer getNextPartnerId() {
    if (!hasSeenSeveralVoters()) {
      // The group, if it needed this session to form, has committed nothing.
      return earlierPartnerId;
    }
    SessionId partner = findPartner();
    return partner == null ? null : partner.nodeId();
  }

  private boolean hasSeenSeveralVoters() {
    return server.getLatestVoters().getMaxCount() > 1;
  }

  /**
   * Returns the other voter if the latest configuration in the log has only two. Nothing can then
   * be committed without this session, so its log holds every committed entry.
   */
  private @Nullable SessionId findPartner() {
    Voters voters = server.getLatestVoters();
    if (voters.current().size() != 2 || voters.getMaxCount() > 2 || !voters.contains(id)) {
      return null;
    }
    return voters.current().stream().filter(voter -> !voter.equals(id)).findFirst().orElseThrow();
  }
}
