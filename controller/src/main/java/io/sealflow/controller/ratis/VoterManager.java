package io.sealflow.controller.ratis;

import io.sealflow.controller.consensus.Consensus;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.metadata.ControllerSet;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admits and removes the voters of a group while one session leads it, one change at a time. */
final class VoterManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(VoterManager.class);
  private static final Duration ADMISSION_PERIOD = Duration.ofMillis(50);
  private static final Duration REPLY_TIMEOUT = Duration.ofMillis(500);

  /** Five controllers tolerate two old disks, so each commit needs at least three of them. */
  private static final int MAX_SHRINKING_MEMBER_COUNT = 4;

  private final EventLoop loop;
  private final ControllerLinks links;
  private final RunningSession session;
  private final Map<Integer, SessionId> joiningSessions = new TreeMap<>();
  private EventLoop.@Nullable Timer admissionTimer;
  private boolean isChanging;

  /** When this leader found a voter gone, or null if none is. */
  private @Nullable Long goneSinceNanos;

  VoterManager(EventLoop loop, ControllerLinks links, RunningSession session) {
    this.loop = loop;
    this.links = links;
    this.session = session;
  }

  /**
   * A founder admits exactly the sessions that elected it, and all at once. Each of them joins only
   * one group, so two founders cannot both succeed.
   */
  void admitFoundingPeer(SessionId joining) {
    joiningSessions.put(joining.nodeId(), joining);
    List<SessionId> awaited = session.getAwaitedSessions();
    if (!isChanging && joiningSessions.values().containsAll(awaited)) {
      addVoters(awaited);
    }
  }

  /** {@code controllers} must include every committed change. */
  void admitMember(SessionId joining, ControllerSet controllers) {
    joiningSessions.put(joining.nodeId(), joining);
    joiningSessions.keySet().removeIf(nodeId -> !controllers.mayVote(nodeId));
    if (!isChanging && !joiningSessions.isEmpty()) {
      addVoters(joiningSessions.values());
    }
  }

  /** Returns null while a change is under way. */
  Consensus.@Nullable VoterStatus getStatus() {
    Voters voters = session.server().getLatestVoters();
    if (isChanging || voters.isJoint() || !voters.equals(session.server().getCommittedVoters())) {
      return null;
    }
    return new Consensus.VoterStatus(
        getNodeIds(voters.current()),
        getNodeIds(session.getResponsive(voters.current(), REPLY_TIMEOUT)));
  }

  /** Removes one voter that is leaving, or else one that is gone. */
  void removeVoter(ControllerSet controllers) {
    if (getStatus() == null) {
      return;
    }
    if (!tryRemoval(voter -> !controllers.mayVote(voter.nodeId()))
        && controllers.members().size() <= MAX_SHRINKING_MEMBER_COUNT) {
      removeGoneVoter();
    }
  }

  /**
   * Waits until a majority has replied since the voter was found gone. If another has just fallen
   * silent, the change could not commit, and would keep the two others from founding a group.
   */
  private void removeGoneVoter() {
    List<SessionId> voters = session.server().getLatestVoters().current();
    if (voters.stream().noneMatch(this::isGone)) {
      goneSinceNanos = null;
      return;
    }
    long nowNanos = loop.getMonotonicNanos();
    goneSinceNanos = Objects.requireNonNullElse(goneSinceNanos, nowNanos);
    Duration goneDuration = Duration.ofNanos(nowNanos - goneSinceNanos);
    long replyCount =
        voters.stream()
            .filter(voter -> !voter.equals(session.id()))
            .map(session.server()::getReplyAge)
            .filter(age -> age != null && age.compareTo(goneDuration) < 0)
            .count();
    if (replyCount + 1 > voters.size() / 2 && tryRemoval(this::isGone)) {
      goneSinceNanos = null;
    }
  }

  private boolean isGone(SessionId voter) {
    return links.isGone(voter.nodeId()) || session.server().isUnresponsive(voter);
  }

  /** Returns false unless two other voters answer. Has no effect while a change is under way. */
  boolean transferLeadership() {
    List<SessionId> successors =
        session.getResponsive(session.server().getLatestVoters().current(), REPLY_TIMEOUT).stream()
            .filter(voter -> !voter.equals(session.id()) && !links.isGone(voter.nodeId()))
            .toList();
    // A single successor would have no majority without this session.
    if (successors.size() < 2) {
      return false;
    }
    if (getStatus() != null) {
      transferLeadership(successors.getFirst());
    }
    return true;
  }

  private void transferLeadership(SessionId successor) {
    LOGGER.info("Passing the leadership to controller {}", successor.nodeId());
    trackChange(session.server().transferLeadership(successor));
  }

  void cancelTimer() {
    if (admissionTimer != null) {
      admissionTimer.cancel();
    }
  }

  private boolean tryRemoval(Predicate<SessionId> isRemovable) {
    List<SessionId> voters = session.server().getLatestVoters().current();
    SessionId removed = voters.stream().filter(isRemovable).findFirst().orElse(null);
    List<SessionId> remaining = voters.stream().filter(voter -> !voter.equals(removed)).toList();
    List<SessionId> responsive =
        session.getResponsive(remaining, REPLY_TIMEOUT).stream()
            .filter(isRemovable.negate())
            .toList();
    if (removed == null || remaining.size() < 2 || responsive.size() <= remaining.size() / 2) {
      return false;
    }
    if (removed.equals(session.id())) {
      transferLeadership(responsive.getFirst());
    } else {
      LOGGER.info("Continuing with the controllers {}", getNodeIds(remaining));
      setVoters(remaining);
    }
    return true;
  }

  /** Each added session takes the place of its predecessor. */
  private void addVoters(Collection<SessionId> added) {
    Map<Integer, SessionId> voters = new TreeMap<>();
    Stream.concat(session.server().getLatestVoters().current().stream(), added.stream())
        .forEach(voter -> voters.put(voter.nodeId(), voter));
    joiningSessions.clear();
    setVoters(voters.values());
  }

  private void setVoters(Collection<SessionId> voters) {
    admissionTimer =
        loop.scheduleRepeating(
            ADMISSION_PERIOD,
            () -> {
              if (session.isLeader()) {
                session.server().advanceAdmission();
              }
            });
    trackChange(session.server().setVoters(voters));
  }

  private void trackChange(CompletableFuture<Boolean> change) {
    isChanging = true;
    var _ =
        change.thenRunAsync(
            () -> {
              cancelTimer();
              isChanging = false;
            },
            loop);
  }

  private static List<Integer> getNodeIds(List<SessionId> sessions) {
    return sessions.stream().map(SessionId::nodeId).toList();
  }
}
