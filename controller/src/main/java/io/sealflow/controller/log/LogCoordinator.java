package io.sealflow.controller.log;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.LeaderContext.IncomingCall;
import io.sealflow.controller.leader.LogCloser;
import io.sealflow.controller.leader.ProducerAdmission;
import io.sealflow.controller.leader.RewriteBudget;
import io.sealflow.controller.leader.TopologyLookup;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.AdminRequests.AcceptLoss;
import io.sealflow.protocol.control.AdminRequests.GetBlockedLogs;
import io.sealflow.protocol.control.BlockedLogs;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.HealthRequests.Problem;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.LogRequests;
import io.sealflow.protocol.log.LogRequests.LogDescription;
import io.sealflow.protocol.log.LogRequests.OpenedSegment;
import io.sealflow.protocol.log.SessionToken;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.LogAccess;
import io.sealflow.protocol.metadata.ProducerInputs;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The leader's side of written logs: opens, rolls, recovers, repairs and balances them. */
public final class LogCoordinator implements LogCloser {
  private static final Duration TICK_PERIOD = Duration.ofMillis(200);
  private static final Duration MAINTENANCE_PERIOD = Duration.ofSeconds(1);
  private static final Duration OPTIONAL_ROLL_INTERVAL = Duration.ofMillis(250);

  /** The same for writers that hear at most one replica, although the leader hears all three. */
  private static final Duration DOUBTFUL_ROLL_INTERVAL = Duration.ofMillis(100);

  /** For all nodes together: the records of about 15 busy logs in a cluster of 1,000. */
  private static final long SEGMENT_MOVE_BYTES_PER_PERIOD = 256 << 20;

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final ProducerAdmission admission;
  private final ReplicaSelector selector;
  private final RecordSendLimiter sendLimiter;
  private final SegmentMover mover;
  private final RewriteBudget moverBudget = new RewriteBudget(SEGMENT_MOVE_BYTES_PER_PERIOD);
  private final LogBalancer balancer;
  private final JoinLimiter joinLimiter;
  private final Map<LogId, LogController> controllers = new LinkedHashMap<>();

  /** By the least interval between the rolls of a kind, when the next one may be advised. */
  private final Map<Duration, Long> nextRollNanos = new HashMap<>();

  /** Starts the coordinator for one term; {@code LogCoordinator::new} is a factory of it. */
  public LogCoordinator(LeaderContext context, ProducerAdmission admission) {
    this.context = context;
    this.admission = admission;
    metadata = context.getMetadata();

    selector = new ReplicaSelector(context);
    sendLimiter = new RecordSendLimiter(context.getLoop());
    joinLimiter = new JoinLimiter(context.getLoop(), admission);
    mover = new SegmentMover(context, selector);
    balancer = new LogBalancer(context, selector, controllers, mover);
    for (WrittenLog log : metadata.getWrittenLogs()) {
      selector.recordAssignment(log);
      getController(log.id());
    }
    setHandlers();
    new ClosedRegionService(context, admission);
    new LogLocationService(context);
    context.addMetadataListener(
        change -> {
          if (change.affects(RecordKey.Kind.NODE)) {
            selector.refreshNodes();
          }
        });
    context
        .getLoop()
        .scheduleRepeating(
            TICK_PERIOD,
            () -> List.copyOf(controllers.values()).forEach(LogController::handleTick));
    context.getLoop().scheduleRepeating(MAINTENANCE_PERIOD, this::runMaintenance);
  }

  @Override
  public void closeLog(LogId log) {
    getController(log).closeLog();
  }

  @Override
  public boolean isWriterWaiting(LogId log) {
    LogController controller = controllers.get(log);
    return controller != null && controller.isWriterWaiting();
  }

  private void setHandlers() {
    context.setCallHandler(LogRequests.JoinSource.class, this::handleJoin);

    context.setCallHandler(GetBlockedLogs.class, (_, call) -> call.reply(findBlockedLogs()));
    context
        .getProblems()
        .addFinder(
            Problem.Kind.LOG_BLOCKED,
            () ->
                findBlockedLogs().logs().stream()
                    .map(
                        blocked ->
                            "Log %s is blocked: %s".formatted(blocked.log(), blocked.reason())));
    context.setCallHandler(
        AcceptLoss.class, (request, call) -> getLossTolerantLog(request.log()).acceptLoss(call));
    context.setCallHandler(LogRequests.DescribeLog.class, this::handleDescribe);
    context.setCallHandler(
        LogRequests.OpenLog.class,
        (request, call) ->
            LostSessions.runUnlessLost(
                context, request.session(), call, () -> handleOpen(request, call)));
    context.setCallHandler(LogRequests.RollLog.class, this::handleRoll);
    context.setCallHandler(
        LogRequests.ReleaseLog.class,
        (request, call) ->
            getWritableLog(request.session().log(), call).releaseSegment(request, call));
    context.setCallHandler(
        LogRequests.CheckRoll.class,
        (request, call) ->
            LostSessions.runUnlessLost(
                context, request.session(), call, () -> handleRollCheck(request, call)));
    context.setCallHandler(
        LogMessages.ReportSilentWriters.class,
        (request, call) -> {
          for (LogMessages.SegmentId segment : request.segments()) {
            getController(segment.log()).reportSilentWriter(request.nodeId(), segment.number());
          }
          call.reply(new Done());
        });
    context.setCallHandler(
        LogMessages.ReportGaps.class,
        (request, call) -> {
          request
              .gaps()
              .forEach(
                  gap ->
                      getController(gap.log())
                          .reportGap(request.nodeId(), request.incarnation(), gap));
          call.reply(new Done());
        });
    context
        .getNetwork()
        .setHandler(
            LogMessages.TailReport.class,
            (peer, report) ->
                getController(report.log()).handleTailReport(peer.getNodeId(), report));
  }

  /**
   * A standby that was cut off has missed the writer's heartbeats, and reaches the leader before it
   * hears them again. It must not fence a live writer. The log of a dead one is soon closed,
   * because its replicas report the silence.
   */
  private void handleOpen(LogRequests.OpenLog request, IncomingCall<OpenedSegment> call) {
    LogController controller = getWritableLog(request.session().log(), call);
    WrittenLog log = metadata.getWrittenLog(request.session().log());
    if (log.status() == WrittenLog.Status.OPEN
        && log.writerId() != request.session().writerId()
        && call.getNodeId() != Peer.CLIENT_NODE_ID
        && context.getOutages().mayBeReconnecting(call.getNodeId())) {
      call.fail(
          ControlException.Code.UNAVAILABLE,
          "node %d has just reconnected, and log %s has a writer"
              .formatted(call.getNodeId(), log.id()));
      return;
    }
    controller.openSegment(request.session(), request.previousWriterId(), null, call);
  }

  /**
   * A writer with one silent replica still commits, so its roll can wait. Under overload every
   * writer has one, and their rolls would add to the load. Rolls off dead nodes do not wait.
   */
  private void handleRoll(LogRequests.RollLog request, IncomingCall<OpenedSegment> call) {
    LogRequests.Session session = request.session();
    LostSessions.runUnlessLost(
        context,
        session,
        call,
        () ->
            getWritableLog(session.log(), call)
                .openSegment(session, session.writerId(), request, call));
  }

  private void handleRollCheck(
      LogRequests.CheckRoll request, IncomingCall<LogRequests.RollAdvice> call) {
    long nowNanos = context.getLoop().getMonotonicNanos();
    Duration interval = getRollInterval(request.suspectedNodes());
    boolean isDeferred = nowNanos < nextRollNanos.getOrDefault(interval, Long.MIN_VALUE);
    LogRequests.RollAdvice advice =
        getWritableLog(request.session().log(), call)
            .getMonitor()
            .getRollAdvice(request.session(), isDeferred ? List.of() : request.suspectedNodes());
    if (advice.advised() && !isDeferred) {
      nextRollNanos.put(interval, nowNanos + interval.toNanos());
    }
    call.reply(advice);
  }

  /** A process that has stalled suspects the replicas of all its logs, until they answer again. */
  private Duration getRollInterval(List<Integer> suspectedNodes) {
    if (suspectedNodes.isEmpty() || !suspectedNodes.stream().allMatch(metadata::isLive)) {
      return Duration.ZERO;
    }
    if (suspectedNodes.size() == 1) {
      return OPTIONAL_ROLL_INTERVAL;
    }
    return suspectedNodes.stream().anyMatch(context.getOutages()::isSilent)
        ? Duration.ZERO
        : DOUBTFUL_ROLL_INTERVAL;
  }

  private void handleJoin(LogRequests.JoinSource request, IncomingCall<LogDescription> call) {
    ProducerAdmission.authorizeProducer(call.getPrincipal(), request.source(), request.producer());
    if (admission.isMember(request.source(), request.producer())) {
      joinSource(request, call, _ -> {});
    } else {
      joinLimiter.submitJoin(call, permit -> joinSource(request, call, permit::awaitOpening));
    }
  }

  private void joinSource(
      LogRequests.JoinSource request, IncomingCall<LogDescription> call, Consumer<LogId> onJoined) {
    checkOwner(request.source(), request.producer(), request.owner());
    if (refuseOutdatedJoin(request, call)) {
      return;
    }
    // Throws now, because the reply below may follow a commit.
    getWriterTime(
        metadata
            .getVersions()
            .topology()
            .sources()
            .get(TopologyLookup.findSource(metadata, request.source())));
    if (request.requiresMembership()) {
      admission.requireMembership(request.source(), request.producer());
    }
    admission.admitProducer(
        request,
        producer -> {
          if (!refuseOutdatedJoin(request, call)) {
            SessionToken token =
                SessionTokens.issueToken(request, metadata, context.getLoop().getRandom());
            onJoined.accept(producer.getLog());
            call.reply(describeLog(producer.getLog(), token));
          }
        });
  }

  /** A deposed leader may not know the latest opening, so a commit precedes the refusal. */
  private boolean refuseOutdatedJoin(
      LogRequests.JoinSource request, IncomingCall<LogDescription> call) {
    String refusal = SessionTokens.findRefusal(request, metadata);
    if (refusal != null) {
      context
          .getStore()
          .commit(
              context.getStore().beginTransaction(),
              _ -> call.fail(ControlException.Code.CONFLICT, refusal));
    }
    return refusal != null;
  }

  private void checkOwner(String sourceName, String producer, @Nullable String opener) {
    int source = TopologyLookup.findSource(metadata, sourceName);
    String owner = ProducerInputs.getRecord(metadata, source, producer).owner();
    if (owner != null && !owner.equals(opener)) {
      throw new ControlException(
          ControlException.Code.INVALID_REQUEST,
          "the name is reserved for %s; choose another producer name, or release this one with `sealflow producers remove`"
              .formatted(owner));
    }
  }

  private void handleDescribe(LogRequests.DescribeLog request, IncomingCall<LogDescription> call) {
    getWritableLog(request.log(), call);
    LogDescription description = describeLog(request.log(), null);
    Source source = description.source();
    Replacement replacement = metadata.getReplacement();
    if (source != null && replacement != null && !replacement.phase().isFinished()) {
      Source next =
          replacement.deployment().topology().sources().get(request.log().group().index());
      source = next.maxSealLeadMillis() < source.maxSealLeadMillis() ? next : source;
    }
    call.reply(
        new LogDescription(
            request.log(),
            description.lastWriterId(),
            source,
            description.wallClockMillis(),
            null));
  }

  private BlockedLogs findBlockedLogs() {
    List<BlockedLogs.BlockedLog> logs = new ArrayList<>();
    controllers.forEach(
        (log, controller) -> {
          String reason = controller.describeBlockage();
          if (reason != null) {
            logs.add(new BlockedLogs.BlockedLog(log, reason));
          }
        });
    return new BlockedLogs(logs);
  }

  /** Without its cuts, a stage could not keep the order and the numbers that it has emitted. */
  private LogController getLossTolerantLog(String name) {
    return controllers.keySet().stream()
        .filter(log -> log.group().kind() != LogGroup.Kind.CUTS && log.toString().equals(name))
        .findFirst()
        .map(this::getController)
        .orElseThrow(
            () ->
                new ControlException(
                    ControlException.Code.INVALID_REQUEST,
                    "no producer or output has written a log '"
                        + name
                        + "'; 'cluster status' names the blocked logs"));
  }

  private LogDescription describeLog(LogId log, @Nullable SessionToken token) {
    Topology topology = metadata.getTopology();
    Source source =
        topology != null && log.group().kind() == LogGroup.Kind.SOURCE
            ? topology
                .sources()
                .get(log.group().index())
                .resolveInputHistory(metadata.getVersions().getActive().number() - 1)
            : null;
    return new LogDescription(
        log, metadata.getWrittenLog(log).writerId(), source, getWriterTime(source), token);
  }

  /** A writer that assigns times limits its clock by this one, which must not be wrong alone. */
  private long getWriterTime(@Nullable Source source) {
    if (source == null || source.assignedField() == null) {
      return context.getLoop().getWallClockMillis();
    }
    return context
        .getClock()
        .findTimeMillis()
        .orElseThrow(
            () ->
                new ControlException(
                    ControlException.Code.UNAVAILABLE,
                    "too few nodes have reported their clocks to the leader"));
  }

  private LogController getWritableLog(LogId log, IncomingCall<?> call) {
    if (LogAccess.canWrite(call.getPrincipal(), log, metadata)) {
      return getController(log);
    }
    // An outdated leader may not know the producer yet.
    boolean isUnknown =
        log.group().kind() == LogGroup.Kind.SOURCE && metadata.getProducer(log) == null;
    throw new ControlException(
        isUnknown ? ControlException.Code.UNAVAILABLE : ControlException.Code.PERMISSION_DENIED,
        call.getPrincipal() + " may not write log " + log);
  }

  private LogController getController(LogId log) {
    return controllers.computeIfAbsent(
        log, _ -> new LogController(context, selector, sendLimiter, admission, log));
  }

  private void runMaintenance() {
    selector.refreshNodes();
    moverBudget.beginPeriod(metadata.getNodes().size());
    for (WrittenLog changed : mover.runRound(metadata.getWrittenLogs())) {
      if (moverBudget.tryAcquire(changed)) {
        getController(changed.id()).commitRecord(changed);
      }
    }
    balancer.runRound();
  }
}
