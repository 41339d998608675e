package io.sealflow.controller.ratis;

import io.sealflow.controller.consensus.Consensus;
import io.sealflow.controller.ratis.RatisMessages.Generation;
import io.sealflow.controller.ratis.RatisMessages.GetSessionState;
import io.sealflow.controller.ratis.RatisMessages.JoinGroup;
import io.sealflow.controller.ratis.RatisMessages.RaftReply;
import io.sealflow.controller.ratis.RatisMessages.RaftRequest;
import io.sealflow.controller.ratis.RatisMessages.SessionState;
import io.sealflow.controller.ratis.RatisMessages.SessionStateReply;
import io.sealflow.protocol.env.MachineMemory;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.metadata.ControllerSet;
import io.sealflow.protocol.metadata.DiskIdentity;
import io.sealflow.protocol.wire.Message;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@link Consensus} on Apache Ratis. A controller cannot tell whether its disk is old, so it never
 * votes under an earlier peer id. Each session starts by waiting, and then does one of two things:
 *
 * <ul>
 *   <li>If there is a leader, it joins with an empty log and replaces its predecessor.
 *   <li>If all controllers are waiting, the one with the most advanced log founds a new group from
 *       that log. The others join it, and it takes commands once all have.
 * </ul>
 *
 * <p>The leader of three voters removes one that is gone. Every commit then needs both others, so
 * if one of them restarts, the other holds all commands, and the two found a group by themselves.
 *
 * <p>Two of three voters also found a group while the third is silent, if their {@link
 * SessionMemory} shows that neither has an old disk.
 *
 * <p>A member deletes its earlier logs, so it joins only a group whose history contains its disk.
 *
 * <p>A running session ends, and the next one waits, when too few voters are left for an election.
 * {@link Phase} lists the transitions.
 */
public final class RatisConsensus implements Consensus {
  private static final Logger LOGGER = LoggerFactory.getLogger(RatisConsensus.class);
  private static final Duration CHECK_PERIOD = Duration.ofMillis(250);
  private static final Duration POLL_PERIOD = Duration.ofMillis(50);
  private static final Duration FORMER_MEMBER_POLL_PERIOD = Duration.ofMillis(500);
  private static final int WARNING_POLL_COUNT = 200;
  private static final int MAX_ELECTION_CHECK_COUNT = 8;

  /** Longer than a leader takes to reach a voter again after a short partition. */
  private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(3);

  private final NodeContext context;
  private final ControllerSet declaredControllers;
  private final RaftHost host;
  private final ControllerLinks links;
  private final RestartPoll poll;
  private final SessionMemory memory;
  private @Nullable Listener listener;
  private SessionId id;
  private Phase phase;
  private @Nullable VoterManager voterManager;
  private boolean hasDeletedEarlierLogs;
  private long ledTerm;
  private int pollCount;
  private long leaderlessCheckCount;

  /** When this session, as a voter without a leader, first heard of one in its group. */
  private @Nullable Long leaderHeardNanos;

  private volatile boolean isClosed;

  /** Reads {@code directory}, and throws if it has an unknown format version. */
  public RatisConsensus(
      NodeContext context,
      List<NodeSpec> declaredNodes,
      Path directory,
      MachineMemory machineMemory,
      Supplier<ReplayedState> stateFactory) {
    this(context, declaredNodes, new RatisHost(context, directory, stateFactory), machineMemory);
  }

  RatisConsensus(
      NodeContext context,
      List<NodeSpec> declaredNodes,
      RaftHost host,
      MachineMemory machineMemory) {
    memory = new SessionMemory(machineMemory);
    this.context = context;
    this.host = host;
    declaredControllers = ControllerSet.ofDeclaredNodes(declaredNodes);
    id = createSessionId();
    phase = new Phase.Waiting(host.getStoredLog(), null);
    links = new ControllerLinks(context, declaredControllers.getMemberIds());
    poll = new RestartPoll(context, declaredControllers.getMemberIds(), links, new PollListener());
  }

  @Override
  public void start(Listener newListener) {
    listener = newListener;
    host.start(newListener, links, this::updateRole);
    setHandler(RaftRequest.class, this::handleRequest);
    setHandler(RaftReply.class, this::handleReply);
    setHandler(GetSessionState.class, this::handleStateQuery);
    setHandler(SessionStateReply.class, this::handleState);
    setHandler(JoinGroup.class, this::handleJoin);
    context
        .metrics()
        .addCollector(
            samples -> samples.add("sealflow_controller_voter", Map.of(), isVoter() ? 1 : 0));
    links.start();
    context.loop().scheduleRepeating(CHECK_PERIOD, this::checkSession);
    checkSession();
  }

  @Override
  public void propose(byte[] command) {
    long term = ledTerm;
    if (phase instanceof RunningSession session && term != 0) {
      var _ =
          session
              .server()
              .submitCommand(command)
              .thenAccept(
                  isCommitted -> {
                    if (!isCommitted) {
                      context.loop().execute(() -> endTerm(term));
                    }
                  });
    }
  }

  @Override
  public int getLeaderId() {
    return phase instanceof RunningSession session ? session.getLeaderId() : NO_LEADER;
  }

  @Override
  public boolean isVoter() {
    // A controller that was removed while it was cut off knows only that it has no leader.
    return isInFormedGroup() && leaderlessCheckCount <= MAX_ELECTION_CHECK_COUNT;
  }

  @Override
  public @Nullable VoterStatus getVoterStatus() {
    return voterManager == null || ledTerm == 0 ? null : voterManager.getStatus();
  }

  @Override
  public boolean transferLeadership() {
    return voterManager != null && ledTerm != 0 && voterManager.transferLeadership();
  }

  /** Stops the server and waits for it. May be called from any thread. */
  @Override
  public void close() {
    isClosed = true;
    host.close();
  }

  private SessionId createSessionId() {
    return new SessionId(context.node().id(), context.loop().getRandom().nextLong());
  }

  private Listener getListener() {
    return Objects.requireNonNull(listener);
  }

  private boolean isInFormedGroup() {
    return phase instanceof RunningSession session && session.isInFormedGroup();
  }

  private void enterPhase(Phase next) {
    if (!phase.mayPrecede(next)) {
      throw new IllegalStateException(
          "a controller session cannot pass from %s to %s"
              .formatted(phase.getClass().getSimpleName(), next.getClass().getSimpleName()));
    }
    phase = next;
    if (voterManager != null) {
      voterManager.cancelTimer();
    }
    voterManager =
        next instanceof RunningSession session
            ? new VoterManager(context.loop(), links, session)
            : null;
    hasDeletedEarlierLogs = false;
    leaderHeardNanos = null;
  }

  private <M extends Message> void setHandler(Class<M> type, BiConsumer<Peer, M> handler) {
    context
        .network()
        .setHandler(
            type,
            (peer, message) -> {
              if (!isClosed && peer.getNodeId() != Peer.CLIENT_NODE_ID) {
                handler.accept(peer, message);
              }
            });
  }

  /**
   * A session that founds or joins has applied nothing yet. By the set of a removed controller's
   * log it would overlook its leader, so it keeps the newest set that it has heard of.
   */
  private ControllerSet getControllers() {
    ControllerSet stored;
    if (phase instanceof Phase.Waiting waiting) {
      stored = waiting.log().controllers();
    } else {
      stored = getListener().getControllerSet();
      if (ledTerm == 0) {
        stored =
            Collections.max(
                List.of(stored, poll.getNewestControllers()),
                Comparator.comparingInt(ControllerSet::version));
      }
    }
    return stored.isStored() ? stored : declaredControllers;
  }

  private SessionState getState() {
    Phase.Waiting waiting = phase instanceof Phase.Waiting current ? current : null;
    RunningSession running = phase instanceof RunningSession current ? current : null;
    return new SessionState(
        id.session(),
        waiting == null ? null : waiting.log().summary(),
        getControllers(),
        getListener().getDiskIdentity(),
        getListener().isDiskAccepted(),
        waiting == null ? null : waiting.partnerId(),
        running != null && running.isVoter(),
        running != null && running.isLeader() ? running.generation() : null,
        running == null
            ? List.of()
            : running.getAwaitedSessions().stream().map(SessionId::session).toList(),
        waiting != null ? memory.findIntactSession(waiting.log()) : memory.getSession());
  }

  private void checkSession() {
    if (isClosed) {
      return;
    }
    if (phase instanceof RunningSession session) {
      if (session.server().isRunning()) {
        session.server().checkLog(CHECK_PERIOD);
      } else {
        restartSession(session, "Ratis has stopped its server");
      }
    }
    leaderlessCheckCount = getLeaderId() == NO_LEADER ? leaderlessCheckCount + 1 : 0;
    leaderHeardNanos = leaderlessCheckCount == 0 ? null : leaderHeardNanos;
    updateRole();
    links.setControllers(getControllers().getMemberIds());
    if (voterManager != null && ledTerm != 0) {
      voterManager.removeVoter(getControllers());
    }
    if (pollCount == 0) {
      pollUntilSettled();
    }
  }

  private void pollUntilSettled() {
    if (isClosed || (isInFormedGroup() && getLeaderId() != NO_LEADER)) {
      pollCount = 0;
      return;
    }
    if (pollCount++ == 0) {
      poll.reset();
    } else if (pollCount % WARNING_POLL_COUNT == 0 && !poll.isFormerMember()) {
      LOGGER.warn(
          "This controller has no leader. Without a running majority all controllers must be"
              + " present; absent node ids: {}",
          poll.getAbsentControllers());
    }
    poll.pollControllers(getState());
    context
        .loop()
        .schedule(
            poll.isFormerMember() ? FORMER_MEMBER_POLL_PERIOD : POLL_PERIOD,
            this::pollUntilSettled);
  }

  private void updateRole() {
    if (isClosed || !(phase instanceof RunningSession session) || !session.isInFormedGroup()) {
      endLeadership();
      return;
    }
    if (!hasDeletedEarlierLogs) {
      hasDeletedEarlierLogs = true;
      host.deleteEarlierLogs();
    }
    long term = session.getTerm();
    boolean isLeader = session.isLeader() && session.getTerm() == term;
    if (!isLeader || term != ledTerm) {
      endLeadership();
    }
    if (isLeader && ledTerm == 0) {
      session.server().deliverCommands();
      ledTerm = term;
      getListener().onLeadershipGained(term);
    }
  }

  private void endTerm(long term) {
    if (ledTerm == term) {
      endLeadership();
    }
  }

  private void endLeadership() {
    if (ledTerm != 0) {
      ledTerm = 0;
      getListener().onLeadershipLost();
    }
  }

  private void handleRequest(Peer peer, RaftRequest request) {
    if (phase instanceof RunningSession session && request.session() == id.session()) {
      session.server().handleRequest(peer, request);
    }
  }

  private void handleReply(Peer peer, RaftReply reply) {
    if (phase instanceof RunningSession session) {
      session.server().handleReply(reply);
    }
  }

  private void handleStateQuery(Peer peer, GetSessionState query) {
    if (phase instanceof RunningSession session
        && hasRestarted(session.findEssentialPeer(), peer, query.session())) {
      restartSession(session, "the only other voter has restarted");
    }
    peer.send(new SessionStateReply(query.round(), getState()));
  }

  private static boolean hasRestarted(@Nullable SessionId known, Peer peer, long peerSession) {
    return known != null && known.nodeId() == peer.getNodeId() && known.session() != peerSession;
  }

  private void handleState(Peer peer, SessionStateReply reply) {
    SessionState state = reply.state();
    Generation generation = state.ledGeneration();
    if (phase instanceof RunningSession session
        && poll.isCurrent(reply)
        && session.getAwaitedSessions().stream()
            .anyMatch(awaited -> hasRestarted(awaited, peer, state.session()))) {
      restartSession(session, "a controller has restarted before it joined");
    } else if (generation != null && phase instanceof Phase.Waiting waiting) {
      joinGroup(waiting, peer, generation, state);
    } else if (generation != null && phase instanceof RunningSession session) {
      followLeader(session, peer, generation, !state.awaitedSessions().isEmpty());
    }
    poll.handleReply(peer.getNodeId(), reply);
  }

  private void joinGroup(
      Phase.Waiting waiting, Peer leader, Generation generation, SessionState leaderState) {
    if (leaderState.awaitedSessions().contains(id.session())) {
      SessionId founder = new SessionId(leader.getNodeId(), generation.founderSession());
      startServer(waiting, generation, List.of(founder));
    } else if (leaderState.awaitedSessions().isEmpty()
        && leaderState.controllers().mayVote(id.nodeId())
        && (getListener().isDiskAccepted()
            || getListener().getDiskIdentity().equals(DiskIdentity.EMPTY))) {
      startServer(waiting, generation, List.of());
    }
  }

  private void followLeader(
      RunningSession session, Peer leader, Generation generation, boolean isLeaderFounding) {
    if (session.generation().equals(generation)) {
      if (!session.isVoter()) {
        leader.send(new JoinGroup(generation, id.session()));
      } else if (getLeaderId() == NO_LEADER) {
        restartIfRemoved(session);
      }
    } else if (!session.isInFormedGroup()
        || (!isLeaderFounding && generation.number() > session.generation().number())) {
      restartSession(session, "another group has a leader");
    }
  }

  /**
   * A voter that was removed while it was cut off gets no appends from the leader. Ratis stops it
   * only if its log ends before the removal, which that of a former leader need not do.
   */
  private void restartIfRemoved(RunningSession session) {
    long nowNanos = context.loop().getMonotonicNanos();
    if (leaderHeardNanos == null) {
      leaderHeardNanos = nowNanos;
    } else if (nowNanos - leaderHeardNanos > links.scaleTimeout(APPEND_TIMEOUT).toNanos()) {
      restartSession(session, "the leader of its group sends it no appends");
    }
  }

  private void handleJoin(Peer peer, JoinGroup join) {
    if (!(phase instanceof RunningSession session)
        || !session.isLeader()
        || !session.generation().equals(join.generation())) {
      return;
    }
    links.recordAnswer(peer.getNodeId());
    SessionId joining = new SessionId(peer.getNodeId(), join.session());
    if (!session.getAwaitedSessions().isEmpty()) {
      Objects.requireNonNull(voterManager).admitFoundingPeer(joining);
    } else if (ledTerm == session.getTerm()) {
      Objects.requireNonNull(voterManager).admitMember(joining, getControllers());
    }
  }

  private void startServer(
      Phase.Waiting waiting, Generation generation, List<SessionId> foundingPeers) {
    LOGGER.info(
        "{} controller generation {}",
        generation.isFoundedBy(id) ? "Founding" : "Joining",
        generation.number());
    enterPhase(new Phase.Starting());
    memory.clearVotes();
    Integer partnerId = waiting.partnerId();
    host.startServer(
        id,
        generation,
        server -> {
          enterPhase(new RunningSession(id, generation, server, foundingPeers, partnerId));
          poll.reset();
        },
        this::recordVotes);
  }

  private void recordVotes() {
    if (!(phase instanceof RunningSession session)) {
      throw new IllegalStateException("a controller acknowledges in the phase " + phase);
    }
    memory.recordVotes(session);
  }

  private void restartSession(RunningSession session, String reason) {
    LOGGER.info("Stopping the controller's Ratis server: {}", reason);
    endLeadership();
    enterPhase(new Phase.Stopping());
    id = createSessionId();
    host.stopServer(
        () -> enterPhase(new Phase.Waiting(host.getStoredLog(), session.getNextPartnerId())));
  }

  private final class PollListener implements RestartPoll.Listener {
    @Override
    public void onMajorityLost() {
      // A founder is the only voter of its group until the others have joined.
      if (phase instanceof RunningSession session && !session.isFoundingAlone()) {
        restartSession(session, "the running controllers cannot elect a leader");
      }
    }

    @Override
    public void onElectedFounder(long generationNumber, List<SessionId> voters) {
      if (phase instanceof Phase.Waiting waiting) {
        startServer(
            waiting,
            new Generation(generationNumber, id.session()),
            voters.stream().filter(voter -> voter.nodeId() != id.nodeId()).toList());
      }
    }
  }
}
