package io.sealflow.logclient.writer;

import static io.sealflow.protocol.id.Replication.QUORUM;
import static java.util.Objects.requireNonNull;

import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.control.ArchiveRequests;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogMessages.Acknowledgement;
import io.sealflow.protocol.log.LogRequests;
import io.sealflow.protocol.log.LogRequests.LogDescription;
import io.sealflow.protocol.log.LogRequests.OpenedSegment;
import io.sealflow.protocol.log.LogRequests.Session;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.SessionToken;
import io.sealflow.protocol.log.WrittenLog.Segment;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.topology.Source;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends each entry to the three replicas of the open segment and commits it when two have synced
 * it. If the controllers recover the log without admitting another writer, it continues in a new
 * epoch at the recovered end.
 */
public final class QuorumWriter implements LogWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(QuorumWriter.class);
  private static final Duration CALL_RETRY_DELAY = Duration.ofMillis(100);
  private static final long ROLL_SPREAD_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long URGENT_ROLL_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  private enum Phase {
    OPENING,
    /** Any two replicas commit an entry. */
    WRITING,
    /** A roll that keeps two replicas has been requested; only those two commit an entry. */
    ROLLING,
    /** Any other roll has been requested, or a replica has reported a recovery; nothing commits. */
    CHANGING_SEGMENT,
    CLOSED
  }

  private final LogWriters writers;
  private final EventLoop loop;
  private final ControlRequest<LogDescription> describeRequest;
  private final Listener listener;
  private final long writerId;
  private Phase phase = Phase.OPENING;
  private @Nullable LogDescription description;
  private long restoreMillis;
  private boolean wasResendDue;
  private WriteWindow window = new WriteWindow(0, ProducerState.INITIAL, null);
  private @Nullable UnclosedMarkTracker marks;

  /** The leader's wall clock minus this process's monotonic time. */
  private long clockOffsetMillis;

  private long segmentNumber;
  private long epoch;
  private List<ReplicaChannel> channels = List.of();

  /** The outstanding call to the controllers, or the delay before its retry. */
  private EventLoop.@Nullable Timer call;

  private boolean rollAdvised;

  /** Whether the controllers may not have stored that a gateway holds this session. */
  private boolean isProxyUnreported;

  /** The roll that has begun the phase {@link Phase#ROLLING} in this segment, if any. */
  private LogRequests.@Nullable RollLog keepingRoll;

  private boolean sendScheduled;
  private boolean isNotificationPending;
  private boolean creditReported = true;

  /** When the replicas were last healthy, or a roll was last considered. */
  private long lastRollCheckNanos;

  private long rollDelayNanos;
  private final RollBackoff backoff = new RollBackoff();

  QuorumWriter(
      LogWriters writers, ControlRequest<LogDescription> describeRequest, Listener listener) {
    this.writers = writers;
    this.describeRequest = describeRequest;
    this.listener = listener;
    loop = writers.loop;
    writerId = loop.getRandom().nextLong() | 1;
    describeLog();
  }

  /** Returns the source of a producer's log, once the writer is open. */
  public Source getSource() {
    return requireNonNull(requireNonNull(description).source());
  }

  /**
   * Asks the leader for the present declaration of the source, which a replacement may have
   * changed.
   */
  public void fetchSource(Duration timeout, Consumer<Source> onReply, Runnable onFailure) {
    writers.controller.call(
        new LogRequests.DescribeLog(getLog()),
        timeout,
        reply -> {
          setClusterTime(reply);
          onReply.accept(requireNonNull(reply.source()));
        },
        error -> onFailure.run());
  }

  /** Returns the token of a producer's session, once the writer is open. */
  public SessionToken getSessionToken() {
    return requireNonNull(requireNonNull(description).token());
  }

  /** Returns 0, or the time of a restore whose losses were not resent before the opening. */
  public long getRestoreMillis() {
    return restoreMillis;
  }

  /** Returns whether the name had saved nothing between a restore and the opening. */
  public boolean wasResendDue() {
    return wasResendDue;
  }

  /** Tells the controllers that the losses of the restore have been resent. */
  public void confirmResend() {
    writers.controller.call(
        new ArchiveRequests.ConfirmResend(getLog(), writerId),
        ControllerClient.NO_TIMEOUT,
        done -> {},
        failure -> {});
  }

  public long getWriterId() {
    return writerId;
  }

  public ProducerState getCommittedState() {
    return window.getCommittedState();
  }

  /** Returns the time of the controller leader that last described the log. */
  public long getClusterTimeMillis() {
    return clockOffsetMillis + loop.getMonotonicNanos() / 1_000_000;
  }

  /** Returns whether the marks that are neither closed nor archived are below their limit. */
  public boolean canSealKeys() {
    return requireNonNull(marks).hasCapacity();
  }

  @Override
  public boolean hasCredit() {
    boolean hasCredit = window.hasCapacity() && hasReplicaCredit();
    creditReported &= hasCredit;
    return hasCredit;
  }

  @Override
  public boolean isJournalFull() {
    return !hasReplicaCredit();
  }

  /** Returns whether a quorum of the replicas answers, but gives no credit. */
  public boolean awaitsJournalSpace() {
    return isJournalFull() && channels.size() - getSuspectedNodes().size() >= QUORUM;
  }

  @Override
  public boolean hasWindowCapacity() {
    return phase != Phase.OPENING && phase != Phase.CLOSED && window.hasCapacity();
  }

  @Override
  public long getEntryLimitBytes() {
    long limitBytes = Long.MAX_VALUE;
    for (ReplicaChannel channel : channels) {
      // A replica that the other two have left behind delays no commit.
      if (channel.getDurableOffset() >= getCommittedOffset()) {
        limitBytes = Math.min(limitBytes, channel.getShareBytes());
      }
    }
    return limitBytes;
  }

  @Override
  public long append(LogEntry entry) {
    if (phase == Phase.OPENING || phase == Phase.CLOSED) {
      throw new IllegalStateException("append to a log writer in phase " + phase);
    }
    if (!sendScheduled) {
      sendScheduled = true;
      loop.execute(this::sendEntries);
    }
    requireNonNull(marks).recordEntry(entry);
    return window.add(entry);
  }

  @Override
  public long getNextOffset() {
    return window.getNextOffset();
  }

  @Override
  public long getCommittedOffset() {
    return window.getCommittedOffset();
  }

  @Override
  public void close() {
    if (!channels.isEmpty()) {
      channels.forEach(ReplicaChannel::dropRetainedEntries);
      channels.forEach(ReplicaChannel::sendCommittedOffset);
      writers.removeWriter(this);
      if (requireNonNull(description).source() == null) {
        writers.controller.call(
            new LogRequests.ReleaseLog(getSession(), getCommittedOffset()),
            ControllerClient.NO_TIMEOUT,
            done -> {},
            error -> LOGGER.debug("Log {} was not released: {}", getLog(), error.getMessage()));
      }
    }
    channels.forEach(ReplicaChannel::close);
    channels = List.of();
    updatePendingNotification();
    phase = Phase.CLOSED;
    if (marks != null) {
      marks.close();
    }
    cancelCall();
  }

  /** Returns 0 once a roll has been requested, because it may already have happened. */
  long getWriterSegment(LogId log) {
    return phase == Phase.WRITING && getLog().equals(log) ? segmentNumber : 0;
  }

  void handleAcknowledgement(int nodeId, Acknowledgement acknowledgement) {
    if (!isCommitting() || acknowledgement.segmentNumber() != segmentNumber) {
      return;
    }
    switch (acknowledgement.status()) {
      case INVALID -> fail("node " + nodeId + " rejected an append: " + acknowledgement.reason());
      case FENCED -> {
        // During a roll, its reply names the next segment.
        if (phase == Phase.WRITING) {
          changeSegment(createRoll(List.of()));
        }
      }
      case ACCEPTED, RESTARTED, RECEIVING -> {
        long nowNanos = loop.getMonotonicNanos();
        for (ReplicaChannel channel : channels) {
          if (channel.nodeId == nodeId) {
            channel.handleAcknowledgement(acknowledgement, nowNanos);
            channel.sendEntries(nowNanos);
          }
        }
        rollAdvised |= acknowledgement.rollAdvised();
        commitEntries(getQuorumOffset(), nowNanos);
      }
    }
  }

  void handleTick() {
    long nowNanos = loop.getMonotonicNanos();
    channels.forEach(channel -> channel.handleTick(nowNanos));
    if (marks != null) {
      marks.handleTick();
    }
    if (phase != Phase.WRITING || call != null) {
      return;
    }
    rollAdvised |= isProxyUnreported && canReportProxy();
    List<Integer> suspectedNodes = getSuspectedNodes();
    boolean hasQuorum = channels.size() - suspectedNodes.size() >= QUORUM;
    if (!rollAdvised && (suspectedNodes.isEmpty() || !backoff.hasElapsed(nowNanos))) {
      lastRollCheckNanos = nowNanos;
    } else if (nowNanos - lastRollCheckNanos
        >= (hasQuorum ? rollDelayNanos : URGENT_ROLL_INTERVAL_NANOS)) {
      rollAdvised = false;
      boolean reportsProxy = canReportProxy();
      callController(
          new LogRequests.CheckRoll(getSession(), suspectedNodes),
          advice -> {
            // The leader advises a roll until it has stored the session.
            isProxyUnreported &= advice.advised() || !reportsProxy;
            handleAdvice(advice);
          });
    }
  }

  /** Returns the cluster's feature level, as far as this process has learned it. */
  public int getFeatureLevel() {
    return writers.getFeatureLevel();
  }

  private boolean canReportProxy() {
    return getFeatureLevel() >= ProducerRecord.PROXIED_WRITER_LEVEL;
  }

  void notifyCommit(long nowNanos) {
    for (ReplicaChannel channel : channels) {
      channel.notifyCommit(nowNanos);
    }
    updatePendingNotification();
  }

  private void updatePendingNotification() {
    boolean isPending = false;
    for (ReplicaChannel channel : channels) {
      isPending |= channel.hasUnsentCommit();
    }
    if (isPending && !isNotificationPending) {
      writers.addPendingNotification();
    } else if (!isPending && isNotificationPending) {
      writers.removePendingNotification();
    }
    isNotificationPending = isPending;
  }

  /** A replica without credit is outvoted only by two that still answer. */
  private boolean hasReplicaCredit() {
    int creditCount = 0;
    for (ReplicaChannel channel : channels) {
      creditCount += channel.hasCredit() ? 1 : 0;
    }
    return creditCount > QUORUM
        || (creditCount == QUORUM
            && channels.stream()
                .noneMatch(
                    channel ->
                        channel.hasCredit() && channel.isSuspected(loop.getMonotonicNanos())));
  }

  private void describeLog() {
    callController(
        describeRequest,
        reply -> {
          description = reply;
          isProxyUnreported = getSession().isProxied() && !canReportProxy();
          setClusterTime(reply);
          callController(
              new LogRequests.OpenLog(getSession(), reply.lastWriterId()), this::handleOpened);
        });
  }

  private void setClusterTime(LogDescription reply) {
    clockOffsetMillis = reply.wallClockMillis() - loop.getMonotonicNanos() / 1_000_000;
  }

  private void handleOpened(OpenedSegment opened) {
    Source source = requireNonNull(description).source();
    window =
        new WriteWindow(
            opened.segment().startOffset(),
            opened.startState(),
            source == null ? null : source.seal());
    restoreMillis = opened.restoreMillis();
    wasResendDue = opened.isResendDue();
    writers.addWriter(this);
    enterSegment(opened.segment());
    // The heartbeat names the connection, on which a large first append may take long.
    channels.forEach(channel -> channel.handleTick(loop.getMonotonicNanos()));
    marks = new UnclosedMarkTracker(writers, getLog(), window);
    Runnable onOpened = () -> listener.onOpened(window.getNextOffset());
    if (opened.metadataVersion() == 0) {
      onOpened.run();
    } else {
      marks.downloadClosedRegion(opened.metadataVersion(), null, onOpened, this::fail);
    }
  }

  private void handleAdvice(LogRequests.RollAdvice advice) {
    lastRollCheckNanos = loop.getMonotonicNanos();
    rollDelayNanos = ROLL_SPREAD_NANOS;
    if (!advice.advised()) {
      return;
    }
    if (!getSuspectedNodes().isEmpty()) {
      backoff.recordRoll(loop.getMonotonicNanos());
    }
    if (advice.keptNodes().size() == QUORUM) {
      rollWhileCommitting(createRoll(advice.keptNodes()));
    } else {
      changeSegment(createRoll(List.of()));
    }
  }

  /**
   * An entry that both kept replicas hold is on a quorum of the present segment and of the next, so
   * it survives whether or not the roll happens. A declined roll is repeated without commits.
   */
  private void rollWhileCommitting(LogRequests.RollLog roll) {
    phase = Phase.ROLLING;
    keepingRoll = roll;
    callController(
        roll,
        opened -> {
          if (opened.segment().number() > segmentNumber) {
            continueInSegment(opened);
          } else {
            changeSegment(createRoll(List.of()));
          }
        });
  }

  private LogRequests.RollLog createRoll(List<Integer> keptNodes) {
    return new LogRequests.RollLog(
        getSession(),
        getCommittedOffset(),
        getCommittedState().withMarks(requireNonNull(marks).getUnclosedMarks()),
        getSuspectedNodes(),
        keptNodes);
  }

  /** Stops committing until the controllers name a later segment. */
  private void changeSegment(ControlRequest<OpenedSegment> request) {
    phase = Phase.CHANGING_SEGMENT;
    callController(
        request,
        opened -> {
          if (opened.segment().number() > segmentNumber) {
            continueInSegment(opened);
          } else {
            call = loop.schedule(CALL_RETRY_DELAY, () -> changeSegment(request));
          }
        });
  }

  private void continueInSegment(OpenedSegment opened) {
    long startOffset = opened.segment().startOffset();
    long minStartOffset =
        keepingRoll != null && opened.segment().epoch() == epoch
            ? keepingRoll.endOffset()
            : getCommittedOffset();
    if (startOffset < minStartOffset || startOffset > getNextOffset()) {
      fail(
          "data loss: log %s continues at offset %d, but offsets %d to %d were outstanding"
              .formatted(getLog(), startOffset, getCommittedOffset(), getNextOffset()));
      return;
    }
    boolean advanced = window.commit(startOffset);
    if (!getCommittedState().marks().covers(opened.startState().marks())) {
      fail("the producer was removed, and windows closed before it was added again");
      return;
    }
    enterSegment(opened.segment());
    reportProgress(advanced);
  }

  private void enterSegment(Segment segment) {
    LOGGER.debug("Writing log {} in {}", getLog(), segment);
    phase = Phase.WRITING;
    segmentNumber = segment.number();
    epoch = segment.epoch();
    writers.recordEpoch(getLog(), epoch);
    channels.forEach(ReplicaChannel::close);
    channels =
        segment.replicas().stream()
            .map(replica -> new ReplicaChannel(writers, replica, getSession(), window))
            .toList();
    rollAdvised = false;
    keepingRoll = null;
    rollDelayNanos = loop.getRandom().nextLong(ROLL_SPREAD_NANOS);
    lastRollCheckNanos = loop.getMonotonicNanos();
    sendEntries();
  }

  private void sendEntries() {
    sendScheduled = false;
    long nowNanos = loop.getMonotonicNanos();
    for (ReplicaChannel channel : channels) {
      channel.sendEntries(nowNanos);
    }
    updatePendingNotification();
  }

  private boolean isCommitting() {
    return phase == Phase.WRITING || phase == Phase.ROLLING;
  }

  /** Returns the median of the three durable offsets, or the lower one of the kept replicas. */
  private long getQuorumOffset() {
    if (keepingRoll != null) {
      long minOffset = getNextOffset();
      for (ReplicaChannel channel : channels) {
        if (keepingRoll.keptNodes().contains(channel.nodeId)) {
          minOffset = Math.min(minOffset, channel.getDurableOffset());
        }
      }
      return minOffset;
    }
    long first = channels.get(0).getDurableOffset();
    long second = channels.get(1).getDurableOffset();
    long third = channels.get(2).getDurableOffset();
    return Math.max(Math.min(first, second), Math.min(Math.max(first, second), third));
  }

  private void commitEntries(long offset, long nowNanos) {
    for (ReplicaChannel channel : channels) {
      channel.retainUnsentEntries(offset, nowNanos);
    }
    reportProgress(window.commit(offset));
  }

  private void reportProgress(boolean committedOffsetAdvanced) {
    if (committedOffsetAdvanced) {
      updatePendingNotification();
      listener.onCommitted(getCommittedOffset());
    }
    if (!creditReported && hasCredit()) {
      creditReported = true;
      listener.onCredit();
    }
  }

  private <R> void callController(ControlRequest<R> request, Consumer<R> onReply) {
    cancelCall();
    call =
        writers.controller.call(
            request,
            ControllerClient.NO_TIMEOUT,
            reply -> {
              call = null;
              onReply.accept(reply);
            },
            error -> {
              if (error.getCode() == ControlException.Code.UNAVAILABLE) {
                call = loop.schedule(CALL_RETRY_DELAY, () -> callController(request, onReply));
              } else if (request instanceof LogRequests.JoinSource) {
                close();
                listener.onRefused(error);
              } else if (error.getCode() == ControlException.Code.CONFLICT
                  && phase == Phase.OPENING) {
                call = loop.schedule(CALL_RETRY_DELAY, this::describeLog);
              } else {
                fail(String.valueOf(error.getMessage()));
              }
            });
  }

  private void cancelCall() {
    if (call != null) {
      call.cancel();
      call = null;
    }
  }

  private void fail(String reason) {
    close();
    listener.onFenced(reason);
  }

  private List<Integer> getSuspectedNodes() {
    long nowNanos = loop.getMonotonicNanos();
    List<Integer> nodeIds = new ArrayList<>();
    for (ReplicaChannel channel : channels) {
      if (channel.isSuspected(nowNanos)) {
        nodeIds.add(channel.nodeId);
      }
    }
    return nodeIds;
  }

  private Session getSession() {
    return new Session(
        getLog(),
        writerId,
        segmentNumber,
        requireNonNull(description).token(),
        describeRequest instanceof LogRequests.JoinSource join && join.isProxied()
            ? getSource().getInputRevision()
            : null);
  }

  private LogId getLog() {
    return requireNonNull(description).log();
  }
}
