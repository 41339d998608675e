package io.sealflow.controller.log;

import static java.util.Objects.requireNonNull;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.LeaderContext.IncomingCall;
import io.sealflow.controller.leader.ProducerAdmission;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.RestartAdvice;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.LogRequests;
import io.sealflow.protocol.log.LogRequests.OpenedSegment;
import io.sealflow.protocol.log.LogRequests.RollLog;
import io.sealflow.protocol.log.LogRequests.Session;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.RequestDigests;
import io.sealflow.protocol.log.SessionToken;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.log.WrittenLog.Replica;
import io.sealflow.protocol.log.WrittenLog.Segment;
import io.sealflow.protocol.log.WrittenLog.Status;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.DigestArchive;
import io.sealflow.protocol.metadata.HeldSources;
import io.sealflow.protocol.metadata.LogAccess;
import io.sealflow.protocol.metadata.ProducerInputs;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.SourceClosure;
import io.sealflow.protocol.metadata.WrittenLogRecord;
import io.sealflow.protocol.seal.SealLimits;
import io.sealflow.protocol.seal.SealMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one log's record toward what its callers ask for. Every decision is derived from the
 * committed record and made by compare-and-set, one at a time, so a new leader simply continues.
 */
final class LogController {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogController.class);
  private static final int MAX_WAITING_CALLS = 64;
  private static final Duration COMMIT_POLL_DELAY = Duration.ofMillis(50);

  /**
   * The time in which an answered writer reaches its replicas, and they report that. It is shorter
   * than the silence that starts a recovery, so a writer that reaches only the leader expires.
   */
  private static final Duration ANSWER_GRACE_PERIOD = Duration.ofMillis(1500);

  private record Release(LogRequests.ReleaseLog request, IncomingCall<Done> call) {
    boolean concernsOpenSegment(WrittenLog log) {
      Segment open = log.getOpenSegment();
      return open != null
          && open.number() == request.session().segmentNumber()
          && log.writerId() == request.session().writerId();
    }
  }

  private final LeaderContext context;
  private final ReplicaSelector selector;
  private final RecordSendLimiter sendLimiter;
  private final ProducerAdmission admission;
  private final LogId id;
  private final GapReports gapReports;
  private final OpenSegmentMonitor monitor;
  private final ArrayDeque<OpenCall> waitingCalls = new ArrayDeque<>();
  private @Nullable LogRecovery recovery;
  private @Nullable Release release;

  /** The offset on which workers depended when {@link #recovery} was created. */
  private long recoveryDependencyOffset;

  private boolean committing;
  private boolean hasNewRecord;
  private long answerGraceEndNanos = Long.MIN_VALUE;

  /** The latest epoch whose writer is to be fenced. */
  private long epochToClose;

  /** The nodes selected for the next segment by a roll that was turned into a recovery. */
  private List<Integer> plannedNodes = List.of();

  /** The epoch of that recovery, to which alone {@link #plannedNodes} applies, or -1. */
  private long plannedEpoch = -1;

  LogController(
      LeaderContext context,
      ReplicaSelector selector,
      RecordSendLimiter sendLimiter,
      ProducerAdmission admission,
      LogId id) {
    this.admission = admission;
    this.context = context;
    this.selector = selector;
    this.sendLimiter = sendLimiter;
    this.id = id;
    gapReports = new GapReports(context);
    monitor = new OpenSegmentMonitor(context, selector, id);
  }

  /** Answers {@code call} with the session's open segment, first rolling if {@code roll} says. */
  void openSegment(
      Session session,
      long previousWriterId,
      @Nullable RollLog roll,
      IncomingCall<OpenedSegment> call) {
    if (waitingCalls.size() >= MAX_WAITING_CALLS) {
      call.fail(ControlException.Code.UNAVAILABLE, "too many writers are opening log " + id);
      return;
    }
    waitingCalls.add(new OpenCall(session, previousWriterId, roll, call));
    advance();
  }

  /** Keeps the final offset of a closed writer, and answers {@code call} once its segment ends. */
  void releaseSegment(LogRequests.ReleaseLog request, IncomingCall<Done> call) {
    Release next = new Release(request, call);
    if (next.concernsOpenSegment(getRecord())) {
      release = next;
      advance();
    } else {
      call.reply(new Done());
    }
  }

  boolean isWriterWaiting() {
    return !waitingCalls.isEmpty() || context.getLoop().getMonotonicNanos() < answerGraceEndNanos;
  }

  OpenSegmentMonitor getMonitor() {
    return monitor;
  }

  /** Recovers the log when two replicas say that its writer is silent. */
  void reportSilentWriter(int nodeId, long segmentNumber) {
    if (monitor.confirmSilentWriter(nodeId, segmentNumber)) {
      closeLog();
    }
  }

  void reportGap(int nodeId, long incarnation, LogMessages.Gap gap) {
    gapReports.addReport(nodeId, incarnation, gap);
  }

  private LogRecovery.@Nullable Blockage findBlockage() {
    LogRecovery.Blockage blockage = recovery == null ? null : recovery.getBlockage();
    return blockage != null ? blockage : gapReports.findBlockage(getRecord());
  }

  /** Returns what the recovery or a closed segment lacks, or null if the log is not blocked. */
  @Nullable String describeBlockage() {
    LogRecovery.Blockage blockage = findBlockage();
    if (blockage == null) {
      return null;
    }
    ProducerRecord producer = context.getMetadata().getProducer(id);
    long lostOffset = blockage.loss() == null ? Long.MAX_VALUE : blockage.loss().startOffset();
    return blockage.reason()
        + (producer == null ? "" : " (producer '" + producer.name() + "')")
        + context.getDependencies().describeLoss(id, lostOffset).map("; "::concat).orElse("")
        + blockage.absentNodes().stream()
            .map(nodeId -> requireNonNull(context.getMetadata().getNode(nodeId)).spec().name())
            .map(name -> ". It waits for " + name + ". " + RestartAdvice.describeRestart(name))
            .findFirst()
            .orElse("");
  }

  /** Answers {@code call} once empty entries stand for those that no replica holds. */
  void acceptLoss(IncomingCall<Done> call) {
    WrittenLog log = getRecord();
    LogRecovery.Blockage blockage = findBlockage();
    if (blockage == null
        && (log.epoch() == WrittenLog.LOST_EPOCH
            || log.segments().stream()
                .anyMatch(segment -> segment.epoch() == WrittenLog.LOST_EPOCH))) {
      call.reply(new Done());
      return;
    }
    LogRecovery.Loss loss = blockage == null ? null : blockage.loss();
    if (loss == null) {
      call.fail(
          ControlException.Code.CONFLICT,
          "log %s has no confirmed loss: %s"
              .formatted(id, blockage == null ? "it is not blocked" : blockage.reason()));
      return;
    }
    if (!committing) {
      LOGGER.warn("Accepting the loss in log {}: {}", id, describeBlockage());
      commitRecord(
          loss.startOffset() < log.baseOffset()
              ? LogTransitions.replaceLostEntries(log, loss)
              : LogTransitions.closeLogWithLoss(log, loss));
    }
    context.getLoop().schedule(COMMIT_POLL_DELAY, () -> acceptLoss(call));
  }

  void handleTailReport(int nodeId, LogMessages.TailReport report) {
    if (recovery != null) {
      recovery.handleReport(nodeId, report);
      advance();
    }
  }

  /** Does nothing for a log without pending work until the nodes are next read, once a second. */
  void handleTick() {
    if (recovery == null && waitingCalls.isEmpty() && !hasNewRecord && monitor.isChecked()) {
      return;
    }
    hasNewRecord = false;
    if (recovery != null) {
      recovery.handleTick();
    }
    switch (monitor.updateRollAdvice()) {
      case NONE -> {}
      case ADVISED -> adviseRoll(getRecord());
      case OVERDUE -> closeLog();
    }
    advance();
  }

  /** Commits {@code next} unless another change is in flight. */
  void commitRecord(WrittenLog next) {
    commitRecord(next, null);
  }

  /** {@code admitted} is the session for which {@code next} opens a segment, if any. */
  private void commitRecord(WrittenLog next, @Nullable Session admitted) {
    if (committing) {
      return;
    }
    committing = true;
    selector.recordAssignment(next);
    Transaction transaction = context.getStore().beginTransaction();
    ProducerRecord producer = context.getMetadata().getProducer(id);
    WrittenLog stored = producer == null ? next : archiveDigests(producer, next, transaction);
    transaction.put(new WrittenLogRecord(stored));
    if (next.status() == Status.OPEN) {
      LogAccess.getFinalityKeys(id, context.getMetadata()).forEach(transaction::require);
    }
    if (producer != null) {
      transaction.require(producer.getKey());
      if (admitted != null) {
        storeSession(admitted, producer, transaction);
      }
      if (next.status() == Status.CLOSED) {
        recordSessionEnd(producer, next, transaction);
      } else if (getRecord().status() == Status.CLOSED) {
        LostSessions.storeRestoredPosition(producer, next, context, transaction);
      }
    }
    context
        .getBatcher()
        .commit(
            transaction,
            next.baseState().estimateBytes(),
            committed -> {
              committing = false;
              hasNewRecord = true;
              sendLimiter.releasePermit(id);
              selector.recordAssignment(getRecord());
              if (committed && next.status() == Status.OPEN) {
                sendRecord(stored, false);
              }
              advance();
            });
  }

  private void storeSession(Session session, ProducerRecord producer, Transaction transaction) {
    ClusterMetadata metadata = context.getMetadata();
    SessionToken token = session.token();
    if (token != null) {
      SessionTokens.storeToken(token, producer, metadata, transaction);
    }
    if (SessionTokens.isProxyFlagOutdated(session, metadata)) {
      transaction.put(producer.withProxiedWriter(session.isProxied()));
    }
  }

  /** Returns {@code log} without the pages that {@code transaction} moves to its archive. */
  private WrittenLog archiveDigests(
      ProducerRecord producer, WrittenLog log, Transaction transaction) {
    ClusterMetadata metadata = context.getMetadata();
    DigestArchive archive = DigestArchive.getRecord(metadata, producer.source(), producer.name());
    RequestDigests requests =
        log.baseState()
            .recentDigests()
            .requests()
            .limitToShare(metadata.getProducerSet(producer.source()).producerCount())
            .prependPages(archive.pages());
    if (!requests.getEarlierPages().equals(archive.pages())) {
      transaction.put(
          new DigestArchive(producer.source(), producer.name(), requests.getEarlierPages()));
    }
    return LogTransitions.replaceBaseState(
        log, log.baseState().withRequestDigests(requests.retainLatestPages()));
  }

  /**
   * Lets {@code sealflow produce} tell whether anything has been sent after its interrupted input.
   */
  private void recordSessionEnd(ProducerRecord producer, WrittenLog log, Transaction transaction) {
    ProducerInputs inputs =
        ProducerInputs.getRecord(context.getMetadata(), producer.source(), producer.name());
    transaction.require(inputs.getKey());
    if (inputs.writerId() == log.writerId()) {
      transaction.put(inputs.withLastSequence(log.baseState().lastSequence()));
    }
  }

  void closeLog() {
    epochToClose = getRecord().epoch();
    advance();
  }

  private void advance() {
    if (committing) {
      return;
    }
    WrittenLog log = getRecord();
    if (waitingCalls.removeIf(
        waiting ->
            waiting.answerIfDecided(log, context.getMetadata(), monitor, getAwaitedOffset()))) {
      answerGraceEndNanos = context.getLoop().getMonotonicNanos() + ANSWER_GRACE_PERIOD.toNanos();
    }
    if (release != null && !release.concernsOpenSegment(log)) {
      release.call.reply(new Done());
      release = null;
    }
    if (log.status() != Status.RECOVERING) {
      recovery = null;
    }
    switch (log.status()) {
      case OPEN -> advanceOpenLog(log, waitingCalls.peek());
      case RECOVERING -> advanceRecovery(log);
      case CLOSED -> advanceClosedLog(log);
    }
  }

  private void advanceClosedLog(WrittenLog log) {
    if (LogAccess.isFinal(id, context.getMetadata())) {
      // The calls wait, because the replacement may still be cancelled.
      return;
    }
    // A removal needs a closed log, so it precedes the writer's return.
    boolean removalExpected = admission.isRemovalPending(id);
    for (OpenCall waiting : waitingCalls) {
      long writerId = waiting.session().writerId();
      ProducerRecord producer = context.getMetadata().getProducer(id);
      boolean awaitsReplacement =
          producer != null
              && waiting.session().isProxied()
              && LogAccess.isInputChanging(producer.source(), context.getMetadata());
      if (selector.canOpenSegment()
          && !awaitsReplacement
          && !(removalExpected && writerId == log.writerId())) {
        SealMap floor =
            producer == null
                ? SealMap.EMPTY
                : producer.floor().union(getClosure().getCopiedRegion());
        // On the same nodes, the writer and the readers keep their connections and streams.
        List<Integer> previousNodes =
            log.segments().isEmpty() ? List.of() : log.segments().getLast().getNodeIds();
        List<Integer> preferredNodes = log.epoch() == plannedEpoch ? plannedNodes : previousNodes;
        commitRecord(
            LogTransitions.openLog(
                log, writerId, selector.selectReplicas(preferredNodes, List.of()), floor),
            waiting.session());
        return;
      }
    }
  }

  private void advanceOpenLog(WrittenLog log, @Nullable OpenCall first) {
    if (epochToClose >= log.epoch()
        || (first != null && first.session().writerId() != log.writerId())) {
      commitRecord(LogTransitions.startRecovery(log));
    } else if (first != null && selector.canOpenSegment()) {
      RollLog roll = requireNonNull(first.roll());
      Segment open = requireNonNull(log.getOpenSegment());
      List<Replica> nextReplicas = monitor.selectNextReplicas(open, roll.suspectedNodes());
      if (!first.isTrusted()) {
        WrittenLog recovering = LogTransitions.startRecovery(log);
        plannedNodes = nextReplicas.stream().map(Replica::nodeId).toList();
        plannedEpoch = recovering.epoch();
        commitRecord(recovering);
        return;
      }

      commitRecord(
          LogTransitions.rollLog(log, roll.endOffset(), getEndState(log, roll), nextReplicas),
          first.session());
    }
  }

  /** The writer supplies the state, but cannot use it to reopen what is already sealed. */
  private ProducerState getEndState(WrittenLog log, RollLog roll) {
    ProducerState endState = roll.endState().addMarks(log.baseState().marks());
    return pruneState(endState).addMarks(getClosure().getCopiedRegion());
  }

  /**
   * A live writer knows what it has committed, so its log need not wait for absent replicas. The
   * offset of a restricted one may be false, so it only spares its own entries a copy.
   */
  private LogRecovery.@Nullable Result findEndOfWriter(WrittenLog log, LogRecovery blocked) {
    LogRecovery.Blockage blockage = blocked.getBlockage();
    boolean lacksReplicas = blockage != null && !blockage.absentNodes().isEmpty();
    if (lacksReplicas
        && release != null
        && release.request.endOffset() >= Math.max(log.baseOffset(), getAwaitedOffset())) {
      return new LogRecovery.Result(release.request.endOffset(), log.baseState());
    }
    long restrictedEndOffset = Long.MAX_VALUE;
    for (OpenCall waiting : waitingCalls) {
      if (waiting.hasFinalOffset(log, getAwaitedOffset())) {
        RollLog roll = requireNonNull(waiting.roll());
        if (!waiting.isTrusted()) {
          restrictedEndOffset = roll.endOffset();
        } else if (lacksReplicas) {
          return new LogRecovery.Result(roll.endOffset(), getEndState(log, roll));
        }
      }
    }

    return blocked.findComparedEnd(restrictedEndOffset);
  }

  private void advanceRecovery(WrittenLog log) {
    long dependencyOffset = context.getDependencies().getEndOffset(id);
    if (recovery == null
        || recovery.getEpoch() != log.epoch()
        || dependencyOffset != recoveryDependencyOffset) {
      recoveryDependencyOffset = dependencyOffset;
      long minEndOffset = Math.max(getAwaitedOffset(), dependencyOffset);
      recovery =
          new LogRecovery(
              context.getNetwork(),
              context.getLoop(),
              sendLimiter,
              log,
              minEndOffset,
              HeldSources.getRequiredVersion(context.getMetadata(), id));
    }
    LogRecovery.Result result =
        recovery.getResult() != null ? recovery.getResult() : findEndOfWriter(log, recovery);
    if (result != null) {
      LOGGER.debug("Log {} is recovered with end offset {}", id, result.endOffset());
      commitRecord(LogTransitions.closeLog(log, result.endOffset(), pruneState(result.endState())));
    }
  }

  /**
   * Returns the offset up to which seal steps, archived marks and truncation have relied on the
   * log.
   */
  private long getAwaitedOffset() {
    ClusterMetadata metadata = context.getMetadata();
    long truncationOffset =
        Math.max(
            metadata.getTruncationOffset(id), metadata.getTruncation(id.group()).appliedOffset());
    long sealOffset =
        Math.max(getClosure().getOffset(id.index()), metadata.getMarkArchive(id).getEndOffset());
    return Math.max(truncationOffset, sealOffset);
  }

  private ProducerState pruneState(ProducerState state) {
    return context.getMetadata().getMarkArchive(id).pruneState(state, getClosure().region());
  }

  private SourceClosure getClosure() {
    return context.getMetadata().getClosure(id);
  }

  private void adviseRoll(WrittenLog log) {
    if (sendLimiter.tryAcquirePermit(id, log.baseState().marks().getEncodedBytes())) {
      sendRecord(log, true);
    }
  }

  private void sendRecord(WrittenLog log, boolean rollAdvised) {
    long closedStep = SealLimits.isLarge(getClosure().region()) ? getClosure().lastStep() : 0;
    LogMessages.LogUpdate update =
        new LogMessages.LogUpdate(
            log,
            0,
            rollAdvised,
            closedStep,
            Math.max(
                context.getMetadata().getMarkArchive(id).getVersion(),
                HeldSources.getRequiredVersion(context.getMetadata(), id)));
    for (int nodeId : requireNonNull(log.getOpenSegment()).getNodeIds()) {
      context.getNetwork().getPeer(nodeId).send(update);
    }
  }

  private WrittenLog getRecord() {
    return context.getMetadata().getWrittenLog(id);
  }
}
