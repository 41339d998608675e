package io.sealflow.client;

import static java.util.Objects.requireNonNull;

import io.sealflow.client.Producer.Backpressure;
import io.sealflow.client.ProducerException.Code;
import io.sealflow.logclient.writer.ArrivalForecast;
import io.sealflow.logclient.writer.QuorumWriter;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.SessionToken;
import io.sealflow.protocol.seal.SealLimits;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state machine of an open producer, on the client's event loop. */
final class ProducerSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProducerSession.class);

  /** Without new events for this long, retries no longer wait for the rest of their range. */
  private static final long IDLE_NANOS = Duration.ofSeconds(2).toNanos();

  private static final int SEAL_INTERVAL_DIVISOR = 4;

  /** Belongs to the {@link FlushScheduler}. */
  final ArrivalForecast.Sender arrivals = new ArrivalForecast.Sender();

  private final EventLoop loop;
  private final ProducerOptions options;
  private final boolean isProxied;
  private final Source source;
  private final Source sentSource;
  private final @Nullable TimeAssigner assigner;
  private final QuorumWriter writer;
  private final RequestBuffer buffer;
  private final EntryAssembler assembler;
  private final RetryResolver retries;
  private final SealAdmission admission;
  private final ResendProgress resend;
  private final ConfirmedEventTime eventTimes;
  private final ReplayMemory replayMemory;
  private final CallbackExecutor callbacks;

  /** Completes when the session has ended, with whether its source still waits for its seals. */
  private final CompletableFuture<Boolean> ending = new CompletableFuture<>();

  /** Requests that wait for credit, or behind one that does. */
  private final ArrayDeque<ProducerRequest> waitingRequests = new ArrayDeque<>();

  /** Requests whose entries wait for their commit. */
  private final ArrayDeque<ProducerRequest> appendedRequests = new ArrayDeque<>();

  /** The highest end offset of any request. */
  private long requiredOffset;

  private long lastEventsNanos;
  private long lastOutcomeNanos;
  private long lastAutomaticSealNanos;
  private boolean isWaitingForCommit;
  private boolean isAutomaticSealRefused;
  private boolean ended;
  private List<String> storageAlarms = List.of();
  private long backpressureStartNanos;
  private volatile @Nullable Backpressure backpressure;
  private volatile ProducerState committedState;

  ProducerSession(
      EventLoop loop,
      ProducerOptions options,
      boolean isProxied,
      QuorumWriter writer,
      ReplayMemory replayMemory,
      BufferMemory bufferMemory,
      CallbackExecutor callbacks,
      Consumer<ProducerSession> onRequestsAvailable) {
    this.loop = loop;
    this.options = options;
    this.isProxied = isProxied;
    this.writer = writer;
    this.replayMemory = replayMemory;
    this.callbacks = callbacks;
    source = writer.getSource();
    lastOutcomeNanos = loop.getMonotonicNanos();
    admission = new SealAdmission(loop, writer, options.timeout());
    ProducerState state = writer.getCommittedState();
    committedState = state;
    resend = new ResendProgress(writer, options);
    eventTimes = new ConfirmedEventTime(options.allowedLateness(), state.marks().getMinTime(), 1);
    sentSource = source.omitAssignedField();
    assigner =
        source.assignedField() == null
            ? null
            : new TimeAssigner(
                source,
                TimeAssigner.createClock(loop, writer),
                state.eventTimes().maxTime(),
                state.marks());
    retries = new RetryResolver(sentSource, options.isInputImmutable());
    assembler = new EntryAssembler(source, writer, state, retries, assigner);
    buffer =
        new RequestBuffer(
            sentSource,
            options,
            state.lastSequence() + 1,
            bufferMemory,
            callbacks::isCallbackThread,
            () -> onRequestsAvailable.accept(this));
  }

  long getId() {
    return writer.getWriterId();
  }

  SessionToken getToken() {
    return writer.getSessionToken();
  }

  RequestBuffer getBuffer() {
    return buffer;
  }

  /** May be called from any thread. */
  ProducerState getCommittedState() {
    return committedState;
  }

  /** May be called from any thread. */
  @Nullable EarlierDefinition findEarlierDefinition(long sequence) {
    return EarlierDefinition.findDefinition(
        sentSource, committedState, sequence, options.isInputImmutable());
  }

  /** May be called from any thread. */
  boolean isResendDue() {
    return resend.isResendDue(committedState);
  }

  /** Returns whether an acknowledgement would shrink the state. May be called from any thread. */
  boolean hasMergeableDigests() {
    return committedState.recentDigests().countMergeableEntries(assembler.getAcknowledgedSequence())
        > 0;
  }

  /** Returns whether every request that has been taken from the buffer has its outcome. */
  boolean isAcknowledged() {
    return appendedRequests.isEmpty() && waitingRequests.isEmpty();
  }

  /** May be called from any thread. */
  @Nullable Backpressure findBackpressure() {
    return backpressure;
  }

  CompletableFuture<Boolean> getEnding() {
    return ending;
  }

  boolean isEnded() {
    return ended;
  }

  /** Moves the callers' requests into the log, as far as there is credit. */
  void appendRequests() {
    receiveRequests();
    while (!waitingRequests.isEmpty()) {
      if (waitingRequests.getFirst() instanceof EventsRequest events) {
        isWaitingForCommit = !assembler.canAddRows();
        if (!writer.hasCredit() || isWaitingForCommit) {
          break;
        }
        lastEventsNanos = loop.getMonotonicNanos();
        assembler.addRows(events);
        if (events.nextRow == events.batch.rowCount()) {
          finishAppending(List.of(waitingRequests.removeFirst()));
          releaseIfPending(events);
        }
      } else if (!appendSeals()) {
        break;
      }
    }
    if (!ended) {
      assembler.finishEntry();
      if (requiredOffset > writer.getNextOffset()) {
        assembler.appendAcknowledgement();
      }
      completeRequests();
    }
  }

  void handleCommit() {
    resend.handleCommit();
    updateBackpressure();
    completeRequests();
    if (isWaitingForCommit) {
      appendRequests();
    }
  }

  /** Returns how long the oldest appended request has waited, or 0 if there is none. */
  long getOldestAppendAgeNanos() {
    ProducerRequest oldest = appendedRequests.peek();
    return oldest == null ? 0 : loop.getMonotonicNanos() - oldest.receivedNanos;
  }

  /** Returns how long the oldest request that is not appended has waited, or 0 if there is none. */
  long getCreditWaitNanos() {
    Backpressure current = backpressure;
    if (isProxied && current != null) {
      // A gateway's requests wait for credit outside the session.
      return current.duration().toNanos();
    }
    ProducerRequest oldest = waitingRequests.peek();
    return oldest == null ? 0 : loop.getMonotonicNanos() - oldest.receivedNanos;
  }

  /** Completes the requests whose entries are committed. */
  private void completeRequests() {
    committedState = writer.getCommittedState();
    while (!appendedRequests.isEmpty()
        && appendedRequests.getFirst().endOffset <= writer.getCommittedOffset()
        && appendedRequests.getFirst().isDecided()) {
      ProducerRequest request = appendedRequests.removeFirst();
      buffer.releaseRequest(request);
      if (request instanceof EventsRequest events) {
        replayMemory.releaseBytes(events.reservedBytes);
        events.deferredOutcomes.forEach(Runnable::run);
        observeEventTimes(events);
        assembler.recordAcknowledgement(events.getSequence(events.batch.rowCount() - 1));
      }
      lastOutcomeNanos = loop.getMonotonicNanos();
      resend.handleOutcome(request);
      callbacks.execute(request::complete);
    }
  }

  /** Seals automatically, and ends a session that has waited too long. */
  void handleTick(List<String> storageAlarms) {
    this.storageAlarms = storageAlarms;
    updateBackpressure();
    if (!ended
        && loop.getMonotonicNanos() - lastEventsNanos
            > Math.min(IDLE_NANOS, options.timeout().toNanos() / 2)) {
      handleIdlePeriod();
    }
    if (endIfTimedOut()) {
      return;
    }
    if (waitingRequests.peek() instanceof SealRequest) {
      appendRequests();
    }
    SealSpec seal = source.seal();
    if (seal == null || !seal.isTimed()) {
      return;
    }
    eventTimes.endExpiredVotes(
        loop.getWallClockMillis(), () -> isAcknowledged() && buffer.getCallCount() == 0);
    long automaticTime = getAdmittedSealTime();
    if (automaticTime != SealMap.OPEN) {
      appendRequests();
    }
    long nextOffset = writer.getNextOffset();
    if (!ended && nextOffset - writer.getCommittedOffset() < Short.MAX_VALUE && isSealDue()) {
      sealAheadOfWaitingEvents(seal, automaticTime);
      if (writer.getNextOffset() > nextOffset) {
        lastAutomaticSealNanos = loop.getMonotonicNanos();
      }
    }
  }

  /** Without credit, marks use up a reserve, so their interval grows with the wait. */
  private boolean isSealDue() {
    Backpressure current = backpressure;
    return current == null
        || loop.getMonotonicNanos() - lastAutomaticSealNanos
            >= current.duration().toNanos() / SEAL_INTERVAL_DIVISOR;
  }

  /** Closes the writer, and fails the outstanding and all later requests. */
  void end(Code code, String reason) {
    if (ended) {
      return;
    }
    ended = true;
    backpressure = null;
    writer.close();
    ProducerException error =
        new ProducerException(
            code,
            "producer '%s' of source '%s': %s".formatted(options.name(), source.name(), reason));
    buffer.close(error);
    receiveRequests();
    List<ProducerRequest> outstanding = new ArrayList<>(appendedRequests);
    outstanding.addAll(waitingRequests);
    appendedRequests.clear();
    waitingRequests.clear();
    for (ProducerRequest request : outstanding) {
      if (request instanceof EventsRequest events) {
        replayMemory.releaseBytes(events.reservedBytes);
      }
      callbacks.execute(() -> request.fail(error));
    }
    ending.complete(
        code != Code.PRODUCER_FENCED && assembler.getMarks().getMinTime() != SealMap.CLOSED);
  }

  private void updateBackpressure() {
    if (ended || !writer.isJournalFull()) {
      backpressure = null;
      return;
    }
    long nowNanos = loop.getMonotonicNanos();
    if (backpressure == null) {
      backpressureStartNanos = nowNanos;
    }
    backpressure =
        new Backpressure(
            Duration.ofNanos(nowNanos - backpressureStartNanos), describeBackpressure());
  }

  private String describeBackpressure() {
    return "the ingest nodes have no disk space"
        + (storageAlarms.isEmpty() ? "" : ". " + storageAlarms.get(0));
  }

  private boolean endIfTimedOut() {
    ProducerRequest oldest =
        appendedRequests.isEmpty() ? waitingRequests.peek() : appendedRequests.peek();
    // A full journal also refuses entries that were appended with credit, and marks.
    boolean lacksCredit =
        appendedRequests.isEmpty()
            ? !(isWaitingForCommit && writer.hasCredit())
            : writer.awaitsJournalSpace();
    if (lacksCredit && !options.hasCreditTimeout()) {
      lastOutcomeNanos = loop.getMonotonicNanos();
    }
    if (oldest != null
        && loop.getMonotonicNanos() - oldest.receivedNanos > options.timeout().toNanos()
        && loop.getMonotonicNanos() - lastOutcomeNanos > options.timeout().toNanos()) {
      end(
          Code.OUTCOME_UNKNOWN,
          "no acknowledgement within %d ms, because %s"
              .formatted(
                  options.timeout().toMillis(),
                  lacksCredit ? describeBackpressure() : "two ingest replicas are unreachable"));
      return true;
    }
    return false;
  }

  /** Lets the caller send the rest of the range for which retries of {@code request} wait. */
  private void releaseIfPending(EventsRequest request) {
    if (request.isDecided()) {
      return;
    }
    if (appendedRequests.getFirst().endOffset <= writer.getCommittedOffset()) {
      // The oldest request waits for the caller, not for the cluster.
      lastOutcomeNanos = loop.getMonotonicNanos();
    }
    long byteCount = request.estimateReleasedBytes();
    if (replayMemory.reserveBytes(byteCount)) {
      buffer.releaseRequest(request);
      request.reservedBytes = byteCount;
      request.releaseRows();
    }
  }

  private void handleIdlePeriod() {
    if (waitingRequests.isEmpty() && buffer.getCallCount() == 0) {
      retries.abandonPending();
      completeRequests();
    }
    if (!ended && writer.getNextOffset() == writer.getCommittedOffset() && hasMergeableDigests()) {
      assembler.appendAcknowledgement();
    }
  }

  private void receiveRequests() {
    long nowNanos = loop.getMonotonicNanos();
    for (ProducerRequest request : buffer.takeRequests()) {
      request.receivedNanos = nowNanos;
      request.receivedOffset = writer.getNextOffset();
      SealSpec seal = sentSource.seal();
      if (request instanceof EventsRequest events
          && options.autoSeal() == ProducerOptions.AutoSeal.EVENT_TIME
          && seal != null
          && seal.isTimed()) {
        events.eventTimes = events.batch.getColumn(seal.timeField());
      }
      resend.handleRequest(request, seal, loop.getWallClockMillis());
      waitingRequests.add(request);
    }
  }

  /**
   * Appends one mark for the consecutive seals that fit in a page, or for a page of a larger seal.
   * Returns false if the first seal has to wait.
   */
  private boolean appendSeals() {
    List<ProducerRequest> seals = new ArrayList<>();
    ArrayDeque<SealMap> regions = new ArrayDeque<>();
    long byteCount = 0;
    while (waitingRequests.peek() instanceof SealRequest seal
        && byteCount < SealLimits.PAGE_BYTES
        && !admission.awaitsLeadLimit(seal.region)) {
      SealMap.Page page = seal.region.getPage(seal.nextKey, SealLimits.PAGE_BYTES);
      String violation =
          admission.findViolation(
              assembler.getMarks(), seal.nextKey == null ? seal.region : page.region());
      if (violation != null && regions.isEmpty()) {
        waitingRequests.removeFirst();
        buffer.releaseRequest(seal);
        ProducerException refusal = new ProducerException(Code.SEAL_REFUSED, violation);
        callbacks.execute(() -> seal.fail(refusal));
        return true;
      } else if (violation != null || admission.mustWait(seal.region)) {
        break;
      }
      seal.nextKey = page.next();
      regions.add(page.region());
      byteCount += page.region().getEncodedBytes();
      if (page.next() == null) {
        seals.add(waitingRequests.removeFirst());
      }
    }
    if (regions.isEmpty()) {
      return false;
    }
    assembler.addMark(SealMap.unionRegions(regions));
    finishAppending(seals);
    return true;
  }

  private void finishAppending(List<ProducerRequest> requests) {
    for (ProducerRequest request : requests) {
      request.endOffset = assembler.getEndOffset();
      if (request instanceof SealRequest seal && seal.isFlush) {
        retries.abandonPending();
      } else {
        // Only the commit of an entry that follows the call shows that the session is not fenced.
        request.endOffset = Math.max(request.endOffset, request.receivedOffset + 1);
      }
      requiredOffset = Math.max(requiredOffset, request.endOffset);
      appendedRequests.add(request);
    }
  }

  /**
   * Appends the part of the automatic seal and of waiting seals that lies before all events ahead
   * of them, so that backpressure does not block the marks that would relieve it.
   */
  private void sealAheadOfWaitingEvents(SealSpec seal, long automaticTime) {
    ArrayDeque<SealMap> regions = new ArrayDeque<>();
    long minTime = SealMap.CLOSED;
    for (ProducerRequest request : waitingRequests) {
      if (request instanceof EventsRequest events) {
        // An event at the time CLOSED must not be read as permission to close everything.
        minTime = Math.min(minTime, Math.min(getMinTime(events), Long.MAX_VALUE - 1));
      } else if (request instanceof SealRequest waitingSeal
          && canSealAhead(waitingSeal.region, regions)) {
        regions.add(waitingSeal.region.intersect(SealMap.ofAllKeys(minTime)));
      }
    }
    regions.add(SealMap.ofAllKeys(Math.min(automaticTime, minTime)));
    SealMap region = SealMap.unionRegions(regions);
    if (!region.isEmpty()) {
      assembler.addMark(seal.roundDown(region));
    }
  }

  /** Returns the least time that an event of {@code request} has, or that it would get now. */
  private long getMinTime(EventsRequest request) {
    return assigner != null && source.isSelfSealing()
        ? assigner.getSealTime()
        : request.getMinTime(requireNonNull(sentSource.seal()).timeField());
  }

  private boolean canSealAhead(SealMap region, ArrayDeque<SealMap> earlierRegions) {
    long earlierBytes =
        region.isUniform() ? 0 : earlierRegions.stream().mapToLong(SealMap::getEncodedBytes).sum();
    return earlierBytes + region.getEncodedBytes() <= SealLimits.PAGE_BYTES
        && !admission.mustWait(region)
        && admission.findViolation(assembler.getMarks(), region) == null;
  }

  /** Returns the automatic seal, or OPEN while it is beyond the source's {@code max_seal_lead}. */
  private long getAdmittedSealTime() {
    long time = getAutomaticSealTime();
    String violation = admission.findViolation(assembler.getMarks(), SealMap.ofAllKeys(time));
    if (violation != null && !isAutomaticSealRefused) {
      LOGGER.warn(
          "Producer '{}' suspends its automatic seals, because {}", options.name(), violation);
    }
    isAutomaticSealRefused = violation != null;
    return isAutomaticSealRefused ? SealMap.OPEN : time;
  }

  /** Returns the automatic seal of an input that has no further events. */
  long computeFinalSealTime() {
    eventTimes.endAllVotes();
    resend.finishResend();
    return getAutomaticSealTime();
  }

  private long getAutomaticSealTime() {
    if (assigner != null && source.isSelfSealing()) {
      return assigner.getSealTime();
    }
    return switch (options.autoSeal()) {
      case NONE -> SealMap.OPEN;
      case WALL_CLOCK ->
          resend.isResending()
              ? SealMap.OPEN
              : SealMap.subtractLateness(
                  loop.getWallClockMillis(), options.allowedLateness().toMillis());
      case EVENT_TIME -> eventTimes.computeSealTime(loop.getWallClockMillis());
    };
  }

  private void observeEventTimes(EventsRequest request) {
    Column times = request.eventTimes;
    if (times != null) {
      eventTimes.addSavedTimes(
          times,
          request.batch.rowCount(),
          request.refusals,
          row -> ConfirmedEventTime.NO_WRITE_TIME,
          loop.getWallClockMillis());
    }
  }
}
