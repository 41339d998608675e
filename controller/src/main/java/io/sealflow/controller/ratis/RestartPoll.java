package io.sealflow.controller.ratis;

import io.sealflow.controller.ratis.RatisMessages.GetSessionState;
import io.sealflow.controller.ratis.RatisMessages.SessionState;
import io.sealflow.controller.ratis.RatisMessages.SessionStateReply;
import io.sealflow.protocol.env.NodeContext;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Collects the controllers' states in rounds, and draws the conclusions that need all participants.
 * Those are all controllers, or the last group's only two voters if one of them has kept running.
 */
final class RestartPoll {
  private static final Duration ROUND_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration LEADERLESS_TIMEOUT = Duration.ofSeconds(10);

  /** What a complete round allows. */
  interface Listener {
    /** All participants are present, none leads, and the running ones cannot elect a leader. */
    void onMajorityLost();

    /** All participants were waiting at one instant, and this one has the most advanced log. */
    void onElectedFounder(long generationNumber, List<SessionId> participants);
  }

  private final NodeContext context;
  private final List<Integer> controllerIds;
  private final ControllerLinks links;
  private final Listener listener;
  private Map<Integer, SessionState> states = new TreeMap<>();
  private Map<Integer, SessionState> previousStates = Map.of();
  private long round;
  private long roundStartNanos;
  private long leaderlessSinceNanos;

  RestartPoll(
      NodeContext context, List<Integer> controllerIds, ControllerLinks links, Listener listener) {
    this.links = links;
    this.context = context;
    this.controllerIds = controllerIds;
    this.listener = listener;
    reset();
  }

  /** Forgets all answers. */
  void reset() {
    startRound();
    previousStates = Map.of();
    leaderlessSinceNanos = roundStartNanos;
  }

  /** Returns the controllers that answered neither in this round nor in the one before. */
  List<Integer> getAbsentControllers() {
    return controllerIds.stream()
        .filter(
            id ->
                id != context.node().id()
                    && !states.containsKey(id)
                    && !previousStates.containsKey(id))
        .toList();
  }

  /** Asks all controllers, so that a joining session follows its leader while another is absent. */
  void pollControllers(SessionState localState) {
    if (context.loop().getMonotonicNanos() - roundStartNanos
        > links.scaleTimeout(ROUND_TIMEOUT).toNanos()) {
      reset();
    }
    for (int nodeId : controllerIds) {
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
    if (!isCurrent(reply)) {
      return;
    }
    states.put(nodeId, reply.state());
    List<Integer> participantIds = getParticipantIds();
    if (!states.keySet().containsAll(participantIds)) {
      return;
    }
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
        electFounder();
      }
    } else if (all.stream().filter(SessionState::voter).count() <= all.size() / 2
        || roundStartNanos - leaderlessSinceNanos
            > links.scaleTimeout(LEADERLESS_TIMEOUT).toNanos()) {
      listener.onMajorityLost();
    }
  }

  private List<Integer> getParticipantIds() {
    for (Map.Entry<Integer, SessionState> entry : states.entrySet()) {
      Integer partnerId = entry.getValue().partnerId();
      if (partnerId != null) {
        return List.of(entry.getKey(), partnerId);
      }
    }
    return controllerIds;
  }

  private void electFounder() {
    FounderElection election = new FounderElection(previousStates);
    String refusal = election.findRefusal(context.node());
    if (refusal != null) {
      throw new IllegalStateException(refusal);
    }
    if (election.getFounderId() == context.node().id() && election.containsAllDisks()) {
      listener.onElectedFounder(
          election.getHighestGeneration() + 1,
          previousStates.entrySet().stream()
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
