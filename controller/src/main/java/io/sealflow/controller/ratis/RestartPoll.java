package io.sealflow.controller.ratis;

import io.sealflow.controller.ratis.RatisMessages.GetSessionState;
import io.sealflow.controller.ratis.RatisMessages.SessionState;
import io.sealflow.controller.ratis.RatisMessages.SessionStateReply;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.metadata.ControllerSet;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the controllers' states in rounds, and draws the conclusions that need all participants.
 * Those are the last group's only two voters if one of them has kept running, or two intact ones of
 * its three voters while the third is silent, and otherwise all members that the most advanced log
 * names.
 *
 * <p>If that log lacked a committed command, the voters of the first such command would be among
 * its members, and one of them would have a more advanced log. Declared controllers that the log
 * does not know participate too, because the log may be from before their addition.
 */
final class RestartPoll {
  private static final Duration ROUND_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration LEADERLESS_TIMEOUT = Duration.ofSeconds(10);

  /** What a complete round allows. */
  interface Listener {
    /** All participants are present, none leads, and the running ones cannot elect a leader. */
    void onMajorityLost();

    /** All participants were waiting at one instant, and this one has the most advanced log. */
    void onElectedFounder(long generationNumber, List<SessionId> voters);
  }

  private final NodeContext context;
  private final List<Integer> declaredIds;
  private final Set<Integer> queriedIds = new TreeSet<>();

  /** The controllers that have not answered since a whole round passed without them. */
  private final Set<Integer> silentIds = new TreeSet<>();

  private final ControllerLinks links;
  private final Listener listener;
  private ControllerSet controllers = ControllerSet.UNKNOWN;
  private Map<Integer, SessionState> states = new TreeMap<>();
  private Map<Integer, SessionState> previousStates = Map.of();
  private long round;
  private long roundStartNanos;
  private long leaderlessSinceNanos;

  RestartPoll(
      NodeContext context, List<Integer> declaredIds, ControllerLinks links, Listener listener) {
    this.links = links;
    this.context = context;
    this.declaredIds = declaredIds;
    this.listener = listener;
    queriedIds.addAll(declaredIds);
    reset();
  }

  /** Forgets all answers. */
  void reset() {
    silentIds.clear();
    startRound();
    previousStates = Map.of();
    leaderlessSinceNanos = roundStartNanos;
  }

  /** Returns the controllers that answered neither in this round nor in the one before. */
  List<Integer> getAbsentControllers() {
    return getExpectedIds(controllers).stream()
        .filter(
            id ->
                id != context.node().id()
                    && !states.containsKey(id)
                    && !previousStates.containsKey(id))
        .toList();
  }

  ControllerSet getNewestControllers() {
    return controllers;
  }

  /** Returns whether the newest known set of controllers has removed this node. */
  boolean isFormerMember() {
    return controllers.formerIds().contains(context.node().id());
  }

  /** Asks all controllers, so that a joining session follows its leader while another is absent. */
  void pollControllers(SessionState localState) {
    if (context.loop().getMonotonicNanos() - roundStartNanos
        > links.scaleTimeout(ROUND_TIMEOUT).toNanos()) {
      List<Integer> missingIds = queriedIds.stream().filter(id -> !states.containsKey(id)).toList();
      reset();
      silentIds.addAll(missingIds);
    }
    queriedIds.addAll(localState.controllers().getMemberIds());
    for (int nodeId : queriedIds) {
      if (nodeId != context.node().id()) {
        context.network().getPeer(nodeId).send(new GetSessionState(round, localState.session()));
      }
    }
    handleReply(context.node().id(), new SessionStateReply(round, localState));
  }

  /** Returns whether {@code reply} answers a query of the present round. */
  boolean isCurrent(SessionStateReply reply) {
    return reply.round() == round;
  }

  void handleReply(int nodeId, SessionStateReply reply) {
    silentIds.remove(nodeId);
    if (!isCurrent(reply)) {
      return;
    }
    states.put(nodeId, reply.state());
    ControllerSet selected = selectControllers();
    learnControllers(selected);
    List<Integer> pairIds = findPairIds();
    List<Integer> participantIds = pairIds == null ? getExpectedIds(selected) : pairIds;
    if (!states.keySet().containsAll(participantIds)) {
      return;
    }
    List<Integer> voterIds = pairIds == null ? selected.getMemberIds() : pairIds;
    states.keySet().retainAll(participantIds);
    boolean isRepeated = states.equals(previousStates);
    previousStates = states;
    startRound();
    Collection<SessionState> all = previousStates.values();
    if (all.stream().anyMatch(state -> state.ledGeneration() != null)) {
      leaderlessSinceNanos = roundStartNanos;
    } else if (all.stream().allMatch(state -> state.disk() != null)) {
      // A session that waited in two successive rounds also waited at the instant between them.
      if (isRepeated) {
        electFounder(voterIds, pairIds != null);
      }
    } else if (all.stream().filter(SessionState::voter).count() <= voterIds.size() / 2
        || roundStartNanos - leaderlessSinceNanos
            > links.scaleTimeout(LEADERLESS_TIMEOUT).toNanos()) {
      listener.onMajorityLost();
    }
  }

  /** Returns the set of the most advanced stored log, unless a running session has a newer one. */
  private ControllerSet selectControllers() {
    Map<Integer, SessionState> waiting = new TreeMap<>(states);
    waiting.values().removeIf(state -> state.disk() == null);
    Stream<SessionState> best =
        waiting.isEmpty() ? Stream.empty() : Stream.of(new FounderElection(waiting).getFounder());
    return Stream.concat(best, states.values().stream().filter(state -> state.disk() == null))
        .map(SessionState::controllers)
        .max(Comparator.comparingInt(ControllerSet::version))
        .orElseThrow();
  }

  private void learnControllers(ControllerSet selected) {
    queriedIds.addAll(selected.getMemberIds());
    if (selected.version() >= controllers.version() && !selected.equals(controllers)) {
      controllers = selected;
      selected.members().forEach(context.network()::addNode);
    }
  }

  private List<Integer> getExpectedIds(ControllerSet set) {
    return Stream.concat(set.getMemberIds().stream(), declaredIds.stream())
        .filter(nodeId -> !set.formerIds().contains(nodeId))
        .distinct()
        .toList();
  }

  private @Nullable List<Integer> findPairIds() {
    for (Map.Entry<Integer, SessionState> entry : states.entrySet()) {
      Integer partnerId = entry.getValue().partnerId();
      if (partnerId != null) {
        return List.of(entry.getKey(), partnerId);
      }
    }
    return findIntactPairIds();
  }

  /** Two running sessions can elect a leader, so one of the pair must be waiting. */
  private @Nullable List<Integer> findIntactPairIds() {
    SessionState local = states.get(context.node().id());
    if (local == null || local.intactSession() == null) {
      return null;
    }
    for (Map.Entry<Integer, SessionState> entry : states.entrySet()) {
      SessionState other = entry.getValue();
      List<Integer> pairIds = List.of(context.node().id(), entry.getKey());
      if (other.intactSession() != null
          && local.intactSession().canPairWith(other.intactSession())
          && (local.disk() != null || other.disk() != null)
          && getExpectedIds(controllers).stream()
              .allMatch(id -> pairIds.contains(id) || silentIds.contains(id))) {
        return pairIds;
      }
    }
    return null;
  }

  private void electFounder(List<Integer> voterIds, boolean isPair) {
    Map<Integer, SessionState> voters = new TreeMap<>(previousStates);
    voters.keySet().retainAll(voterIds);
    FounderElection election = new FounderElection(voters);
    String refusal = election.findRefusal(context.node());
    if (refusal != null) {
      throw new IllegalStateException(refusal);
    }
    if (election.getFounderId() == context.node().id()
        && election.containsAllDisks()
        && (isPair || election.getFounder().controllers().getMemberIds().equals(voterIds))) {
      listener.onElectedFounder(
          election.getHighestGeneration() + 1,
          voters.entrySet().stream()
              .map(entry -> new SessionId(entry.getKey(), entry.getValue().session()))
              .toList());
    }
  }

  private void startRound() {
    round = context.loop().getRandom().nextLong();
    roundStartNanos = context.loop().getMonotonicNanos();
    states = new TreeMap<>();
  }
}
