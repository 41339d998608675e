package io.sealflow.controller.ratis;

import io.sealflow.controller.consensus.Consensus;
import io.sealflow.controller.ratis.RatisMessages.Generation;
import io.sealflow.controller.ratis.RatisMessages.GetSessionState;
import io.sealflow.controller.ratis.RatisMessages.JoinGroup;
import io.sealflow.controller.ratis.RatisMessages.RaftReply;
import io.sealflow.controller.ratis.RatisMessages.RaftRequest;
import io.sealflow.controller.ratis.RatisMessages.SessionState;
import io.sealflow.controller.ratis.RatisMessages.SessionStateReply;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.metadata.DiskIdentity;
import io.sealflow.protocol.wire.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.apache.ratis.util.function.CheckedRunnable;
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
 * <p>A member deletes its earlier logs, so it joins only a group whose history contains its disk.
 *
 * <p>A running session ends, and the next one waits, when too few voters are left for an election.
 */
public final class RatisConsensus implements Consensus {
  private static final Logger LOGGER = LoggerFactory.getLogger(RatisConsensus.class);
  private static final Duration CHECK_PERIOD = Duration.ofMillis(250);
  private static final Duration POLL_PERIOD = Duration.ofMillis(50);
  private static final int WARNING_POLL_COUNT = 200;
  private static final int MAX_ELECTION_CHECK_COUNT = 8;

  /** Longer than a leader takes to reach a voter again after a short partition. */
  private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private final NodeContext context;
  private final List<Integer> controllerIds;
  private final SessionDirectories directories;
  // Runs the blocking calls, in order.
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("raft-lifecycle").daemon().factory());
  private final ControllerLinks links;
  private final RestartPoll poll;
  private final Map<Integer, SessionId> joiningSessions = new TreeMap<>();
  private @Nullable Listener listener;
  private @Nullable CommandDelivery delivery;
  private long session;

  /** See {@link SessionState#partnerId}. It is kept in memory, because a disk may be old. */
  private @Nullable Integer partnerId;

  /** The other participants of the poll that made this session a founder. */
  private List<SessionId> awaitedSessions = List.of();

  /** The founder whose group this session has joined at its start. */
  private @Nullable SessionId invitingFounder;

  private SessionDirectories.@Nullable Contents waitingContents;
  private @Nullable RatisServer server;
  // The server that the executor has started and not closed; it runs ahead of the field above.
  private @Nullable RatisServer startedServer;
  private boolean hasDeletedPredecessors;
  private boolean isChangingVoters;
  private long ledTerm;
  private int pollCount;
  private long leaderlessCheckCount;

  /** When this session, as a voter without a leader, first heard of one in its group. */
  private @Nullable Long leaderHeardNanos;

  private volatile Runnable logSyncListener = () -> {};
  private volatile boolean isClosed;

  /** Reads {@code directory}, and throws if it has an unknown format version. */
  public RatisConsensus(
      NodeContext context,
      List<Integer> controllerIds,
      Path directory,
      Supplier<ReplayedState> stateFactory) {
    this.context = context;
    this.controllerIds = List.copyOf(controllerIds);
    directories = new SessionDirectories(directory, stateFactory);
    session = context.loop().getRandom().nextLong();
    try {
      waitingContents = directories.readContents();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    links = new ControllerLinks(context, controllerIds);
    poll = new RestartPoll(context, this.controllerIds, links, new PollListener());
  }

  @Override
  public void start(Listener newListener) {
    listener = newListener;
    delivery = new CommandDelivery(context.loop(), newListener);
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
    if (server != null && term != 0) {
      var _ =
          server
              .submitCommand(command)
              .thenAccept(
                  isCommitted -> {
                    if (!isCommitted) {
                      context.loop().execute(() -> endTerm(term));
                    }
                  });
    }
  }

  /** Sets a task that precedes each fsync of the log, by which a test stalls the disk. */
  void setLogSyncListener(Runnable newListener) {
    logSyncListener = newListener;
  }

  private void endTerm(long term) {
    if (ledTerm == term) {
      endLeadership();
    }
  }

  @Override
  public int getLeaderId() {
    return server == null ? NO_LEADER : server.getLeaderId();
  }

  @Override
  public boolean isVoter() {
    // A controller that was removed while it was cut off knows only that it has no leader.
    return isInFormedGroup() && leaderlessCheckCount <= MAX_ELECTION_CHECK_COUNT;
  }

  private boolean isInFormedGroup() {
    return server != null && server.isInFormedGroup(Math.min(2, controllerIds.size()));
  }

  /** Stops the server and waits for it. May be called from any thread. */
  @Override
  public void close() {
    isClosed = true;
    CompletableFuture.runAsync(this::closeServer, executor)
        .completeOnTimeout(null, CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    executor.shutdown();
  }

  private <M extends Message> void setHandler(Class<M> type, BiConsumer<Peer, M> handler) {
    context
        .network()
        .setHandler(
            type,
            (peer, message) -> {
              if (!isClosed && controllerIds.contains(peer.getNodeId())) {
                handler.accept(peer, message);
              }
            });
  }

  private SessionState getState() {
    return new SessionState(
        session,
        waitingContents == null ? null : waitingContents.summary(),
        Objects.requireNonNull(listener).getDiskIdentity(),
        Objects.requireNonNull(listener).isDiskAccepted(),
        waitingContents == null ? null : partnerId,
        server != null && server.isVoter(),
        server != null && server.isLeader() ? server.getGeneration() : null,
        getAwaitedSessions().stream().map(SessionId::session).toList());
  }

  private List<SessionId> getAwaitedSessions() {
    return server != null && server.isFoundingAlone() ? awaitedSessions : List.of();
  }

  private void checkSession() {
    if (!isClosed && server != null && !server.isRunning()) {
      restartSession("Ratis has stopped its server");
    }
    if (!isClosed && server != null) {
      server.checkLog(CHECK_PERIOD);
    }
    leaderlessCheckCount = getLeaderId() == NO_LEADER ? leaderlessCheckCount + 1 : 0;
    leaderHeardNanos = leaderlessCheckCount == 0 ? null : leaderHeardNanos;
    updateRole();
    removeAbsentVoter();
    if (pollCount == 0) {
      pollUntilSettled();
    }
  }

  private void removeAbsentVoter() {
    RatisServer current = server;
    if (current != null && ledTerm != 0 && !isChangingVoters) {
      List<SessionId> survivors = current.findSurvivors(links::isGone);
      if (survivors != null) {
        LOGGER.info(
            "Continuing with the controllers {}",
            survivors.stream().map(SessionId::nodeId).toList());
        changeVoters(current, survivors);
      }
    }
  }

  private void pollUntilSettled() {
    if (isClosed || (isInFormedGroup() && getLeaderId() != NO_LEADER)) {
      pollCount = 0;
      return;
    }
    if (pollCount++ == 0) {
      poll.reset();
    } else if (pollCount % WARNING_POLL_COUNT == 0) {
      LOGGER.warn(
          "This controller has no leader. Without a running majority all controllers must be"
              + " present; absent node ids: {}",
          poll.getAbsentControllers());
    }
    poll.pollControllers(getState());
    context.loop().schedule(POLL_PERIOD, this::pollUntilSettled);
  }

  private void updateRole() {
    RatisServer current = server;
    if (isClosed || current == null || !isInFormedGroup()) {
      endLeadership();
      return;
    }
    if (!hasDeletedPredecessors) {
      hasDeletedPredecessors = true;
      Path directory = directories.getDirectory(current.getGeneration().number(), session);
      runBlocking(() -> directories.deleteAllExcept(directory));
    }
    long term = current.getTerm();
    boolean isLeader = current.isLeader() && current.getTerm() == term;
    if (!isLeader || term != ledTerm) {
      endLeadership();
    }
    if (isLeader && ledTerm == 0) {
      current.getStateMachine().deliverHistory();
      Objects.requireNonNull(delivery).runDeliveries();
      ledTerm = term;
      Objects.requireNonNull(listener).onLeadershipGained(term);
    }
  }

  private void endLeadership() {
    if (ledTerm != 0) {
      ledTerm = 0;
      Objects.requireNonNull(listener).onLeadershipLost();
    }
  }

  private void handleRequest(Peer peer, RaftRequest request) {
    if (server != null && request.session() == session) {
      server.getRpc().handleRequest(peer, request);
    }
  }

  private void handleReply(Peer peer, RaftReply reply) {
    if (server != null) {
      server.getRpc().handleReply(reply);
    }
  }

  private void handleStateQuery(Peer peer, GetSessionState query) {
    // Until it is admitted, a joining session has no configuration that names the founder.
    SessionId partner =
        server == null
            ? null
            : server.hasSeenSeveralVoters() ? server.findPartner() : invitingFounder;
    if (partner != null
        && partner.nodeId() == peer.getNodeId()
        && partner.session() != query.session()) {
      restartSession("the only other voter has restarted");
    }
    peer.send(new SessionStateReply(query.round(), getState()));
  }

  private void handleState(Peer peer, SessionStateReply reply) {
    SessionState state = reply.state();
    if (poll.isCurrent(reply)
        && getAwaitedSessions().stream()
            .anyMatch(
                awaited ->
                    awaited.nodeId() == peer.getNodeId() && awaited.session() != state.session())) {
      restartSession("a controller has restarted before it joined");
    } else if (state.ledGeneration() != null) {
      followLeader(peer, state.ledGeneration(), state.awaitedSessions());
    }
    poll.handleReply(peer.getNodeId(), reply);
  }

  private void followLeader(Peer leader, Generation generation, List<Long> invitedSessions) {
    if (waitingContents != null) {
      if (invitedSessions.contains(session)) {
        invitingFounder = new SessionId(leader.getNodeId(), generation.founderSession());
        startServer(generation, null);
      } else if (invitedSessions.isEmpty() && mayJoinRunningGroup()) {
        startServer(generation, null);
      }
    } else if (server != null && server.getGeneration().equals(generation)) {
      if (!server.isVoter()) {
        leader.send(new JoinGroup(generation, session));
      } else if (getLeaderId() == NO_LEADER) {
        restartIfRemoved();
      }
    } else if (server != null
        && (!isInFormedGroup()
            || (invitedSessions.isEmpty()
                && generation.number() > server.getGeneration().number()))) {
      restartSession("another group has a leader");
    }
  }

  private boolean mayJoinRunningGroup() {
    Listener member = Objects.requireNonNull(listener);
    return member.isDiskAccepted() || member.getDiskIdentity().equals(DiskIdentity.EMPTY);
  }

  /**
   * A voter that was removed while it was cut off gets no appends from the leader. Ratis stops it
   * only if its log ends before the removal, which that of a former leader need not do.
   */
  private void restartIfRemoved() {
    long nowNanos = context.loop().getMonotonicNanos();
    if (leaderHeardNanos == null) {
      leaderHeardNanos = nowNanos;
    } else if (nowNanos - leaderHeardNanos > links.scaleTimeout(APPEND_TIMEOUT).toNanos()) {
      restartSession("the leader of its group sends it no appends");
    }
  }

  private void handleJoin(Peer peer, JoinGroup join) {
    RatisServer current = server;
    if (current == null
        || !current.isLeader()
        || !current.getGeneration().equals(join.generation())) {
      return;
    }
    links.recordAnswer(peer.getNodeId());
    joiningSessions.put(peer.getNodeId(), new SessionId(peer.getNodeId(), join.session()));
    // A founder admits exactly the sessions that elected it, and all at once. Each of them joins
    // only one group, so two founders cannot both succeed.
    List<SessionId> awaited = getAwaitedSessions();
    if (!isChangingVoters && joiningSessions.values().containsAll(awaited)) {
      changeVoters(
          current, current.addSessions(awaited.isEmpty() ? joiningSessions.values() : awaited));
      joiningSessions.clear();
    }
  }

  private void changeVoters(RatisServer current, Collection<SessionId> voters) {
    isChangingVoters = true;
    EventLoop.Timer timer =
        context.loop().scheduleRepeating(POLL_PERIOD, () -> advanceAdmission(current));
    var _ =
        current
            .setVoters(voters)
            .thenRunAsync(
                () -> {
                  timer.cancel();
                  isChangingVoters = false;
                },
                context.loop());
  }

  private void advanceAdmission(RatisServer admitting) {
    if (!isClosed && admitting.equals(server) && admitting.isLeader()) {
      admitting.advanceAdmission();
    }
  }

  private void startServer(Generation generation, @Nullable History foundingHistory) {
    LOGGER.info(
        "{} controller generation {}",
        foundingHistory == null ? "Joining" : "Founding",
        generation.number());
    waitingContents = null;
    hasDeletedPredecessors = false;
    SessionId id = new SessionId(context.node().id(), session);
    Path directory = directories.getDirectory(generation.number(), session);
    RatisStateMachine stateMachine =
        new RatisStateMachine(
            directories.getRoot(),
            Objects.requireNonNull(delivery),
            new ServerObserver(),
            foundingHistory);
    runBlocking(
        () -> {
          RatisServer started =
              new RatisServer(context, links, id, generation, directory, stateMachine);
          startedServer = started;
          context
              .loop()
              .execute(
                  () -> {
                    server = started;
                    poll.reset();
                  });
        });
  }

  private void restartSession(String reason) {
    LOGGER.info("Stopping the controller's Ratis server: {}", reason);
    endLeadership();
    RatisServer stopped = Objects.requireNonNull(server);
    server = null;
    invitingFounder = null;
    leaderHeardNanos = null;
    isChangingVoters = false;
    joiningSessions.clear();
    session = context.loop().getRandom().nextLong();
    runBlocking(
        () -> {
          closeServer();
          SessionDirectories.Contents contents = directories.readContents();
          context.loop().execute(() -> startWaiting(stopped, contents));
        });
  }

  private void startWaiting(RatisServer stopped, SessionDirectories.Contents contents) {
    waitingContents = contents;
    // Otherwise the group, which needed this session to form, has committed nothing.
    if (stopped.hasSeenSeveralVoters()) {
      SessionId partner = stopped.findPartner();
      partnerId = partner == null ? null : partner.nodeId();
    }
  }

  private void closeServer() {
    try (RatisServer _ = startedServer) {
      startedServer = null;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void runBlocking(CheckedRunnable<IOException> task) {
    if (isClosed) {
      return;
    }
    executor.execute(
        () -> {
          try {
            task.run();
          } catch (IOException | RuntimeException failure) {
            stopNode(failure);
          }
        });
  }

  private void stopNode(Throwable failure) {
    if (!isClosed) {
      context
          .loop()
          .execute(
              () -> {
                throw new IllegalStateException(
                    "the controller's storage failed: " + failure, failure);
              });
    }
  }

  private final class PollListener implements RestartPoll.Listener {
    @Override
    public void onMajorityLost() {
      // A founder is the only voter of its group until the others have joined.
      if (server != null && !server.isFoundingAlone()) {
        restartSession("the running controllers cannot elect a leader");
      }
    }

    @Override
    public void onElectedFounder(long generationNumber, List<SessionId> participants) {
      if (waitingContents != null) {
        awaitedSessions =
            participants.stream().filter(other -> other.nodeId() != context.node().id()).toList();
        startServer(
            new Generation(generationNumber, session),
            waitingContents.replay().createFoundingHistory());
      }
    }
  }

  private final class ServerObserver implements RatisStateMachine.Observer {
    @Override
    public void onRoleChange() {
      context.loop().execute(RatisConsensus.this::updateRole);
    }

    @Override
    public void onLogSync() {
      logSyncListener.run();
    }

    @Override
    public void onDiskFailure(Throwable failure) {
      stopNode(failure);
    }
  }
}
