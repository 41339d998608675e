package io.sealflow.storage.replica;

import static java.util.Objects.requireNonNull;

import io.sealflow.logclient.writer.ArrivalForecast;
import io.sealflow.logclient.writer.PeerOutbox;
import io.sealflow.protocol.control.NodeLoad;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogMap;
import io.sealflow.protocol.log.EntrySizes;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.LogMessages.Acknowledgement;
import io.sealflow.protocol.log.LogMessages.Append;
import io.sealflow.protocol.log.LogMessages.AppendStatus;
import io.sealflow.protocol.log.LogMessages.SegmentId;
import io.sealflow.protocol.log.ProducerProgress;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.LogAccess;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.storage.journal.Journal;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.DoubleConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The replicas' side of their writers' sessions: accepts appends and acknowledges them. */
final class AppendHandler {
  private static final long MAX_DEFERRED_BYTES = 16 << 20;
  private static final long MAX_DEFERRAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long SILENCE_NANOS = Duration.ofSeconds(3).toNanos();

  /** More silent writers than this suggest a stalled client or a fault of the network. */
  private static final int MAX_INDEPENDENT_SILENCE_COUNT = 100;

  /** Thousands of recoveries would prolong such a silence, so they wait until it has lasted. */
  private static final long MASS_SILENCE_NANOS = Duration.ofSeconds(6).toNanos();

  /** A disk that takes longer for one sync has stalled, and its writers look for another node. */
  private static final long MAX_SLOW_SYNC_NANOS = Duration.ofSeconds(5).toNanos();

  private static final int APPEND_OVERHEAD_BYTES = 128;

  /** Above the interval of a writer's heartbeats. */
  private static final long MIN_TRANSFER_NANOS = Duration.ofMillis(250).toNanos();

  /** Two heartbeats of a writer. */
  private static final long MAX_CLAIM_AGE_NANOS = Duration.ofMillis(500).toNanos();

  /** The most that a connection queues ahead of a heartbeat. */
  private static final long MAX_TRANSFER_BYTES = 32 << 20;

  /** An append whose segment this node does not know yet. */
  private record DeferredAppend(Peer peer, Append append, long byteCount, long receivedNanos) {}

  /** The offset of a tail that is acknowledged once the journal is synced. */
  private record PendingAcknowledgement(WriterSession session, long segmentNumber, long offset) {}

  /** A replica's contact with the writer of its log. */
  private static final class WriterSession {
    final LogReplica replica;
    final EventRate eventRate;
    final ArrivalForecast.Sender arrivals = new ArrivalForecast.Sender();
    final MarkAdmission markAdmission = new MarkAdmission();
    final MarkRateLimit markRateLimit = new MarkRateLimit();
    @Nullable Peer peer;
    long peerWriterId;
    long peerSegmentNumber;
    long claimedOffset;
    long lastContactNanos = ProducerProgress.NEVER_HEARD;
    long segmentNumber;
    long silentSinceNanos;

    // The first and the latest position in a frame that have been seen since the last append.
    long firstTransferPosition;
    long lastTransferPosition;

    long advisedSegmentNumber;
    long unreportedBytes;
    boolean acknowledgementQueued;

    WriterSession(LogReplica replica, long nowNanos) {
      eventRate = new EventRate(nowNanos);
      this.replica = replica;
    }
  }

  private final NodeContext context;
  private final ClusterMetadata metadata;
  private final Journal journal;
  private final SyncScheduler syncs;
  private final EntryComparator comparator;
  private final VoteMemory votes;
  private final PeerOutbox<Acknowledgement> outbox;
  private final LogMap<WriterSession> sessions = new LogMap<>();
  private final ArrayDeque<DeferredAppend> deferredAppends = new ArrayDeque<>();
  private final List<WriterSession> unacknowledgedSessions = new ArrayList<>();

  /** When each sync that has not completed was requested. */
  private final ArrayDeque<Long> syncStartNanos = new ArrayDeque<>();

  private final DoubleConsumer syncWaitHistogram;
  private long deferredBytes;
  private long entryCount;
  private long refusedEventCount;
  private long acknowledgementCount;
  private long acknowledgementNanos;
  private long reportedAcknowledgementCount;
  private long reportedAcknowledgementNanos;

  /** Consumes the loads of {@link #prefetchLogs}, so that the compiler keeps them. */
  long prefetchSink;

  AppendHandler(
      NodeContext context,
      ClusterMetadata metadata,
      Journal journal,
      SyncScheduler syncs,
      EntryComparator comparator,
      VoteMemory votes) {
    this.votes = votes;
    this.syncs = syncs;
    syncs.setGroupListener(this::syncTails);
    this.comparator = comparator;
    this.context = context;
    this.metadata = metadata;
    syncWaitHistogram =
        context.metrics().getHistogram("sealflow_ingest_sync_wait_seconds", Map.of());
    this.journal = journal;
    outbox = new PeerOutbox<>(context.loop(), LogMessages.Acknowledgements::new);
    context.network().setHandler(LogMessages.Appends.class, this::handleAppends);
  }

  void addReplica(LogReplica replica) {
    sessions.set(replica.log, new WriterSession(replica, context.loop().getMonotonicNanos()));
  }

  /** Handles the deferred appends again, after a record has changed, and drops expired ones. */
  void retryDeferredAppends() {
    long nowNanos = context.loop().getMonotonicNanos();
    for (int remaining = deferredAppends.size(); remaining > 0; remaining--) {
      DeferredAppend deferred = deferredAppends.removeFirst();
      if (nowNanos - deferred.receivedNanos() < MAX_DEFERRAL_NANOS
          && !handleAppend(deferred.peer(), deferred.append(), nowNanos)) {
        deferredAppends.add(deferred);
      } else {
        deferredBytes -= deferred.byteCount();
      }
    }
  }

  /** Acknowledges the tail of {@code log} once it is durable. */
  void acknowledgeTail(LogId log) {
    queueAcknowledgement(
        requireNonNull(sessions.get(log)), false, context.loop().getMonotonicNanos());
  }

  void adviseRoll(LogId log, long segmentNumber) {
    requireNonNull(sessions.get(log)).advisedSegmentNumber = segmentNumber;
  }

  /** Returns whether the open segment predates this start, and its writer has not been heard. */
  boolean isCommitUnknown(LogId log) {
    WriterSession session = requireNonNull(sessions.get(log));
    SegmentTail tail = session.replica.getTail();
    return tail != null
        && hasRestarted(tail)
        && (session.peer == null || session.claimedOffset > session.replica.getCommittedOffset());
  }

  /** Returns whether the writer has recently named a committed offset that the tail has reached. */
  boolean hasReachedWriter(LogId log) {
    WriterSession session = sessions.get(log);
    SegmentTail tail = session == null ? null : session.replica.getTail();
    return session != null
        && tail != null
        && !isFenced(session)
        && session.peer != null
        && session.peerSegmentNumber == tail.segmentNumber
        && context.loop().getMonotonicNanos() - session.lastContactNanos <= MAX_CLAIM_AGE_NANOS
        && session.claimedOffset
            <= Math.min(tail.getOffset(), session.replica.getCommittedOffset());
  }

  long getLastContactNanos(LogId log) {
    return requireNonNull(sessions.get(log)).lastContactNanos;
  }

  NodeLoad.Ingest pollLoad() {
    List<NodeLoad.LogTraffic> logs = new ArrayList<>();
    for (WriterSession session : sessions.getValues()) {
      if (session.unreportedBytes > 0) {
        logs.add(new NodeLoad.LogTraffic(session.replica.log, session.unreportedBytes));
        session.unreportedBytes = 0;
      }
    }
    long meanNanos =
        (acknowledgementNanos - reportedAcknowledgementNanos)
            / Math.max(1, acknowledgementCount - reportedAcknowledgementCount);
    reportedAcknowledgementNanos = acknowledgementNanos;
    reportedAcknowledgementCount = acknowledgementCount;
    return new NodeLoad.Ingest(meanNanos, logs, false);
  }

  void collectMetrics(Metrics.Samples samples) {
    samples.add("sealflow_ingest_entries_total", Map.of(), (double) entryCount);
    samples.add("sealflow_ingest_refused_events_total", Map.of(), (double) refusedEventCount);
    samples.add("sealflow_ingest_acknowledgements_total", Map.of(), (double) acknowledgementCount);
    samples.add(
        "sealflow_ingest_acknowledgement_seconds_total", Map.of(), acknowledgementNanos / 1e9);
  }

  /**
   * Counts the growth of an incomplete frame as contact with the writers of its connection, whose
   * heartbeats wait behind it, and tells them that this replica is alive.
   */
  void checkTransfers() {
    long nowNanos = context.loop().getMonotonicNanos();
    for (WriterSession session : sessions.getValues()) {
      Peer peer = session.peer;
      SegmentTail tail = session.replica.getTail();
      if (peer == null
          || tail == null
          || !session.replica.isOpen()
          || session.peerWriterId != session.replica.getRecord().writerId()
          || nowNanos - session.lastContactNanos < MIN_TRANSFER_NANOS) {
        continue;
      }
      long position = peer.getPartialFramePosition();
      if (session.firstTransferPosition == 0) {
        session.firstTransferPosition = position;
      }
      if (position > session.lastTransferPosition
          && position - session.firstTransferPosition < MAX_TRANSFER_BYTES) {
        session.lastTransferPosition = position;
        session.lastContactNanos = nowNanos;
        session.silentSinceNanos = nowNanos;
        confirmLiveness(session, peer, tail);
      }
    }
  }

  /**
   * Tells the writers that wait for a slow sync that this replica is alive. Under overload all
   * disks are slow, and writers that left them would write their windows again.
   */
  void checkSyncs() {
    long nowNanos = context.loop().getMonotonicNanos();
    long waitNanos = syncStartNanos.isEmpty() ? 0 : nowNanos - syncStartNanos.element();
    if (waitNanos < MIN_TRANSFER_NANOS || waitNanos > MAX_SLOW_SYNC_NANOS) {
      return;
    }
    for (WriterSession session : sessions.getValues()) {
      SegmentTail tail = session.replica.getTail();
      if (session.peer != null
          && tail != null
          && !isFenced(session)
          && !hasRestarted(tail)
          && nowNanos - session.lastContactNanos < SILENCE_NANOS) {
        confirmLiveness(session, session.peer, tail);
      }
    }
  }

  private void confirmLiveness(WriterSession session, Peer peer, SegmentTail tail) {
    outbox.add(
        peer,
        new Acknowledgement(
            session.replica.log,
            session.peerWriterId,
            tail.segmentNumber,
            AppendStatus.RECEIVING,
            0,
            false,
            false,
            ""),
        0);
  }

  /** Returns the open segments whose writers have sent nothing for several heartbeats. */
  List<SegmentId> findSilentSegments() {
    long nowNanos = context.loop().getMonotonicNanos();
    List<WriterSession> silent = new ArrayList<>();
    Set<Peer> activePeers = new HashSet<>();
    for (WriterSession session : sessions.getValues()) {
      SegmentTail tail = session.replica.getTail();
      if (tail == null || !session.replica.isOpen()) {
        continue;
      }
      if (session.segmentNumber != tail.segmentNumber) {
        session.segmentNumber = tail.segmentNumber;
        session.silentSinceNanos = nowNanos;
      } else if (nowNanos - session.silentSinceNanos >= SILENCE_NANOS / 2) {
        // The last heartbeats of a stalled process are spread, so its logs time out one by one.
        silent.add(session);
      } else if (session.peer != null && nowNanos - session.lastContactNanos < SILENCE_NANOS / 2) {
        activePeers.add(session.peer);
      }
    }
    // A writer whose connection carries other logs has ended, and will not resume.
    Predicate<WriterSession> mayResume =
        session ->
            session.replica.log.group().kind() == LogGroup.Kind.SOURCE
                && !activePeers.contains(session.peer)
                && nowNanos - session.silentSinceNanos < MASS_SILENCE_NANOS;
    boolean isMassSilence =
        silent.stream().filter(mayResume).count() > MAX_INDEPENDENT_SILENCE_COUNT;
    return silent.stream()
        .filter(session -> nowNanos - session.silentSinceNanos >= SILENCE_NANOS)
        .filter(session -> !(isMassSilence && mayResume.test(session)))
        .map(session -> new SegmentId(session.replica.log, session.segmentNumber))
        .toList();
  }

  private void handleAppends(Peer peer, LogMessages.Appends message) {
    long nowNanos = context.loop().getMonotonicNanos();
    prefetchLogs(message.appends());
    for (Append append : message.appends()) {
      if (!handleAppend(peer, append, nowNanos) && deferredBytes < MAX_DEFERRED_BYTES) {
        long byteCount =
            APPEND_OVERHEAD_BYTES
                + append.entries().stream().mapToLong(EntrySizes::estimateBytes).sum();
        deferredAppends.add(new DeferredAppend(peer, append, byteCount, nowNanos));
        deferredBytes += byteCount;
      }
    }
  }

  /**
   * An append finds the state of its log outside the processor cache, behind a chain of references.
   * In these short loops, the misses of several logs overlap (journal/append-cost.md).
   */
  private void prefetchLogs(List<Append> appends) {
    long sum = 0;
    for (Append append : appends) {
      WriterSession session = sessions.get(append.log());
      SegmentTail tail = session == null ? null : session.replica.getTail();
      sum += tail == null ? 0 : tail.prefetchState();
    }
    for (Append append : appends) {
      sum += journal.getTag(append.log(), append.firstOffset() - 1, 0);
    }
    prefetchSink = sum;
  }

  /** Returns false if the append must wait for newer metadata. */
  private boolean handleAppend(Peer peer, Append append, long nowNanos) {
    WriterSession session = sessions.get(append.log());
    if (session == null) {
      return false;
    }
    SegmentTail tail = session.replica.getTail();
    if (isSegmentUnknown(session.replica, append.segmentNumber())) {
      return false;
    }
    // Between two segments, a producer's log may have passed to another name.
    if (!peer.equals(session.peer) || append.segmentNumber() != session.peerSegmentNumber) {
      if (isNameUncertain(peer, session.replica)) {
        return false;
      }
      if (!LogAccess.canWrite(peer.getPrincipal(), append.log(), metadata)) {
        String reason = peer.getPrincipal() + " may not write log " + append.log();
        rejectAppend(peer, append, AppendStatus.INVALID, reason);
        return true;
      }
    }
    if (tail == null || !isCurrentWriter(session, tail, append) || isFenced(session)) {

      rejectAppend(peer, append, AppendStatus.FENCED, "");
      return true;
    }
    session.peer = peer;
    session.firstTransferPosition = 0;
    session.lastTransferPosition = 0;
    session.peerWriterId = append.writerId();
    session.claimedOffset = append.committedOffset();
    session.peerSegmentNumber = append.segmentNumber();
    session.lastContactNanos = nowNanos;
    session.silentSinceNanos = nowNanos;
    commitEntries(peer, session.replica, tail, append);
    if (hasRestarted(tail)) {
      rejectAppend(peer, append, AppendStatus.RESTARTED, "");
      return true;
    }
    String sizeViolation = MarkAdmission.findViolation(append.entries());
    if (sizeViolation != null) {
      rejectAppend(peer, append, AppendStatus.INVALID, sizeViolation);
      return true;
    }

    storeEntries(session, tail, append);
    // The tail may have passed a gap, and reached entries that are committed.
    commitEntries(peer, session.replica, tail, append);
    String violation = tail.getViolation();
    if (violation != null) {
      rejectAppend(peer, append, AppendStatus.INVALID, violation);
    } else if (append.acknowledgementRequested()) {
      queueAcknowledgement(session, !append.entries().isEmpty(), nowNanos);
    }
    return true;
  }

  Map<LogId, Double> getEventRates() {
    Map<LogId, Double> rates = new LinkedHashMap<>();
    for (WriterSession session : sessions.getValues()) {
      double rate = session.eventRate.getPerSecond(context.loop().getMonotonicNanos());
      if (rate > 0) {
        rates.put(session.replica.log, rate);
      }
    }
    return rates;
  }

  /**
   * Cuts and recoveries rely on the committed offset. So the one that a restricted credential names
   * counts only for compared entries, and beyond the tail only makes the replica ask its peers.
   */
  private static void commitEntries(
      Peer peer, LogReplica replica, SegmentTail tail, Append append) {
    long offset = append.committedOffset();
    if (peer.getPrincipal().hasRole(Principal.Role.ADMIN)) {
      replica.commitEntries(offset);
      return;
    }
    if (offset > tail.getOffset()) {
      replica.setRecoveryTarget(offset);
    }
    replica.requireComparison(tail.epoch, tail.getCheckpointOffset());
    replica.addEvidence(tail.epoch, CommitEvidence.ofClaim(offset));
  }

  private static boolean isSegmentUnknown(LogReplica replica, long segmentNumber) {
    SegmentTail tail = replica.getTail();
    return (tail == null || tail.segmentNumber != segmentNumber)
        && segmentNumber > replica.getRecord().version();
  }

  /** A pushed record can be newer than the metadata, which says whose log it is. */
  private boolean isNameUncertain(Peer peer, LogReplica replica) {
    WrittenLog known = metadata.getWrittenLog(replica.log);
    return peer.getPrincipal().role() == Principal.Role.PRODUCER
        && known.version() < replica.getRecord().version()
        && known.writerId() != replica.getRecord().writerId();
  }

  private void storeEntries(WriterSession session, SegmentTail tail, Append append) {
    long offset = append.firstOffset();
    for (LogEntry entry : append.entries()) {
      if (entry instanceof LogEntry.Mark mark
          && !session.markAdmission.admitMark(
              tail,
              offset,
              mark.region(),
              metadata.getClosure(append.log()).region(),
              metadata.getMarkArchive(append.log()))) {
        return;
      }

      if (admitEntry(session, tail, offset, entry)) {
        tail.storeEntry(offset, entry);
        entryCount++;
        session.unreportedBytes += EntrySizes.estimateBytes(entry);
        if (entry instanceof LogEntry.Events events) {
          refusedEventCount += events.refusedSequences().length;
          session.eventRate.addEvents(events, session.lastContactNanos);
        }
      }
      offset++;
    }
  }

  private boolean admitEntry(WriterSession session, SegmentTail tail, long offset, LogEntry entry) {
    LogId log = session.replica.log;
    if (entry instanceof LogEntry.Events || entry instanceof LogEntry.Rows) {
      return !journal.isFull(log, offset);
    }
    if (offset != tail.getOffset()) {
      // Behind a gap, a mark frees no space, and no truncation can free its own.
      return offset < tail.getOffset() || journal.hasCredit(log, offset);
    }
    // Cuts and step markers follow the producers' entries, so those bound their number.
    return journal.hasReserve(Journal.ReserveUse.MARK)
        && (log.group().kind() != LogGroup.Kind.SOURCE
            || session.markRateLimit.admitEntry(
                journal.hasCredit(log, offset),
                journal.getStartOffset(log),
                session.lastContactNanos));
  }

  private void queueAcknowledgement(WriterSession session, boolean hasEntries, long nowNanos) {
    syncs.addRequest(session.replica.log, session.arrivals, hasEntries, nowNanos);
    if (!session.acknowledgementQueued) {
      session.acknowledgementQueued = true;
      unacknowledgedSessions.add(session);
    }
  }

  private void syncTails() {
    long startNanos = context.loop().getMonotonicNanos();
    List<PendingAcknowledgement> pending = new ArrayList<>(unacknowledgedSessions.size());
    for (WriterSession session : unacknowledgedSessions) {
      session.acknowledgementQueued = false;
      SegmentTail tail = session.replica.getTail();
      if (tail != null && !isFenced(session) && !hasRestarted(tail)) {
        pending.add(new PendingAcknowledgement(session, tail.segmentNumber, tail.getOffset()));
        comparator.sendHashes(session.replica, tail);
      }
    }
    unacknowledgedSessions.clear();
    syncStartNanos.add(startNanos);
    journal.sync(() -> sendAcknowledgements(pending, startNanos));
  }

  private void sendAcknowledgements(List<PendingAcknowledgement> pending, long startNanos) {
    syncStartNanos.remove();
    acknowledgementCount += pending.size();
    long waitNanos = context.loop().getMonotonicNanos() - startNanos;
    acknowledgementNanos += pending.size() * waitNanos;
    for (PendingAcknowledgement next : pending) {
      syncWaitHistogram.accept(waitNanos / 1e9);
      acknowledgeOffset(next.session(), next.segmentNumber(), next.offset());
    }
  }

  /** {@code offset} was reached before any fence, so a recovery learns at least this tail. */
  private void acknowledgeOffset(WriterSession session, long segmentNumber, long offset) {
    if (session.peer != null) {
      votes.recordAcknowledgement(session.replica, segmentNumber, offset);
      outbox.add(
          session.peer,
          new Acknowledgement(
              session.replica.log,
              session.peerWriterId,
              segmentNumber,
              AppendStatus.ACCEPTED,
              offset,
              journal.hasCredit(session.replica.log, offset),
              session.advisedSegmentNumber == segmentNumber,
              ""),
          0);
    }
  }

  private void rejectAppend(Peer peer, Append append, AppendStatus status, String reason) {
    outbox.add(
        peer,
        new Acknowledgement(
            append.log(),
            append.writerId(),
            append.segmentNumber(),
            status,
            0,
            false,
            false,
            reason),
        reason.length());
  }

  private static boolean isCurrentWriter(WriterSession session, SegmentTail tail, Append append) {
    return tail.segmentNumber == append.segmentNumber()
        && session.replica.getRecord().writerId() == append.writerId();
  }

  private static boolean isFenced(WriterSession session) {
    return !session.replica.isOpen();
  }

  /** A later incarnation may have an old disk and has forgotten any fence, so it never votes. */
  private boolean hasRestarted(SegmentTail tail) {
    return tail.incarnation != context.incarnation();
  }
}
